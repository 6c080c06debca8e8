# Baseline

The first complete version is tagged `baseline`: commit `acec4f7ff493`. Later versions are measured against it, with `raftsearch bench --node-binary` or by alternating the two checkouts.

## Figures

An otherwise idle virtual machine with 32 AMD EPYC cores. Three nodes with three replicas share 8 cores, and the driver has 4 others. 1,000,000 documents with 64 dimensions. Three runs each, in the order in which they ran. The 512-shard and `single-tenant` runs ran at the same time on separate cores.

```sh
taskset -c 8-11 raftsearch bench --cpus 0-7 --documents 1000000 --step-duration 3 --duration 10 --samples 100 \
    --rate 6000 --phases load,max-rate,writes,visibility
```

| Measure | Run 1 | Run 2 | Run 3 | Target |
|---|---:|---:|---:|---:|
| `helpdesk`, 12 shards: sustained searches/s, with writes at 25:6 | 12,240 | 11,023 | 5,704 | 25,000 |
| At that rate: search p50 / p99, ms | 1.7 / 8.7 | 2.2 / 10.9 | 1.5 / 6.6 | 25 |
| At that rate: CPU µs per search, writes included | 522 | 602 | 967 | 320 |
| Bulk load, documents/s | 61,500 | 65,100 | 95,300 | 100,000 |
| Single-document durable writes/s | 42,300 | 28,600 | 25,000 | 40,000 |
| Write until searchable on another node, p50 ms | 1.6 | 2.6 | 2.5 | 2 |
| Vector recall@10 | 0.995 | 0.997 | 0.991 | 0.95 |
| Resident memory of the three nodes, GiB | 7.4 | 7.3 | 7.7 | |
| 512 shards: sustained searches/s | 635 | 424 | 424 | 10,000 |
| 512 shards: CPU µs per search | 2,655 | 2,566 | 2,499 | 800 |
| 512 shards: bulk load, documents/s | 65,600 | 76,300 | 82,200 | |
| `single-tenant`, no writes: sustained searches/s | 635 | 283 | 635 | 7,000 |
| `single-tenant`: CPU µs per search | 4,390 | 3,606 | 3,691 | 1,140 |
| `single-tenant`: vector recall@10 | 0.974 | 0.992 | 0.976 | 0.95 |

No run had a wrong answer, a lost write or unequal digests.

**The sustained rates of run 3, of 512 shards and of `single-tenant` understate the version.** After a load, segment builds occupy all 8 cores for another 5 to 10 s. The driver of this version starts its rate search at once, takes the first failed trial as an upper bound, and never returns above it. Later drivers wait for the background work (see [benchmark-driver.md](../design/benchmark-driver.md)). Under such a driver, this version held 12,000 searches/s with 12 shards and 4,500 with 512, in three runs of three; 16,000 with 12 shards had a p99 of 31 to 56 ms. My estimate from the CPU time above, at most 3,100 searches/s with 512 shards, was wrong too: the cost per search falls from 2,500 to 1,450 µs as the rate rises. Compare versions only at equal rates, as [docs/performance.md](release-0.1.0-measurements.md#against-baseline) does. For the same reason the bulk rate varies: the faster the load, the more builds are left over.

## Correctness at this version

- With node 2 killed and restarted under 2,000 searches/s on 1,000,000 documents, neither 12 nor 512 shards lost a write or gave a wrong answer. These two runs used a commit of a few minutes earlier (`91b701c`) on an overloaded machine, where the 512-shard cluster saturated and refused or timed out 17% of the searches.
- Keyword and `exact` results equal the oracle's with 1, 12 and 512 shards, through every node, before and after a restart of all nodes.
- Keyword nDCG@10 on SciFact is 0.662; a reference BM25 with plain tokens has 0.663.

## A finding

After `kill -9`, Linux frees a process's memory before it closes its sockets. With 3 GB resident this took 0.34 s, and with 4.5 GB on starved cores 4.9 s. For that long a killed node looks to its peers like a paused one, so resident memory bounds how fast a dropped connection can start an election.

## The kill runs, repeated on an idle machine

At commit 2cf9eb9, with 1,000,000 documents, node 2 killed after 4 s and started after 9 s of a 15 s run, no request failed and no answer was wrong. The worst one-second search p99 was 39 ms with 12 shards at 4,000 searches/s, and 89 ms with 512 shards at 2,000.
