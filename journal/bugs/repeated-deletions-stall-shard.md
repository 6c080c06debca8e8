# A repeated bulk request of deletions stalled a shard

**Found by** a model that tested the upgrade to version 3, and wrote none of the code.

**Symptom.** After the upgrade, 30,000 deletions with external versions arrived a second time. Other writes of the shard ended as
`outcome_unknown` for 19 s. With the earlier release they waited for at most 0.1 s.

**Cause.** The versions had moved to files. Each line read and decoded a whole file, of 256 KiB if version 2 had written it.

**Fix.** An entry of more than 32 operations first reads its records, with one read of each file. No result changes. The same request now
takes 0.2 s.

**Test.** `test_repeated_deletions_do_not_read_a_file_of_versions_for_each_line`.

**Cost.** Such an entry looks up each of its keys once more. One whose keys are all in different files still reads that many.

**Independent test.** A model that wrote none of the fix repeated 30,000 shuffled deletions and puts with lower, equal and higher versions after an
upgrade. Each request took under 0.4 s, with the right result for every line.
