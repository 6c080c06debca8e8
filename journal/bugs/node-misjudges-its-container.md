# A node misjudges its container

**Found by** models that tried other projects' public bug reports on release 0.5.0, and wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Idle connections made `/health`, `/ready` and `/metrics` answer 429, and locked out new clients for 10 minutes | Nothing closed an idle connection at the limit | A new connection at the limit closes the sixteenth that has been idle for longest, if that is at least a second. The three probes also work past the limit | `idle_connection_is_closed_for_a_new_one_at_the_limit`, `connections_past_the_limit_are_refused_with_retry_after_except_for_probes` |
| The budget ignored `memory.high`, and a `--memory-limit` could exceed the cgroup's | `sysinfo` reads only `memory.max`, and the option replaced the measured limit | The least of all limits applies | `unified_limit_is_the_least_maximum_or_throttling_limit_of_any_ancestor`, `limit_above_the_physical_memory_is_lowered` |
| Requests failed when a pod stopped, and replicas could share a zone | The manifest had no `preStop` hook and no zone | It has both. No API server has seen them | `pods_found_a_cluster_behind_their_probes_and_a_further_pod_joins`, for the zone |
| An idle node kept the segments of deleted documents | A shard asked for a checkpoint only from 64 MiB of replaced files | It also asks once they have 1 MiB and twice the size of its data | `small_shard_that_deletions_have_shrunk_calls_for_a_checkpoint` |

A list of connections in the order of their last use would cost every request a shared lock. The scan costs requests nothing, and runs at most every 100 ms, only at the limit.

The earlier test of the limit held three idle connections, and expected a 429 from `/health`, which is the bug. Its successor holds three requests in progress, and expects the same 429 and `Retry-After` from another route.
