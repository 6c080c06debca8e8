# A reindex counted one failover for each new shard

**Found by** a model that checked a history against the promises, and wrote none of the code.

**Symptom.** `raftsearch_raft_failovers_total` rose by 12 in a reindex to 12 shards without a fault.

**Cause.** Every won campaign after term 1 counted, and a log that begins above index 0 has its first election in term 2.

**Fix.** That election is excluded too.

**Test.** `test_first_elections_of_new_shards_are_no_failovers`, which failed before.

**Cost.** None.

**Independent test.** A model that wrote none of the fix counted no failover in reindexes to 16, 1, 9 and 6 shards. [A distant node](distant-node.md) causes
real ones.
