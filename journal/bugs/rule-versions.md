# No client is served below cluster version 3

## Problem

The README had a table of 11 rows of bugs that remained at cluster versions 1 and 2, among them lost documents and leaks. None could be fixed
there, because a node at those versions had to store and send exactly what 0.1.0 or 0.2.0 does. Two more rows concerned retries across such an
upgrade. Each new feature also had to work in three modes, and the checkers excused the old releases' answers.

## Options

| Option | Result |
|---|---|
| Keep serving versions 1 and 2 | The bugs stay, and version 4 adds a fourth mode |
| Convert data directories offline | Not built. A shutdown writes no checkpoint, and only Raft can decide which of three unequal log tails has committed |
| Require an upgrade through 0.3.0 | Not built. It deletes no more code: a cluster of 0.3.0 still holds old entries, segments and API keys |
| Run Raft at the old version, but answer no client until the version has risen | Chosen |

## The rule

`FormatVersion::OLDEST_SERVED` is 3.

- `Node::begin_request` refuses every request below it, and the node is not ready. Status, drain and recovery stay open, because a lost member keeps
  the version from rising.
- A handshake with a release before 0.3.0 fails, so every peer understands every message of version 3.
- The rise to 3 is a step of its own, which no node can hold. The rise to 4 therefore always starts from 3.
- A view with a segment below version 3 answers no search. The check runs only when a search takes a new view, not for a cached one.

This removed the codec of version 1, the replay of 0.1.0's keyed requests, the up to three entries of a keyed patch, and the version branches of the
coordinator and the node. Decoders, the old rules of applying entries, analyzers 1 and 2, and the filter rules of old API keys stay.

## Wrong guesses

- **A gate on the cluster version alone ends the whole table.** It left two rows: a segment of version 2 misreads the time offset `-0030`, and exposes a hidden
  metadata key to a path with the same hash, until its rewrite. With 0.3.0, the first answer after the restart was wrong. Hence the fourth point, and
  these rewrites run without the pause that spares running searches.
- **Readiness can wait for those rewrites.** They need disk space, which only deletions may be able to free. It waits for 20 s at most, and health names the cause.
- **`export` resolves its alias only for old nodes.** Without that, it fails when the alias moves and returns during the list of tenants. The code stays.

## Cost

An upgrade from 0.1.0 or 0.2.0 is now an outage. Three nodes of 0.2.0 held 100,000 documents of 60 words and 32 dimensions in 6 shards. All were killed,
and started with the other binary. The nodes shared 3 cores of a machine at a load average of 40, and the new binary was a development build, so its times are upper bounds.
The runs alternated, and each counted the right number of documents.

| Seconds after the start | First write | First search |
|---|---|---|
| 0.3.0 | 1.0, 1.2, 1.0 | 1.3, 1.2, 1.1 |
| 0.4.0 | 1.9, 3.1, 2.6 | 3.9, 5.0, 4.7 |

The wait for searches grows with the data. An operator who cannot accept it upgrades through 0.3.0, one node at a time. A request costs one more atomic load.

## Tests

- `tests/archives` has the directories and backups of three nodes of each release. Node 3 lacks acknowledged entries, and node 1 has entries that no other
  node has. They hold API keys whose filters differ between the versions' rules (38 or 270 documents for one filter), tokens, and from version 2 on a feed
  cursor and an unfinished reindex. That of version 3 also has an unfinished restore. A one-node archive of version 3 has every file type.
- The fixtures of version 3's entries, checkpoints and messages were generated by the code of 0.3.0.
- Six cases of `tests/test_upgrade.py` fail with 0.3.0: the four of a lost member, the time offset, and the refused hold.
- Tests that held version 1 or 2 now write their data with that release, and then restart with the new binary.
- The simulator and `raftsearch verify` upgrade from 3 to 4. Their checkers no longer excuse any answer before the rise, and feeds, appends and keyed metadata changes
  now run on both sides of it. A round of `verify` with mixed binaries, 4 rollbacks and 21 faults found no violation.

Release 0.5.0 has [raised this limit to version 4](version-3-keeps-losses.md).
