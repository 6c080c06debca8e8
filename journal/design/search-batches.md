# Search batches

## Problem

At full size a search made 35 calls, and calls and coordination took 26% of its CPU time: 116 µs per asked node, against a floor
of 12. [Time slots](time-slots.md) put a slot's calls into one frame, but each still had its own message, task, scheduler slot,
views, votes, pin, lease, timer and hedge.

## The design

A *call* is one search's request to one node, for candidates or for a confirmation. A *batch* is the calls of several searches to
one node, in one message. A *round* is the batches that a coordinator sends together.

| Part | Rule |
|---|---|
| Searches | Each still chooses its replicas, checks its coverage and counts its votes. It hands its calls to a round, and wakes when all are answered, or one has failed or is hedged |
| First round | It leaves at the end of its time slot. Without a slot, it leaves when the tasks that were ready have run, so an idle node sends batches of one without a timer |
| Later rounds | The searches that one reply wakes share a round, which leaves when the last of them has been polled. It carries their confirmations, repetitions and hedges |
| Node | The calls of a batch with equal shards share their views, pin and votes. Tasks take calls from the batch for about 1 ms at a time, and add another task while enough work remains |
| Replies | A batch is answered in parts, usually one. A call that waits for a token, exceeds its time slice or has a large reply leaves the batch, and holds up no other |
| Hedges | The round decides once per late batch, and the budget counts batches, so it bounds the frames |

## Why the promises hold

**Promise 2: a search reflects its tokens.** Each call carries its own minimum positions. A node uses a batch's shared views for a
call only after it has compared each of them, by index and leadership, with those very views. Otherwise the call takes views of
its own, with the same comparison, and waits or is refused as before. The reply names the positions of the views that were
searched.

**Promise 3: a search sees a prefix of each shard's log, and no deleted document.** A call's candidates come from one immutable
view per shard, and the coordinator accepts each shard from one call, as before.

A hit is current if a majority of its shard, each asked after the search began, has no later write to it. A call is added to a
round only by its running search, and only until the round is sent. Sending consumes the round, so the compiler enforces that. A node takes views and casts
votes only after it has received the batch, and shares them only within it. So every vote is later than the start of every search that counts it.

The searched node's own vote now lists the key hashes that its log writes after the view, as a [probe](shared-probe.md) does,
and holds for any hit that is not among them. Before, a shard with any entry in flight had no such vote.

**Promise 4: no shard is dropped silently.** A round only carries calls. One that is refused, lost or unanswered leaves its shards missing in its
own search, whose check of the coverage is unchanged.

## Options

| Option | Assessment |
|---|---|
| A round that gathers for all of its searches, with single calls beside it for whatever it misses | The prototype did this. It needs equal shards in all searches, so it excludes `tenant` routing and repetitions, and leaves two paths |
| One reply per batch, which declines slow calls | A declined call costs another round trip, and its interrupted work. Parts cost a few lines in the transport |
| A timer for the confirming round | It waits either too long or too little. A round that waits for its searches' next polls needs none |
| A CPU timer for one search in 16, at any rate | **It failed.** At a low rate the loads were so noisy that placement missed a hot shard. The interval now grows with the rate |
| Waking a search for each reply after a hedge | **It failed.** In one seed, a late node raised the batches of 20 searches from 14 to 50. A gather now wakes when its unhedged calls are answered |
| A fixed-width encoding of the candidates | Not built. In the profile below, encoding and decoding the replies took 6% of the workers' time |

## Measurements

### On a quiet machine

Release 0.5.0 and `abb2b6f8` alternated three times on 32 AMD EPYC cores. The latter also has the new indexes, the fair queue and [node delays](node-delays.md), so no
figure is the gain of batches alone. No run had a wrong answer.

The test bed ran as `benchmarks/fan_out.py BINARY --runs 1 --node-cpus 0-15 --driver-cpus 16-19 --rate 2300`.

| Per search | 0.5.0 | `abb2b6f8` |
|---|---|---|
| CPU time outside the index, µs | 3,857, 2,963, 3,995 | 1,751, 1,556, 1,577 |
| All of the workers' CPU time, µs | 5,274, 4,093, 5,271 | 2,540, 2,302, 2,337 |
| Forwarded to a slot | 46%, 84%, 33% | 97% in each |
| Frames | 43.5, 15.6, 50.4 | 7.5, 7.1, 7.8 |
| Mean latency on the entry node, ms | 15.0, 15.7, 13.6 | 15.3, 14.5, 13.9 |

**The medians give 0.41 times the CPU time outside the index, but that overstates the gain at full size.** Release 0.5.0 kept leaving its slots here, because calls were often faster than its
threshold. Against its run that used them most, the ratio is 0.53, which misses the target of 0.45.

Three nodes on 8 cores had 200,000 documents, at 4,000 searches/s with writes. The ranges overlap.

| | 0.5.0 | `abb2b6f8` |
|---|---|---|
| Median of a search, ms | 0.65, 0.70, 0.70 | 0.73, 0.68, 0.68 |
| p99, ms | 1.66, 6.14, 2.24 | 1.98, 1.74, 1.81 |
| CPU time per operation, µs | 534, 557, 574 | 584, 558, 555 |

### On a shared machine

The load average was about 100 on 32 cores. So these runs give counts and CPU times, but no latencies.

**Three nodes** with 50,000 documents at 1,000 searches/s with writes ran beside release 0.5.0 on the same four cores. In three runs, an operation
took 1,075, 662 and 844 µs against 1,063, 654 and 853. Such searches are local, and use no batch.

**The test bed,** `benchmarks/fan_out.py`, needs 2,000 searches/s before release 0.5.0 uses slots, which that machine could not serve. With
[the lower threshold](node-delays.md#bounding-the-frames), 40,000 documents and bursts of 31 searches, one run served 1,291 of 1,300 searches/s. A search took 12.7
frames, 0.45 hedged calls and 3.8 ms of the workers' time, of which the index had 34%, waiting for socket events 12%, the coordinator 9%, its rounds 7% and HTTP 7%.
