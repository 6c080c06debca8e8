# A forced recovery ignored what the kept metadata had missed

**Found by** two models that tested reindexing and the operator's tools, and wrote none of the code.

**Symptoms.** With metadata from before a finished reindex, the recovery deleted the new shards and kept the retired ones, which answered 503.
With `--source-node`, the plan showed a collection as kept, and the recovery deleted it.

**Cause.** The plan used the newest metadata instead of the kept one, and looked only at the groups that it named.

**Fix.** Shards are planned from the kept metadata, and `deleted_collections` names what that lacks. A descriptor of version 3 has its
collection's name. If a live collection has a retired replica, the unknown generation of that name with most documents replaces it ([corrected later](recovery-adopts-partial-copy.md)).
Without one, the retired shards start empty. Reviving them was rejected: they discard their documents a second after the switch.

**Tests.** `a_reindex_that_the_recovered_metadata_never_knew_keeps_its_shards`, `retired_shards_without_a_surviving_successor_start_empty`,
`plan_and_report_name_a_collection_that_the_kept_metadata_lacks`. The test on real processes
passed too, and was removed, because relays now keep a node behind one cut link up to date.

**Cost.** A longer descriptor, a new metadata command, and one more plan per recovery. Tokens and idempotency keys from before that reindex are lost.
A generation that began at version 2 has no name, and is reported and deleted.

**Independent test.** A model that did not write the fix recovered a node that had missed a reindex at cluster version 2, and reran the
finder's script with `--source-node`. Both plans named what they deleted. It did not reach the replacement of retired shards at version 3.
Another model did, with `--source-node`, after one and two missed reindexes. Every document survived, unless the metadata had also
[missed the raise to version 3](recovery-misses-version-raise.md).
