# The keywords of a tenant's index

## Problem

At full size, keywords took 23% of all CPU time: 14% for the ranking and 9% for term lookups. A node looked up each word in the segments of 17 shards, counted its
live postings, and bounded scores by 32 length classes in rows of mixed lengths. So the highest frequency of a list, which belongs to a long row, was
combined with the norm of a short one, and few lists could be skipped.

## Design

`index/src/tenant_index/keyword/` merges the postings of a tenant's parts into one inverted index in memory.

- Rows are sorted by length, and a **band** is 4,096 of them. A band's shortest length bounds its scores tightly under any statistics.
- A posting takes 16 bits: 12 for the row, and a 4-bit code for the frequency. Frequencies above 8 share codes, and a hash table has their values.
- A band with over 256 postings stores a code for every row instead. A lookup there is one load, and adding it up is one byte shuffle per 64 rows, also with AVX2.
- A lookup in a sparse band interpolates the position and compares 32 postings at once, so it needs no table of buckets.
- Each term leads in turn, the rarest first. Its postings that can reach the threshold are looked up in the later lists, in batches. Where that would cost more,
  the band's lists are added up in bytes, until few enough rows remain for lookups.
- Candidates that pass get their exact score from `Bm25`. A row's length and its short id are in the index, so a hit reads no segment.

The index has dead rows too, so it is right for views of any age. The sources that it lacks are searched afterwards, under its threshold.

**Document frequencies** are `postings − dead postings`, plus those of the other sources. The index keeps a log of its dead rows, which searches extend from the segments' logs. Each
list of at least 64 postings caches its count at some length of that log. A search looks up the later rows, or tests the list against a mask if that is cheaper, and then
corrects the count by the deletions in which its own views differ. A part that a merge has replaced counts as dead. Searches of another subset of the shards read the
segments, until three in a row have had the same subset.

## Results

A model measured these on a Zen 4 machine whose other cores were compiling, with `node_benchmark --kinds keyword --limit 27`. The four builds of a row ran at the same
time, each on its own core. Single runs differ by up to 25%. The sums of all scores were equal in every run.

| µs per search, mean | AVX-512: `87ef19e8` | Index | AVX2: `87ef19e8` | Index |
|---|--:|--:|--:|--:|
| Generated, 1.37M rows in 17 shards | 289 | 127 | 238 | 149 |
| BANKING77 recombined, 600,000 rows in 17 shards | 1,245 | 315 | 1,021 | 340 |
| The same with `--limit 1000` | 3,709 | 1,890 | 3,857 | 2,084 |
| TweetSumm, 200,000 rows in 4 shards | 1,176 | 364 | 1,432 | 481 |
| SciFact, the same | 344 | 178 | 456 | 180 |
| The same with three queries joined | 1,254 | 569 | 1,437 | 725 |
| The same with a filter on two keys | 1,141 | 192 | 1,217 | 240 |

| 9,000 tenants of 4M rows in 17 shards, no writes, AVX-512 | From 100 rows | 1,000 | 10,000 | 100,000 | All |
|---|--:|--:|--:|--:|--:|
| `87ef19e8` | 23.6 | 36.1 | 54.3 | 99.6 | 49.6 |
| Index | 21.7 | 28.1 | 36.3 | 60.4 | 35.0 |

| The same after 40,000 writes, both builds on the same two cores | From 100 rows | 1,000 | 10,000 | 100,000 | All |
|---|--:|--:|--:|--:|--:|
| `87ef19e8` | 37.5 | 59.8 | 96.9 | 178.5 | 86.3 |
| Index, with the recent rows in the combined index | 28.1 | 38.6 | 50.6 | 81.2 | 47.5 |

Without the combined index, the two builds took 59 and 77 µs, and in a second round 59 and 88. In one run on different cores, with the index under a profiler, they were level.

About 12 µs of each cell of these two tables locate the tenant in 17 views and compute its masks, which this index does not change. **The keywords alone miss the
aim of a third** on generated text, and reach it on two of the three real sets.

## What each change gained

One tenant of 1.37M generated rows, with AVX-512, as a fraction of the time of `87ef19e8`:

| Change | Effect |
|---|---|
| Bands, with scalar loops around four kernels | 0.65 |
| Admission, lookups and exact scores 16 lanes at a time; high frequencies and ids inside the index | 0.37 to 0.44 |
| Of that, the ids | A hit takes 90 ns instead of 180, for 12 bytes per row |
| A lookup weighed as 12 sparse postings instead of 6 | No change there; 17 to 20% less on BANKING77 and TweetSumm. With 24, all sets were slower. The code has 10 |

**The roofline.** That search admits 3,100 of 5,500 postings in 440 bands, makes 2,800 lookups and scores 93 rows. It touches about 1,700 cache lines, which is 20 µs at
the 12 ns that a prefetched random line took here. It takes 100 to 125 µs: 25 for admission, 40 for lookups, 15 for sums and 21 for exact scores. A lookup is
about 50 instructions, and the shared cores ran about 1.3 per cycle. The profile is flat, so a further factor needs fewer candidates, not faster loops.

## What failed, and wrong guesses

| Guess | Result |
|---|---|
| Bands must be visited by descending bound, as in the prototype | In their stored order, 3,290 postings are admitted; with the final threshold known from the start, 3,340. The stored order is sequential, and needs no sort |
| Lookups wait for memory, so scalar code suffices | They took 20 to 30 ns even in small tenants |
| Only the next list matters for the choice between lookups and sums | On BANKING77, lookups rose from 5,500 to 26,000 per search, and the time by 60% |
| Random tests cover the buffers | They reused one thread, whose buffers had grown. A thread's first search with a selective filter could panic, which only reading the code showed |
| The smallest tenants gain most | Under 100 rows, the index took 23 µs and the segments 19, at 700 bytes per row. Such tenants get no keyword index. Up to 1,000 rows, locating 17 shards' rows takes more than the ranking |

## Memory

The index takes 210 bytes per row at 1.37M rows, and about 430 on average in 9,000 tenants of 4M rows, where the dictionaries dominate. Vectors save more time per byte, so a build gives
keywords only the memory that all vectors leave, largest tenant first. It takes 3 to 5 µs per row.

## Fields

A weight of 0, `hidden_fields` and `subject:word` do not use this index yet. They decode the positions of every posting, and find their fields. That used to read each row's record. A segment now
caches a table of its rows' fields, to which each search adds as many rows as it reads records. So a rare word never pays for the whole table.

| 400,000 rows with `--fields`, mean ms of the first 200 searches | Records | Table | A plain search |
|---|--:|--:|--:|
| `note` hidden | 37.1 | 11.2 | 0.06 |
| `subject:word` | 7.6 | 1.4 | |
| A weight of 3, which reads only its best rows' fields. These searches built the table | 1.4 | 1.7 | |

**That is far from the aim of twice a plain search,** because every posting is still decoded.

The design for the fast path, which is **not built**:

1. **Segments of version 6** store one byte beside each posting: the set of the partition's fields that have the term. Matches and document frequencies then need no
   positions, and only a posting with several fields needs them for its weighted frequency. Without this, the sources that the index lacks would take most of the time.
2. **The index** gets a list for each term in each field but the largest, and each row's length in those fields. `subject:word` is then an ordinary list.
   With weights, the lists of whole terms still bound the scores: the norm is divided by the highest weight, and a band's shortest length excludes the hidden fields. The exact score reads the lists of the fields.
3. **A document frequency without some fields** is that of the term, less those of the lists of rows that have it only in these fields. Those lists use the same cached counts.
4. **The query** must say that it needs no total. Every query with an extension counts its matches today, which reads all postings.

## Open

- A search with boosts, a language, or a key's restricting filter reads the segments. Boosts need only a factor on the threshold. The other two need counts under a mask.
- A node that is asked for varying subsets of its shards gains nothing.
- A threshold from another node's sample would save a third in the largest tenants, by the prototype's figures.
