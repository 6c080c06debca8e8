# Writes with shared rounds and deferred merges

`d1ea8c65` took turns with the same commit plus [shared rounds](../design/shared-rounds.md), [deferred merges and interleaved compression](../design/deferred-merges.md), three times each.
The machine was idle and had 32 cores. Both were release builds with 16 codegen units.

```sh
taskset -c 8-15 raftsearch bench --cpus 0-7 --documents 1000000 --warmup 2 --samples 8 --settle-timeout 25 \
  --phases load,mixed,writes,writes,writes --rate 12000,17000 --duration 10
```

| | Before | After | Target |
|---|---|---|---|
| 12,000 searches/s: write p50, ms | 9.9, 9.3, 9.2 | 5.1, 5.4, 5.4 | 4 |
| Write p99, ms | 19.1, 17.4, 17.4 | 11.9, 13.1, 12.7 | |
| Search p50, ms | 3.9, 3.5, 3.4 | 3.2, 3.6, 3.5 | 2.5 |
| CPU µs per search | 401, 357, 349 | 371, 410, 390 | |
| 17,000 searches/s: write p50, ms | 10.4, 10.2, 10.1 | 8.3, 8.6, 7.7 | |
| Search p99, ms | 16.6, 13.4, 12.4 | 12.4, 11.6, 11.7 | |
| CPU µs per search | 394, 389, 373 | 372, 373, 362 | |
| Single writes/s, first 10 s | 30,487, 30,232, 30,802 | 36,654, 35,737, 36,750 | 40,000 |
| Second 10 s | 27,024, 23,435, 23,330 | 27,899, 26,824, 27,100 | |
| Third 10 s | 27,430, 25,878, 28,920 | 33,977, 33,766, 34,340 | |
| Mean of the 30 s | 28,314, 26,515, 27,684 | 32,843, 32,109, 32,730 | 40,000 |
| Resident MiB of all nodes after those | 8,684, 8,544, 8,712 | 9,616, 9,239, 9,368 | |
| Loaded documents/s | 74,362 (cold machine), 140,882, 140,340 | 144,195, 123,287, 129,231 | 160,000 |

No request failed, and no answer was wrong. **All three write targets are missed.**

- The shorter writes at 12,000 searches/s cost about 9% more CPU time per search in the median, with overlapping ranges. At 17,000, the longer rounds save about 4%.
- The rest of a write's latency is mostly its tasks' wait behind searches. Waking a worker for any waiting task gave 4.4 ms, for 12% more CPU time.
- A figure of 10 s overstates the rate of writes. The second 10 s cost 250 to 310 µs per write against 140 to 180 in the first, probably because all large segments are then rewritten.
  In the first 10 s the nodes used only 5.1 to 5.5 of their 8 cores, so 512 writers are bound by latency there. I did not trace that wait.
- Two of the three loads were 8 to 12% slower than the warm ones before, and one was faster. A repetition on 5 cores of a shared machine, with 400,000 documents and no LTO, showed no regression: 68, 62, 60 and 79 µs per document before, and 64, 58, 72 and 74 after.
- The interleaved compression was not timed alone.
