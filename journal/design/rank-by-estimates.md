# Ranking documents by estimates

## Problem

With [the workload `growth`](growth-workload.md) and an eleventh of the data in memory, release 0.5.0 refused three quarters of one node's searches. A large tenant's search made over a thousand reads:

1. Each candidate of a list read its block of 2-bit codes alone.
2. The chunks were ranked exactly, in rounds until enough tickets had been found, and the hits' vectors were then read again.
3. The lists competed for the cache with everything else, and a search that missed one block read all of them.

## Design

It applies above 128 dimensions, if the node's segments exceed its memory limit. It changes no stored byte.

- **One pool of estimates.** The signs of the lists, the 2-bit codes of smaller tenants and the byte rows of memtables each give an estimate and its standard deviation, for own vectors and for chunks.
- **Documents are read once,** by descending estimate and in rounds. A document is read if 2.5 deviations let it reach the tenth hit, or one the last hit. So difficult data costs reads, not recall.
- **A second pass** with a pool four times as long follows if the last hit is below the pool's threshold. That happens when a few tickets have all of its rows.
- **Few rows are read directly:** a range of up to 96 KiB, and the matches of a filter that leaves under a thousandth of a list's rows. Matches are counted, because a sample of 32 words misses a range of adjacent rows.
- **Index blocks stay in the cache,** whether or not they are read. They are tracked by block, because by extents of 2 MiB each segment would pin about 10 MB of the sections around them.

| Rejected by reasoning | Why |
|---|---|
| A fixed 128 documents, as in the prototype | Uniform vectors of 192 dimensions need about 800 for ten hits, and `helpdesk` 870 for fifty |
| Lower bounds of three deviations for the pool's threshold | The scan raises negative estimates to 0, so those bounds do not hold. Checking the threshold against exact scores needs no such assumption |
| The same below 129 dimensions | Byte rows are a quarter of the vectors there, and often fit the cache |

## Margins

One tenant of 100,000 tickets with 302,000 vectors, 50 hits, 96 queries. The first round had 66 documents.

| Margins for the tenth and the last hit | Rounds grow by | Documents read | Rounds | Recall@10 | Recall@50 |
|---|---|---|---|---|---|
| 2.2, 1.0 | 4 | 195 | 1.9 | 0.991 | 0.980 |
| 2.2, 1.0 | 1 | 168 | 3.0 | 0.991 | 0.975 |
| 2.2, 1.0, with a first round of 99 | 2 | 181 | 1.8 | 0.991 | 0.977 |
| 2.0, 0.6, with a first round of 99 | 1 | 157 | 1.9 | 0.991 | 0.968 |

The third row was chosen, with 2.5 for the tenth hit, which `dot` [needs](search-from-disk.md#wrong-guesses). Real embeddings take 111 (MPNet) to 136 (MiniLM) documents.
[contiguous-lists.md](contiguous-lists.md#one-node) has the results on a node.

## What it costs

Signs order unstructured vectors badly. A tenant of 100,000 `helpdesk` documents at 768 dimensions now reads about 870 vectors for 50 hits. Before, it read as many blocks of codes
and fewer vectors, which was cheaper wherever the codes were cached. The two were not compared on a node.
