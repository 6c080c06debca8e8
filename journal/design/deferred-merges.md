# The builds of single writes

## Problem

The target is 40,000 durable single writes/s on 8 cores, or 200 µs each on three replicas. In a profile of sustained writes, builds had 46% of the samples, the workers 44%, and Raft and the WAL 8%. Outside the
builds, no function but `memmove` had over 1.5%.

Each seal of 1,024 rows merges with the segments that are up to three times larger, so by my estimate a new row is written about eight times. That is [the optimum beside searches](aged-collections.md#what-gained-nothing). Without searches, one
pass would do. But the policy must follow from the log, which does not know of searches.

## Deferral

The log decides only the logical segments, and a merge cancels the builds of its inputs. So a replica may wait with a build, and will usually find it replaced by the next seal's. Its files stay equal to its peers'.

A build waits while the cores are at least half busy and the node serves under 200 searches/s. The wait ends at 8 sealed memtables in the shard, after 10 s, after 50 ms without an entry, and at a purge or a compaction.
There is none if memtables take a quarter of their memory share or the disk is low. The rewrite of a segment with too much garbage never waits.

One binary with a switch, no LTO, 3 nodes on 5 cores of a shared machine, 600,000 documents, then 45 s of writes, alternating. The machine was busier in the second pair:

| | Without | With |
|---|---|---|
| CPU µs per write | 217, 236 | 200, 215 |
| Writes/s | 21,907, 15,000 | 23,246, 16,938 |
| Resident MiB, all nodes | 6,307, 6,034 | 6,871, 6,443 |

**Wrong guess:** that it would save 17%. Rewrites because of garbage remain. By my estimate they write over two rows per write, and are now most of the builds.
Deferring those rewrites too was not built, because a short benchmark would only see their cost moved past its end.

Switching the limit between 1, 8 and 16 memtables every 8 s in one cluster showed nothing: a turn's cost depended on whether the large rewrites fell into it, and ranged from 217 to 512 µs.

## Compression

`fsst::Compressor::compress_into` was the largest function, with 8.4% of the samples. Each lookup depends on the previous one. The library can interleave four values, with equal output, so a build now reads up to 32 rows or
64 KiB, across tenants, and compresses them together.

## Direct I/O for segments

It was not built. In the profiles of a load and of single writes, the builds' whole kernel time was 3.6 to 4.6% of the samples, which bounds the gain. It would also write every short-lived segment to the disk, and two clusters that loaded
at once on one disk used under 4 of their 8 cores, apparently waiting for it.

## What remains of a bulk load

A load is bound by the CPU: 125,653 documents/s at 62 µs each on 7.8 of 8 cores, in one run on an idle machine. The target of 160,000 needs 50 µs. In a profile, builds had 40%, applying 34%, parsing 9%, and
the network and the WAL 15%. The largest function, the inversion, had 7%. Two things are done twice and could be saved, about 7% each: a text is analyzed for the memtable and again for its build, and a bulk
memtable gets posting chains that hardly any search reads. Neither was built, because a seal depends on the memtable's count of postings, and keeping the tokens would double a memtable's memory.
