# What a search costs outside the index

**Problem.** The budget of the main job on 8 cores is 320 µs of CPU per search, writes included. The first profile of
three nodes with 1M documents had the index at only 31%. The kernel had 23%, the allocator 14%, and the rest was spread
over HTTP, JSON, the coordinator and the executor, with no function above 1%.

The machine was shared with compilers, and identical runs differed by up to 2×. Shares of one profile are more reliable
than the totals.

## The allocator

`_mi_page_malloc_zero` alone had 6.7%, as cache misses on free lists. **Wrong guess:** an allocator that reuses the most
recently freed block would keep those lines hot. CPU µs per search, 100,000 documents, 14,000 searches/s, alternating:

| Allocator | Run 1 | Run 2 | Run 3 | Resident MiB, three nodes |
|---|---|---|---|---|
| **mimalloc** | 289 | 311 | 306 | 1,460 |
| jemalloc, with huge pages | 297 | 304 | 295 | 2,380 |
| glibc | 343 | 350 | 325 | 1,380 |

jemalloc is within the noise, uses more memory and needs `make`, so mimalloc stays. An earlier comparison at 1M
documents was void: each restart repeated an unfinished merge, and that merge dominated the CPU time.

## Taking 512 views

A search loaded each shard's view and dropped it again: 1,024 atomic writes to cache lines that all cores share. Searches
now share one set of views, in chunks of 16, and compare each shard's applied index with the cached one, which only
reads. With 512 shards and writes at 25:6, taking views is 1.0% of the nodes' CPU time, or 18 µs. The earlier cost was
estimated at 150 µs or more, but not profiled alone.

## Votes

A check carried two heap strings per hit, cloned for each voter, and each voter loaded a view. Ids are now inline
strings, the tenant is sent once, and a voter whose log ends at the searched position touches neither keys nor a view.
This went in together with the shared views and was not timed alone.

## Seeing a backlog

Searches run on the workers that also serve sockets, which saves two hand-offs. An overload then queues in the sockets
and in the executor, where nothing can refuse it. **Wrong guess:** one slot per core and one extra worker would leave a
thread free to read requests into a visible queue. Workers spend less than half of their time in searches, so the slots
were never all taken, and latency reached 610 ms without one 429. A search now takes its slot and then yields until its
worker has nothing else to do.

The queue first refused any search that would wait 50 ms. On slow cores, 256 closed-loop clients then got 429 for 34% of
their searches and 128 clients for 9%, although the mean wait was about 150 ms and the deadline 1 s. Such a queue cannot
grow, so one of fewer than 256 searches now refuses nothing.

## A purge and the shared views

The shared views keep a replaced segment alive for up to a second, and a segment that no checkpoint has named is removed
only when its last holder drops it. The purge test once found deleted text in such a file after the purge had returned. A
cancelled build that is still running leaves the same kind of file. A purge now waits until the directory has no
temporary file beyond those of the current view.
