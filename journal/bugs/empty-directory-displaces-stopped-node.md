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
