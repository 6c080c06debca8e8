# Replicas from snapshots opened without regard to the memory limit

**Found by** a model that tested the operator's procedures, and wrote none of the code.

**How it showed.** A node with a limit of 256 MiB missed the splits of 24 shards on peers with more memory. At its start it took 654 MiB, and under `ulimit -d` it aborted.

**Cause.** The admission measured a checkpoint's state files in the group's directory. Those of a snapshot are moved there only afterwards, so they counted as empty, and all replicas loaded their memtables at once.

**Fix.** It measures a received file where it is.

**Test.** `test_replicas_from_snapshots_open_within_the_memory_limit` failed before, with 483 MiB.

**Cost.** On a node whose memtables exceed twice their share, a replica from a snapshot now waits for its turn, like the others.

**What its tester found.** The fix let a node that served exit, if it lost its peers while snapshots waited for memory. The 30 s in which that fails a start were counted from the first waiting replica, and are now counted from the start.
`test_node_that_serves_does_not_exit_if_it_loses_its_peers_while_snapshots_wait_for_memory` failed before. Such a node opens those replicas after 30 s, and can then exceed its limit, as before the fix.

A further tester got the same exit within 30 s of a restart. A replica from a snapshot now never fails a start. The test's second case failed before. No tester has tried that change.
