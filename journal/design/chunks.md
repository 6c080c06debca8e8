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
| Best chunks | The coordinator ranks the fetched chunks, after removing hidden ones | On the replica: it sends less, but changes `ConfirmCall` |

A vector search without chunks pays one comparison per source. A vector query of version 3 cannot name hidden fields, so it skips the vectors of chunks.

## What was run

- `raftsearch-simulator --chunks`: seeds 160 to 199 had no violation.
- The Python client's tests of LangChain and of encoding, and the manual's example, pass.
- `tests/test_chunks.py` found that `import` took the export of one document with only chunks for a wrapper of rows. That is fixed, and its 7 tests pass.
- `tests/test_chunk_ranking.py` equals brute force through patches, purges and restarts, with 1 and 40 shards, also for a key with a hidden field. Each case takes 13 s.
- The TypeScript client builds, and its tests of encoding and bulk writes pass.

## What remains

1. Nothing is timed. Compare documents without chunks with the parent commit. Measure recall on real embeddings, nDCG@10 on XQuAD, and the workload `growth`.
2. A coordinator that has not yet learned of version 4 misses the vectors of chunks that another one has already written. The replica should refuse its query.
3. A fetch reads and sends the texts of all chunks, even for a hit without any, and with `include_chunks` all vectors. Select them on the replica.
4. `put_chunks` indexes the whole document again, so n appends cost n² in total.
5. `max_segment_rows` and a search's cost estimate count rows, not slots. Segments can exceed 2 GiB of vectors, and admission underestimates such searches.
6. From disk, the codes of chunks are not in the first batched round, and hits are scored one after another. The node's vector copy lacks slots.
   A row without its own vector still takes one vector's space.
7. A search with `include_chunks`, and any scroll, is not forwarded to a time slot's owner.
8. `similar_to` refuses a document whose only vectors are in chunks. Returned chunks have no scores. Highlights come from the first matching chunks, not the best.
9. `verify`, `extremes`, `bench`, the console, `raftsearch search`, the index's corruption and interruption tests, and the format archive have no chunks.
   The simulator lacks `remove_chunks`, hidden fields, `--chunks` with `--upgrade`, and planted mistakes. No test asserts that inverted lists or the combined index served chunks.
10. ARCHITECTURE.md, docs/api.md, docs/sizing.md and the clients' READMEs do not mention chunks. No independent tester has checked the feature.
11. Clippy, the Rust tests, which pin the bytes of earlier releases, and the other end-to-end tests have not run. No test writes chunks to a cluster with the TypeScript client,
    or with a single write of the Rust client.
12. docs/api-reference.md is outdated: run `RAFTSEARCH_UPDATE_DOCS=1 cargo test -p raftsearch-server --test api_reference`.
