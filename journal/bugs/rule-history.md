# HISTORY: every position names the leadership that wrote it

## The problem

After all data directories return to a copy, log indexes repeat. Five checks each caught a part of that: a token's epoch in a search, its epoch and the log's length
in `resolve_tokens`, the epochs of a reindex's lineage, a 24-bit hash in feed cursors, and that hash again as `hashed_tokens`.
`tests/test_history.py` shows what they missed in release 0.3.0:

| Item | Test |
|---|---|
| A search accepted a lost write's token, also after reindexes | `test_search_refuses_only_the_token_of_a_lost_write` |
| `if_version` matched another write | `test_conditional_write_tells_writes_of_one_version_apart` |
| An import or re-embedding resumed past lost writes if a reindex followed | `test_hashed_token_is_refused_after_a_return_to_a_copy_and_a_reindex` |
| An import resumed past rows that `--no-overwrite` had skipped | `test_import_does_not_resume_past_skipped_rows_whose_documents_are_lost` |
| A delayed re-embedding write revived a document in a restored cluster, whose copy generations start over | `test_delayed_reembedding_write_does_not_revive_a_document_in_a_restored_cluster` |
| Found while listing all positions: an export with `since` called a changed document unchanged | `test_incremental_export_does_not_take_a_lost_write_for_unchanged` |
| Likewise: the cursor of deleted versions was never checked | `test_cursor_of_deleted_versions_expires_after_a_return_to_a_copy` |

Feed cursors also went unchecked after 256 elections. That has only a unit test, `only_lost_positions_are_refused_after_thousands_of_elections`.

## The rule

A position is a log index and a 32-bit leadership id. A leadership is a run of consecutive entries. Every leader begins with an entry of Raft's own, which the state
machine does not see, so a gap in the indexes begins a new one. Its id is a hash of its first entry's index and stamp, which already had the random id and the time of the
leader's process. Entries thus need no new field, and every replica derives the same history.

`History::contains` accepts a position if the history has exactly that position at its index, in the shard's current epoch. A truncated history has no such position, so it
refuses old ones instead of passing them. A token of version 3 has the id 0, and only its index is checked.

At first, the id 0 was valid only before a shard's first leadership, which needed no case of its own. Three tests of `raftsearch export` then failed: that command, also
in release 0.3.0, builds a token from the index in a feed cursor. A new cursor format was dropped too, because the Rust client of 0.3.0 decodes cursors.

A reindex stores each old shard's history in the lineage. A frozen shard records no entry, or else a read during the switch could get a token beyond the reported history.
A split can copy the parent's history into both children, as any other state: they continue its log, so `contains` holds for the parent's tokens.

## Options

| Question | Options | Choice |
|---|---|---|
| Where a token holds the id | A fourth number adds about 7 characters, and both clients of 0.3.0 refuse it. XOR with the collection id adds none | XOR. Stored outputs and forwarded searches keep their types. Old clients keep one token for each collection id and shard, and so now one for each leadership, which is right. Two collections are told apart by 32 bits instead of 64 |
| What the id names | One id per process would need only its last index, and would not grow with elections | That was the first design, and it is wrong. A live copy can hold a process's uncommitted entries, which were later overwritten while the same process led again. After the return they commit, and vouch for lost writes |
| Versions that never repeat | A random jump at each election would make even a bare `if_version` safe | Not built: a version has 40 bits within its epoch, and Raft's indexes are consecutive |
| Where a reindex keeps the histories | In each new shard, which is quadratic if the shard counts are coprime. Or once in the metadata | The metadata, with a bound, since its checkpoint is limited to 32 MiB |
| Where a conditional write is checked | On the coordinator, with one more round trip. Or during the apply | The apply, so a keyed retry gets its first result |
| Rows that an import skips | Fetch the shards' positions after each batch, which a rollback can precede. Or a token in the conflict | `error.token`. The import now sends no request besides its batches, where it sent one more for each |
| Copy generations | Requiring the shard's own generation fails when two clusters reach the same metadata index, and makes clients of 0.3.0 loop | `begin_copy` returns a token, which each bulk request carries |
| How a feed page is checked | In each call to a replica, as the hashes were. Or once for each shard after the page | After the page, by the leader's history. The loop that fills a page knows nothing of it, and the deleted versions use the same function |

## Cost

| Subject | Cost |
|---|---|
| A token's length | Unchanged. A search call has 5 more bytes for each token |
| Checking a token of the current leadership | 1.6 to 3.8 ns: two atomic loads |
| Checking an earlier one | 19 to 24 ns among 100 leaderships, and 36 to 45 ns among 65,536: a lock and a binary search |
| A feed cursor | 1 more byte for each shard |
| A feed page | One more call for each shard that had changes. At cluster version 3, two more for every shard |
| A deletion by query, the first page of an export, a get with `include_token` | One more call for each shard |
| A checkpoint | About 10 to 15 bytes for each leadership |

The times are three runs of a loop on one core of a busy machine, in a standalone copy of the check with the standard library's mutex. Whole searches were not timed.

## What stays

- While the cluster version is 3, nodes must store the runs of 0.3.0 and exchange its cursors. `version_3_history.rs` and `version_3_cursors.rs` do that, and check such a cursor
  once at version 4. Nodes still check hashed tokens, which imports and re-embeddings keep for their writes at version 3.
- A number in `if_version` can still match another write. The request is the same, byte for byte, as a right one.
- A lost token beyond the end of the log makes a search time out instead of failing at once, because a replica cannot tell it from its own lag.

## The simulator

A fifth of the runs without another ending copy all disks during a write, write on with or without a restart, return to the copy, and write until the logs are as long as
before. Half of those then reindex. The check `rollback` requires that searches, resolutions, conditional writes and the feed refuse exactly the lost positions. No mistake
was planted to test that check itself.

## Independent check

A model that wrote none of this code tested `9aa8c270` on real processes.

| Check | Result |
|---|---|
| Seven kinds of kept, lost and later tokens, through three nodes at each consistency level, before and after a reindex | All 6,048 searches, counts, scrolls, deletions and resolutions had the expected status |
| 1,416 feed cursors from around a copy, half of the runs across an upgrade from 0.3.0 | 208 expired, none of them from before the copy. All others converged to the documents |
| `import`, `export`, `backup` and `restore` of both releases across restarts, and an incremental backup after a return to a copy | Right |
| 0.3.0's `import` with a checkpoint | It could not parse `hashed_tokens` without a hash. Each batch waited 5 s, and a checkpoint from before the upgrade did not resume. Fixed |
| `import` after a return to a copy, in a cluster held at version 3 | "100 rows imported" with 21 present, by the commands of both releases. Fixed |

A constant suffix would have let the old command parse the response, but it would then have resumed past lost rows after an upgrade. Nodes therefore
compute and check the hashes again for tokens without a leadership, with the call that the cursors of version 3 use.
Both new clients keep such hashes too. Each request for new hashes checks the previous ones, so a rollback during a run is noticed as well.
At version 4, an import sends no such request unless the collection was reindexed meanwhile. A reindex drops the logs behind the hashes, so a checkpoint or cursor that has some is refused after it, with that cause.
