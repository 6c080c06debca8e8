# Cheaper searches of large tenants

**Problem.** A hybrid search of one tenant with 2.5M documents took 2,215 µs on a shared Xeon: masks 328, ranking blocks 198, scan 405,
refinement 674, counting live postings 107, MaxScore 345. One core there reads a prefetched line in about 10 ns, so the scan's 41,000 lines are at their limit.

**Method.** `node_benchmark --single-tenant --writes 30000`, with writes between the searches, built without LTO. Equal code varied by 25% between processes,
so variants later took turns of 100 ms on one core. **Each figure is one run.** Stage figures include their timers.

| Change, each against the row above | 2.5M documents, µs |
|---|---|
| Live postings of long lists are cached, and corrected by the deletions between two views | Counting 103 → 63 and 120 → 79, in separate processes |
| Masks are stored, and updated from the logs of changes. A filter's mask also exists in block order | Masks 339 → 40 and 376 → 56, in separate processes. Records read: 19,600 → 8,500 |
| Later blocks are scanned and refined in one pass, and priorities are computed in chunks | Search 2,010 → 1,832 |
| AVX-512 passes over postings | MaxScore 344 → 245; search 2,121 → 1,966 |
| Patched rows are tested in batches, and byte bounds are vectorized | Search 1,966 → 1,991. `helpdesk`: 204 → 199, p99 879 → 808 |

| All changes | Before | After |
|---|---|---|
| One tenant, 4M documents, against `f055addc` | 3,596 | 2,153 |
| Its writes, apply and builds | 7.6 and 3.9 | 8.0 and 4.4 |
| `helpdesk`, 1M documents after 300,000 writes; the new binary had more timers | 202 | 199 |
| 61,308 MiniLM vectors in `vector_bench`, both at recall@10 1.000 | 302 | 294 |

Searches do all of the upkeep, so it is in these figures. `helpdesk` did not gain: its time is spread over 32 sources and a dozen stages.
Over the 35 cells of `vector_bench --recall-table` (1.5M rows, 150 queries), recall changed by −0.006 to +0.006. Unfiltered, the default search went from 0.991 to 0.989.

**No result depends on a stored mask.** Its bits equal the computed ones. The mask in block order only removes candidates that the row mask would
reject, after they are counted, and candidates keep their order. `stored_masks_change_no_result` checks that.

**Failed.** I expected prefetching signs into L2 only to raise the bandwidth: 2,435 → 2,419 µs. Non-temporal prefetches: 3,209 → 3,694.

**Untried.** A predicted keyword threshold, impact tiers, superblock maxima, records beside their signs, and wide loads of the deletion bitmaps.
Real texts were not measured.
