# Votes from a shared probe

**Problem.** A node that has every shard of a search needs its peers only for votes. It asked for them after it had ranked the hits, so each search
made one call and then waited for a whole round trip, through the queues of two executors. That wait was 1 to 2 ms of a median of 2 to 3.

## The protocol

1. Before it takes its views, a search **joins** the next probe to each of the peers that complete a majority with its node. A probe can be joined
   only until it is sent. It lists the shards of its searches, each with the index that the local replica had applied when the first of them joined: the **probed position**.
2. For each shard the peer returns its configuration, and the log index and key hash of every write after the probed position, first from its unapplied
   log and then from its last applied writes. It returns nothing for a shard if it would not vote, if its configuration is changing, if the shard is dropped or
   retired, or if the list would be incomplete or long.
3. The search **derives** the peer's vote. It is `Current` if the view is at or past the probed position, and no listed write after the view has the hash of a hit.
4. In every other case the search asks about its hits as before. A probe never says `Stale`, and is never the reason for an error.

The tally, the coordinator's own vote, the repetition and the read index are those of [the read protocol](read-protocol.md).

## Why it is right

A search must not return a document that a write had replaced or deleted, if that write was committed before the search began. Let *w* be such a write,
at an index after the searched view.

- *w* is in the log of a majority of a configuration, and stays there. So it is on one of the voters that the tally counts. Configurations are handled as before: a
  probe's answer names one that is applied, not joint and without a successor in the log.
- If that voter answered a probe, it did so after the search began, because the search joined before the probe was sent. Both happen under one lock, and no clock is involved.
- The view is at or past the probed position, so *w* is after that position. An entry leaves the unapplied log only after it is recorded among the applied writes, and the
  peer reads them in that order. So the answer lists *w*, or says that it is incomplete.
- The search then finds the hash of its hit after its view, and derives no vote. A collision of hashes only costs a call.

Nothing in this needs the vote to be later than the view. So one probe also serves the repetitions of its search. A drop or a retirement counts as a write of every key.

## Choices

| Question | Choice | Why |
|---|---|---|
| When is a probe sent? | By a task that runs after those that are ready | An idle node waits for no timer, and a busy one shares more. A limit of one probe in flight would add half a round trip |
| What if it is late? | It becomes one of the page's hedged calls | The prototype waited for one hedge delay and then asked the same peer again. Now the budgets and penalties of hedging apply unchanged |
| How many shards? | At most 32 | A probe examines each, and a page of 10 hits has at most 10. The limit is an estimate |
| A separate short path for a node that has all shards? | **Not built** | The prototype saved about 15 of 400 µs, with a second copy of voting and fetching that lacked the limits on memory and size |
| Answer on the I/O thread? | Not built | In the prototype it saved 0.5 ms more, for 20 to 45 µs |

## Planted mistakes

| Mistake | Scenarios in `shared_calls.rs` | Failures in 100 random seeds with `--reindex` |
|---|---|---:|
| None | Pass | 0 |
| The unapplied writes are left out | Fail | 0 |
| The applied writes are left out | Fail | 6 |
| An entry with too many keys is skipped | Fail | Not run |
| The applied writes always count as complete | Fail | Not run |
| A probe can be joined until its reply arrives | Fail | 0 |
| An applied drop is ignored | Fail | 0 |
| An unapplied drop is ignored | **Pass** | 0 |

Random faults found one of five, so the scenarios set each link's latency. The last mistake stays uncaught, probably because a drop returns only after one more metadata entry, when the
peer has applied it. A view before the probed position has only a unit test.

## Gain

Three nodes on 5 cores, 12 shards, 300,000 documents, 6,000 searches/s with writes, 7 s, no LTO. One binary ran with and without probes, alternately.

| | Without | With |
|---|---|---|
| CPU µs per search | 373, 426, 469 | 350, 413, 439 |
| Median, ms | 22, 31, 63 | 17, 30, 47 |

That is 3 to 6% less CPU time. **The latencies say nothing about the target of 2.5 ms:** the machine had a load of 84 to 140 on 32 cores, the nodes got only half of their cores, and
in the last two pairs both variants refused searches. Adding a worker after 1 ms instead of 4 gave 390, 406 and 411 µs, and medians of 15, 21 and 31 ms. It needs an idle machine, and is not in the product.

### On a separate machine

Release `2929111` and `716be40a` ran alternately: three nodes on 8 cores, 1M documents, 12,000 searches/s with writes, 10 s. The host was contended during the third pair.
The commits differ by much more than the probe, so these figures do not show its gain alone.

| | `2929111` | `716be40a` |
|---|---|---|
| CPU µs per search | 330, 334, 446 | 392, 378, 489 |
| Search median, ms | 3.97, 3.95, 6.91 | 3.49, 3.46, 6.01 |
| Search p99, ms | 12.5, 12.7, 25.2 | 9.7, 9.5, 17.8 |
| Durable writes/s, thousands | 33.5, 32.4, 29.6 | 32.8, 31.6, 25.4 |
| Loaded documents/s, thousands | 79, 121, 121 | 126, 123, 113 |

I expected less CPU time, and measured **10 to 19% more**. The cause is not isolated.

### Profile of the two suspects

I suspected the probe's frames and the metering of CPU time per shard. `c6ab2d23` has both, and `f055addc` has neither. They ran alternately without LTO: three nodes on 8 cores,
500,000 documents, 12,000 searches/s with writes, 6 s. The machine had a load of about 20 on 32 cores. The first pair ran under `perf record -F 999`, and the samples cover 4 s of it.

| | `f055addc` | `c6ab2d23` |
|---|---|---|
| CPU µs per search | 509, 473, 440 | 449, 388, 482 |
| All samples | 25,440 | 20,656 |
| In the probe's own functions, without their callees | None | About 140 |
| In the metering and the kernel's CPU clock | 0 | 36 |
| On the peer I/O threads | 911 | 832 |
| On background threads | 2,860 | 1,448 |

**The regression did not reproduce**, but the runs vary by more than its size, so they do not exclude it. The suspects' own functions take under 1% of the samples, and peer I/O did not grow.
The largest costs of `c6ab2d23` are the vector kernels (14%, builds included) and `memmove` (5%).

Background threads took 7% and 11% of the samples, and their time counts as time per search. In that pair, the wait for background work ended at its timeout of 8 s.
Unequal background work may therefore explain the earlier difference. That is untested: it needs the CPU time by thread of both LTO builds on an idle machine.

## Read indexes and aliases

A linearizable search sends one call to each node that probably leads some of its shards. The node leaves out a group that refuses or takes half of the call's time, and only those
shards look for their leader one by one.

Requests through an alias share a call to the metadata leader by the rule of the read index rounds, in `SharedRounds`: a request uses only a round that started after it.

My first version shared every update of the catalog, which changed the order of events at each start. Two scenarios then failed, and they pass again since only the lookups of names share calls.
**Neither cause is fixed.** In `long_replay_of_the_metadata_fails_only_searches_with_a_text` the replay was not slow, and the search returned the right answer. In
`overwrites_that_fit_wait_for_a_follower_with_slow_builds` the slow follower's disk filled, and a write that should have waited got `disk_full`.
