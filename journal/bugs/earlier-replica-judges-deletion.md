# During an upgrade, replicas of release 0.4.0 judged an upgraded node's deletion

**Found by** a model that tested the fixes of deletions and queries, and wrote none of them.

**How it showed.** With one of five nodes on 0.4.0, a dry run of `spam -hold` matched nothing, and the deletion removed 45 of 200 tickets with the tag `hold`. `text:*` counted 209 of 355 documents.

**Cause.** Both releases decode the same messages, but [judge a document](deletion-omits-undecided-documents.md) differently. The coordinator used any replica.

**Fix.** While a member may run an earlier release, the coordinator fetches the documents and judges them itself. A scan on the replicas fails if such a node appears meanwhile.
A cluster that is held at version 4 on upgraded nodes scans on the replicas. Below version 5, `name:*` tests only the metadata on every replica, as in 0.4.0.

**Rejected.** Using only upgraded replicas would refuse the deletion if a shard has none. Refusing `name:*` would break the queries of metadata keys that 0.4.0 answers.

**Test.** `test_replica_of_the_previous_release_decides_no_deletion_and_no_presence`.

**Cost.** During an upgrade, a deletion by text transfers the tenant's documents to its coordinator. That was not timed.
