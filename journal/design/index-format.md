# Index format: one inverted index per tenant

## Problem

A search needs the exact BM25 top 50 of one tenant over all of a node's shards. Tenant sizes follow Zipf(1), so the median
tenant has 120 rows in each of 12 shards, or 3 rows in each of 512. The fixed cost per shard and term then matters more
than the cost per posting. The full node may use 1,100 bytes of disk per document, and replicas must build equal bytes.

## Options

These are prototype measurements: mean CPU µs per request on 13.3M documents in 68 segments.

| Design | 9,000 tenants | One tenant | Fixed µs per segment | Keyword bytes per document |
|---|---|---|---|---|
| Tantivy's block-max WAND | 514 at 4M documents | 5,917–8,321 | 4.8 | 555 at 4M, with tenant-prefixed terms |
| Own scorer on Tantivy's postings | 530–619 | 3,396–3,708 | 5.1 | 210 |
| Own format, one bit-packed list per term, exhaustive | 281–304 | 5,148–6,810 | | 223 |
| The same, MaxScore with one threshold per shard | 285–416 | 4,849–6,440 | | 223 |
| The same, one threshold per node | 135–227 | 2,456–3,325 | 0.66 | 223 |

Tantivy was also inexact. Its one-byte lengths changed 30–79% of the top-50 sets, and it counts deleted documents. A commit
took 6.5 ms against 25 µs for a memtable insert.

With one list per term, finding a tenant's part of it takes four dependent cache misses and up to two block decodes, often
for no posting at all. Two alternatives were only estimated, at 22 distinct (tenant, term) pairs per document:

| Dictionary per tenant | Misses for an absent term | Bytes per document | Drawback |
|---|---|---|---|
| Keyed by the 64-bit hash | 1 | 290 | Over the disk budget. No way to list a tenant's terms for prefixes |
| Keyed by the ordinal of a segment-wide dictionary | 2, dependent | 195 | The extra miss, 1,800 times per search of 512 shards |
| **Placed by hash, keyed by ordinal and fingerprint** | 1 | 195 | A hit is verified by a second miss, in parallel with its list |

## Design

- Rows are sorted by tenant and age, and split into partitions of 16,384. Each partition has a hash dictionary whose buckets
  are cache lines. Entries stay in hash order, so merges are sequential. A term that occurs once lives in its entry.
- A posting has 3 bytes: row, frequency and length class. Nothing is decoded, and a table lookup bounds the score from both
  sides. Exact lengths are read only for about twice the limit. Dense lists add a bitmap.
- Positions follow each list. Fields are position ranges, which gives their frequencies without further postings.
- The memtable is one hash table of chains, keyed by tenant and term, with a row bitmap per tenant. It is append-only, so a
  view is a row count. Scanning Bloom signatures of rows was rejected on paper: exact document frequencies would need a visit
  to every matching row.

## Result

On the full node, compacted to 17 segments, the keyword ranking takes 105–110 µs, or 1,877–2,095 µs for one tenant, with
deletions, patches and filters in the first case. The prototype's figures come from another CPU and four times the segments,
so they do not isolate the format's gain. The cost is space: 427 bytes against 223.

| Bytes per document, full node | Postings and dictionaries | Text and metadata | Vectors | Rest | Total |
|---|---|---|---|---|---|
| First version, FSST on text | 460 | 305 | 344 | 65 | 1,174 |
| A second FSST table for metadata; dictionaries 91% full instead of 81%; varint counts | 427 | 259 | 344 | 67 | 1,097 |

Since that measurement a record checksum added 4 bytes, and bitmaps start at a density of 1/24 instead of 1/32. One
compacted shard of 780,000 documents now takes 1,100 bytes each.

## One list per tenant and term

The design above gave each 16,384 rows their own dictionary. A tenant of 13.3M documents thus had 816, and each lookup cost
two page walks, for the bucket and for the list. A partition is now all of a tenant's rows in a segment. Its lists are divided
into chunks of 16,384 rows by a table of 5 bytes per chunk, so postings keep 3 bytes and the scan its small accumulators.

Chunks of 32,768 or 65,536 rows were the alternative. They would have taken bits from the term frequency, and only halved or
quartered the lookups.

The keyword ranking of one large tenant became 2.9 times as fast ([keyword-search.md](keyword-search.md)), and its postings
went from 322 to 303 bytes per document. `helpdesk` stayed at 427. A merge now sorts the entries of a whole tenant at once, and
cannot copy the unchanged chunks of a growing tenant; the builds of a load took 29 and then 31 µs per document, within the noise.

## Checksums: a wrong guess

Blocks were verified only at their first read. The independent fault test changed a byte on a running node: it was served,
and a merge then copied it under new checksums, so the replicas differed for good. Hashing two cold 4 KiB blocks for each hit
was estimated at 14 µs per search. Each record now has its own checksum, which every read verifies, and a build verifies
its inputs again before its output is installed.
