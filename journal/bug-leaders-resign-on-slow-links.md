# On slow links, leaders resign before a large write commits (open)

**Found by** a model that tested the [fix for stalled leaders](bug-leader-without-progress.md), and wrote none of the code. That fix introduced it.

**Symptom.** One `PUT` ends as `outcome_unknown` at its deadline, while the replicas lead and resign in turn. In the one run that also sent small writes, they succeeded.

| Each node's rate to all peers | Text | b27c869 | After the fix |
|---|---|---|---|
| 20 Mbit/s | 3.3 MB | 8 s | 8 s |
| 8 Mbit/s | 3.3 MB | 27 to 40 s | 504 after 60 s, three of three times |
| 6 Mbit/s | 2 MB | 31 s | 504 after 60 s |
| 4 Mbit/s | 0.8 MB | 10 s | 504 after 40 s |

**Cause,** from the log and the code. `resign_if_commit_is_stalled` in `multiraft/src/group/stalls.rs` allows 1.75 s plus 1 s per megabyte, whether or not
bytes are arriving. The coordinator then sends the write to the next leader, which has the same limit.

**Test.** `test_large_write_commits_over_slow_links` in `tests/known_issues/test_link_faults.py`. It failed four of four runs, and passed four of four with b27c869.
It takes 57 s, because smaller writes fail only at times: 0.8 MB at 4 Mbit/s committed in two of three further runs. No fix was tried.
