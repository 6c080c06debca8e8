# A moved cluster waited forever for a drained founder

**Found by** a model that tested the replication core, and wrote none of the code.

**How it showed.** A founder had been replaced. The cluster then moved, with one node on an empty directory. The copies waited for the drained founder.

**Cause.** The empty node took the bootstrap record's founders for members, and listed them to the copies.

**Fix.** The [rule for addresses](clone-dials-original-founders.md). A change of the members is now also saved at once, since a copy waits for the stored ones.

**Test.** `test_moved_cluster_with_an_empty_node_does_not_wait_for_a_drained_founder`.

**Cost.** One more save of the identity files for a change of the members.
