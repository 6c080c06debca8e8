# The order of a hybrid search

## Identifiers

Reciprocal rank fusion gives the best keyword hit 1/61, and any document that is in both windows at least 2/110. An
embedding of `ORD-2024-00250` is near every ticket that mentions an order, so the one right ticket lost to its look-alikes.

| Option | Result |
|---|---|
| A higher keyword weight for texts with an identifier | Not built. The next keyword hits share the identifier's parts, and one rank apart differs by 2%, so the vector ranking would still decide |
| A bonus for keyword candidates that have the whole identifier | Not enough alone: the test's 21 other words outweigh the identifier, and its ticket is not among the candidates |
| A flag in the peer message, so that nodes always return such documents | Not built. It needs a second collector in the scorer and a message change, for a rare case |
| **The bonus, and a second request where the statistics prove a document missing** | Chosen. The request passes statistics in which every other word is in every document, so nodes need no change, and filters and phrases still apply |

`benchmarks/relevance.py` appends a generated identifier to each of 1,099 TweetSumm summaries and sends 400 default
searches per cell, with MiniLM and `standard`. A cell is how often the ticket is first for the identifier alone, after five
words of another ticket, and after the whole text of another ticket.

| Identifier | Release 0.1.0 | First version of the bonus, with analyzer version 2 |
|---|---|---|
| Order id | 1.8% / 4.2% / 0.2% | 100% / 100% / 97.0% |
| Number | 65.0% / 4.5% / 0% | 100% / 99.8% / 97.5% |
| Address | 13.2% / 8.5% / 0% | 100% / 100% / 96.5% |
| Error code | 78.0% / 5.0% / 0% | 100% / 100% / 97.8% |
| Ticket key | 7.2% / 5.5% / 0% | 99.8% / 99.8% / 97.8% |
| Phone number | 6.5% / 3.5% / 0.2% | 100% / 99.5% / 98.2% |
| Hybrid nDCG@10: Banking77, SciFact, TweetSumm, XQuAD | 0.8490, 0.6918, 0.7296, 0.6223 | 0.8484, 0.6949, 0.7295, 0.6235 |

The wrong guess was that SciFact would suffer, because gene names look like identifiers. It gained most.

The other ticket wins where it has an identifier of its own. Of 28 such identifiers, 5 were a missing space after a sentence or
a duration, and no longer count; most others are flight, version and reference numbers. `SUP-7` had too few digits, and now
counts. That took the last column to 96.8–98.8%, and SciFact from 0.6949 to 0.6930.
In each row, the misses now equal the count of searches whose other ticket has an identifier.

Of the other tickets' identifiers, more than half name a class: versions, flights, host names and account names. Many tickets share such a
value by its nature, so it now weighs half as much as an address, a key or a long number. Alone it still beats every fused score.
That took the last column to 98.8–99.5%. Preferring the text's last identifier would have given 100%, but only because the benchmark appends it.

Banking77's −0.0006 (standard error 0.0004) is not from identifiers. It disappears if `can't` and `cant` stay different
terms, which users report as a fault, so it stays. [Analyzer version 2](analyzer-version-2.md#ranking-as-well-as-version-1) has the attempts to win it back.

## Pages

The window was max(50, `limit`), so `limit` changed the first hit, and page 6 was refused. Scores up to a `limit` of 50 had to stay.

| Option | Why not |
|---|---|
| A window of `offset` + `limit` | Each page would come from another order |
| One large fixed window | It changes released scores, and the main job would pay for it |
| After the windows, the other text matches | One round and exact, but `limit` 200 with a rare word would return 50 hits |
| After the windows, each document by its better rank, from one deeper search | An approximate ranking's first 50 differ with its depth, so pages could repeat or skip |
| **Windows of 50, 200, 800, …, each searched in turn on the same views** | Chosen. Every page runs the same series of queries, at up to 1.33 times the cost of the last |

None of the rejected options was built.

## Pages through different nodes

Those windows make the order a function of the views and of which shards each node searches together, because a node's
approximate vector ranking has one threshold for all of its shards. Coordinators choose different sets. With 120,000
vectors in one tenant and 100 searches of 12 pages each:

| Cluster | All pages through one node | Each page through the next node |
|---|---|---|
| 3 nodes, directly after the load; settled | 0; 0 searches repeat a hit | 2; 0 |
| 6 nodes | 0; 0 | 7; 8 |

| Option | Why not |
|---|---|
| Rank each shard alone | Every first page, which is the main job, would lose the node's threshold |
| Choose the replicas by a hash of the query | A search would leave its zone, and a hedge would still change the order |
| Keep a search's ranking on its coordinator | State that a failure loses, and a write for every first page |
| **A cursor that lists the hashes of the returned ids** | Chosen. It needs no stable order at all, so it also holds under writes |

`offset` cannot know what an earlier page returned, but it can repeat that page's requests.

| Option for `offset` | Result |
|---|---|
| Later pages use the exact vector ranking | Not built. They would agree with each other but not with page 1, even through one node |
| Record the hits of page 1, and treat them as a cursor | Not built. After a write, an old record would make a direct request for page 2 wrong |
| **Record which nodes searched which shards; a later page asks all nodes for the record** | Chosen. Any grouping is a right answer, so a lost or stale record costs only this property |

A first page pays one hash of its query, one of its shard lists and one 8-byte store. A later page pays one more round trip.
In the test above on 6 busy nodes, searches with a repeated hit went from 28 directly after the load and 67 later to 0 and 0.
The first histories with cursors failed twice in the oracle, whose check of pages past the windows had no allowance for two cosines that only rounding
separates. Its first allowance excused the whole rest of a page, which the independent check rejected. A second one forgot that a tie also scales the scores of
later windows. Now the documents without a tie must keep their order and, within a window, the ratios of their scores. A node without a replica of the collection is not asked for its records.
