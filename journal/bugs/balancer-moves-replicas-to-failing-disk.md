# The balancer moved replicas back to a slow or full disk

**Found by** a model that tested the fixes of the health report, and wrote none of the code.

**How it showed.** One of three nodes had a slow or full disk, and `replicas` was lowered to 2. That node lost its replicas, and received four of six again within 35 s. Most writes then failed.

**Cause.** Only moves by load avoided degraded nodes. All other moves excluded only the nodes that are down.

**Fix.** `choose_destination`, which decides every other move, takes a degraded node only if no healthy one can join the shard. A move for balance is then not made.

**Test.** `balancing_moves_no_replica_back_to_a_slow_disk`.

**Cost.** The replica counts stay uneven while a node is degraded.

**Limits.** A move that has begun is redirected only if [its replica cannot be stored](drain-chooses-full-node.md). A faulty link does not make a node degraded.
