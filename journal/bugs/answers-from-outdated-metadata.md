# A node answered from metadata that it could not synchronize

**Found by** models that tested client histories, reindexing, the clients and searches, and wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| A node that was cut off refused valid vectors with 400, by the `dimensions` of a dropped collection | After a failed synchronization, only token and cursor errors counted as uncertain | Such an error stands only if the metadata group, or a linearizable read of a shard, confirms the collection. Otherwise it is a 503. The same holds for a bulk request of which no line was evaluated |
| `GET C` showed no reindex, so clients reported a running one as cancelled | It ignored a failed synchronization | It needs the metadata group |
| A repeated `PUT C` answered 404 during a switch | It asked the old shards for their leaders | It follows the switch as other requests do |
| The node that had stored synonyms or weights searched with the old ones | It forwarded the search to a slot owner that used its own | A forwarded search carries its weights, and the metadata index of its synonyms, which an owner that is behind refuses. The first fix forwarded no search with synonyms, which turned time slots off for such a collection |
| `shards_unreachable` named no shard, and the checker had an exception for that | The node did not know the collection | The error is `no_quorum`, and the checker rejects every empty list |

**Tests.** `isolated_node_refuses_nothing_by_the_settings_of_a_dropped_collection`, `lagging_node_uses_no_replaced_synonyms_or_settings`,
`repeated_creation_succeeds_during_switches`. Three assertions of other scenarios, and the checkers of reads and the feed, now expect `no_quorum` from a node without
metadata.

**Cost.** `GET C` fails without a metadata majority. Below cluster version 3, text searches of a tenant with synonyms do not share frames in time slots.

**Independent test.** A model that did not write the fix created, wrote to, described and dropped collections with changing `dimensions` through
random nodes, for 170 s each on 3 and 5 nodes that were killed, paused and cut off, and got no outdated answer. The checker of searches is stricter
than before; those of reads and the feed accepted `no_quorum` with any message, and have since been limited to one about the metadata.

**Changed reproduction.** The clients now list the aliases before a reindex. The finder's script for the second row took that request for a poll, and was inconclusive with and without the bug.
It now sends that request to a current node. A model that wrote neither the fix nor that change found the script as strict as before: every poll still reaches the outdated node, and no assertion or
timeout has changed. With the current clients, it reports the bug for both in 3 of 3 runs on nodes of release b27c869, and in none of 3 on fixed nodes.
