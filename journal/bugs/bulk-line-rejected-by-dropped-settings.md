# A bulk line was rejected by a dropped collection's settings, and applied anyway

**Found by** a model that checked client histories, and wrote none of the code.

**Symptom.** A node was paused while a collection was dropped and created with other `dimensions`. It then reported a valid line as `invalid_request`, in 7 of 10 requests.
With an idempotency key, that line also overwrote its document.

**Cause.** The node rejected the line by the old settings, and the old shards fenced the others. The repetition on the new collection kept the rejection.

**Fix.** Once a line is fenced, the lines that the settings rejected count as fenced too, and are checked again.

**Test.** `lagging_node_rejects_no_bulk_line_by_the_settings_of_a_dropped_collection`, which fails without the fix. The finder's script passes 10 of 10 rounds.

**Second fix.** Models that wrote none of the first found two gaps, if the old shards had evaluated some lines before the drop. Both tests failed before.

| Gap | Fix | Test |
|---|---|---|
| Caused by the first fix: without a key, a rejected put applied in the new collection, and its later delete only in the old | An evaluated line confirms the rejections | `rejected_bulk_line_does_not_pass_a_later_line_that_a_dropped_collection_applied` |
| With a key, all lines applied in the new collection, but kept the old one's conflicts and tokens | A success replaces any earlier result | `keyed_bulk_request_reports_the_lines_that_it_applied_after_a_drop` |

**Cost.** If the repetition fails, an invalid line gets that error instead of its 400.

**Independent test.** A model that wrote none of the fix sent 7,254 bulk requests with invalid lines during alias moves, reindexes, kills and pauses. No line was lost, applied twice, or applied
despite its rejection. Before the first fix, 16 rejected lines were applied in 5,044 requests. Each gap showed in 5 of 5 runs before the second fix and in none after it, but
[two narrower cases remain](keyed-bulk-keeps-dropped-results.md). With and without the fixes, an invalid line can get `no_quorum` although a later line of its document succeeds.
