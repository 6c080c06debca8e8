# Searches saw a half-restored collection

**Found by** a model that tested backups, and wrote none of the code.

**How it showed.** After `restore` had exited with 0, searches returned between 17 and 190 of 200 hits.

**Cause.** The publication waited only for the leaders. A follower served whatever it had applied.

**Fix.** From version 5 on, the publishing entry stores each shard's read index, in the field that a reindex uses. `finish_restore` and merges do too. A replica below that index answers no search, and neither does one whose node
still takes the collection as hidden.

**Test.** `lagging_replica_answers_no_search_with_a_part_of_a_restore`, in the simulator. Held at version 4, it finds 0 of 10 documents.
Its first form cut the node off and then slowed its links. That passed without the stored indexes too, so it now delays the replica's applies.

**Cost.** Searches use other replicas until a lagging one has caught up. `finish_restore` needs a leader of each shard. Version 4 cannot store the index.
