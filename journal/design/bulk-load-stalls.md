# Stalls and CPU time of a bulk load

## Problem

The verifying block cache and the memory budget about doubled the CPU time of a bulk load. A load of 40M documents on 9 nodes also
stalled for 60 to 80 s at a time.

## Changes

The figures of each change alone were lost. The causes are those that the profiles showed.

| Cause | Change |
|---|---|
| Each new segment was loaded onto fresh huge pages. Zeroing one takes milliseconds on a virtual machine that returns free memory to its host, and each `MADV_COLLAPSE` waited for work on every CPU | The pages of closed segments are moved to new ones, and an extent that was filled at once is not collapsed |
| A build that waited for the limiter estimated its memory again every 50 ms, from the metadata of all its memtable rows and patches | It is planned once |
| A checkpoint copied its memtables' documents into a growing buffer | They are serialized in place |
| A large merge takes over the sealed memtables whose builds it cancels. While it waited for the limiter, they kept the backlog high. The stalled load made the other shards look idle, and their compactions lengthened the queue | Such a merge writes its memtables first, bulk merges may use three quarters of the cores, and no shard is idle while its node builds bulk segments |
| Writing the memtables first added a pass to the compaction after every load | A merge of mostly memtables is one step |

## Result

1M documents, 12 shards, 3 nodes on 8 cores of a busy Zen 5 machine, data in `tmpfs`, release builds, alternating:

| | `67cc5ca` | `149716c` |
|---|---|---|
| Documents/s | 66,000, 123,900, 101,600 | 97,500, 102,200, 72,700 |
| CPU µs per document, all nodes | 118, 64, 78 | 81, 77, 108 |
| CPU seconds of the background work after the load | 54, 53, 50 | 70, 74, 53 |
| Peak resident memory, all nodes, GiB | 9.3, 11.1, 11.0 | 13.7, 13.7, 13.2 |

The factor of two is gone: the medians of the load differ by 4%, and equal runs by up to 85%. The work after the load and the peak memory
are still about a quarter above the release's. The target of 160,000 documents/s is missed by both. The load of 40M documents was not
repeated, so the end of its stalls is not confirmed.

## Checkpoints during a load

A load writes 192 MiB of WAL within a few seconds, so checkpoints kept writing memtables that only waited for their builds:
12 to 18% of the profile. Checkpoints are now at least 8 s of writes apart, up to 512 MiB (`Tuning::bulk_checkpoint_wal_bytes`).
The price is a longer replay after a crash in a load.

Documents/s on an idle VM, three nodes on 6 cores, no LTO, alternating. The first run of a series has a cold VM:

| | Before | After |
|---|---|---|
| 1M documents | 48,375 (cold), 76,343, 67,683, 67,328 | 97,922, 100,967, 86,661, 101,867 |
| 2M documents, with the periodic sync of [write-path.md](write-path.md) | 57,445, 54,149 | 42,589 (cold), 57,827 |

So the gain is shown only at 1M, and without the periodic sync. With both changes, a later and noisy series at 1M gave 79,848, 68,726 and 64,842
against 55,191, 57,422 and 66,715 for `67cc5ca`. The target of 160,000 is missed.

Between 20 and 55% of a load's profile is the kernel zeroing fresh pages, which is the next thing to try. Turning off mimalloc's
transparent huge pages did not help: 83,000 to 89,000 documents/s against 87,000 to 102,000.
