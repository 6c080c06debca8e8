# `recover` failed after it had completed a lost node's drain, and hid the loss

**Found by** a model that tested the operator's tools, and wrote none of the code. `b27c869` does not have it.

**Symptom.** The command recreated a shard empty, and printed only that `lost_nodes` had no node of the cluster. No repetition named that shard.

| Cause | Fix | Test, which failed before |
|---|---|---|
| The recovered shard let the drain end, so the next plan no longer knew the node | `lost_nodes` may have nodes that have left | `test_recovery_accepts_a_lost_node_whose_drain_it_completes` |
| The client retried [the error that named the groups](recovery-error-hides-report.md), and discarded it | The client returns it. The command prints it and repeats the request | `test_recover_prints_the_groups_of_an_attempt_that_failed` |

**Cost and limit.** The id of a node that left long ago is no longer refused. The groups of a lost response were not reported again until [the nodes stored the plan](rule-recovery.md).

**Independent test.** A model that wrote none of the fix compared the lost writes with the output of 144 repeated recoveries, some beside a drain. It named every loss, except
in one run that lost the response of a killed node. Three runs with a hung disk met the same limit. It found that
[a repetition can omit deleted collections](repeated-recover-omits-deleted-collections.md).
