# Online reindexing

A new shard count took a backup and a restore, which lost the writes in between. The requirement: change the shard count or the analyzer
under the same name, lose no write, restore no deleted document, keep the meaning of tokens, versions and idempotency keys, and pause
writes for under a second. [The manual](../../docs/reindexing.md) has the interface.

## Design

Only the chosen design was built. The other options were rejected by argument, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| How documents move | A hidden *generation* of shards follows each old shard's change feed | Splitting shards in their logs: it changes no analyzer and allows only multiples. Writing to both: two logs order concurrent writes differently, and every write pays |
| Who copies | Each old shard's leader, from its own replica | One driver: all data would cross one node |
| Versions | Kept. The new shards begin in the next recovery epoch, so later versions are higher | New ones: every `if_version` in flight would fail |
| Old tokens | Replaced by tokens of the new shards that are congruent modulo the gcd of the shard counts | |
| Idempotency keys | The old shards stay for 15 minutes without documents, and keyed writes ask them first | Copying the records: they hold a hash of the key and no document, so they cannot be routed, and a bulk request's fingerprint covers the lines of an *old* shard |
| A purge meanwhile | Refused | Restarting the reindex: a daily purge would starve a long one. Purging the copy: the feed is in version order, so a deletion arrives only at the end of the copy |
| A feed cursor | Expires at the switch | Translating it needs the old deletion logs merged into the new shards' |
| A moved alias | The client asks `resolve_tokens` after an `invalid_token` | The server ignoring foreign tokens: a search would silently break promise 2 |

## The protocol

1. **Start.** A leader reports its log index, and copies nothing until the metadata has stored one such report. A feed omits the deletions
   before its start, so a second leader with a later start would leave a document that the first had copied.
2. **Copy.** Batch `n + 1` is sent after all new shards have committed batch `n`. A new shard remembers the highest version from each old
   shard and skips lower ones, so a late batch of a deposed leader changes nothing. Its first client write ends all imports.
3. **Freeze.** Once every shard has caught up and its node's new replicas have finished their merges, the metadata begins an attempt,
   named by its log index. Each leader commits `Frozen(attempt)`, imports the rest, and reports. A frozen shard refuses writes through its
   log and records the refusal, so a duplicate of that attempt is refused later too. The coordinator waits and repeats the write.
4. **Switch or abort.** The last report swaps the generations within its own entry. After 600 ms the metadata leader commits an abort
   instead; the log orders the two. A leader lifts a fence whose attempt the metadata has ended, and a lifted attempt cannot freeze again.
5. **Retire.** Both generations now hold the same documents, so either may serve reads. Each old shard commits `Retired`, which votes,
   reads and searches treat as a drop. After the last report, coordinators write to the new shards.

A new replica serves searches only from the last reported import on. Before it, its view is a prefix of no old log, and the votes that
validate hits would compare imported versions with its own log indexes.

## What the simulator found

`raftsearch-simulator --reindex` runs about three reindexes a seed. The checker treats the keys that share a shard under all settings as
one log, whose indexes ascend through the generations.

| Seeds | Fault | Fix |
|---|---|---|
| 10 of 120 | A node that had missed the switch and could not reach the metadata called a new token invalid | It reports that the metadata is unreachable |
| 11 of 1,000 | A purge ran on each retired generation in turn, and missed its deadline | They share the rounds, and one truncation of the log |
| 1 of 1,000 | A keyed bulk request was repeated after a freeze, and the refusal of the repetition replaced a line's evaluated error | Only refusals are replaced |
| 1 of 1,000 | A build's read error stayed with a retired shard, whose checkpoints then failed | Emptying the shard forgets the damage |

After these fixes, seeds 0 to 999 passed. Three other seeds had failed because a group of two voters lost one, which needs no reindex.
`raftsearch verify --reindex` ran six rounds, with 569,000 requests, 161 faults and 45 reindexes. No history had a violation. One round
failed because a purge took too long: it waited for the change feed's readers in both rounds of a retired generation.

Three more were found otherwise. A forced recovery can recreate a retired shard as an empty, writable one, which would have *applied* a lookup;
lookups are now a message that never reaches a log. A copier that waited for an import also delayed the lifting of its fence. With
documents of 4 MB, a page missed its 2 s timeout and was sent again forever; the extremes test showed that.

### Deliberate breakages

Each ran on seeds 0 to 199. Failures of the progress check are not counted.

| Breakage | Seeds that caught it | Checks |
|---|---:|---|
| The copy omits deletions | 185 | `NotAPrefix`, `StaleRead`, `WriteResult` |
| A frozen shard accepts writes | 115 | `NotAPrefix`, `StaleRead`, `WriteResult` |
| A retired shard serves reads | 20 | `StaleRead`, `StaleHit` |
| Late imports are applied | 13 | `NotAPrefix`, `StaleRead`, `WriteResult` |
| A new replica serves before its last import | 2 | `NotAPrefix` |
| Keyed writes skip the retired shards | 0, then 182 | `Idempotency`, once the clients also repeated much earlier writes |
| New shards accept writes before all old ones are retired | **0** | It needs a stale coordinator, and a write and a read of one key within one commit. The later check `retirement` [catches it](../bugs/reverted-fixes.md) |

## Measurements

`helpdesk` went from 12 to 48 shards with three replicas, at 5,000 searches/s and 1,200 writes/s. The builds had no LTO, and each row is one run.
No run had a wrong answer, a lost write or unequal digests. **The target of a search p99 of 25 ms was missed.**

```sh
raftsearch bench --urls … --documents 4000000 --shards 12 --rate 5000 --duration 540 --samples 32 --events 20:reindex:48
```

| Documents and machines | Reindex, s | Failed | Search p99 of the run, ms | Median second's p99 before, during and after | Slowest write near the switch, ms |
|---|---:|---:|---:|---|---:|
| 4M; three virtual machines with 8 cores each, and a fourth for the driver | 310 | 0 | 138 | 194; 31; 20 | 299 |
| 2M; 8 cores for all nodes, on a busy host | 207 | 0 | 34 | 8; 18; none | It switched after the traffic |
| 2M; the same on a busier host, and all old shards emptied at once | 173 | 974 | 111 | Over 50 in the worst second of each five before | 449 |

- In the first and the last row, the p99 was above 50 ms before the reindex began, so they do not isolate its cost. In the second, 65 of 199
  seconds had a p99 above 25 ms, against none of the 20 before. The worst were in the last quarter, when the new shards merge.
- The slowest write bounds the pause from above. The slowest of the 4M run, 1,057 ms, came after the reindex had ended. Its cause is not known.
- In the last row, 663 requests were refused within two seconds of the switch. A node now empties one old shard a second. The 4M run had no
  refusal with that, but no run tested this change alone.
- Reading pages of 128 documents took a seventh of a node's CPU time, because each read visits every segment and patch. Pages now have 1,024,
  and are imported in batches of 128. The duration did not show a gain: with 400,000 documents on one node it was 19, 34 and 34 s before,
  and 32, 31 and 32 s after. The throttle and the wait for merges decide it.
- An attempt with 4M documents on one machine was stopped, because two copies need about 36 GB.
