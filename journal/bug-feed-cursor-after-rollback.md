# A feed cursor omits changes after all directories return to a copy

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** On a real node that was returned to a copy, a later cursor was accepted once the log had passed its position again.

**Why it is open.** The [fault model](../docs/guarantees.md#fault-model) covers an old copy only while a peer that saw later state is reachable. Without one, acknowledged
writes are lost and versions, terms and tokens repeat too, and a node cannot tell this from a restart. A cursor could detect it only by carrying a random id of each shard's
history, which every shard would have to keep for all past positions. That was not built. A restore from a backup expires cursors.

A second model reviewed this as a limit, and listed it as a bug again: the feed promises a 410 instead of an omission, and no fix was tried.

**Test.** The expected failure `test_feed_cursor_expires_after_all_directories_return_to_a_copy`.
