# Measurements of release 0.1.0

The runs that were made on the way to the first release, each with its own commit and machine. They are the starting point
of later entries. The manual has the current figures.

## One machine

Three runs of commit `2cb67df` on an idle virtual machine with 32 AMD EPYC (Zen 3, AVX2) cores. Three nodes with default
settings and three replicas share 8 cores, and the driver has 4 others. The collection has 1,000,000 documents with 64
dimensions. The 12-shard cluster ran at the same time as the other two, on separate cores.

```sh
BENCH="taskset -c 8-11 raftsearch bench --cpus 0-7 --documents 1000000 --duration 15 --step-duration 2 --warmup 2 --samples 60"
$BENCH --rate 16000 --phases load,mixed,max-rate,writes,visibility
$BENCH --rate 4500 --phases load,mixed,max-rate --shards 512
$BENCH --rate 3000 --phases load,max-rate --workload single-tenant --write-ratio 0
```

A rate is *sustained* if no request fails and the search p99 is at most 25 ms. Each rate, that of the writes too, was held for
only **15 s**, which may not include the largest merges. A rate that failed was lowered in steps of 8%.

| Measure | Run 1 | Run 2 | Run 3 | Target |
|---|---:|---:|---:|---:|
| `helpdesk`, 12 shards: sustained searches/s, with 6 writes per 25 | 14,506 | 14,770 | 13,789 | 25,000 (**missed**) |
| At that rate: search p50 / p99, ms | 3.0 / 18 | 2.9 / 14 | 2.8 / 12 | |
| At that rate: CPU µs per search, writes included | 438 | 418 | 424 | 320 (**missed**) |
| 512 shards: sustained searches/s | 14,228 | 13,770 | 12,442 | 10,000 |
| At that rate: search p50 / p99, ms | 3.1 / 22 | 3.1 / 23 | 2.7 / 20 | |
| At that rate: CPU µs per search | 454 | 458 | 459 | 800 |
| `single-tenant`, no writes: sustained searches/s | 4,216 | 4,216\* | 4,140 | 7,000 (**missed**) |
| At that rate: search p99, ms | 24.96 | 16\* | 20 | |
| At that rate: CPU µs per search | 1,593 | about 1,540\* | 1,615 | 1,140 (**missed**) |
| Bulk load with 12 shards, until searchable on every replica, documents/s | 117,000 | 117,500 | 110,400 | 100,000 |
| Single-document durable writes/s | 34,800 | 31,600 | 30,800 | 40,000 (**missed**) |
| Write until searchable on another node, p50 / p99 ms | 2.9 / 87 | 2.7 / 46 | 1.8 / 5.8 | p50 of 2 (**missed** in two runs) |
| Vector recall@10: 12 shards / 512 shards / `single-tenant` | 0.994 / 0.988 / 0.985 | 0.993 / 0.992 / \* | 0.999 / 0.995 / 0.980 | 0.95 |
| Resident memory of the three nodes at the sustained rate: 12 / 512 shards, GiB | 6.6 / 13.0 | 7.0 / 13.4 | 6.6 / 13.3 | |

\* A timeout ended this run during its last check, so these figures are from its progress output and its checks have no result.
No other run had a wrong answer, a lost write or unequal digests.

- **Capacity falls as writes accumulate.** Directly after the load, 12 shards held 16,000 searches/s for 15 s at a p99 of 10 to 11 ms
  and 354 to 387 µs per search. After the rate search and its writes, 15,000 to 16,100 searches/s had a p99 of 31 to 40 ms and took
  420 to 427 µs. The cause has not been profiled. The table has the later, lower rates.
- The time until searchable was measured for 2 s, directly after the writes at full load.
- Background work continues after a load for 7 to 8 s with 12 shards, and for 14 to 15 s with 512. Searches started after it.

## Against `baseline`

The tag `baseline`, which is the first complete version, alternated with the three runs above under the same driver
(`--node-binary`). Both held each fixed rate, with writes, for 15 s after the load. No request failed.

| Measure | `baseline` | `2cb67df` | Ratio of the medians |
|---|---|---|---:|
| 12 shards, 16,000 searches/s: CPU µs per search | 457, 451, 443 | 387, 363, 354 | 0.80 |
| The same: p50, ms | 7.9, 5.8, 6.8 | 2.9, 2.8, 2.6 | 0.41 |
| The same: p99, ms | 132, 36, 34 | 11, 10, 10 | 0.28 |
| 512 shards, 4,500 searches/s: CPU µs per search | 1,506, 1,445, 1,438 | 638, 626, 591 | 0.43 |
| The same: p50, ms | 4.5, 3.1, 3.4 | 1.6, 1.7, 1.3 | 0.47 |
| The same: p99, ms | 21, 13, 16 | 5.2, 5.5, 4.9 | 0.32 |
| The same: resident memory, GiB | 8.6, 8.5, 8.5 | 12.1, 12.0, 12.2 | 1.41 |
| Bulk load with 12 shards, documents/s | 42,500, 85,800, 77,400 | 117,000, 117,500, 110,400 | 1.51 |
| Bulk load with 512 shards, documents/s | 47,700, 106,400, 99,100 | 103,200, 102,100, 105,600 | 1.04, within the noise |

## Other systems

1M documents and 12 shards. Each system had 8 cores and the driver 4, on an AMD EPYC (Zen 5) virtual machine whose other
cores were busy. One run each, with trials of 2 to 4 s; raftsearch is commit `f413558`. Qdrant was loaded on other cores, and
its load rate is from a separate run. OpenSearch warmed up at full load, and its throughput without writes was still rising.
A measurement with other scripts gave it 2,750 searches/s with writes. `opensearch` without routing has no row.

| System | Load, documents/s | Recall@10 | At p99 ≤ 25 ms | Highest | CPU µs | With writes: at p99 ≤ 25 ms | With writes: highest | CPU µs | Driver busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| raftsearch | 74,458 | 0.994 | 26,734 | 29,846 | 227 | 17,306 | 18,464 | 352 | 40% |
| opensearch-routed | 13,702 | keyword only | 3,984 | 7,687 | 1,037 | 1,114 | 1,626 | 4,553 | 26% |
| qdrant | about 2,900 | 1.000 | 672 | 1,279 | 6,043 | 415 | 791 | 9,260 | 8% |
| lancedb | 52,859 | 0.985 | none | 273 | 26,343 |  |  |  | 0% |
| tantivy-faiss | 8,686 | 0.997 | 22,274 | 26,550 | 290 |  |  |  | 8% |

### On a contended host

One run of commit `2cb67df` with trials of 3 s, two systems at a time on separate cores of the same machine. Other virtual
machines took CPU time: 10 and 23% in two samples. Every system was slower than above, raftsearch most of all in its highest
throughput, and the interference was not equal for all. This run has no row for `tantivy-faiss`, which did not finish.

| System | Load, documents/s | Recall@10 | At p99 ≤ 25 ms | Highest | CPU µs | With writes: at p99 ≤ 25 ms | With writes: highest | CPU µs | Driver busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| raftsearch | 52,596 | 0.994 | 5,718 | 10,909 | 438 | 5,997 | 7,559 | 679 | 35% |
| opensearch | 11,530 | keyword only | 77 | 1,252 | 6,211 | 36 | 603 | 12,232 | 15% |
| opensearch-routed | 11,874 | keyword only | 2,702 | 5,153 | 1,496 | 570 | 1,057 | 6,011 | 26% |
| qdrant | 2,310 | 1.000 | none | 673 | 9,894 | 29 | 414 | 14,771 | 9% |
| lancedb | 25,621 | 0.985 | none | 140 | 42,402 |  |  |  | 0% |

## Search options against OpenSearch

```sh
.venv/bin/python benchmarks/compare.py raftsearch opensearch opensearch-routed --options --duration 2 \
    --directory /tmp/compare --opensearch-prefix /tmp/opensearch
```

Keyword searches per second on 1M documents and 8 cores, without writes: the highest rate with a p99 of at most 25 ms / the
highest at any latency, with trials of 2 s. raftsearch is commit `2cb67df`. One call of the command ran raftsearch and then
routed OpenSearch. A test suite loaded 14 other cores during raftsearch's part, so a second call repeated that part on the
idle machine, directly afterward. OpenSearch without routing is from an earlier call, on a busy machine.

| Search | raftsearch, beside the tests | raftsearch, idle machine | OpenSearch 3.5, routed by tenant | Ratios at 25 ms (target 2) | OpenSearch without routing |
|---|---:|---:|---:|---:|---:|
| Phrase | 20,950 / 23,726 | 33,046 / 34,756 | 9,285 / 11,751 | 2.3, 3.6 | 2,084 / 2,206 |
| Prefix | 11,423 / 12,030 | 18,504 / 22,278 | 7,093 / 7,467 | **1.6**, 2.6 | 1,753 / 2,254 |
| Facets | 16,619 / 17,618 | 21,884 / 23,206 | 8,969 / 9,937 | **1.9**, 2.4 | 718 / 1,439 |
| Sort | 20,628 / 21,938 | 26,419 / 28,021 | 10,735 / 13,781 | **1.9**, 2.5 | 1,176 / 1,430 |
| Fuzzy | 3,433 / 5,042 | 4,206 / 6,195 | 1,895 / 2,140 | No target | none / 93 |

A phrase is two adjacent words of a document, a prefix has 3 characters, the facets are a total and two keys, and the sort is
by time. OpenSearch has positions, `index_prefixes` and eager global ordinals. raftsearch's facets are linearizable.

## Each feature through each client

```sh
.venv/bin/pip install ./python
taskset -c 8-11 .venv/bin/python benchmarks/features.py --directory /tmp/features --documents 4000000
```

Milliseconds as p50 / p99, with one request in flight and the client's own time included: 1,000 requests, or 50 commands,
each of which starts a process. Deletions and the purge ran once. The nodes' data was on tmpfs. The 10,000 documents had 4
cores and commit `f413558`; the 4M had 8 cores and commit `617a35f`, at which Python listed tenants in nine requests.

| Feature | 10,000: HTTP | Python | Command | 4M: HTTP | Python | Command |
|---|---:|---:|---:|---:|---:|---:|
| Hybrid | 0.6 / 1.0 | 1.5 / 2.6 | 9.0 / 10.2 | 1.0 / 3.3 | 2.1 / 3.8 | 8.1 / 9.4 |
| Hybrid, fused by score | 0.6 / 1.2 | 1.4 / 2.4 | 9.1 / 10.5 | 1.0 / 2.7 | 1.9 / 3.6 | 8.6 / 42.8 |
| Keyword | 0.5 / 1.0 | 1.1 / 1.8 | 7.9 / 8.7 | 0.6 / 1.2 | 1.4 / 2.4 | 7.4 / 24.9 |
| `operator: and` | 0.5 / 0.8 | 1.1 / 1.8 | 8.4 / 9.2 | 0.8 / 2.6 | 1.8 / 5.0 | 7.6 / 11.1 |
| Phrase | 0.5 / 0.8 | 1.1 / 2.1 | 8.3 / 40.1 | 0.9 / 12.5 | 1.6 / 13.3 | 8.3 / 14.3 |
| `prefix` | 0.8 / 1.5 | 1.6 / 2.6 | 8.3 / 44.5 | 1.7 / 6.7 | 2.4 / 7.0 | 9.0 / 14.6 |
| `fuzziness: auto` | 1.0 / 3.2 | 1.4 / 2.8 | 7.7 / 38.5 | 3.8 / 17.7 | 4.7 / 13.3 | 10.5 / 43.3 |
| `field_weights` | 0.4 / 0.7 | 1.0 / 2.0 | 8.3 / 43.3 | 1.1 / 12.6 | 1.8 / 12.4 | 8.1 / 19.8 |
| `highlight` | 0.6 / 1.0 | 1.1 / 1.9 | 8.0 / 41.3 | 0.8 / 1.2 | 1.4 / 2.1 | 7.4 / 8.3 |
| Total and two facets | 0.8 / 1.2 | 1.5 / 2.6 | 8.5 / 41.7 | 1.2 / 4.3 | 2.3 / 5.7 | 7.9 / 11.8 |
| `sort` | 0.5 / 0.8 | 1.0 / 1.9 | 8.3 / 9.4 | 1.1 / 3.9 | 1.7 / 4.3 | 8.0 / 12.2 |
| Filter only, sorted | 0.5 / 0.9 | 1.2 / 2.2 | 8.3 / 19.2 | 1.1 / 3.1 | 1.6 / 3.8 | 9.0 / 10.4 |
| `similar_to` | 0.8 / 1.3 | 1.6 / 2.5 | 7.8 / 9.6 | 1.5 / 3.1 | 2.3 / 4.3 | 8.8 / 20.9 |
| Keyword, through an alias | 0.9 / 1.3 | 1.6 / 2.4 | 8.7 / 9.6 | 1.1 / 1.6 | 1.9 / 2.8 | 8.2 / 39.7 |
| `count` | 0.8 / 1.2 | 1.2 / 1.9 |  | 0.9 / 2.2 | 1.5 / 3.3 |  |
| `scroll`, 100 documents | 0.8 / 1.5 | 1.2 / 2.3 |  | 2.3 / 23.1 | 3.7 / 24.5 |  |
| `mget` of those | 0.7 / 2.2 | 1.4 / 4.2 |  | 3.2 / 4.4 | 5.5 / 7.3 |  |
| All tenants | 4.3 / 4.9 | 5.1 / 6.3 |  | 47.0 / 53.7 | 181.1 / 193.1 |  |
| `delete_by_query` of 10,000 documents | 22 | 26 |  | 37 | 33 |  |
| Deletion of such a tenant | 19 | 21 |  | 32 | 34 |  |
| `purge` after it | 306 | 292 |  | 450 | 289 |  |

## Loading and exporting

Documents per second, with the data on tmpfs. HTTP has 8 bulk requests in flight, and Python's `write_bulk` has one.

| Job | Cores, commit | HTTP | Python | `import` or `export` |
|---|---|---:|---:|---:|
| 200,000 documents into an empty collection, alternately, after a warm-up | 4, `f413558` | 79,200; 79,300; 82,800 | | 69,600; 71,800; 68,300 |
| Into the collection of 10,000, which grows with each load | 4, `f413558` | 47,400; 106,700 | 25,800; 22,500 | 99,100; 63,500 |
| Into the collection of 4M | 8, `617a35f` | 74,300 | 20,900 | 66,600 |
| Export of a tenant of 400,000 documents with vectors | 4, `f413558` | 41,700 | 31,900 | 36,200 |

On an empty collection `import` reaches 83 to 90% of the bulk endpoint's rate. In a growing one, a load's rate varies by a
factor of two.

## Full-size nodes

Each node has 8 cores and holds 17 shards and 13.3M documents, as in the reference deployment, and gets the same writes
per search. Commit `2cb67df`.

| Nodes, documents | Offered searches/s | Served | p50 / p99 ms | Write p99 ms | CPU ms per search |
|---|---:|---:|---:|---:|---:|
| 3, 13.3M | 5,000 | All | 7.6 / 18 | 22 | 0.94 |
| | 10,000 | All | 11 / 37 | 46 | 0.89 |
| **9, 40M** | 5,000 | All | 16 / 38 | 30 | 3.2 |
| | 10,000 | All | 21 / 40 | 34 | 2.7 |
| | 15,000 | All | 26 / 48 | 38 | 2.4 |
| | 20,000 | 19,417 | 54 / 159 | 44 | 2.4 |
| | 25,000 | 20,157 | 63 / 287 | 50 | 2.3 |
| 18, 80M | 5,000 | All | 22 / 65 | 50 | 7.5 |
| | 10,000 | All | 32 / 80 | 59 | 5.6 |
| | 15,000 | All | 39 / 91 | 62 | 4.7 |
| | 20,000 | 19,426 | 71 / 144 | 66 | 4.5 |
| | 25,000 | 20,557 | 78 / 272 | 67 | 4.1 |

The searches that were not served got 429. On 18 nodes, some searches also timed out in the warm-up, when one node had
just been replaced. On 9 nodes, vector recall@10 was 0.993 in 15 samples.

- **Throughput** is bound by CPU time. A node's share of a search costs 690 to 890 µs with its calls, against a budget of
  233. More than half of it is the vector ranking of the largest tenants, which waits for memory. The slowest machines
  saturate first, at about 5.5 cores in our process.
- **Latency** below saturation is mostly the network's.

Loading 40M documents took 210 s with 5 bulk requests in flight from each of three drivers, and compacting them 105 s more.
A node then had 15.0 GB on disk and 1.0 GB of heap, which is 1,130 and 76 bytes per document. With 18 requests in flight a
load took 150 to 165 s, but **one node filled its disk in three of six such loads**, because its merges and checkpoints fell
behind. See sizing.

`single-tenant` on the 9 nodes, without writes and for 10 s per rate, served 1,500 searches/s at a p99 of 72 ms and saturated
near 1,800. A search cost 18 ms of CPU, or 6 ms per node against a target of 2. This run was stopped before its comparison
with brute force.

## Faults

One node is killed and restarted, paused, given a slow disk, and replaced by an empty one, in turn. Clients avoid that
node. No request failed.

| Period | 9 nodes, 40M documents, 12,000 searches/s: p99 / worst second, ms | 90 nodes, 20M documents, 1,500 searches/s |
|---|---:|---:|
| No fault | 43 / 58 | 38 / 50 |
| `kill -9` and restart | 49 / 63 | 40 / 50 |
| Pause | 51 / 68 | 38 / 45 |
| Disk limited to 10 operations/s | 43 / 51 | Not run |
| Empty replacement | 63 to 94 / **494** | 42 / 52 |
| Longest write: kill / pause | 55 / 401 | 103 / 467 |
| Seconds until every replica is ready: restart / replacement | 3 / 215 | 4 / 14 |
| Commit and timeline | `12e56cf`, periods of 24 s | `0c8176d`, periods of 20 s |

The replacement of 13.3M documents meets its 5 minutes, but not its p99 of 25 ms. Other zones serve the node's shards
meanwhile, over the network that also carries the copy.

## 90 small machines

Two cores each, 512 shards, 20M documents, 6 writes per 25 searches, commit `0c8176d`. All nodes were ready 6 s after their
start, the load ran at 325,000 documents/s, and `raftsearch status` took 50 ms.

| Searches/s | p50 / p99 ms | Write p99 ms | CPU ms per search |
|---:|---:|---:|---:|
| 1,000 | 13 / 28 | 18 | 16.6 |
| 2,500 | 19 / 49 | 32 | 12.3 |
| 4,000, with 1.4% refused | 75 / 198 | 73 | 11.6 |

At 4,000 searches/s our process used 0.5 cores of a machine, and the network 0.9.
journal/design/wide-fan-out.md compares batching, fewer coordinators and two-level fan-out at the
reference deployment's message rate.

## Many nodes on one machine

28 cores, three zones, 100,000 documents, commit `1b0cd39`, one run of 4 s per rate. The CPU time includes the idle cost of
all nodes, which was 20 cores at 300 nodes.

| Nodes × shards | Searches/s | p50 / p99 ms | CPU ms per search | Resident memory per node |
|---|---:|---:|---:|---:|
| 90 × 512 | 500 | 2.2 / 4.6 | 13.8 | 510 MiB |
| 90 × 512 | 1,500 | 2.8 / 6.9 | 10.3 | 510 MiB |
| 90 × 512 | 3,000 | 138 / 403 | 7.9 | 510 MiB |
| 300 × 4,096 | 100 | 15 / 50 | 232 | 250 MiB |

## The reference deployment

One run of `67cc5ca`: 400M documents and 512 shards on 90 virtual machines of 8 cores, 20 s per rate, 6 writes per 25 searches.

| Offered searches/s | Served | p50 / p99 ms | CPU ms per search | Frames per search |
|---:|---:|---:|---:|---:|
| 5,000 | All | 25 / 49 | 23.3 | 89 |
| 10,000 | All | 40 / 79 | 20.2 | 78 |
| 15,000 | All | 54 / 105 | 18.4 | 69 |
| 20,000 | 18,314 | 88 / 193 | 18.2 | 67 |
| 25,000 | 19,984 | 103 / 207 | 17.5 | 64 |

The vector ranking took over half of the CPU time, the slowest machine saturated while half of all cores were idle, and
the first 2 s after the load refused 2,024 searches.
