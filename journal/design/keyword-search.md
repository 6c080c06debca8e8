# Keyword search and planning: toward the roofline

## Roofline

A `helpdesk` search of 1M documents covers 17,500 rows on average, of which about 11% have a query term. The estimates use
10 ns for a prefetched random cache line, 30 ns in small pages, and 1.5 ns per posting.

| Keyword ranking | Cache lines | Postings | Estimate | Measured, idle Zen 3 |
|---|---|---|---|---|
| 12 shards | 700 | 1,900 | 10 µs | 32–33 µs |
| 512 shards | 12,000 | 1,900 | 120 µs | 267–292 µs |
| One tenant | 3,000 | 40,000 after pruning | 90 µs | 197–225 µs |

With 512 shards, the profile's largest items are prefetch instructions that wait for page walks.

## Method

The development machine ran at a load of 50 to 140, and equal binaries on different cores differed by 30%. Variants therefore
ran at the same time on one core, on the same files and queries, with equal score sums. Figures are mean CPU µs; three
figures are three cores. They are inflated, so compare ratios.

## Changes, each alone

| Change, in order | Hybrid, 12 shards | Hybrid, 512 shards |
|---|---|---|
| First version | | 1,091, 826, 879 |
| Pad files to whole 2 MiB pages | 137, 132, 151 | 984, 708, 766 |
| Prefetch overflow buckets and verification bits | 137, 129, 146 | 954, 686, 748 |
| Prefetch more of each source's fields; compare tenant names inline | 140, 124, 147 | 874, 631, 704 |
| Signature bitmaps and deletion totals ([deletions-and-patches.md](deletions-and-patches.md)) | 128, 119, 134 | 871, 603, 680 |
| Prefetch a filter's columns across segments | 129, 117, 135 | 825, 604, 659 |
| Run under the widest instruction set; rank in dense lists by counting bits; order hits by score first | 128, 117, 137 | 810, 599, 663 |

The last change shows only in keyword searches of 12 shards: 75, 68 and 53 µs became 70, 64 and 51.

| Change | Keyword case | Before | After |
|---|---|---|---|
| Branch-free passes over all candidates, instead of one binary search per row and optional list | One tenant | 276, 284, 318 | 186, 193, 235 |
| The same | 12 shards | 50, 38, 40 | 45, 35, 36 |
| The same, with prefetched signature bitmaps | 512 shards | 310, 377, 337 | 297, 357, 336 |
| Add short optional lists in groups, one run | One tenant, text of 400 searches | 168 ms | 148 ms |
| Score the most promising rows first, one run | The same | 139 ms | 114 ms |

On the idle machine, all changes together took the keyword ranking from 41–43 to 32–33 µs with 12 shards, from 370–380 to
267–292 with 512, and from 307–344 to 197–225 for one tenant. Prefetching all hits took a fetch of ten from 9–10 to 7 µs.

## Other workloads, one run each on the busy machine

| Case | Keyword µs |
|---|---|
| `helpdesk`, limit 1,000 / 10,000 | 47 / 226 |
| `helpdesk`, text of 10 / 400 searches | 78 / 4,200 |
| 200,000 documents spliced from SciFact abstracts, one tenant, its claims as queries | 580–600 |
| 1M documents spliced from BANKING77 questions, one tenant, its questions as queries | 1,500–3,200 |

Real questions have a dozen terms with many frequent words, so they prune far less than the generated ones.

## Failed

- **Huge pages were assumed.** A segment of 4.09 MB had its dictionaries in the last, partial 2 MiB, which Linux maps with small
  pages. Padding gained 10–14%, and costs 10% more disk at that size.
- **Very long queries** were assumed to be slow in the scan. Almost half of the time was exact scoring: length classes are coarse for
  long documents, so thousands of rows stay pending and each needs a lookup in every list.
- **Bit planes for the vector scan.** Reading only the 64 of 128 planes with the largest query weights would raise the error
  by an estimated 24% and halve the bytes. [A read benchmark](../../experiments/bit-plane-reads) on Zen 5 took 737–781 µs for all bytes,
  770–888 µs for half of them in pieces of 128 bytes, and 490–554 µs in pieces of 4 KiB. The additional candidates would take a
  quarter of that gain, so it was not built. It may pay on AVX2, where the scan is bound by instructions.

## Large tenants and real questions

The machine (Zen 5) again ran at a load of 50 to 130, so the variants ran at the same time on one core, with equal score
sums. Files were in `tmpfs`, with 4 KiB pages. *Half node* is 9 shards and 6.65M documents. Figures are mean CPU µs.

Counters showed that pruning was not the problem. One tenant's search had 827,000 postings, of which 66,000 were
essential: about 150 µs of work in a search of 2,000. Two thirds of the scan were loads that missed the cache, and the
1,400 dictionary lookups, one per term and 16,384 rows, took another quarter.

| Change, each against the row above | Half node, one tenant | Half node, `helpdesk` | BANKING77, 1M | SciFact, 200,000 |
|---|---|---|---|---|
| Prefetch the next units' lists; test dense lists by bitmap first, then read only the survivors' postings by rank | 2,125 → 1,670 | 126 → 123 | 2,368 → 1,804 | 596 → 450 |
| One list per tenant and term ([index-format.md](index-format.md)), and value bitmaps for filters, not measured apart | 2,101 → 722 | 90 → 78 | not alone | not alone |
| Both, against the start | 2,736 → 722 | 92 → 78 | 2,615 → 1,549 | 781 → 483 |

A variant that finishes first leaves the core's caches to the other, which can only understate these ratios.

### Rejected by counters

Essential postings per search, from a build that ranked each query eight times:

| Variant | Half node, `helpdesk` | One tenant | BANKING77 | SciFact |
|---|---|---|---|---|
| As built | 2,654 | 66,032 | 193,460 | 46,163 |
| The exact maximum of each list, as stored impacts would give | 2,566 | 62,049 | 175,594 | 45,673 |
| Exact scores after every unit, which doubles the exact scoring | 2,585 | 62,460 | 175,462 | 43,917 |
| A starting threshold of 90% of the final one | 2,008 | 60,601 | 161,111 | 26,609 |
| The final threshold from the start | 1,873 | 54,358 | 135,847 | 23,076 |

Even a perfect threshold removes only 18 to 50% of the part that is not bound by latency, so neither stored impacts nor
finer maxima were built. A limit of 16 instead of 50 took `helpdesk` from 76 to 67 µs in one run, and did not help one tenant.

### Failed

- **Summing the bounds of dense lists by bitmaps** ([experiments/bitmap-score-sums](../../experiments/bitmap-score-sums)). I
  expected a factor of 3 on real questions. BANKING77 went from 1,001, 1,587 and 1,612 µs to 920, 1,498 and 1,547, and SciFact
  from 283, 464 and 548 to 259, 447 and 514. Five questions in one query became 16 and 26% slower. A list's maximum is too
  loose a bound, and every sparse list becomes essential, so the saved postings returned as bitmap probes.
- **Store-bypass mitigation** was my guess for 2.8 ns per posting in a branch-free loop. The same loop on cached data took
  0.9 ns: the postings were simply not in the cache.
- **FSST decoding without a branch for escapes** took a fetch of ten hits from 4.9, 6.2 and 6.5 µs to 4.8, 6.1 and 6.4, and was dropped.

### Selective filters

A filter that few rows pass keeps the threshold low, so every list stays essential. Such a unit's rows are now looked up and
scored directly. On the half node with one tenant, a filter that no row passes went from 4,213 to 525 µs.

## Untried

- One pass for counting live postings and scoring them, with provisional statistics.
- Exact scoring by merging instead of a lookup per row and list. It is a fifth of a query of 1,000 terms.
