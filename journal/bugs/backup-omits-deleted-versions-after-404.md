# One node's 404 left the deleted versions out of a backup

**Found by** a model that tested the fixes of backups and re-embedding, and wrote none of them.

**Symptom.** If a node of `--url` served nothing and lacked the route, as one of an earlier release that the cluster has
refused, `backup` exited with 0 without the external versions of deleted documents. After a restore, late writes
applied.

**Cause.** Any 404 or 400 passed for a cluster before version 3.

**Fix.** As for the synonyms, such an answer counts only from a node that serves the collection. Both now use one
function.

**Test.** `test_node_that_serves_nothing_costs_no_deleted_versions`.

**Cost.** Before cluster version 3, one request to each node per collection.

**Independent test.** A model that wrote none of the fix put a proxy that answers 404 and 503 before or after the real node in about 100 random
backups. Every restore refused the late writes.
