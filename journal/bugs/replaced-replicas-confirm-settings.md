# Replaced replicas confirmed outdated synonyms and field weights

**Found by** a model that tested known leads, and wrote none of the code.

**How it showed.** A node was cut off until its replica had been replaced, and a second replica's node then joined its side. The weight of a field became 0.
A `delete_by_query` on the first node still deleted a document by that field, and a linearizable search used a removed synonym.

**Cause.** Without the metadata group, the node [counted a majority](rule-single.md) of the replicas in its own catalog. The change had waited for the shard's new replicas, and the two sets need not overlap.

**Fix.** A shard's majority counts only if a majority of its voters also votes that the configuration in the node's catalog is the newest in its log, and that the shard was not split or retired.
A move needs such a majority, so no change can have waited for other replicas. These are the votes of a search without hits, so no message is new.

A search with a vector depends on the default field weights too, because it skips the chunks of a field of weight 0. A partial one may reach a single shard. So a change of field weights
now waits for half the replicas of every shard, and the majority of any one shard confirms it.

| Option | Result |
|---|---|
| Always require the metadata group | Shards would stop serving deletions and linearizable searches without it |
| Confirm vector searches only if the catalog has weights | A node that has missed the first weights cannot know of them |
| Require every shard for a vector search, as for a text | A partial vector search would need the metadata group, even in a collection that never had weights |

**Tests.** `replaced_replicas_confirm_no_outdated_settings`, `vector_search_on_a_lagging_node_uses_no_replaced_field_weights` and `vector_search_follows_returned_field_weights_without_the_metadata_group`.

**Cost.** While the metadata group takes over 20 ms, a confirmation takes one more round trip. Without that group, a shard whose last move is unreported confirms nothing. A change of field weights ends as `outcome_unknown`
while any shard lacks half its replicas. A linearizable vector search asks the metadata group beside its own work, and any vector search waits for a restarted node's replay of the metadata, unless it has its own `field_weights`.
