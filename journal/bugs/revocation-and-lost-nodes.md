# Revocations waited for lost nodes, and not for removed nodes that still ran

**Found by** two models that tested the operator's procedures and wrote none of the code. The third case came from reading, and then showed in the simulator.

**How it showed.**

1. After a forced recovery of one node of three, a revocation ended with 504 until the lost nodes were drained.
2. Four of seven nodes were cut off together and drained. A revocation returned in 25 ms, and all four still accepted the key 20 s later.
3. A node that had applied its removal, but could not exit yet, accepted a key after its revocation had returned.

**Cause.** A majority of a [list of members](revoked-key-accepted-by-false-majority.md) renews leases without the metadata group. The revocation took a drain for proof that a node had stopped, which it is not. It ignored
`lost_nodes`, by which the operator states just that. And a node did not check that it was still a member.

**Fix.** From version 5, the metadata stores two sets:

- The nodes that a recovery has named as lost, until they register again. A revocation does not wait for them, and their votes renew no lease.
- The removed nodes that are a majority of a cleared list. A revocation ends with a 504 that names them, until each has contacted the cluster or is named as lost. A recovery records that even if no group needs it.

At every version, a node renews its lease only while its catalog lists it.

**Independent test.** A model that wrote none of the fix joined four new nodes with the drained ids, which ended the wait. A removed node's id now cannot join again while revocations may wait for it,
which `id_of_a_removed_node_is_reserved_while_revocations_wait_for_it` checks. Comparing disks alone would have left no way to name the old process as lost.

**Rejected.** The cut-off nodes cannot refuse by themselves: they cannot tell the partition from a dead metadata majority, during which keys must keep working. Keeping the list instead would block all later drains.

**Tests.** `test_revocation_returns_after_a_recovery_and_joins`, which was an expected failure, `revocation_waits_until_a_drained_majority_is_heard_or_named_as_lost` and `removed_node_that_keeps_running_renews_no_lease`.

**Cost.** After the drain of a dead majority of all nodes, revocations need one `raftsearch recover`. Nodes that are named as lost but keep running together behind a partition accept the key, as they accept writes.

**Second independent test.** Another model started a new node with a drained id before `recover --lost-nodes`. The recovery took it for the drained node, left the id out, and exited with 0, so every revocation still ended with 504.
It now compares the disks. `test_recovery_frees_the_id_for_which_a_new_node_waits` failed before.
