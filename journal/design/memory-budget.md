# One memory budget per node

## Problem

Each part had a constant limit, or none: 256 MiB of bodies, 512 MiB of responses, 1 GiB of memtables per collection, any number of replicas, and merges of any size. Their sum had no relation to the node's memory.

## Options

The choices rest on these arguments. The alternatives were not built.

- **Measuring the allocator** sees everything, but is not deterministic in the simulator and cannot say whom to refuse. Users declare their bytes instead.
- **One pool** lets requests take the memory of the builds that would free the memtables. With fixed shares no use waits for another. The block cache uses what the others leave.
- **Refusing work above its share** would make the documented limits depend on the node. The only reservation of a use may have any size.

Memtables are sealed by the log, so a node that is short of memory proposes a compaction, also as a follower.

## Merges that do not fit

- A streaming merge of vocabularies would cut about 160 bytes per term to 40 (calculated). That is no bound, and does nothing for columns.
- A limit in the merge policy must be a function of the log. Distinct terms are not additive, and tokens overestimate them a hundredfold for ordinary text.
- **Chosen:** the layout already lets a logical segment be represented by its inputs. A build merges runs of inputs that fit and then stops. Decisions, outputs and digests stay those of the log, and a restart with more memory gives the same file as on any other replica.

The memory of columns cannot be read from a segment, whose dictionary holds a repeated value once. It is sampled, the build checks it, and a miss restarts the build with four times the estimate.

## What the generator found

`raftsearch-extremes` sends seeded requests at the limits to nodes under `RLIMIT_DATA`. Its first run showed two concurrent bulk requests of 32 MiB both refused: each held half of the share and failed to grow. A refusal now releases the reservation in the same atomic step.

One write of 4.6 MB took 5.7 s of CPU. Reading the code showed that a row's insertion walks the chains that the row itself has filled, which is quadratic in its distinct terms. A long row's keys are now sorted first. The gain was not measured by itself.

Nodes under `RLIMIT_DATA` of 2 GiB then aborted, because mimalloc never unmaps an arena and its first one has 1 GiB. Each row is one run on a busy machine, and its changes were measured only together.

| Allocator | `VmData` when idle | Peak resident size, seed 1 | Result |
|---|---:|---:|---|
| Blocks from 32 MiB on are mapped | 1,069 MiB | 1,761 MiB | Abort at seed 4 |
| Also a purge delay of 10 ms, arenas as the fallback of a refused mapping, and 1 KiB instead of 640 bytes per bulk line | | 1,404 MiB | Aborts at seeds 2 and 4 |
| Also arenas of 64 MiB, and mappings from 1 MiB on | 109 MiB | 1,224 MiB | Seeds 1, 2 and 4 pass |

The second row was a wrong guess: it lowered the resident size, but the limit counts address space. The last row applies up to a limit of 4 GiB. Its cost in page faults was not measured.

A longer run aborted after 26 minutes, at seed 19, on a block of 4 MiB that grew. The peak resident size before that step was
1,116 MiB. A refused allocation fell back to the arenas' free space, but a refused reallocation did not; now it does.

**Wrong guess:** that this was the only use of address space without a fallback. Two of three further runs aborted within 12 minutes,
at resident peaks of 1,708 and 1,794 MiB, when the block cache made an extent writable. With the fallback, a process stays exactly at its limit
while its arenas have room, and the cache cannot use them. It now holds 32 MiB of untouched address space, which a refused fill borrows.
Shared anonymous mappings would have escaped the limit altogether, which is not what an operator who sets it expects.

Two of three runs still aborted, now with a heap that was really full. Counting live blocks by size showed 1.4 GB at seed 2008:

| Owner | MiB | Change |
|---|---:|---|
| The parsed metadata of 215 documents, at 5.5 times their JSON | 430 | None |
| The tenant bitmaps of 47 bulk memtables, 8 MiB each for a few rows | 376 | Allocated for 1,024 tenants at a time |

The budget counts both, but only once an entry is applied, and admission comes before that. Seed 1005 aborted in a build, on a buffer of
tokens that the estimate left out. It now counts the longest row's tokens.

**That was not enough.** At `2e13cf7`, 7 of 8 runs on idle machines of 4 cores aborted within 19 minutes, at seeds 1004, 2008, 3011, 4016, 5022, 6005 and 7008,
each counted from its thousand plus 1. Five failed in the inversion of a build, on blocks of 8 to 128 MiB, one while planning a bulk request, and one on a block
of 2 MiB. Resident peaks before were 1,585 to 1,833 MiB where they were read.

## What a heap profile showed

**Wrong guess:** that the allocation which failed was the cause, and that entries were admitted too early. A temporary allocator sampled live
blocks with their stacks, and ran the failing seeds without a cap. Live blocks peaked at 1,350 MiB, and each seed had another owner.

| Seed | Owner | MiB | Change |
|---|---|---:|---|
| 4016 | Three copies of the operations of a bulk request with 900,000 lines | 357 | One copy, which the coordinator borrows. An entry has at most 32,768 operations |
| 7008 | The inversion of one 4 MiB text that NFKC expands to 6M tokens | 557 | Tokens of 20 bytes, sorted in place; each term stored once. About 240 MiB |
| 1004, 2008 | The combined index, which copied a shard's whole history before it counted anything | 200 to 290 | It counts each change, and is discarded at half of the memtables' share |
| 2008 | Memtables that were replaced, but still held by a build, a checkpoint or a view | Not separated | A source owns its reservation, instead of the index |
| 2008, 3018 | Spare capacity of vector chunks. The first chunk of codes has room for 1,024 rows | 280 to 500 | Counted by capacity |
| 2008 | Histories of long keys | 53 | Counted, and shortened when the share is full |

They were measured only together: the live peak of seeds 1004, 2008, 3011 and 4016 went from 680–1,350 to 560–870 MiB.

With those, `VmData` still reached the cap in two of four machines within ten minutes, because the arenas keep the peak of the small blocks while
large ones are mapped beside them. Two further changes:

- **An arena that protects its free ranges** (`mi_manage_memory` with our own commit function), up to a limit of 4 GiB. `VmData` is then the live
  blocks plus 450 to 620 MiB, of which thread stacks, the first arena and the cache's placeholders are about 180. A process had up to 1,700 mappings.
  Seed 3018 aborted without it and passed with it, before its first chunks were counted.
- **A refused allocation waits** for up to 10 s, since a build or a request soon ends. It was not measured alone.

**Wrong guess:** that a replaced memtable could go on counting as a memtable. Eight exports then had single writes refused. Its charge now moves to the views.

Neither change of the allocator helps under a cgroup, which counts resident pages. There the block cache now also yields to the measured resident size, at seven eighths of the limit.

### Runs after these changes

Two runs shared each machine, which had 4 cores, or 8 for `c6ccd79` and `86479d1`. **No node aborted or exceeded 2 GiB.** The greatest resident size was 1,920 MiB.

| Commit | Steps | Runs | Result |
|---|---|---:|---|
| Shortly before `7c89d82` | Without the features of version 2 | 4 of one hour | Passed |
| `f984044` | The same | 4 of one hour | 3 passed. In the fourth, a step of seed 3039 used 2.97 CPU seconds, against a bound of 2.19 |
| `650a6df`, `df1b262` | With those features and a reindex | 8 | Each ended within an hour at a reindex that took more than the generator's 180 s |
| `c6ccd79` | The same | 2 of 40 minutes | Passed |
| `86479d1` | Without those features | 4 of 25 minutes | Passed |
| `dc2c752` | With those features and a reindex, alone on 4 busy cores | 1 | Failed after 15 minutes at a [stalled reindex](../bugs/repeated-import-stalls-reindex.md) |
| Shortly before `d0f8b5d`, with its fix | The same | 1 of 27 minutes | Passed, at 1,812 MiB and 42% of the CPU bound |
| `1e59556` | The same, two at once on 6 busy cores | From seed 31000 | Failed after 9 minutes at a [quadratic reindex](../bugs/ordered-keys-cluster-in-hash-tables.md). A repetition of seed 31001 was stopped after its profile |
| `1e59556` | The same | From seed 3039 | Stopped after 21 minutes without a failure, to run the fix |
| `1e59556` with that fix and [appends in place](../bugs/appends-copy-their-document.md), before their final copy was added | The same | 2 of one hour, from seeds 3039 and 31000 | **Passed** 16 and 19 rounds, at 1,775 and 1,743 MiB, and 34% and 59% of the CPU bound |
| `0eb0f02` | The same with the fixed step of appends, on 4 cores beside other tests | 1 of one hour, from seed 28000 | **Passed** 18 rounds, at 1,703 MiB and 32% of the CPU bound. The appends used at most 0.61 of 3.83 CPU seconds |
| `1099d20` | The same | 1 of one hour, from seed 41000 | **Passed** 28 rounds, at 1,836 MiB and 53% of the CPU bound |

- `VmData` did reach the cap in some runs, so the waiting allocation is in use.
- **Wrong guess** for seed 3039: that waiting replicas polled too often. A repetition waited as long and used 0.24 s, before the polling was slowed. The cause is not known. Two further runs of that seed passed.
- The reindex of seed 8002 waited for a combined index that could never fit. After that fix it took 22 s. The slow ones that I inspected were otherwise still copying.
- The reindex of seed 31010, of a million documents, took 153 of its 180 s. A repetition at a lower priority and without that limit took 233 s and 71 foreground CPU seconds.
  A profile of its first 45 s showed text analysis, and no function above 6%.

### The CPU bound

From `dc2c752` on, the bound counts each edited document once again. A model that did not write it found it equal to the one before `be31b5d`, and tightened it for the rows from `1e59556` on:
the time of exited threads counts, and a document's puts no longer add up to its size.

A third model added a fixed step of 10,000 short appends to one text of 840 KB, which fails the binary from before [appends in place](../bugs/appends-copy-their-document.md).
A refused line of grouped edits now counts an eighth of its bytes (`appends_that_use_a_core_until_their_timeout_exceed_the_bound`).
A fourth model checked both rules. `b27c869` fails the fixed step with 9.71 of 5.45 CPU seconds, and `0eb0f02` uses 0.26 of 3.76. The development build in CI used up to 1.18 of 3.86.

**It is still weaker than the promise of linear work.**

- Interleaved edits and list edits, which are open bugs, still count their refused lines, as do the writes of version 1.
  8 MiB of edited documents allow about 20 CPU seconds, which is also a write's timeout. Quadratic work on one shard therefore ends below the bound. In the two hours, 18 steps
  of appends lasted about that long. The bound caught neither the [interleaved appends](../bugs/interleaved-appends-reindex.md) nor the grouped ones, whose tests count entries instead.
- A patch counts its document even if that does not exist, and a reindex counts all earlier input. The quadratic reindex was allowed thousands of seconds, and only the 180 s caught it.

## Connections

Bodies up to 64 KiB had no reservation, so 9,000 stalled connections took 2.6 GB under any limit. Reserving each small body would put a
shared counter on every search, and in the share of large bodies it would end the rule that a sole reservation may have any size.
Instead each connection reserves 32 KiB of its own share once, and more only for headers, a body or a response beyond that. A read buffer never
shrinks, so when the share is half full, a connection with a large one is closed after its response.

[Idempotency keys](write-deduplication.md#within-the-memory-budget) have a share too.

## Retained deletions

The change feed's deletions and the external versions of deleted documents were charged, but bounded only per collection, and the versions
not at all within their first hour. Refusing deletes is no option, since they are how memory and disk are freed. Past the replicas' share, a
log entry therefore halves each large feed, which its readers see as an expired cursor, and cuts the versions to their promised hour. Only
deletes that carry an external version are refused meanwhile.
