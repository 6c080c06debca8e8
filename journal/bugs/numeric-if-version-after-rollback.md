# A numeric `if_version` matches another write after a rollback (open)

**Found by** a model that ran the journal's known limits, and wrote none of the code.

**How it showed.** All directories returned to a copy, and a new write got the version of a lost one. A write with the lost version as its condition overwrote it. The lost write's token is refused.

**Cause.** A version is a log index, and a rollback repeats those.

**Why no check can fix it.** Take two runs that are equal from the copy on. In one, the cluster was merely stopped at the copy. In the other, it went on, and its disks then returned to a block-level snapshot.
Both have the same bytes on every disk, and get the same request: in the first from a client that has read version 20, and in the second from one that has read the lost version 20.
Refusing it in the second run refuses it in the first. So only versions that do not repeat can help.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| A new epoch when nodes start on copied files | It makes all good tokens invalid, also after a mere move, and misses block-level snapshots |
| A jump of the log index within the epoch, at random at each election or by the time at a start on copies | Raft's indexes are consecutive. The only jump that exists, that of a forced recovery, restarts the group from one replica, and is safe only because its epoch supersedes the others |
| A random offset between the log index and the version, for each leadership | It would work, but a version is no longer the log position. The feed, the votes, the exports and the tokens all rely on that |
| Refusing numbers above the copy's last index | The end of the lost log is unknown, so every later condition would be refused |

**Test.** `test_version_of_a_lost_write_matches_no_other_write` is expected to fail. A token as the condition is safe.
