# A keyed bulk line keeps its result from a dropped collection

**Found by** a model that tested [the fixes for bulk requests across a drop](bulk-line-rejected-by-dropped-settings.md), and wrote none of them.

**Symptom.** An alias moved, and its old collection was dropped, while a keyed request of 90,000 lines applied in parts. Release b27c869 shows both cases too.

| In the new collection | Response | Runs |
|---|---|---|
| The second put of a document had the wrong `dimensions` | Both puts succeeded, but the document had the first text. A search with the `tokens` was an `invalid_token` | 5 of 5 |
| A slow disk made the lines time out | Two lines kept `invalid_request` and `version_conflict`, and were stored | 3 of 3 |

**Cause.** The drop discards the key, so `Node::write_lines` repeats all lines in the new collection. Only a success there replaces the result of an evaluated or rejected line.

**Fix.** See [the rule for retries](rule-retry.md), which names the tests.
