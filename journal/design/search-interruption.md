# Stopping searches, and releasing their views

## Problem

No deadline reached the index. A cost estimate chose between a connection worker and a thread pool, and it knew nothing of
phrases or of the size of metadata. Two searches of 8 kB with a timeout of 1 s kept a node of two cores from answering
`/health` for 31 s. The pool was also the one that applies log entries. A remote search kept its views until its
deadline, which may be an hour away.

## Decisions

Only the chosen options were built. The others were rejected by argument.

| Question | Options | Choice |
|---|---|---|
| How a loop learns of the deadline | A token and an error in every signature; unwinding; a per-thread check | Per thread: `should_stop(cost_ns)` decrements a counter, and reads the clock once per 50 µs of estimated work. Five crates keep their signatures, and releases abort on a panic. The wrapper discards the partial result. The price is that caches must check before they store |
| Which steps leave the workers | A better estimate; all of them; a time slice | A slice of 4 ms, then a restart on the search pool. An estimate misses the next unusual input, and a thread handoff would tax every plain search. The old estimate remains as a shortcut |
| Preempted threads | Thread CPU time, which is a system call; wall time with a cap | One interval counts at most 1 ms. It counts at least 2 µs, so slices expire deterministically in the simulator |
| Fairness among costly searches | Restarts with growing slices; more threads than cores | One slot per core, and 16 reserve slots of which a tenant holds at most one. The threads have nice 5 |
| Remote cancellation and release | A short lifetime for pins; a release call; a lease per call | A lease. Its notice is sent at once for an unanswered call, and otherwise with the next frame or the 250 ms tick. A closed connection releases everything. Version 1 peers ignore the notice |
| Working memory | Declarations at each allocation; a per-thread count in the allocator | The count, compared with the budget at each check of an offloaded step. The slice bounds an inline step. The coordinator declares the responses that it holds |
| Views that block a purge or retain replaced memtables | Wait; end all older ones; end those that hold a replaced file or exceed the share | The last, so that a slow backup usually survives a purge. An evicted search restarts on new views |

## Measurements

One release node with `--cores 2`, on a busy machine (load average 55 to 85 on 32 cores). A client disconnected 30 to
170 ms into each search, up to five times. The stop time is the wall time until no search thread was runnable.

| Search | Stop time, median / worst, ms | CPU in that time, worst, ms |
|---|---|---|
| A phrase of 4,000 words on a document of 400 kB | 0.5 / 7.9 | 2.9 |
| Highlights in 8 documents of 4 MB | 0.9 / 3.3 | 4.3 |
| A phrase with 16M positions | 0.5 / 1.9 | 3.6 |
| Parsing a text of 3.6 MB | 0.4 / 3.6 | 2.2 |
| 1,300 terms with `limit` 10,000 on 100,000 documents | 1.2 / 7.1 | 5.9 |
| 32 fuzzy prefixes with weights | 4.8 / 5.0 | 6.1 |
| Exact search of 50,000 vectors of 2,048 dimensions (one sample) | 1.5 | 2.4 |
| 1,000 conditions on 4M values (debug build) | 3.3 / 6.3 | 6.1 |
| 32 facets with tens of thousands of values each | 6.7 / **13.0**; debug build 11.5 / **25.5** | 10.9; 25.0 |

The facets missed the aim of 10 ms, because their values were freed one allocation at a time. They now share one buffer per facet, with a hash
table instead of a B-tree. At the limits, with 32 facets of 90,000 values of 32 bytes, 20 disconnects per run, alternating on an idle virtual machine:

| | CPU after the disconnect, median ms | Worst ms | The whole search, ms |
|---|---|---|---|
| B-tree | 102, 108, 106 | 252, 182, 188 | 2,872, 2,156, 1,988 |
| One buffer | 2.1, 0.6, 0.4 | **18.1, 15.4, 12.1** | 1,465, 736, 1,097 |

The worst case still misses the aim. Such a search holds about 160 MB, and returning that to the kernel is the likely rest.

The deadline starts once the body is parsed, so the response to the 3.6 MB text came up to 27 ms after `timeout_ms`.

## Wrong guesses

- An error in a cost estimate was expected to be harmless. A filter condition was priced by its rows, and with 20,000 values
  per row the cap of 1 ms per interval let it keep a worker for 127 to 179 ms. Pricing the values gave 17 ms in a debug
  build, for the whole request.
- The coordinator was expected to be cheap. Merging and freeing the 32 facets took 847 ms on a worker. Its parsing, merging,
  highlighting and field selection are now steps like those of the index, and large results are freed on the search pool.

The cost of the checks to plain searches is below the noise of the runs in [keyword-engine.md](keyword-engine.md).
