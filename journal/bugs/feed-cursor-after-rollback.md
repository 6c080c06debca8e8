# A feed cursor omitted changes after all directories returned to a copy

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** On a real node that was returned to a copy, a later cursor was accepted once the log had passed its position again.

**Cause.** A position was only a log index, and indexes and terms repeat after such a return.

**Fix.** Every entry already has the random clock id of the process that stamped it. From version 3 on, a shard keeps its last 256 runs of consecutive entries of one
id. For each shard, a cursor has a hash of the last such entry of the view that it was read from, and a page expires the cursor if the shard's hash at that index differs.
The position's own index would not do: a lost write may have superseded a row before it. A node caches the hash of an idle shard, so polling needs no further call.

**Tests.** `tests/test_history.py`, and `later_entries_never_contradict_a_hash_but_a_lost_entry_does`.

**Cost.** About 5 more characters of a cursor per shard, up to 7 KiB of a shard's checkpoint, and one call per shard for a node's first page at a new log index, as for `cursor=now`.

**Limits.** The hash has 24 bits. A cursor from before version 3, or from before the last 256 runs, is not checked.

Tokens were left unchanged. The clients parse them to keep the highest of each shard, so a hash would change their format, and a token's write is lost in any case.

**Independent test.** A model that wrote none of the fix returned three nodes to copies: all 30 later cursors expired on each node, and none of the 30 earlier ones.
No cursor expired in 8,300 pages across kills, partitions, emptied nodes, changes of the replica count and an upgrade from the second release.
