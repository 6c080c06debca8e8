# Review of changed tests and checks

A model that wrote none of these changes read them, against release 0.4.0 or against the previous form of the test. It reverted no fix to try them. None is wrong.

## Process tests

| Change | Verdict | Reason |
|---|---|---|
| `test_reindex_does_not_switch_to_a_damaged_shard` | As strict | A flipped byte is now repaired, so the test truncates the file. Its assertions are unchanged. As before, it does not check that the node has seen the damage |
| `ulimit -v` | Weaker | The expected failure accepted a refused start too, but the test now requires one and loads nothing. It shows that no node starts under that limit, and not that one works |
| `ulimit -d` | Weaker | The load runs under the limit that the refusal names, 506 MiB, instead of 320 MiB. Under that limit it is stricter: every write and a purge must succeed |
| A start without a majority | As strict | The expected failure also passed if the node exited. The test now requires the exit, the named limit, and a start beside the peer |
| The rest of `known_issues/test_remaining_bounds.py` | As strict | The list edits and the small memory limit moved to ordinary tests with the same load and bounds |
| `known_issues/test_disk_faults.py` | As strict | Both removed tests are in `test_disk_space.py`, unchanged |
| `test_hidden_suspension.py` | Stricter | The first case keeps its three assertions, and two cases are new |
| `test_external_versions.py` | As strict | A helper moved |
| `test_boolean_queries.py` | Weaker in what must be accepted | Deletions now need quotes around a URL, `std::vec` or `Fwd:`, and `a:(a:(b))` is refused. The model of deletions is stricter, because it also predicts the undecided ids. The case `C:\tmp` had been dropped, and is back in quotes |
| `test_restore_jobs.py` | Weaker | A merge into a cluster of version 3 is now refused, so its test became one of that refusal. The later backup of the interrupted merge comes from the source, not from the partial result. The record of version 3 must now be deleted by hand, and the test did so silently; it now checks the error that says so |

## Rust tests and checks

| Change | Verdict | Reason |
|---|---|---|
| `textquery/tests/ambiguity.rs` | Stricter in refusals, weaker in what must be accepted | `DO NOT REPLY`, `Portland OR`, `Invoice - March`, `rock and roll`, `monitor 27"`, `spam OR junk`, and exclusions such as `-N/A` or a URL were required to pass, and no longer are. The changelog lists that as a breaking change |
| `verify/src/backup_checks.rs` | As strict as the promise | With writes during a backup, each shard must equal one state from the last acknowledged write to the command's end. The backup after the faults still has exactly one state |
| `scenarios/upgrade.rs` | As strict | The scenarios rise from version 4, since 3 serves no client, and expect exact counts instead of equal scores. The new one of a drained node also passes if all its searches fail |
| `inspect_ranges` | As strict | It only tells the history of splits that some node had applied. No check is skipped |
| The waits in `check_fence_across_split` | As strict in its assertion, weaker in its timing | The delay counts from the split's step or the job's beginning, whichever is later, so a case may miss its step. Nothing asserts that the write was held, and [one reverted fix](combined-checks.md#reverted-fixes) fails no case |
| `is_load` | Weaker | The manual allows a refusal from 4 KiB for one shard. The check sums all shards, adds 64 bytes for each line, and accepts any fault of a node whose disk was ever full. A wrong refusal of a small request on several shards would pass |
| The check of parents | Stricter | Replaced generations were skipped before too. It now covers collections that are being dropped, and a stopped node no longer always counts as having the child. Only one case is more lenient: a running node counts if it has files of the child but no open replica |
| `run.rs` | Stricter | It adds a phase without faults, merges and deletions, and removes no check. Each seed now gives another run, so a seed that once showed a bug no longer replays it |
| `restoring.rs` | As strict | Two functions moved with their timeouts and accepted errors |
| `forced_recovery.rs` | As strict | Its flag relaxes only the new check of merges. The flag is never cleared, so after one recovery of a pair that check accepts every `version_conflict` at the end of a job |
