# A move turned repairable damage of an only replica into a stopped shard

**Found by** a model that tested the operator's tasks, and wrote none of the code.

**Symptom.** One bit of a segment's directory was flipped. A digest repaired it, but a drain marked the only replica as damaged.

**Cause.** A snapshot's source opened the file anew, although only its open reader has a second copy of the directory. For an unreadable
block it did not try the parity at all.

**Fix.** After either failure the source verifies the file, which applies its parity, and if that fails has the state machine repair its
open files. Only if the file is still bad is the replica damaged.

**Test.** `only_replica_repairs_its_files_when_it_is_moved`.

**Cost.** None without damage.

**Independent test.** A model that did not write the fix flipped a random byte in each of 32 files of running only replicas, and raised the
replica count to three. All documents were intact, and the digests were equal.
