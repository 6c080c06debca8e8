# A tenant's feed cursor survived the loss of its split

**Found by** a model that tested the commands and clients across rollbacks, and wrote none of the code.

**How it showed.** After a rollback and a split at another cut, the reader kept a lost document, and never received a later deletion.

**Cause.** The cursor had no position in the tenant's new shard, which the feed took for a first page.

**Fix.** A cursor expires unless it has the ids of its span's splits, and a position in each shard of its span. [The rule](rule-lineage.md) has the decisions and the cost.

**Test.** `lost_positions_are_refused_although_their_shard_numbers_are_in_use_again` and `feed_cursor_of_a_lost_split_expires_at_version_4`.
