# After a forced recovery, a reindex never ended or left the collection unusable

**Found by** a model that tested reindexing, and wrote none of the code.

**Symptom.** The restarted reindex copied nothing. With metadata from before the switch, every request was a 503.

**Cause.** The restart founded its shards on the lost disks. It also discarded the target although the source was retired already.

**Fix.** A restart waits until each new shard has a majority of live nodes with their registered disks. After a recovery of the
metadata, the controller first reads from the source, and repeats the switch (version 3) if a shard is retired.

**Tests.** `a_reindex_restarts_on_the_new_disks_after_a_forced_recovery`,
`a_switch_that_a_forced_recovery_of_the_metadata_has_lost_is_repeated`.

**Cost.** One read of each source shard after a recovery, a new metadata command, and a restart that waits for the lost nodes' replacements.
Metadata from before the start of the reindex needed [a later fix](recovery-ignores-age-of-metadata.md).

**Independent test.** A model that did not write the fix only reran the finders' scripts, which passed.
