# Grouping by a metadata key

## Problem

The chunks of a ticket are hashed over all shards, and one ticket can fill a page. The result must be the best groups, each with
its best document, for any shard count.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who collapses the keyword ranking | Each node at once; each node after a round trip for the statistics; or the coordinator, with the second as a fallback | The last. The first is wrong: under the cluster-wide statistics another chunk may be the group's best, and no bound on the cutoff covers it. A node returns four documents per group of the window, and the usual proof runs against the window's last group |
| Who collapses the vector ranking | | The node, because similarities need no statistics. Every node returns the whole window: a group's chunks are on many nodes, so its share is not binomial |
| A node finds too few groups | A larger limit; or another round without the rows of the groups found | Both. A larger limit alone ranks every match if the key has three values |
| Fusion | By document, then collapse; or by group | By group. A ticket whose first chunk matches the words and whose second is the nearest should get both contributions |
| A group in messages and cursors | Its value; or a 128-bit hash of tenant and value | The hash. A value may have 1 MiB, and equal values of two tenants must stay apart |
| With `sort` | Support it; or refuse it | Refuse. A position in a sort order cannot say which groups earlier pages returned |

The cursor lists groups instead of ids, because a wider window may choose another document of a group.

A collapsed list that is shorter than its limit does not hold every match. The lookup of identifiers assumed that it did, and now
checks for it.

## Cost

With four documents per group at 4M documents, a hybrid search took 621 to 721 µs of CPU time in three runs, and the plain one 331 to 1,015 µs on the
same busy machine. Recall@10 of the grouped vector ranking is 0.997. The workload's chunks have unrelated texts, so real tickets need the second round
more often. The tests force it with a key of three values, but it was not timed.
