# A merge makes the token of a lost write valid again

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** A write was followed by a reindex, and then lost in a forced recovery. Its token was refused, until a `restore --merge`. A search with the token then succeeded without the write.

**Cause.** A regression of the fix for searches of a half-restored collection. That stored the restore's minimum indexes in `Lineage::import_indexes`. A token of an earlier generation becomes that index, and only its old epoch makes a recovered shard refuse it.

**Fix.** A restore has its own `restore_indexes`. A replica answers from the higher of both, and tokens use only the first.

**Tests.** `test_merge_does_not_make_the_token_of_a_lost_write_valid`.

**Cost.** None measured.
