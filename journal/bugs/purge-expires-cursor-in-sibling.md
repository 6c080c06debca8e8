# A purge expired a feed cursor that lacked no deletion

**Found by** the simulator, in seed 8602 of `--split --routing tenant`, which a model ran.

**How it showed.** A reader had continued in one child of a split, and was still at the parent's position in the other. After a purge, its cursor had expired.

**Cause.** Both children inherit all deletions of their parent, and skip their sibling's by the key. A purge erases that key, so the second child took a deletion that the first had returned for its own.

**Fix.** A purge removes the inherited deletions of other shards instead of erasing them. That changes the result of an entry, so only the child of a split of version 5 does it.

**Tests.** `purge_of_a_deletion_that_one_child_has_returned_expires_no_cursor_in_its_sibling`. The same steps at version 4 are an expected failure.

**Cost.** A purge computes the routing key of each retained deletion of a child.
