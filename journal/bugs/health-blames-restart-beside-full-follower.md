# Beside a full follower, the health blames a restart that never happened (open)

**Found by** a model that tested the fixes of votes and withdrawals, and wrote none of the code.

**How it shows.** One follower is full and lags, and the leader dies. The health says that "a majority with a restarted node waits for" the only good replica. Stopping that node, as the manual suggests for this message, would end the searches too. The reasons `disk_full` and `node_down` are listed beside it.

**Cause,** by reading. `list_awaited_nodes` names a leader whose commit is stalled, also if its majority only lacks space.

**Not fixed.** No attempt was built, because it was found after the last tester had begun.

**Test.** `test_health_blames_no_restart_beside_a_full_follower` is an expected failure.
