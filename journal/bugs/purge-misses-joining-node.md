# A purge missed a node that joined during it

**Found by** a model that tested the operator's tasks, and wrote none of the code.

**Symptom.** A node joined 1 s after a purge had begun, and received old checkpoints and entries. The purge returned 200, and that
node kept the deleted text.

**Cause.** The purge listed the nodes once, at its start.

**Fix.** After its last round it synchronizes the catalog, and runs again if a node has joined. A later node gets only purged files.

**Test.** `purge_covers_a_node_that_joins_during_it`. It passed without the fix until the new node's builds were slowed too.

**Cost.** One more read of the metadata for each purge.

**Independent test.** A model that wrote none of the fix ran over 50 purges beside joins, drains, replaced disks and changes of the replica count. No
member kept deleted text after a 200. The log of a node that has left the cluster does, which the manual now says.
