# A majority that did not know a revocation renewed a node's key lease

**Found by** a model that tested access control, and wrote none of the code.

**How it showed.** After its revocation had returned, a key read and wrote again: when all nodes were killed at once and restarted,
when a node that had missed it reached only a peer with an empty disk, and when that node had also missed three joins. A repeated
revocation answered 404 while a node that was cut off still accepted the key.

**Cause.** Without the metadata leader, a majority of all nodes renews the lease. That is safe only if it shares a node with the
revocation's majority, and this node remembers. A restarted node has not applied its log's tail, an empty disk knows nothing, and
majorities of two member lists need not intersect. The 404 was sent before the wait.

**Fix.**

- A node votes only once it has been up to date since its start, through the metadata group or a majority of voters.
- A vote does not count for a node that knows an older membership than the voter.
- That is not enough: 4 of 7 nodes can all miss two joins, and the other 5 of 9 confirm a revocation. So at cluster version 3 the
  metadata keeps each earlier member list until a majority of it knows a later one, and a revocation needs a majority of each.
  Below version 3, this last case remains.
- A revocation of an unknown key waits until the last revocation holds.

Making the applied index durable was rejected: it does not cover a disk that is lost or restored from a copy.

**Tests.** `node_that_forgot_a_revocation_in_a_restart_renews_no_lease`,
`revocation_waits_for_a_majority_of_a_member_list_that_is_still_in_use`, `repeated_revocation_fails_only_once_no_node_accepts_the_key`.

**Cost.** While the metadata group has no majority, stored keys work only where most nodes have kept running or have recovered from
those. Nodes of earlier releases confirm revocations, but do not vote. A vote is 2 bytes longer.

**Independent test.** A model that did not write the fix revoked 1,176 keys for 170 s each on 3 and 5 nodes that were killed, paused and cut off, and
kept sending the latest revoked keys to random nodes. None was accepted. That load had no empty disks or joins.
