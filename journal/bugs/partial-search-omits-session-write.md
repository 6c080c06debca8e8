# A session's partial search omitted its own write after its alias moved

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** One of 3,724 searches of sessions under faults and moves of their alias lacked a hit. Half of them had `allow_partial`, and the log does not show
whether that one did. A search with it repeats the miss when a shard of the new collection is unreachable. The response names that shard.

**Cause.** Only a token makes its shard required, and the session [had dropped its tokens](session-misses-copies-after-alias-move.md).

**Fix.** A session that has dropped tokens ignores `allow_partial`, in both clients. A reading of token resolution, forwarding and the shared read
indexes found no other way to miss the write.

**Tests.** `test_partial_search_of_a_session_omits_no_copy_of_its_write_after_its_alias_moves`, and `session_reads_linearizably_after_it_has_dropped_tokens` in Rust.

**Cost.** Such a session's searches fail while any shard is unreachable, as do those of a session that has written to every shard.

**Independent test.** A model that wrote none of the fix stopped each of three nodes in turn after an alias's move. With `allow_partial`, no search or count of a
Python session returned a partial result, although searches without a session did.
