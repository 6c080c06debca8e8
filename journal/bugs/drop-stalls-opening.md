# A drop stalled a start with a lowered memory limit

**Found by** a model that tested [the fix that caused it](start-exceeds-lowered-memory-limit.md), and wrote none of that.

**How it showed.** Three nodes restarted with 256 MiB instead of 16 GiB, and one of two collections was dropped meanwhile. The nodes were ready after 33 s, and
peaked at 351 MiB. Without the drop they took 7 s and 232 MiB.

**Cause.** A dropped replica ignored `Compact`, and kept its memtable until every shard had applied the drop. The other shards waited for that memory before they
opened, until the timeout of 30 s opened them all.

**Fix.** From version 3 on, a dropped replica seals its memtable. The entry's result is unchanged. The same start took 3 s and peaked at 260 MiB, or 14 s and 243 MiB in a debug build.

**Test.** `a_dropped_replica_seals_its_memtable_from_version_3_on`.

**Cost.** A dropped replica may write a segment that is removed soon after. Below version 3, or if patches take the memory, the start still waits for the timeout.

**Independent test.** A model that wrote none of the fix restarted three nodes with 256 MiB instead of 16 GiB, and dropped one or both collections meanwhile, once
with three more kills. The nodes were ready within about 6 s and peaked at 255 MiB, as without a drop. The other collection kept its document count.
