# The index against its roofline at commit `57745fe`

The CPU time and the space of one node's indexes, without HTTP, Raft or the network.

## Method

```sh
cargo run --release -p raftsearch-index --example node_benchmark -- --directory DIRECTORY OPTIONS
```

The benchmark loads and compacts one node's indexes, applies `--writes`, and then runs searches and writes at 25:6 on one
thread. A second run opens the loaded directory. Each ranking returns 50 hits, and 30% of the searches have a filter.

Figures are mean CPU µs at commit `57745fe`, as the range of three runs. The machine (AMD EPYC Zen 5) was **busy with other
work**, which changed equal runs by up to 75%, and the files were in `tmpfs`, which has 4 KiB pages. An idle machine is faster,
and so is a file system that maps huge pages.

## Searches

| Case | Options | Keyword | Vector | Both | Target for both |
|---|---|---:|---:|---:|---|
| 1M documents, 12 shards | | 44–50 | 84–92 | 100–155 | |
| 512 shards | `--shards 512 --writes 60000` | 30–38 | 62–87 | 81–106 | |
| One tenant | `--single-tenant --writes 0` | 132–173 | 520–754 | 658–1,145 | |
| A full node | `--documents 13300000 --shards 17 --collection-shards 512 --writes 50000` | 122–130 | 438–493 | 494–558 | 200, missed |
| The same, one tenant | `… --single-tenant --writes 0` | 873–1,393 | 4,377–7,365 | 4,288–7,484 | 2,000, missed |
| BANKING77 text and questions, one tenant | `--single-tenant --writes 0 --text DIRECTORY` | 1,007–1,198 | 513–792 | 1,683–2,371 | |
| SciFact, 200,000 documents | The same, with `--documents 200000` | 284–414 | 165–216 | 466–599 | |

Each column has its own queries. Fetching ten hits takes 5 to 39 µs more. Both misses are mostly the vector ranking.

### Distance from the roofline

The counts are approximate. The estimates take 30 ns for a prefetched cache line on another page, 10 GB/s for adjacent lines, and 1.5 ns for a posting or
a candidate. A helpdesk search is bound by the first, a search of one large tenant by the last two.

| Keyword ranking | Scattered lines | Streamed | Postings and candidates | Estimate, µs | Best run ÷ estimate |
|---|---:|---:|---:|---:|---:|
| 1M documents, 12 shards | 450 | 10 KB | 1,500 | 17 | 2.6 |
| A full node | 800 | 130 KB | 8,000 | 49 | 2.5 |
| The same, one tenant | 600 | 2.5 MB | 200,000 | 570 | 1.5 |
| BANKING77 | 600 | 1.5 MB | 310,000 | 630 | 1.6 |

### Costly searches

Single runs on 6.65M documents in 9 shards with `--dimensions 4`, keyword ranking only.

| Case | Option | µs |
|---|---|---:|
| `helpdesk`, limit 50 / 1,000 | `--limit` | 76 / 182 |
| `helpdesk`, the text of 300 searches in one query | `--joined-searches` | 12,700 |
| One tenant, `status = "open"` | `--filter` | 740 |
| One tenant, a wide / a narrow range of timestamps | `--filter` | 3,300 / 5,600 |
| One tenant, `$in` with 1,000 timestamps | `--filter` | 17,500 |

A filter reads all of the tenant's rows: one bit per row and selected value in a column of at most 8 values, and otherwise 1 to 4 bytes per row.

## Writes

| CPU µs for each document or write | Apply | Builds | Compaction after the load |
|---|---:|---:|---:|
| Bulk load, 1M documents, one run | 6.0 | 14.1 | 12.0 |
| Bulk load, a full node, one run | 5.6 | 22.6 | 10.9 |
| Single writes, 1M documents | 6.1–6.6 | 7.7–8.8 | |
| Single writes, a full node | 8.0–9.3 | 27–30 | |

A document of a full node passes one more merge, so 13.3 times the data take 16 times the CPU: 520 s in all. With 512 small
shards, the [combined index](../../docs/index.md#many-shards) takes another 16 µs per document after each start or load.

## Space

| Bytes per document | Segments | Heap after opening / after the writes | Opening, ms |
|---|---:|---:|---:|
| A full node | 1,100 | 9 / 19–20 | 6–18 |
| The same, one tenant | 969 | 9 | 6–212 |
| 1M documents, 12 shards | 1,288 | 45 / 180–216 | 2–15 |
| 512 shards | 2,324, and about 900 for the combined index | 51 / 311–623 | 40–52 |

The disk target of 1,100 is missed with many tenants, because the WAL adds 350 to 400 MB per node. Of a full node's bytes, 425 are
posting lists and dictionaries, 344 vectors, 263 text and metadata, and 68 the rest. Searches read all but the text and the
32-bit vectors, which is about 580 bytes, against a target of 600. Small shards repeat each tenant's dictionary and the vocabulary.

[keyword-search.md](../design/keyword-search.md) and [combined-index.md](../design/combined-index.md) have each change's gain.
