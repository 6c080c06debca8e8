# One broken link in a switch blocked writes through every node

**Found by** a model that tested reindexing, and wrote none of the code.

**Symptom.** The phase stayed `switching`, or shards stayed frozen after the abort, until the link returned.

**Cause.** Only a shard's leader retired it or lifted its fence, from metadata that it no longer received.

**Fix.** 0.5 s after the commit point, every node retires the remaining shards. A coordinator whose write is fenced lifts the fence
through its own metadata index, which cannot affect an attempt that it has not seen.

**Test.** `a_link_that_breaks_at_any_step_of_the_switch_blocks_no_write_through_the_third_node`.

**Cost.** A few redundant entries in a slow switch.

**Independent test.** A model that did not write the fix only reran the finders' scripts, which passed.
