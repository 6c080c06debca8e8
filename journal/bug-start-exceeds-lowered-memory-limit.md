# A start exceeds a lowered memory limit

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A node with 128 shards took 800 MB of documents under a limit of 16 GiB. Under an enforced limit of 512 MiB, every start aborted.

**Cause.** A start loads the memtables of all checkpoints, up to 1 GiB for each collection. Only a committed `Compact` entry seals them, which needs the replicas open.

**Why it is open.** No fix was built, for lack of time. Replicas must seal at the same log index, so a node cannot write a memtable to a segment by itself.
It would have to keep the rows of an unsealed memtable in a file, or open the replicas in turns, each of which needs its majority.

**Test.** The expected failure `test_start_stays_within_a_lowered_memory_limit`. A purge before the restart does not avoid it.
