# A purge returned 200 while other copies remained

**Found by** models that tested access control, membership and reindexing or reviewed the design, and wrote none of the code.

**Symptom.** After a purge, deleted text was still in `data/incoming/`, in the groups of a cancelled reindex on a node that was cut
from the metadata leader, or in `quarantine-*/`.

**Cause.** A node purged only the replicas that it had, and trusted its own catalog to have destroyed all dropped groups.

**Fix.** In each round, every node:

- synchronizes its catalog, and durably removes each directory of a dropped group, with or without a replica;
- cancels the snapshot transfers of the collection's groups, removes their received files and the directory of a removed replica,
  and from then on fetches no snapshot that precedes the purge entry. A replica that needs its snapshot to reach that entry gets it
  first, because each repetition of the purge would otherwise restart the transfer.

A failed removal of an old or temporary file was only logged or ignored. Now the purge waits for it to succeed
(`purge_fails_while_an_old_file_cannot_be_removed`).

A quarantine can be the last copy of other data, so the purge does not delete it. It fails with the path after all other work.
The simulator and `verify` therefore delete the quarantines first, as an operator would.

**Tests.** `purge_removes_an_abandoned_snapshot_with_or_without_a_local_replica`,
`purge_covers_a_cancelled_reindex_on_a_node_with_old_metadata` and `purge_fails_with_the_name_of_a_quarantine_until_that_is_deleted`.

**Cost.** A purge fails while any node cannot reach the metadata leader or has a quarantine, even one that is older than the
collection. A move of one of the collection's shards starts its transfer again.

**Independent test.** A model that did not write the fix purged during reindexes, changes of the replica count, and failing removals and
directory listings. No copy remained, but a purge [waited for a closed replica](purge-waits-for-closed-replica.md). It did not try
quarantines.
