# A second forced recovery reused the first one's epoch (partly open)

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A shard's survivor was lost within 100 ms after `recover` had returned. The next recovery began the same epoch again, reused versions, and accepted a lost write's token.

**Cause.** Only the survivor knew the new epoch until its periodic report reached the metadata.

**Fix.** `recover` returns once the metadata has the epochs of the recovered shards. It waits at most 3 s, so that a shard without a leader cannot fail it.

**Test.** `test_second_recovery_of_a_shard_begins_a_new_epoch`, which failed before. The finder's script passes 5 of 5 trials.

**Cost.** A recovery takes up to one report interval longer, 0.1 s.

**Still open** if the survivor acknowledges a write and is lost before that report, while `recover` is still running. Reporting the epoch first would make the nodes delete
the replicas that are to be kept. A separate reservation in the metadata would close the gap, and was not built.
`recovery_begins_a_new_epoch_if_the_survivor_was_lost_during_the_previous_one` is an expected failure.

**Independent test.** A model that wrote none of the fix reran the finder's script and 51 random recoveries, without a violation.
