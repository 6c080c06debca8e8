# Replicas that were known to differ both kept serving

**Found by** a model that reviewed the design, and wrote none of the code.

**Symptom.** With two replicas, or while the third was down, one of them answered wrongly. The metadata was never compared.

**Cause.** A dispute without a majority only set a health reason.

**Fix.** A shard's replica whose results or segments are disputed serves no read and accepts no write, and health is red. The dispute ends with a
majority, or when an operator erases one replica. A segment's evidence is
keyed by a build's input, so a merge that one node splits is no conflict. The metadata's replicas exchange a hash of their state, and
an outvoted one is rebuilt. A node whose metadata is disputed refuses all requests but those that show or repair the cluster.

**Tests.** `replicas_that_differ_without_a_majority_stop_serving_until_one_is_erased`, which extends the scenario that only required the
report, `diverged_replica_of_the_metadata_is_rebuilt`, `replicas_whose_segments_differ_without_a_majority_serve_no_search` and
`nodes_whose_metadata_differs_refuse_requests_until_a_majority_decides`.

**Cost.** Such a shard or node is unavailable. Each node hashes the metadata at most once per second, after a change.

**Limits.** Detection takes a second or two, and up to 9 s after a restart. Background tasks keep using disputed metadata, because repairs need it.

**Independent test.** A model that did not write the fix ran upgrades and reindexes of two replicas under load and faults, and saw no false
dispute. It provoked no real one.
Another model wrote 1.5 million varied changes to two replicas, during upgrades from both releases, purges, changes to one replica and restarts
with memory limits from 256 MiB. It saw no dispute of segments or metadata either.
A third model read that a segment's input hash omits the tenants' names. Equal documents of two tenants at equal versions, copied into one
shard by a reindex, caused no dispute in its runs.
