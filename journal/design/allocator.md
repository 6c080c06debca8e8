# The allocator

The product uses mimalloc behind per-thread stacks. They were linked lists at first, [were removed](#the-stacks-were-removed), and
[returned as arrays](#the-stacks-returned-as-arrays).

## Problem

mimalloc had 71 of the 450 µs of a search in the 12-shard benchmark, and `_mi_page_malloc_zero` alone 33 µs. That
function pops a free list, which is five instructions. The time was the cache miss on the list's next block.

A dependent load from memory takes 250 to 400 ns on this virtual machine, so the allocator caused about 200 misses per
search. mimalloc keeps a page's freed blocks apart until its free list is empty, and so walks through all blocks of a
page. With 24 workers and 40 size classes those pages are far larger than the caches, which the index also sweeps.

## Options

Four clusters ran **at the same time on the same 8 cores**, each with 200,000 documents and 3,500 searches/s with writes.
On a machine whose speed varied 2× from minute to minute, that was the only way to compare. One run:

| Allocator | CPU µs per search | Workers only |
|---|---:|---:|
| mimalloc 3 | 472 | 393 |
| tcmalloc 2.10 (gperftools), preloaded | 481 | 400 |
| jemalloc 5.3, preloaded | 466 | 391 |
| **mimalloc behind a stack of freed blocks per thread** | **423** | **348** |

An earlier comparison, three alternating runs with 100,000 documents, had 289 to 311 µs for mimalloc, 295 to 304 for jemalloc with huge pages, and 325 to 350 for glibc. snmalloc was not measured, because it needs a C++ compiler.

**Wrong guess:** tcmalloc and jemalloc have such a stack built in, so I expected one of them to make our own unnecessary.
Neither gained anything. They ran without huge pages here, and mimalloc uses them, but an earlier run of jemalloc with
huge pages had no gain either. I did not find the cause.

With the stack, mimalloc's share of the profile fell from 16% to 5%. It also changed what is worth optimizing: most
allocations now cost a few nanoseconds, so the plan to pass stored documents around as ready JSON, which saves 40
allocations per search, was dropped.

Only the threads of executors have stacks, at most 4 MiB each. The threads of the pools build segments, where memory is
freed long after it was allocated, and a stack would only hold on to pages.

## Returning memory

mimalloc returns memory that has been free for 1 s. Memtables and segment builds come seconds apart, so each paid for its
page faults and zeroing again. On an idle machine, with `MIMALLOC_PURGE_DELAY` as the only difference, two runs each:

| Delay | CPU µs per search at 24,000 / 30,000 offered | Bulk load, documents/s | Resident MiB, three nodes, 20 s after the load |
|---|---|---|---|
| 1 s | 386 / 378, 354 / 384 | 102,500, 101,500 | 8,000, 8,040 |
| 20 s | 369 / 338, 331 / 325 | 113,300, 123,600 | 8,780, 8,660 |

The machine became faster from run to run, and each run with 20 s followed one with 1 s, so the gain of 4 to 15% is
overstated. The delay is now 10 s. A node that has had no write and no background job for 2 s returns everything at once.

## The stacks were removed

Their gain of 10% came from one run on a loaded machine. The repetition used idle machines of 8 cores, 3 nodes on 6 cores,
500,000 documents and 6,000 searches/s, without LTO. One binary alternated between stacks with and without capacity.

| CPU µs per search | With stacks | Without |
|---|---|---|
| Machine 1 | 583, 598, 592 | 554, 560, 592 |
| Machine 2 | 568, 438, 498 | 586, 582, 510 |

The machines disagree on the sign, which does not justify the unsafe code.

**Wrong guess:** that the top of a stack is in the CPU's cache. In a profile of the main job, allocating had 4.1% of the
samples, 94% of them on the load of the popped block's link. The stack had moved the miss and not removed it.

## The stacks returned as arrays

Without them, mimalloc had 11.6% of an aged cluster's profile: 5.4% on the load of a popped block's link, 2.2% on the walk over
blocks that other threads had freed, and 1.9% in `mi_free`. An array of pointers touches no block, so the first access is the
caller's store, which does not stall.

Separate runs differ by more than the expected gain, so one cluster switched between the variants each second, 16 times each: 3
nodes with 3 workers each on 8 cores, 13,000 searches/s with writes, a busy machine, no LTO.

| Variant | CPU µs per search without builds, median | Mean | Search p50, ms |
|---|---:|---:|---:|
| mimalloc alone | 484 | 502 | 15.2 |
| **Arrays** | **457** | **477** | **11.6** |
| Arrays, and `prefetchw` of the next block | 459 | 479 | 11.8 |
| The same, and of the returned block's first 512 bytes | 461 | 475 | 11.4 |

On an idle virtual machine, release builds of `46a869b` with and without the arrays then alternated, with 3 nodes on 6 cores, 300,000
documents and 6,000 searches/s: 504, 517 and 495 µs per search against 528, 515 and 530. That is 5% in the median, with one tie, so they stay.

The allocator now has about 2.5% of the profile. **Wrong guess:** that the misses would move to the callers unless the blocks were prefetched.
