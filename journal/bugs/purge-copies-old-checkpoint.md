# A purge copied deleted documents into the new WAL segment

**Found by** three models that tested access control, membership and reindexing, and wrote none of the code.

**Symptom.** With no fault, a purge returned 200 and left the text or the ids of deleted documents in `data/wal/` of every node.
A second purge removed them.

**Cause.** A small memtable and the open chunk of the deletion log are inline in a checkpoint, which is part of the replica's WAL
record. The purge began a clean segment first, and then had the groups checkpoint. To release the old segments, each group copied
its record, still with the old checkpoint, into the clean one. A checkpoint that was already running did the same.

**Fix.** `MultiRaft::purge_log` first waits for a new checkpoint of each of the collection's groups, and of each other group that has
applied entries since its last one. Only then does it begin the clean segment, so every record there has a purged state.

**A second cause**, found while fixing this: a node that restarted between the purge's two rounds repeated the rewrites, and the
final round did not wait for them. Its checkpoint then kept the old segments. The final round now waits for the rewrites of each
replica that was opened after the first round, and fails if a replica is replaced during it.

**Tests.** `purge_removes_a_document_of_an_earlier_inline_checkpoint` and
`purge_waits_for_the_rewrites_of_a_node_that_restarts_between_its_rounds`, in the simulator's scenarios.

**Cost.** None known: the same checkpoints are written, earlier.

**Independent test.** A model that did not write the fix purged under puts, patches and deletes, with kills, power losses and disk errors,
and searched the data files after each of 40 purges that returned 200. It found no deleted or replaced text. A further test found no id,
tenant or field name.
