# An operator's command decides what a node cannot prove

**Problem.** A node inferred its role from silence and hardware. An emptied or drained sole founder founded a second cluster, a copy from the one-node time
acknowledged writes, clones without `/sys` replaced their originals, and founders that moved together never reached the other members.

## Rules

| Rule | Where, in `identity` |
|---|---|
| In a cluster of several nodes, every node's settings name another node. One whose settings do not refuses joins, and exits if it has members | `admission.rs` |
| A directory at another address dials no recorded address, and members that have not moved refuse it | `directory_state.rs`, `admission.rs` |
| A process counts only once it has answered at its address. An incoming handshake causes a call back, and a silent address revokes that proof | `admission.rs`, `ping.rs` |
| `raftsearch adopt` records the present files and a new address | `adoption.rs` |

`DirectoryState`, with four values, replaces `is_copy`, `AddressChange`, a second comparison of inodes and the state's own set of original addresses. No message and no
stored format changed, so the rules also hold at cluster version 3.

**Deleted:** the mount identity (kernel boot id, device number, disk sequence number and file system id), and the 1.5 s for which a damaged sole founder listened for a member.

## Options and wrong guesses

| Idea | Result |
|---|---|
| Accept joins as soon as the founder has any `--join`, also its own address | It could not found, but its copy from the one-node time would still serve. With another node in the settings, that copy waits, even after a rollback in place |
| Only warn if a cluster has already grown | Its founder would keep the bug. The exit costs one edit at the upgrade |
| Compare only the address that a process states | A clone with unchanged settings states its original's address, and dials out. Hence the call back |
| An adoption counter in the handshake | Unnecessary: a moved directory knows that it has moved, and its handshake already says that it waits |
| Require an adoption for every move, with a second form for restore drills | If all members have moved, a clone and a move need the same behavior. So that case needs no command, and `adopt` has one meaning |
| One call back in flight per peer, with a timeout of 4 s | With 5% of the frames lost, 1 of 300 seeds of `crashes_wipes_and_frame_loss_during_founding_yield_one_cluster` was not connected after 20 s. A further call may now start after 0.5 s |
| Let any node confirm a copy | A new, empty node joined the outdated copy and then confirmed it. A waiting copy now admits only ids that it knows |
| Delete the 1.5 s for which a founder, or a restart without peers, listens | Kept. All founders can still be emptied together, and a machine's snapshot rolls its settings back too. Reachable members need that time to expose both |
| Delete the comparison of inodes | Kept. It only ever makes a node wait, and protects a file copy whose witnesses are down |

## A wiped node after a peer's move

Simulator seeds 41000135, 53000245, 930064 (`--reindex`) and 52030041 (`--reindex --upgrade`) failed `progress`. In each, a founder was adopted at a new address, and another
founder then lost its disk. A node dials a founder at the address in `--initial-cluster`, which may be an alias such as a proxy, unless its directory has seen the founder leave
that address. The empty directory had not, so it dialed the former address forever, and never accepted the moved node.

| Idea | Result |
|---|---|
| Let the simulator update all settings, as the manual asks | It would hide an outage that appears only at a disk loss, long after the omitted step |
| Dial the advertised address when the configured one fails | A node would bypass its alias during every outage |
| Compare the advertised address with that of the bootstrap record | The record has the proposer's aliases, so every alias would count as a move |
| Send the known former addresses in each handshake | Chosen, from version 4 on. An adoption records the node's own former address, so no witness of the move is needed. A handshake grows by one address for each node that has left or moved |

## Tests

The seven tests of `tests/test_identity.py` that need no older release failed with 0.3.0. `duplicates.rs` has the clones and moves. The simulator has three new
[fault sequences](../../docs/simulator.md#fault-sequences). No virtual machine was cloned: `lanes_of_a_stopped_node_are_refused_from_another_host` stands in for a clone
of a running process.

## Cost

- Growing a single node takes one restart, and moving some of the nodes takes one command for each.
- A restart takes one more handshake. A pod with a new IP address rejoins only when its peers' name lookups have it, and a node that no peer can dial stays out.
- A restore drill needs every member, as a clone or as an empty directory.

## Independent check

A model that wrote none of the code ran 28 cases of adoptions, address swaps, restore drills, clones, pods with new IP addresses, growth, drains and upgrades from 0.3.0.
In 26 of them, three clients wrote and read meanwhile, and the record was checked for lost, stale and wrongly refused writes.

| Finding | State |
|---|---|
| Of two nodes, one restarted on an empty disk while the other was paused. It confirmed a waiting clone of that node, whose original then quarantined the only current data | Fixed: a moved directory itself refuses a peer that has not moved |
| Founders that were adopted at new addresses, and then at their first ones, never found each other, because they ignored former addresses in their settings | Fixed: a failed handshake is repeated at the configured address. Sending the members' addresses to each moved node was a wrong guess, and was removed |
| An empty directory takes the id of a stopped node at any address. The original of an adopted directory becomes such a directory if it starts again. Nothing was lost | [Fixed later](empty-directory-displaces-stopped-node.md) |

Of 17 earlier reproduction scripts, 14 pass. Three grow a single node without restarting it, which the rule refuses. Their cases are in
`test_copy_from_before_growth_does_not_serve_while_peers_are_down`, `test_emptied_sole_founder_founds_no_cluster_while_members_are_paused` and
`sole_initial_member_with_damaged_identity_files_is_rebuilt_from_a_joined_node`.

## Failover times

Three alternating runs on a loaded machine, in ms. The new code was a development build.

| | 0.3.0 | With VOTE and IDENTITY |
|---|---|---|
| First write after a kill | 45, 16, 16 | 29, 12, 46 |
| First write after a pause | 407, 430, 377 | 424, 389, 392 |
| Restart until ready | 190, 184, 174 | 221, 372, 148 |
