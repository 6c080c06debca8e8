# The read protocol

**Problem.** Any replica must be able to serve a search, or one election decides the latency of every search over 512
shards. But a lagging replica still holds deleted documents, and no promise may depend on a clock.

## Options

| Option | Cost at 25,000 searches/s and 512 shards | Verdict |
|---|---|---|
| Tokens alone | Nothing | Another client's delete reappears |
| Leader leases | Nothing, but every search needs 512 leaders | Depends on clocks |
| ReadIndex for every shard | 12.8M calls/s before batching | Kept as `linearizable` |
| **Validate the hits with a majority** | About 250,000 key checks/s, inside the fetch round trip | The default |

A committed write is in the log of a majority. If a majority of a hit's shard, asked after the search began, has no
later write to that document in its state or its log, then none was committed when the search began.

A randomized prototype over raft-rs (8,000 seeds, 3 and 5 voters, partitions, reordering, apply lag, joint consensus)
showed which simplifications fail:

| Variant | Wrong answers |
|---|---|
| Full protocol | 0 in 668,395 searches |
| A voter passes a document that it does not have | 31,866 |
| Configuration changes are ignored | 8,362 |
| A configuration conflict only waits for the old majority's last entry | 8,317 |
| Two votes of five suffice | 39,093 |
| Waiting for a log index without its term | 359 searches never finished |

## What the product does differently from the prototype

**It compares positions, not versions.** A check carries the log index of the searched view. The voter reports any write
to the document after that index. Candidates therefore need no version, which would cost a cache miss for each of about
100 candidates, and a voter that has not applied past the view looks nothing up.

**It has no (term, index) barrier.** There are only two outcomes of a conflict:

- The later write is applied on the voter, so it is committed. The shard is searched again at the voter's applied
  index, which needs no leader, and the new hits are validated.
- The later write is only in a log, or the configuration is changing, or this is the search's second conflict. The
  coordinator takes a read index from the leader. A view at or past it needs no validation, so a document that is
  written continuously cannot starve a search. If the view is already past it, nothing is searched again.

**A vote carries no member list.** It names the index and the size of its configuration, and is given only if that
configuration is applied, is not joint, and has no successor in the voter's log. More than half of that size, from
distinct nodes, is a majority. Everything else goes to the leader. The coordinator's routes therefore only decide whom
to ask, and stale routes cannot make an answer wrong.

**A repeated request takes new views of all of its shards.** The plan was to keep the other views, so that their
validated hits stay valid. Validating the new page again is simpler, and the read index bounds the repetitions. Views
are kept only for the repetition that exact statistics require.

**A search without hits validates one shard.** Otherwise a lagging node would answer for a dropped collection.

## One confirming call per hit

At first the second round called each hit's searched node, for the document and its vote, and one more voter. On nine
machines that made 8.5 calls per search, and on 90 it would make about 48. Three changes remove the first of those calls:

- **The searched node votes with its candidates.** If its log ends at the view, its vote holds for every document of the
  view, and it was cast after the search began. A shard with an entry in flight gets no such vote and is asked as before.
- **The next voter returns the document, by id.** A replica that has applied the view's position and holds a version no
  later than it has the same document. If it lags or has a later version, the searched node is asked for its pinned view.
  The same request hedges a late fetch, which used to repeat the node's whole search.
- **Votes come from one other zone**, that of the next higher node id.

| Considered | Why not |
|---|---|
| Send each node's best documents with its candidates | With 30 nodes about 60 documents would travel for 10 hits, and the round of votes would remain |
| Probe the log positions of another zone during the first round, to finish in one round trip | 30 probes replace about 9 calls, and any write in flight to a hit's shard still needs the second round: an estimated half of the searches |
| Let the searched node collect the second vote, in batches | Fewer packets, but the vote's round trip then follows the request's, inside the slowest of 30 calls |

A node that has all shards of a search gets the votes from a [shared probe](shared-probe.md) instead.

## Exact BM25 in one round

Each node scores with its own statistics and returns its best candidates with their term frequencies and lengths. A
document that it left out scores at most `cutoff × max(idf / idf′) × max(1, avgdl / avgdl′)` under the summed statistics.
Without boosts, a term adds at most `idf′`, so the bound spends the cutoff on the terms by descending `idf / idf′`. In a
simulation with 10 nodes, that cut the second rounds on SciFact from 2.7% and on TweetSumm from 3.5% to none.
If that is below the end of the window, the ranking is exact; otherwise that node searches again. A term whose
local documents are all among the candidates is left out of the maximum, since no omitted document has it. In the prototype (4M
documents, 30 nodes, window 50), 1.4% of searches needed this with 50 candidates per node, 5.2% with 16 and 18% with 8.
Cached cluster-wide statistics would have cut that to 0.76% with 8, but after 2M queries a cache still lacked a term
of 73% of them.

A node's list length follows its binomial share of the window: the mean plus 3.5 standard deviations plus 2 for vectors
(9 of 50 at 30 nodes), and three times that for keywords. From version 6, a node of a hybrid search lowers that factor to
`1.5 + 1.5 × sqrt(16 / df)`, where `df` is its smallest document frequency, because its IDFs are then precise. The coordinator
computes the same limit from the node's statistics, so no message changes. In the simulation with 30 nodes, this raised the searches
with a second round from 158 to 174 of 12,000, and saved 9% of the keyword ranking's time.
