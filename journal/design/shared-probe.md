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
