# Each split restarted a running purge

**Found by** a model that tested daily use. It wrote none of the code.

**How it showed.** A purge beside continuous splits timed out.

**Cause.** A purge waited until its collection had no split, and began again if one had happened meanwhile.

**Fix.** From version 5, it keeps the entries that it has committed, and [follows a shard to its children](../design/split-parent-removal.md).

**Failed attempt.** Each node first checked the shards in the order of their numbers. The test splits them in that order too, so the node always waited for the current split.
It now puts such a shard last. It also remembers a descendant's majority for 5 s, because under continuous splits some descendant of an old parent always lacks one.

**Test.** `purge_ends_although_splits_never_pause`.
