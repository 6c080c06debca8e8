# The original of an adopted directory displaces its successor

**Open.** No fix is possible that keeps an adoption usable while a node is down.

**Found by** the model that [ordered the adoptions](empty-directory-displaces-stopped-node.md), by reading. Another model reproduced it with real processes.

**How it showed.** Node 2 was down while node 3 was copied and adopted at a new address. Node 1 and the successor confirmed a write, and were stopped. Node 2 and the original, which the manual
says never to start again, then confirmed another write. After node 1 and the successor had returned, the successor quarantined its data, the cluster was green, and **the first write was lost**.
In a run without the second write, the first was lost too, and the cluster was still red after 15 s.

**Cause.** The original and its successor are one voter. So node 1 with the successor, and node 2 with the original, are two majorities that share no disk.

| Idea | Why it fails |
|---|---|
| Node 2 or the original refuses | Their disks and messages are those of an ordinary restart while node 1 is down, after which they must serve |
| Node 2 discards the original's start once it learns of the adoption | That spares the successor, but both majorities have committed other entries at the same indexes by then. The original's write would be lost instead |
| The successor does not vote until every other node knows of the adoption | It would be safe. But a copy already waits for every node, and `adopt` is the documented way to start it while one is down. With node 2 lost for good, only a forced recovery would end the wait |

None of these was built.

**Test.** `test_original_of_an_adopted_directory_does_not_displace_its_successor` is a strict expected failure.
