# Chunks

With comments as separate documents, a fifth of the searches saw a half-closed ticket, and AND across comments found 40 of 110 tickets.
A document therefore has up to 1,000 chunks under one version. [The manual](../../docs/chunks.md) has the interface.

## Design

The alternatives were rejected by reasoning, not by measurement.

| Question | Choice | Rejected |
|---|---|---|
| Rows | One row per document. Each chunk is one more field of its `TextLayout`, so the gap of 100 positions stops phrases, and weights and hidden lengths apply | A row per chunk: every mask, count, facet and statistic would need a join |
| Vectors | A second vector index per memtable and segment, absent without chunk vectors. Its rows, the *slots*, follow the documents' order. Tables give each row's first slot, and each slot's row and field hash | One index: every search would translate its masks |
| Top k | Search 2k slots, and repeat without the found documents until there are k. Merge with the documents' own vectors. An approximate search then scores all vectors of each hit, so its score is exact | A fixed multiple of k: one long ticket fills it |
| Bytes | Appended variants where an `Option` or a `bool` was (`content_encoding.rs`, `extended_flag.rs`). Without chunks, entries and segments keep their bytes | New variants of `Change` and `Document` |
| Best chunks | The replica selects them while it fetches a hit (`index/src/best_chunks.rs`) | On the coordinator, which was built first. See below |

A vector search without chunks pays one comparison per source.

## Bugs found before the release

A tester, also a model, found those marked with T.

| Bug | Rule |
|---|---|
| A query of version 3 cannot name hidden fields, so it skipped the vectors of chunks. A read on a node that may have missed the upgrade now confirms the version first, but a search can be in flight across it | A replica with chunk vectors answers `NeedsVersion`, and the coordinator repeats the search at version 4. Omitting the shard instead would have failed the search at its deadline |
| T: the coordinator held all vectors of each hit while it waited to rank them. 256 clients with `include_chunks: 1` on tickets of 500 chunks took 2.4 to over 3 GiB at a limit of 1 GiB | The replica selects the chunks. The same script peaks at 529 MiB, after 496 for the load |
| T: `backup` and `export` of 0.3.0 ignore the field `chunks`, and succeeded without them | Clients send `Raftsearch-Client-Version`. A shard's export with chunks requires it. Requiring it of scrolls and the feed would refuse `curl`, so those refuse only a request that also lacks `User-Agent`, `Accept` and `Accept-Encoding`, as 0.3.0's Rust client does. Its Python client looks like any other `httpx`, and is not caught |
| Segments counted rows, so 1,000 chunks per row could make one 1,000 times its limit | `Size::live_slots` counts toward the limit, the merge weight and the garbage. A checkpoint derives it, so its format is unchanged |
| Patches could build a document whose JSON exceeds a request, which no restore could write. One above 16 MiB could not be a hit | `MAX_CHUNKED_ELEMENTS`. A fetch of one document may exceed the size of a reply |
| T: highlights took the first matching chunks; the best chunk ignored exact words and identifiers; a deletion's `-note:word` did not find the field in chunks | Each now uses the rule of documents |

## Measurements

The machine was shared, with a load average of 8 to 60 on 32 cores. All builds are without LTO, and all times are the nodes' CPU time in µs.

**Collections without chunks.** `bench --documents 200000 --rate 1500 --duration 15`, three nodes on two cores, alternating with the parent commit:

| | Parent | With chunks |
|---|---|---|
| Per search, with its writes | 572, 633, 609 | 574, 629, 638 |
| Per loaded document, in those runs | 63, 52, 47 | 65, 64, 50 |
| The same in four more pairs, in both orders | 43, 49, 44, 63 | 42, 40, 51, 58 |

The first three loads suggested a regression, which the next four did not confirm. The noise hides a difference of up to about 5% per search and 10% per load.

**With chunks.** `benchmarks/chunks.py speed`, in three alternating rounds. "Before" stored a vector's space for each row without its own vector, scanned those rows, gave the
search of slots no window, and ranked chunks on the coordinator. These changes were not timed separately.

| | Before | After | Separate documents |
|---|---|---|---|
| Load, per chunk | 108, 101, 94 | 86, 90, 86 | 95, 120, 105 |
| Keyword | 360, 340, 360 | 320, 310, 320 | 1,140, 1,250, 580 |
| Vector | 1,720, 1,450, 1,510 | 1,160, 1,090, 1,210 | 3,220, 3,100, 1,020 |
| Hybrid | 1,650, 1,580, 1,570 | 1,360, 1,200, 1,290 | 2,300, 2,060, 1,890 |
| Hybrid, 10% match | 2,070, 2,140, 2,120 | 1,930, 1,770, 1,780 | 2,370, 2,180, 1,950 |
| Hybrid, best chunk | 1,760, 1,730, 1,760 | 1,560, 1,540, 1,440 | 2,120, 2,070, 1,950 |
| Add a chunk | 630, 640, 610 | 580, 720, 630 | 580, 720, 570 |
| Add 200 to one ticket | 2,850, 3,000, 2,850 | 2,750, 2,950, 2,700 | 650, 700, 600 |

Separate documents probably still ran a merge during the keyword and vector searches of two rounds, so the manual omits those rows.
A first version of the benchmark had words like `w123`. The analyzer's path for codes made the best chunk cost 900 more instead of 200, and doubled the cost of an append.

About half of a hybrid search is in the vector kernels, as without chunks. With the filter, up to 15% translates rows to slots, with two reads of `chunk_starts` per run of rows.
[The manual](../../docs/chunks.md#performance) has recall and nDCG@10. XQuAD's 48 articles are easy, and BANKING77 is too small to stress the recall.

`verify --chunks --reindex --seed 4101 --faults 12` had no violation. One of the simulator's seeds 7000 to 7059 with `--chunks` failed, and the oracle was wrong:
a document had the vectors `[1, 1]` and `[3, 3]`, whose cosines differ only by rounding. The oracle took the second as the nearest, and so demanded an exact tie with another document's `[3, 3]`.
It now identifies a score by all vectors within rounding of the nearest, which changes nothing for a document with one vector.

## What remains

1. `put_chunks` indexes the whole document again, so n appends cost n² in total. Over 30% of it is encoding the unchanged vectors. Avoiding that needs rows that share their slots and postings across sources.
2. Searches from disk are batched, but neither timed nor tested with chunks. The workload `growth` does not exist. The node's vector copy lacks slots.
   A row without its own vector takes one vector's space if any row of its segment has one.
3. A search with `include_chunks`, and any scroll, is not forwarded to a time slot's owner. Returned chunks have no scores.
4. `extremes`, `bench`, the console and the format archive have no chunks. The simulator and `verify` lack `remove_chunks`, hidden fields, chunks during an upgrade, and planted mistakes.
5. A chunk is also accepted as a JSON array of its four values.
