# Metadata columns

## Problem

Filters apply before ranking, and 30% of the main job's searches have one. Metadata has no schema: a key may hold
integers in one document and a list of strings in the next, and thousands of keys may each occur once. Integers must
compare exactly with floats. Memtables and segments must agree, or a merge would change results.

## Options

| Option | Assessment (only the last was built) |
|---|---|
| Parse each candidate's JSON | 300 ns per row, measured as the cost of `ParsedRow::new` |
| One typed column per key and type | Integer, unsigned and float columns need conversions at every bound, in two implementations |
| A posting list per value | Good for equality; a range over unique timestamps becomes a union of thousands of lists |
| **One order-preserving byte encoding, a sorted dictionary and ordinals** | Every predicate is a byte range, and then a range of ordinals. Facets count ordinals |

A number is encoded as the largest float that does not exceed it, plus a 16-bit remainder. That orders all `i64`, `u64`
and `f64` values exactly, and makes 2 and 2.0 the same bytes.

A timestamp is stored twice: as text, for equality and for bounds that are not timestamps, and as an instant in a
companion column. Storing only the instant would break `{"$gte": "2024-03"}`.

Columns are named by a 64-bit hash of the path. With names, a long key with many children would take quadratic space.

## Measurements

`cargo run --release --example filter_throughput`: one million rows with `status`, `priority` and a unique
`created_at`, on one core of a shared, busy machine.

| Measure | Result |
|---|---|
| Segment size | 16.7 B per row, of which `status` and `priority` take 1 B each |
| Writing a segment from JSON | 670 ns per row |
| `status = "open"` on a segment | 0.09, 0.18, 0.11 ns per row |
| Fixed cost per segment, cached | 86, 87, 95 ns |
| `status = "open"` on memtable rows, not cached | 15, 15, 23 ns per row |

A memtable row carries a 64-bit Bloom signature of its values, so most rows that fail an equality are rejected without
following a pointer. Its gain alone was not measured.

A unique column costs 15 B per row, because its dictionary has an offset per value. Storing such numbers directly would
save about 8 B per document, under 1% of a document on disk, and was not built.

## Filters on millions of rows

A filter is evaluated for all of a tenant's rows, so its cost is the bytes per row. Figures are mean CPU µs of a keyword
search of one tenant with 6.65M documents, with both variants at the same time on one core of a busy machine.

| Change | Filter | Before | After |
|---|---|---|---|
| One bitmap per value, for columns of at most 8 values; 0.9 B per document for `status` and `priority` | `status = "open"` on 30% of the searches | 9–15% of the profile | About 5% of a search that takes a third of the time |
| Binary searches of 64 values in step, with prefetching, and a byte mask instruction to pack the results | `$in` with 1,000 timestamps | 37,126 | 17,516 |
| **Failed:** the ordinals' highest byte as a separate column ([experiments/column-buckets](../../experiments/column-buckets)) | `created_at` above a value | 3,292 | 5,336 |
| The same | A narrow range | 5,558 | 9,595 |

The buckets read a quarter of the bytes, but 1% of the rows fall into the two undecided buckets. Their ordinals lie in a sixth
of all cache lines, and each of those is a miss that no hardware prefetcher hides.

Many ranges are now tested through a bitmap of ordinals instead of a binary search per row, and a tenant with few rows reads its
values instead of searching the dictionary. Neither was measured alone.
