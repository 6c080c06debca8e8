# With every disk full, a shard could not elect a leader (partly open)

**Found by** the project's fault tests, and listed again by a model that reviewed the manual's caveats.

**Symptom.** Another program kept three disks full. After deletions and a restart of all nodes, no document could be read.

**Causes.** Deletions could take the log's last byte, and a start removed the reserve file, whose space the other program then took.

**Fix.** A start keeps the reserve file, and frees 32 KiB of it if the disk has less. On a full disk, a shard's leader leaves the last 64 KiB
to votes, drops and the metadata, and a follower 32 KiB. Votes need space, so a finite reserve still allows only finitely many elections.

**Test.** `test_shard_elects_a_leader_while_every_disk_is_full`.

**Cost.** Deletions that free nothing get 507 a little before they would have timed out.

**Independent test.** A model that did not write the fix cut the power of one node with 32 shards eight times, and refilled its disk each
time. Reads, deletions and a drop worked after each start. Directly after a bulk write had taken the reserve, deletions [got 507 for a
moment](deletion-refused-during-large-batch.md).

The test later failed once, because of [an entry that only the leader had](unstorable-entry-blocks-shard.md).

**Still open.** Each election appends a vote and an empty entry, and each restart takes space too. In the simulator, two disks that never got any
space back elected no leader after the 28th restart: `known_issue_elections_continue_on_disks_that_stay_full`. A larger reserve only moves that point.
Votes could be overwritten in place, but a leader serves nothing before it has appended an entry. So the WAL would have to reuse its space without
a checkpoint or a new segment, which its format does not allow. That was not tried.

**The test shows this too, now and then.** It failed in a run of CI, and then in 5 of about 530 repetitions on overloaded cores, with and without the latest fixes. In the three traced failures, two or three nodes had no reserve left after the
third restart, and in two of them a node had lost all of it in one step. The test is unchanged, and now an expected failure that may pass. The tests of `multiraft` in `full_disks.rs` still check elections on full disks deterministically.
