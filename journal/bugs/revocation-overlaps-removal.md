# A revocation returned while a removed node still had a lease

**Found by** the simulator, at commit 47d064de with `--seed 505090 --split --upgrade --chunks`. A model found the second case by reading the code.

**How it showed.** Node 1 was draining, and did not receive new metadata. A revocation waited for it, until the controller removed it. The revocation then
returned at once, and node 1 still accepted the key. The check was right.

**Cause.** A revocation returns early if every member has applied it and no node has left within the last 5.5 s. That
[earlier fix](revocation-skips-removed-node.md) missed two cases, and commit 267ccd1b has the same code:

1. The revocation read the members in each poll, but looked for removals only before the first. A removal in between made the remaining nodes unanimous.
2. The 5.5 s began when the revoking node saw the removal, but a removed node can renew its lease later. If 4 of 7 nodes are cut off and one of them is
   removed, they are a majority of the list that they know. When the other three returned, a revocation was unanimous, and the removed node accepted the key.

**Fix.** A revocation returns early only if no removed node can have a lease at that moment. It looks for removals after each poll, and a removal counts until
5.5 s after the [earlier member lists](revoked-key-accepted-by-false-majority.md) with that node are cleared. No stored byte or message changes. Below cluster
version 3, the metadata has no such lists, so the second case remains there.

**Tests.** `revocation_waits_for_the_lease_of_a_node_that_is_removed_meanwhile` and `revocation_waits_for_a_lease_that_a_node_renewed_after_its_removal`.
Both failed without the fix.

**Cost.** A revocation that overlaps a removal takes up to 5.5 s. After a removal, revocations wait until the lists are cleared, which is tried
every 0.2 s, and are slow for 5.5 s from then. If a member has the id of a removed node, the same holds after a join.

**Failed attempts.** None. The first suspect was node 1's restart 1.8 s earlier. A trace of the polls cleared it: the last one had the members 2 and 3, and no departure.

A node that had applied its own removal and kept running [still renewed its lease](revocation-and-lost-nodes.md).
