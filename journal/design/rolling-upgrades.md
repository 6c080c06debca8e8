# Rolling upgrades

**Problem.** Release 0.1.0 (67cc5ca) could not change a byte. Its handshake demands an equal version, its messages are the
index's own structs in positional encoding, and a metadata command that it cannot decode marks the replica as corrupt. That
binary cannot be changed, so every mechanism had to fit what it happens to tolerate.

## Negotiation

| Option | Verdict |
|---|---|
| A higher version byte in the transport handshake, and a second attempt with 1 | Two connections per lane to an old peer, and a fallback that any lost packet could trigger |
| A range after the transport's `Hello` | Tolerated, but the transport has no disk to remember the cluster version on |
| **A range after the recovery greeting** | Chosen. `postcard::from_bytes` ignores trailing bytes, no lane opens before a greeting, and the greeting is already durable state |

A refusal travels as the transport's `Refused(reason)`, because that is the only text from a peer that 0.1.0 logs.

## When the version rises

The first design was one metadata entry, proposed once every member reported version 2. It has a race: a node that is rolled
back between its report and the entry reads the entry with 0.1.0, which discards its metadata replica and then every shard
replica that switches. So there are two steps. Each member first rewrites its identity files with version 2, which 0.1.0
refuses before it touches anything else. The entry names those disks, and is void if a member is missing.

A new cluster could have used the same steps, but a founder that died in its first second would have left it at version 1, and
its first collection with the old analyzer for good. Founding already needs every founder, so the genesis carries the lowest
version that they offered.

An operator's hold cannot be in the metadata, because version 1 has no command for it. It is a setting of the node, and a
request overrides it, so that ending the hold needs no second round of restarts.

## When a shard switches

Wrong guess: one `SwitchFormat` entry per shard is enough. A coordinator that has seen the new cluster version validates a
write by the new rules, and that write can overtake the entry. Now any entry with a version 2 header switches the shard first,
and `SwitchFormat` only covers idle shards.

A build keeps the version at which the log called for it. Otherwise a replica that is slow, or restarts, would write version 2
where its peers wrote version 1. Old segments are rewritten by `RewriteSegment` entries, one segment each. Rewriting at the
switch itself would start a build on every replica of the cluster in the same second. A leader instead waits for its own
build, and then three times as long.

## Version 1 messages

| Option | Code | Verdict |
|---|---|---|
| Copies of about 40 types, with conversions both ways | Estimated 900 lines | Not built |
| A thread-local version that `serde` attributes consult | Estimated 30 lines | Not built: a forgotten attribute silently changes version 1 |
| **Lists of fields and variant indexes, expanded by three macros** | 280 lines | Chosen. A new field does not compile until it has a version 1 value |

Version 2 is the derived encoding under another service id, so it has no conversion. Health and recovery messages grow by
trailing bytes.

## Metadata above 32 MiB

8,600 API keys of 4 KiB exceeded the one WAL record that held the metadata's checkpoint, so the WAL was never truncated. A
higher limit would copy up to 200 MB through the shared WAL at each checkpoint. A state above 64 KiB is now a file. It is
rewritten whole; a separate file for unchanged keys was not built. Version 1 cannot read such a file, so it refuses keys at
31 MiB. The same keys would have exceeded the 128 MiB of a message in a forced recovery, whose inventory now omits them.

## Checks

The simulator's first 342 upgrade seeds had 20 failures, all reporting a member that did not answer. Its faults destroy nodes
for good without draining them, and such a member holds the version by design: it might return with the old binary. The run now
drains it, as an operator must.
After that, 1,500 seeds passed. Of 600 more, 2 failed because the checker did not allow a refused patch in a write with an
unknown outcome. Both pass since 4605a22.

`verify --upgrade-from` had no violation in 3 rounds at 18eba58 (106 faults) and 3 at 8c1c035 (111 faults, 106,824 events). The
next round, at 4605a22, had 62. It looked like a rollback that lost documents. In fact the new fault `corrupt-sections` had
struck a running node of 0.1.0, which does not tolerate it: the first wrong result is within 30 ms of the fault. With that fault
aimed at upgraded nodes, the same seed had none.

## Under the main job's load

```sh
raftsearch bench --node-binary ./raftsearch-0.1.0 --rate 2000 --duration 75 --events \
  5:upgrade:1,5:wait,12:roll-back:1,12:wait,18:upgrade:1,18:wait,24:kill:2,27:start:2,27:wait,33:replace:1,33:wait,43:upgrade:2,43:wait,50:upgrade:3,50:wait
```

All runs are of 4605a22, with 100,000 documents in 12 shards, on 32 cores that compilers and other tests shared. No run had a
wrong answer.

| Load average | Run | Failed requests | Search p50, p99 in ms |
|---|---|---|---|
| 70–93 | Upgrade | **4,685** | 15.9, 541 |
| 65–74 | Upgrade | **316** | 9.5, 141 |
| 65–74 | Control: restarts of 0.1.0 alone | 0 | 8.5, 122 |
| 65–74 | Control: restarts of the new binary alone | 0 | 9.5, 124 |
| 43–45 | Upgrade, three at once | 0, 0, 0 | 2.1–2.2, 30–38 |

The failures were mostly 429s and timeouts in the seconds after a new node became ready, and in the first run also during the
rewrites. Their cause is not established. One suspect is the block cache: a preload holds an extent's lock while it reads, and
a search that misses the cache waits for it.

On idle machines, a commit soon after had 0, 159 and 0 failed requests in three runs. Then [cold replicas](cold-start.md) stopped taking searches. With
`46a869b` on an idle machine of 8 cores, four runs at 5,000 searches/s had **no failed request**, and worst one-second p99s of 56, 50, 35 and 48 ms.

The timeline of one of the three runs at a load average of 43:

| Second | Event |
|---|---|
| 5.0–5.4 | Node 1 is upgraded |
| 12.0–12.2 | Node 1 is rolled back |
| 18.0–18.7 | Node 1 is upgraded again |
| 24.0–27.3 | Node 2, of 0.1.0, is killed and restarted |
| 33.0–36.1 | Node 1 is emptied, and refilled with snapshots from 0.1.0 |
| 43.0–43.7 | Node 2 is upgraded |
| 50.0–53.1 | Node 3 is upgraded |
| 51 | The cluster version rises |
| 52–59 | The segments are rewritten |
