# Checkpoints and snapshots

## Problem

A replica can hold several gigabytes, and its log grows while it is copied. If the log is compacted meanwhile, the copy is
useless on arrival and the follower gets snapshots forever (<https://github.com/typesense/typesense/issues/2859>). With one WAL for all groups, any group
that keeps an old entry also keeps everybody's segments.

## Who drives a transfer

| Option | Outcome |
|---|---|
| The leader pushes, with the library's snapshot state | The leader tracks each transfer, and a change of leader starts it again. It has to ask which files the recipient has |
| The recipient pulls | Chosen. Only the recipient knows its files, its offset and its number of transfers |

The leader's part has no state. Its heartbeat says "my log starts at N; node S has a replica". It does not compact while a
live follower lags, up to 8 GiB. So any member can be the source, and the leader names a caught-up follower. The same
heartbeat creates new replicas: a node that gets one for a replica that it lacks fetches a snapshot. The source checks the
recipient's replica id and disk id against its configuration.

The source hands out its existing checkpoint instead of making a new one. Its file names then stay the same when a transfer
resumes. The price is more log to replay, at most the WAL after which a checkpoint is due.

Only this design was built. In simulation, a transfer that spans more than 500 writes, about three times the retained log,
ends with exactly one snapshot. A replica that has two thirds of the files and is killed during the transfer finishes in
under 3 s, where the whole state takes 15 s.

## Installing without a window

Moving files into the replica's directory first lets the old state machine delete them as unused. Closing the old state
machine first leaves nothing to run if the source dies. So files wait in a separate directory, one WAL record switches to
the new checkpoint, and opening moves whatever is still waiting. That step can be repeated after a crash.
`tests/cluster/crashes.rs` crashes at each disk operation.

## Repair

The first plan gave a corrupt replica a new id, like an empty disk. But its log and vote are in the WAL and are intact, and
giving them up costs a vote when one may be needed. It now keeps both, verifies its own files and fetches only the bad
ones. A file that arrives damaged makes the source verify its copy, so corruption does not spread.

A damaged replica cannot be checkpointed. Without a peer it would pin the WAL for good, so its entries are read back
and written again, like those of a group that cannot commit.

## Cost to searches

An empty node that took 256 small replicas raised the worst one-second search p99 to 606 ms, and a restart to 176 ms, with
six nodes sharing 8 cores. Bytes were not the cause: opening and replaying ran at the priority of searches. They now run on
the background pool until the replica is ready or leads.

That was not enough: a restart still raised the worst p99 to 162 ms, and an empty disk to 631 ms. The nodes had never
checkpointed, because a load of 300,000 documents wrote less than the 192 MiB. So each start replayed the whole load, 4 to 6
CPU seconds within one or two, and a "snapshot" was an empty checkpoint and the whole log.

| Checkpoint distance | Outcome |
|---|---|
| A fixed 192 MiB | The above |
| A small fixed size per group | Not built. With 12 shards at peak load, each would checkpoint every second |
| Two minutes of the present write rate, from 12 to 192 MiB | Chosen. Nothing changes under heavy writes, and a checkpoint follows a burst within seconds. On a similarly busy machine the empty disk's worst p99 was 71 to 102 ms, and 9 ms on an idle one |

The next cause was the combined index. It was discarded when a sixteenth of a node's shards had moved, and rebuilt at most
every 10 s, so searches cost twice as much during any rebalancing. It now takes arriving shards as further segments. The
worst p99 of a kill and restart was 44 ms after the restart before that change and 19 ms with it, at 2,449 and 3,864
searches/s, each 70% of that build's capacity. Other changes landed between those two runs.

What remains is CPU time on shared cores. Small replicas move at 50 per second, and nine nodes on 8 cores then use two cores
more. The profile is flat; its largest avoidable part was the rebuilding of covers, at 5%.
