# The retry of a mass deletion crashed its node during a split

**Found by** a model that checked histories against the promises, and wrote none of the code.

**How it showed.** On 12 nodes with time slots in use, clients repeated a finished `delete_by_query` while shards were split. The entry node aborted with an index out of bounds in 3 of 4 runs.

**Cause.** The retry reads its tokens with a search, which the node forwarded to a slot's owner. That owner knew of a split, and returned positions of children that the entry node's routes lacked.

**Fix.** A node ignores such a reply, and searches by itself, which makes it learn of the split.

**Test.** `retry_of_a_mass_deletion_succeeds_if_the_owner_learns_of_a_split_first` failed before, with the same panic.

**Cost.** A second search, only with `include_positions` and just after a split.
