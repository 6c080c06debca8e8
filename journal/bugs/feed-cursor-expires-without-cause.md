# Feed cursors expired without cause

**Found by** a model that tested reindexing, and wrote none of the code.

| Symptom | Cause | Fix and test |
|---|---|---|
| A purge expired a reader that had every deletion | The cursor stayed inside a version that the page had finished | It moves to the version's end. `a_purge_does_not_expire_a_page_that_ended_at_the_erased_deletion` |
| A cursor from the first second after an upgrade expired | Its shard was still at version 1, which records no deletions | A node's first read waits for every shard's switch. `a_feed_cursor_from_right_after_the_upgrade_does_not_expire` |
| After a node's restart, a purge left readers no time | The last read was known only in memory | The metadata records that a feed has a reader (version 3), and a start then counts as a read. `purge_after_a_restart_leaves_a_feed_reader_time` |

**Cost.** Such a purge takes 10 s more in the minute after a start.
For a collection from version 1, each node reads one empty page of every shard once.

**Independent test.** A model that did not write the fix read 63,000 deletions with one cursor through an upgrade, a rollback and an erased
node, and read during six purges of another tenant's deletions. No cursor expired without cause.
