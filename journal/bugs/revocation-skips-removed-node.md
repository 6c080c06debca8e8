# A revocation did not wait for the lease of a node that was just removed

**Found by** a model that tested client histories, and wrote none of the code.

**How it showed.** A node was cut off, drained and removed within a second. A revocation then returned in milliseconds, and the node accepted
the key for 3.6 s more.

**Cause.** A revocation returns early once every member has applied it, and a removal does not end the node's lease.

**Fix.** For 5.5 s after a node has seen a removal, or a member's new disk, its revocations wait for the leases to end. A node that has just
started assumes that for every earlier removal, but cannot see a disk that was replaced before its start.

**Test.** `revocation_waits_for_the_lease_of_a_node_that_was_just_removed`.

**Cost.** Such a revocation takes 5.5 s.

**Independent test.** A model that did not write the fix cut off and removed a node, and revoked a key through a node that it had killed and restarted
since. The revocation took 5.5 s, and the removed node then refused the key.
