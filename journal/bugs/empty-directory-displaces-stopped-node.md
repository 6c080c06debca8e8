# An empty directory displaced a stopped node

**Found by** a model that [checked the rules of identity](rule-identity.md#independent-check), and wrote none of the code.

**How it showed.** A process with a stopped node's id and an empty directory took its place at another address, and the real node was then refused. The original of an adopted
directory did the same, after it had quarantined its data.

**Cause.** Peers checked the address only of a directory that knew that it had moved.

**Fix.** Peers refuse a member's id with both another disk and another address. They accept it if its directory is adopted, if the current metadata has that address, or if
another node newly reports the recorded address as a former one. `adopt` accepts an empty directory. It writes the file `adopted-address`, which the node deletes once it has
registered, so that this directory cannot displace a later one.

**Tests.** `test_empty_directory_at_another_address_does_not_replace_a_stopped_node`, which was an expected failure, `test_adopted_empty_directory_replaces_a_stopped_node_for_good`
and `earlier_directory_of_an_adopted_node_does_not_replace_it`.

**Cost.** Reusing an id at another address takes one command. At version 4, whose handshake cannot state an adoption, it takes a new id, as the manual already said.

## What its tester found

The original of an adopted directory still displaced its stopped successor, through a peer that had been down during the adoption. That peer accepted the original. It then relayed
its registration, or reported the successor's address as a former one, and either overruled the peers that knew better.

**Cause.** Nothing ordered a node's addresses, so the last report won.

**Fix.** From version 5 on, an adoption has a sequence, and each handshake has the newest adoption of every node (`adopted_addresses.rs`). It overrides the metadata and the former
addresses. A peer that learns of it disconnects the process at the earlier address, and tells its other peers. A drain of the node or a move of the cluster ends it. A check in the
metadata alone would have left the original connected to the peer that missed the adoption.

**Tests.** `peer_that_missed_an_adoption_does_not_let_the_original_replace_its_successor`, and `adopted_node_changes_its_address_by_another_adoption_a_drain_or_a_move_of_the_cluster`.

**Cost.** A handshake and the identity files grow by one entry for each adopted node. After an adoption, each pair of nodes repeats its handshake.

**What remains.** An adoption below version 5 has no sequence. And if the original, on its old disk, meets only peers that have missed the adoption, they record its start. That later
proves the successor outdated, which quarantines its data. The peers must keep that evidence, because the original may have acknowledged writes. It [can lose confirmed writes](original-displaces-adopted-successor.md).

**A second find.** A refused process with a stopped member's id still took its place once a new node joined through it. The refused process had become a member and gave out
the cluster's description. The new node knew no other address for that id, and relayed the registration, which overruled the other peers.

- An empty directory now takes no description from a response that has its id at another address, unless it is adopted. So it admits nobody, also at version 4.
- A peer that missed the member's join can still admit it. So from version 5 on, the metadata refuses a registration that changes both the address and the disk, unless the
  node is adopted or the whole cluster has left the recorded address.

The tests are `empty_directory_with_the_id_of_a_stopped_node_admits_no_new_node` and `unadopted_node_changes_both_its_address_and_its_disk_only_in_a_move_of_the_cluster`.

## What its tester found next

In a move from the addresses A, B and C to B, C and D, an empty node 3 at D never registered, and its `/ready` stayed at 503.

**Cause.** The original addresses exclude those that peers use now. So the metadata took C, which it still had for node 3, for the address of a member that would be displaced.

**Fix.** The registration also lists the addresses at which other nodes have answered, because no directory of this node runs there.

**Test.** `test_moved_cluster_registers_an_empty_node_whose_former_address_another_node_has`.
