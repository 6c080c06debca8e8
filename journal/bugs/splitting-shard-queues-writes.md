# A splitting shard without a majority queues writes

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** Two of a shard's three nodes were killed during a slow split. A later write was refused after 4.3 s, against 12 ms without the split.

**Cause.** A write waits for the split's end without asking whether the parent's nodes are a live majority. Only the split's timeout of 5 s ends that wait.

**Fix.** The write goes to a child at once, whose nodes refuse it when the parent has no majority. See [the handover](../design/split-handover.md).

**Test.** `test_splitting_shard_without_a_majority_refuses_a_write_at_once`.
