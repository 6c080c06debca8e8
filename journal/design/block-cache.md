# Reading segments through a verifying cache

## Problem

Segments were mapped, and a block was verified at its first read. One bit flipped later in a leader's key table made it
acknowledge a write that the other replicas refused, so the write was lost. An unreadable block raised SIGBUS at every
restart. And on an empty page cache, the kernel's read-ahead made a small tenant's search read 483 MiB.

## Options

`node_benchmark`, 1M documents in 12 shards, three alternating runs on a busy machine, CPU µs:

| Design | Hybrid search | Fetch of 10 hits | Builds per write | Right? |
|---|---|---|---|---|
| Mapped, verified once (before) | 137, 134, 119 | 19, 18, 16 | 5, 18, 3 | No |
| Mapped, verified once per search (`experiments/verify-per-use`) | 689, 584, 594 | 52, 43, 43 | 4, 4, 3 | No: a page can change between check and use, and SIGBUS remains |
| **Private memory, verified at each load** | 133, 131, 136 | 19, 18, 18 | 20, 17, 21 | Yes |

A search reads a few cache lines of each block, so hashing 4 KiB for each loses. Not built: `mlock` does not stop a write
through the page cache; a private file mapping has no huge pages and still faults after a truncation; a pool of pages with
guards would have changed every reader, and broken lists that span blocks.

## Design

Each file gets anonymous address space of its size, and a block is loaded at its own offset, so readers keep their slices.
The space is read-only except during a load. Otherwise `RLIMIT_DATA` would count all of it. Eviction frees extents of 2 MiB,
which threads pin with hazard bits. Epochs would be cheaper, but one merge would stop all eviction. Builds and exact
searches pin a step at a time.

The weak point is that the compiler does not check that a borrow ends with its `ReadScope`. A read outside of any scope
pins its file for good, and fails the simulator. A third of the simulator's seeds run with no capacity at all, where a borrow
that outlives its scope soon reads zeros.

## Cost to the main job

3 nodes on 8 cores of an idle machine, 1M documents, 10,000 searches/s with writes, CPU µs per search, alternating. The
second column also has the comparison of replicas and the memory budget.

| Variant | Before | After | Medians |
|---|---|---|---|
| A locked instruction at each pin, 30 s | 402, 399, 421 | 416, 441, 456 | +9.9% |
| `membarrier` at each eviction instead, 56 s | 399, 450, 433 | 415, 426, 449 | −1.7% (means: +0.6%) |

Equal runs differ by 12%, so neither row proves much. In a profile the locked instruction had only 0.6% of the samples, which
does not explain the first row. The steady difference is in the background threads: 790 to 806 samples instead of 599 to 656,
of about 32,000, or 0.5%. The 15 µs more per write in the first table are mostly the zeroing of fresh huge pages, about 3 ms
each on a virtual machine that returns free memory to its host. [bulk-load-stalls.md](bulk-load-stalls.md) has their reuse.

A steadier comparison alternated `67cc5ca` and `120c294`, which has this cache, the comparison of replicas and the memory budget,
on each of 8 idle virtual machines. A search cost **3.2% more** in the median, and 1.7% to 5.1% more by machine. A bulk load took 1.4 to 2.25
times the CPU time, which led to that reuse.

## More data than memory

One node, 2.5M documents, 2.9 GB, a busy machine with a shared virtual disk, one run each:

| Case | Result |
|---|---|
| A tenant of 299 documents, nothing cached | 0.64 to 0.82 MiB read, in 56 to 64 ms |
| `prlimit --data` of 2 GiB, the page cache dropped twice a second | 1,657 MiB resident, no wrong answer in 471 samples. It saturates at 150 to 180 searches/s, and refused 6% at 100/s |
| From the start to the first search, empty page cache | 3.5 to 4.6 s, with 298 to 882 MiB loaded by then |

A miss blocks its thread, and a search's misses are serial, so the disk's latency bounds that rate. Issuing the reads where
the code now prefetches cache lines would be the next step. Dropping the kernel's copy also has a price: a restart reads from
the disk, where a mapping found its pages again.

## Tests

`raftsearch verify --faults 6`, seeds 1 and 3:

| Fault | `67cc5ca` | After |
|---|---|---|
| `corrupt-sections` | 32 and 16 violations | None |
| `truncate-files` | 25 violations, and SIGBUS | None |

The simulator had missed the fault because its mappings were copies, which later damage did not reach.
With a cache changed to verify each block only once, the new fault at first failed none of 400 seeds: it flipped 4 bits per
section, mostly behind a warm cache. With up to 64 bits and an emptied cache, it fails 8 of them.
