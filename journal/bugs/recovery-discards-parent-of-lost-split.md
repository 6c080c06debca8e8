# A forced recovery emptied a shard that its dry run had kept

**Found by** a model that tested consensus, and wrote none of the code.

**How it showed.** The survivor had a split at the end of the log of a shard, and not in its metadata. The shard lost all of its 924 documents.

**Cause.** The first round applied the split, which retired the shard. The second took that for a lost reindex, and discarded the replica.

**Fix.** A replica reports its split, and the recovery restores it. A retired replica with documents is discarded only on request. [The rule](rule-recovery-of-splits.md) has the decisions and the cost.

**Test.** `parent_whose_split_is_only_in_its_log_keeps_its_documents` and `retired_shards_without_a_surviving_successor_are_kept_or_emptied_on_request`.
