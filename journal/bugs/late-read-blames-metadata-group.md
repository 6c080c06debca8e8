# A read during a split blamed the metadata group

**Found by** a model that audited the checks, and wrote none of the code.

**How it showed.** A read whose deadline passed during a split said that the node could not reach the metadata group, which was healthy. The history checker accepts that cause, so no run noticed.

**Cause.** A fenced read asks the metadata group for the new shards. That call also fails when the request's own deadline ends it.

**Fix.** At the deadline, an unfinished split or switch in the catalog is the cause, for reads as for writes. The checker accepts a split as a cause only for a shard that the read needs.

The same audit found that the simulator accepted any 400 from the export of a split's child. That hid a bug: a node that had missed the split denied that the child exists. It now asks the metadata group first.
The simulator compares such errors with the history's splits. Under tenant routing, it also requires that a tenant whose shards work can search while other shards are down.

**Tests.** `read_that_a_slow_split_delays_names_the_split` and `node_that_missed_a_split_does_not_deny_the_export_of_a_child`.

**Cost.** Without the metadata group, the export of a shard that does not exist gets 503 instead of 400.

**Limits.** The checker still accepts `overloaded`, and the metadata group as a cause, at any time.
