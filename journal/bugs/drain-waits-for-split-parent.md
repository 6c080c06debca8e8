# A drain waited while the only node of a split's child was down

**Found by** a model that read [the fix that caused it](recovery-deletes-copy-of-skipped-child.md).

**How it showed.** By reading: the drained node had the parent, which was not moved while all nodes of a descendant were unreachable.

**Cause.** A parent counted as a shard that a node needs.

**Fix.** From version 5, [a parent has no placement](../design/split-parent-removal.md). A removed node keeps running only if its copy of a parent has documents, and no member has one of the descendants.

**Test.** `drain_ends_while_the_only_node_of_a_child_is_down`.
