# Synonyms

A help desk's words differ by customer, and change weekly. So synonyms belong to a tenant and must not need a reindex.

## Scoring

| Option | Why |
|---|---|
| Add each synonym as an ORed term | Not built. A rare synonym has the highest IDF and outranks the typed word, and a phrase would match by its single words |
| Replace the typed word by one term for the whole group | Not built. `money back` would no longer find "money", and the typed form would not rank first |
| **Keep the typed terms, and add one term for the group** | Chosen. Prefixes and typing errors already score this way, and the scorer already takes derived posting lists |

A group's list is the sum of its words' postings and its phrases' starts in all live rows, so `df` is exact with any shard count.

## Storage

| Option | Why |
|---|---|
| In each request | Every application would keep and send the list |
| As a document of the tenant | Every search would need a linearizable read of another shard, or a cache with invalidation, and the document would appear in counts and exports |
| **In the metadata** | Chosen. A search of a collection without synonyms pays one pointer load. It costs a limit of 16 MiB per cluster, and a delay until other nodes apply the entry |

Rules are stored as written and analyzed by the coordinator, per language, into a cache. Backups do not have them yet.

## Cost

CPU time of a node per keyword search over HTTPS, in ms: three runs on a busy machine, without link-time optimization. The texts are
TweetSumm summaries in 4 shards, half of them in the searched language. A query has three words and the one in question.

| Documents | No synonym | One word as synonym | One phrase as synonym |
|---|---|---|---|
| 10,000 | 0.23, 0.37, 0.34 | 0.29, 0.79, 0.31 | 0.27, 0.34, 0.19 |
| 200,000 | 1.9, 2.2, 3.3 | 3.9, 5.5, 6.3 | 7.6, 7.8, 6.5 |

An earlier run of the same code gave 1.9–2.8, 3.0–3.4 and 2.1–2.7 for the last row, so only the order of magnitude counts.
