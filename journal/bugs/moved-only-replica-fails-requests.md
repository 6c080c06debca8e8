# Requests failed while the only replica of a shard moved

**Found by** a model that measured [placement by load](../design/placement-by-load.md), and then delayed one node's metadata by 300 ms in the simulator.

**Cause.** There were two:

1. A node whose metadata was seconds late, as on a hung disk, asked only the replica's previous node for the leader. That node answered as if the shard had no majority, so reads by id, writes and linearizable searches failed at once.
2. The simulator's delay was on the link from the metadata leader, which also received a replica. A search that this move interrupts needs four or more calls of 300 ms over that link. All traced failures of
   the first test were such timeouts. They remain.

**Fix.** From version 5, a node that is not in a shard's target names a live node of it in its refusal. The coordinator asks that node too, through the previous one if it does not know it yet. The hint prolongs no wait, so a shard without a majority is refused as fast as before.

**Tests.** `previous_node_of_an_only_replica_names_its_successor` shows the first cause. The first test shows the second, and stays as the expected failure `known_issue_default_timeout_suffices_while_the_only_replica_moves_behind_a_slow_link`. Two others have its seeds and load. One allows no error with a timeout of 3 s.
The other keeps 1 s, and allows errors only for the shards that move behind the slow link.

**Limits.** A drained node names no successor once it has exited, so a node whose metadata is later than that can still refuse requests.
