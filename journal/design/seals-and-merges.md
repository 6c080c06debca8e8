# Seals and merges

## Problem

Replicas must write equal segments although their builds finish at different times. Searches want few segments and small
memtables, and a bulk load wants few merges: its budget is about 15 µs of CPU per document and replica.

## Design

The log decides a logical list of segments. One whose build is pending is represented by its inputs. A build's output depends
only on the live rows at its trigger, so a merge may read whatever its inputs are at the time, and it cancels their builds.
An overloaded replica therefore skips intermediate segments. Later deletions and patches are repeated on the output.

A segment is synced and named only by a checkpoint, so most short-lived ones never reach the disk.

A shard sees every search but only its share of the writes. Memtables therefore shrink, and merges grow more eager, with the
shard count. Entries of several rows switch to large memtables and 12-way merges. The thresholds come from cost estimates and
were not swept.

## Build speed

| Change | Case | Before | After |
|---|---|---|---|
| Sort tokens per tenant by a bucket sort, instead of two counting sorts over the memtable; copy positions in runs and untouched partitions verbatim; 12-way instead of 4-way merges. Not measured apart | Builds of a 1M load, µs per document, idle Zen 3 | 15.0, 19.3, 19.6 | 10.5, 11.8, 10.6 |
| The same | Builds per single write | 7.8, 8.8, 9.0 | 6.4, 6.4, 6.2 |
| Invert a large tenant in pieces of 65,536 tokens | One tenant, busy Zen 5, both on one core | 25.7, 25.2, 25.0 | 18.8, 18.7, 18.7 |
| Let bulk memtables grow to 1/16 of their shard, instead of staying at 1,024 rows | One of 512 shards, 780,000 documents, busy Zen 5, on the same two cores; apply took 1.2 µs more and the compaction 2.5 | 42.6, 49.0, 42.8 | 35.4, 33.9, 33.3 |

A load of 1M documents takes 15–16.5 µs per document, and 7 more for the compaction after it. Before the last change, a full node
took 48 and 10 with 17 loaders at once. Its rows pass more merges and are compressed in each, so the goal is missed there.

About 38% of the builds' time is the kernel's, mostly clearing fresh pages. The virtual machine returns free 2 MiB blocks to its
host, so each new page of a file or of the heap faults twice.

## What failed

- Bulk memtables grew to 8,192 rows whatever the shard count. After a load into 512 shards, two thirds of the documents were in
  memtables, at 4 KB each. Their total is now bounded per collection.
- On a cluster, nodes with 13M documents filled their 24 GB disks. All 17 shards reached their large merge at once, each failed
  and retried, and merged inputs stayed until the WAL needed a checkpoint, which on a quiet node is never. Large builds now pass a
  limiter per node that reserves their output, and ask for a checkpoint.
- Compression began at 8M tokens per segment, just above the 98,000-row segments of a bulk load, which then held most of a shard
  at 1,580 bytes per document. The threshold now applies to the shard.
- A shard was compacted only after a second without any entry. When single writes followed a load at once, a full node kept about
  26 segments and a large memtable per shard, and a request cost 2 ms. The leader now also compacts after 5 s without a bulk entry.
  A rule in the log, such as 32 single writes in a row, would compact again and again while an import runs beside other writes.
- Compressing a shard's first bulk segments was wasted, because they are merged within seconds: FSST took 8.5 of 50 µs per
  document, in three passes. And shards below 100,000 documents were never compressed. One threshold of 1M tokens per segment
  replaced both rules, which took 1M documents in 12 shards from 1,590 to 1,288 bytes each.

## Resident memory

Three nodes with 1M documents had 7.8 GiB resident. On one such node, 1.5 GB were mapped segment files, which count as resident
once a merge, a digest or a huge page has touched them, and 0.6 GB were heap. The benchmark's heap was 0.5 GB after a load and 0.08 GB
after reopening the same files, so most of it was freed memory of the load, which mimalloc returns only while a thread allocates. A pool's thread now
releases it after 2 s without a job. With compression of small shards, that left 1.2 GB of files
and 0.39 GB of heap per node, in one run. Up to 64 MiB of that heap are cached log entries; I did not trace the rest.
