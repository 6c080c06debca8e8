# Search from disk: batches that bypass the cache, and re-ranking from 2-bit codes

## Problem

With an eighth of its data in memory, a node served under 100 searches/s. Each made over 200 reads one after another, most on
executor workers, and each read cost two calls of `mprotect` and a page fault. About 180 were 8-bit rows. Batched io_uring needs about
1 ms of CPU time for 120 reads on this disk, so the roofline is about 1,000 searches/s.

## Design

- **A miss interrupts an inline step.** The read returns an error, and the step starts again on the search pool, in slots of its own.
  Such an error must never be stored or reported as damage; `load_once` and `report_error` check for it.
- **`load_in_batches` makes a dry run.** A miss in it queues its blocks and fails. The batch is read and verified, and the dry run repeats until
  nothing is missing. So the ordinary readers find the dependent reads, and no format is parsed in two places.
- **Missed blocks go to a 2 MiB buffer** that lasts as long as the pins of the search. What does not fit, and a scan, uses the cache.
- **A hot set** replaces admission by misses. Once a second, the extents with the most reads per byte are loaded, and protected from eviction.
- **2-bit codes replace 8-bit rows** above 128 dimensions, if the segments exceed the memory limit. The best estimates are read first, and their exact scores
  rule out most others. A hybrid search is strict only about the first fifth of its window. Version 4 therefore also stores codes for tenants with lists, 288 B per row at 768 dimensions.
- **`Command::Seal`** frees a bulk memtable without the eager merge of `Compact`.

| Rejected by reasoning | Why |
|---|---|
| Always re-rank from codes | It would cost recall and time where the data fits |
| Choose by what is cached | Repeated searches would differ |
| Queue reads in `Section::prefetch` | It does not know the length of a list or a record |
| Asynchronous searches | Pins belong to a thread |

## Results

`benchmarks/beyond_memory.py`: 500,000 documents, 768 dimensions, 2.5 GB of segments, a limit of an eighth, 3 cores, builds without LTO.
These are single runs on a machine whose load average was 15 to 275 on 32 cores. Trust the counts more than the times.
In memory, the first row's build served 6,717 searches/s at 0.53 ms, against 0.29 ms on a quieter machine.

| Step | Peak/s | CPU ms at the peak | Reads | Batches | KiB | Hybrid recall@10 |
|---|---|---|---|---|---|---|
| Before | 98 | 22.2 | 234 | | 1,960 | |
| Batches for each stage, hot set, 2-bit re-ranking | 183 | 6.7 | 132 | 21 | 1,399 | 0.987 |
| One dry run for postings, columns and codes; small postings in one read; no vector copies; evictions skip empty extents | 367 | 3.6 | 121 | 13 | 1,260 | 0.984 |
| Long reads weigh more in the hot set; codes instead of short lists; wider checksum instructions | 467 | 2.9 | 118 | 7.8 | 936 | 0.985 |

Vector recall@10 was 1.000 in every run. The changes within a row were not measured alone. The target of 1.5 ms is missed.

On 61,308 MiniLM vectors with 1,000 held-out queries, on a node with 349 MiB of segments and a limit of 256 MiB, vector recall@10 was 1.000,
also with a filter of 10% (`benchmarks/vector_types.py recall`).

| Load of 300,000 documents, until settled or for at most 60 s more in the second row | Documents/s | CPU s | MiB written | Segments |
|---|---|---|---|---|
| In memory | 7,984 | 53 | 6,851 | 12 |
| 304 MiB | 611 | 398 | 17,290 | 52 |
| 304 MiB, with `Seal` and a minimal cache | 2,107 | 153 | 10,432 | 86 |

The machine was far busier for the second row, so its CPU time is the better comparison. The target of half the rate in memory is missed.
The searches above ran on data that was loaded in memory. A load under the limit leaves more segments, and each adds reads to a search.

## Wrong guesses

- The cache was expected to hold all codes. The rest of the process leaves it under 100 MB of the 310 MiB.
- A margin of 2 standard deviations gave recall 0.936 under dot with a common offset. With 2.6 it is 0.996, for up to 1.7 times the vectors.
- The load under the limit was expected to be bound by reads. It wrote 17 GB for 1.5 GB of segments, and its cache had shrunk to nothing.

## What remains

- A search takes 6 to 8 batches instead of 3. Phrases, facets, sorts and a hit's vector are still read one at a time, though not on a worker.
- A search that updates the combined index of many small shards can still wait for the disk on a worker.
- The hot set works by extent, not by tenant. Builds use no direct I/O.
- Tight clusters read thousands of vectors, because the codes cannot order them.

## Every rank of a fused window is precise again

A hybrid search at first read vectors only until the best fifth of its window was certain. A model that wrote none of the code measured documents with 12 similar vectors each:
recall was 0.90 to 0.94 for 10 hybrid hits, 0.85 for 50, and 0.50 for 50 if the text matched nothing. Vector searches, which had no such shortcut, stayed at 1.00.
The shortcut is removed. The reads, CPU times and rates above were measured with it, so they are too favorable.
`a_hybrid_search_has_the_whole_vector_ranking_of_a_vector_search` fails with the shortcut.
