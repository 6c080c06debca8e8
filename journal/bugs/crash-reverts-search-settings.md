# After a crash, a node searched with the synonyms or weights that it had replaced (partly open)

**Found by** a model that checked a history against the promises, and wrote none of the code.

**Symptom.** A node acknowledged new synonyms or field weights, all nodes were killed, and its first search after the restart used the previous ones,
in 11 of 12 rounds.

**Cause.** The commit index is stored lazily. A restarted node applies the metadata only that far until it hears from a leader, and searches do not
ask the metadata group.

**Fix.** A `PUT` or `GET` of synonyms, and a change of field weights, wait until the node has stored that commit index. A restarted node that waits
for the metadata group was not built, since shards must serve without it.

**Test.** `test_node_keeps_the_search_settings_that_it_acknowledged_before_a_crash`, which failed before. The finder's script passes 12 of 12 rounds.

**Cost.** One more sync in those requests. They fail at their deadline on a node whose disk hangs.

**Independent test.** A model that wrote none of the fix cut the power of one or all nodes right after a change or a read of the settings: 0 of 516
searches were wrong, against 136 of 496 before. Full and slow disks failed no such request. A node whose disk hung stayed ready and failed them after
30 s, where it had answered them before.

**Second fix.** Requests for synonyms wait only until their tenant's last change and the last drop are stored, no longer for every later entry.
`node_with_a_hung_disk_returns_and_confirms_unchanged_synonyms` failed before.

**Still open.** A hung disk cannot store a change, so the node cannot promise to search with it after a crash. It answers a change with 504, although the change applies,
and a read of synonyms that changed since the disk hung with 429. Answering anyway would bring the wrong searches back. `node_with_a_hung_disk_changes_synonyms` is an expected failure.

**Independent test.** A model that wrote none of the second fix cut the power after about 400 changes and reads of synonyms, also on a frozen disk and at
cluster version 2. No acknowledged change was lost, but three searches [ran before the replay](search-during-metadata-replay.md).

**A third design, not built.** The hung node could answer once half the replicas of every shard have the change, if every restarted node confirmed its settings with one shard's majority before it searched.
But a restarted node that had merely missed a change would then fail its searches while the metadata group has no majority, and shards must serve without that. Avoiding this needs a replicated record of the node's own answers.
