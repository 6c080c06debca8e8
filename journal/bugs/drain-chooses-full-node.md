# A drain moves replicas to a node with a full disk

**Found by** a model that tested the operator's procedures. It wrote none of the code.

**How it showed.** Of five nodes, one was reported as full, and another was drained. A shard was assigned to the full node although another had space, and the drain did not end.

**Cause,** from reading. `choose_destination` excludes only nodes that are down, and nothing redirects the move.

**Fix.** A degraded node is [a destination only if no other can be](balancer-moves-replicas-to-failing-disk.md). A move that has begun is still not redirected.

**Test.** `test_drain_avoids_a_node_with_a_full_disk`.
