# A forced recovery misjudged which replicas remain

**Found by** three models that tested the operator's tools, client histories and the membership, and wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node that was listed for one damaged shard stalled for 1 s, and 280 of 900 intact documents were deleted | `lost_nodes` had two meanings, and the failure detector chose | `damaged_nodes` has the second. A node is lost only if it is disconnected and a handshake has failed | `listed_node_that_stalls_keeps_its_intact_shard` |
| "No group needs a forced recovery" for a dead shard | A damaged voter counted, although the intact one lagged behind its log | The shard is reported as skipped, and recovered on request | `damaged_replica_beside_a_lagging_one_is_reported_and_can_be_given_up` |
| The plan omitted 4 shards that had lost everything | One founder's disk made a shard count as being created | That takes a majority | `shard_whose_only_remaining_founder_never_created_it_is_reported_as_lost` |
| A replica that had been removed was kept like a member | Nothing compared it with the metadata | If no intact member remains, the operator chooses between it and an empty shard | `removed_replica_is_kept_only_on_request` |

A removed replica whose log is newer than an intact member's is still preferred to that, because it loses less.

**Cost.** `recover` waits about 4 s for a node that has just become silent. Two of these cases take a second command.

**Independent test.** A model that did not write the fix reran the scripts of the first two rows, which passed, and recovered a healthy
cluster during reindexes, which [forced new shards](recovery-plans-from-version-1-metadata.md). It made no attempt at the last row.
Another model kept and gave up a removed replica, also after its restart and after the lost nodes had returned empty. It found nothing.
