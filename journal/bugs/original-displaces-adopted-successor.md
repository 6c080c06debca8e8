# The original of an adopted directory displaced its successor

**Found by** the model that [ordered the adoptions](empty-directory-displaces-stopped-node.md), by reading. Another model reproduced it with real processes.

**How it showed.** Node 2 was down while node 3 was copied and adopted at a new address. Node 1 and the successor confirmed a write, and were stopped. Node 2 and the original, which the manual
says never to start again, then confirmed another write. After node 1 and the successor had returned, the successor quarantined its data, the cluster was green, and **the first write was lost**.
In a run without the second write, the first was lost too, and the cluster was still red after 15 s.

**Cause.** The original and its successor are one voter. So node 1 with the successor, and node 2 with the original, are two majorities that share no disk.

| Idea | Why it fails |
|---|---|
| Node 2 or the original refuses | Their disks and messages are those of an ordinary restart while node 1 is down, after which they must serve |
| Node 2 discards the original's start once it learns of the adoption | That spares the successor, but both majorities have committed other entries at the same indexes by then. The original's write would be lost instead |
| **The successor does not start until every other node has stored its boot** | Chosen. That boot contradicts the original's history, so every node then rejects the original |

The successor learns the current members from its peers, because one may have joined or left since it stopped. `adopt` no longer changes the identity files, so its form without `--address` no longer releases a waiting copy. That form is still accepted, because scripts call it after each restore.

**Cost.** While a node is down, an adopted or copied directory waits. The ways out are to start that node, also empty, to drain it, or to adopt an empty directory instead.

**What remains.** If most nodes are adopted at once, their originals are a majority of their own. They cannot be told from a restart.

**Tests.** `test_original_of_an_adopted_directory_loses_no_acknowledged_write` replaces the expected failure, whose set-up needed a write through the successor that is now refused.
`adopted_copy_waits_until_each_member_has_stored_its_adoption_or_has_left` adds a later member and a drain.
