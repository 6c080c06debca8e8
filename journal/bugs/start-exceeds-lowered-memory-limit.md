# A start exceeds a lowered memory limit

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A node with 128 shards took 800 MB of documents under a limit of 16 GiB. Under an enforced limit of 512 MiB, every start aborted.

**Cause.** A start loads the memtables of all checkpoints, up to 1 GiB for each collection. Only a committed `Compact` entry seals them, which needs the replicas open.

**Fix.** A replica with a state file or a log to apply waits before it opens while the memtables, and the replicas that are opening, exceed twice the memtables' share.
It votes and stores entries meanwhile, so the open ones can be sealed as usual, which admits the next. Writing a memtable to a segment without an entry was rejected,
because replicas must seal at the same log index.

**Test.** `test_start_stays_within_a_lowered_memory_limit`, which was an expected failure. Three nodes with 600 MB of unsealed writes, killed together, peaked at 444 MiB
under a limit of 512 MiB.

**Cost.** That start took 52 s in a debug build on busy cores. A start whose memtables fit their share waits only for other replicas to load.

**Second fix.** Seals need a majority and disk space. If no replica was admitted for 30 s, all opened as before, because a forced recovery and deletions need them open. Now only those open that fit
three quarters of the limit. If some remain, the node exits and names the limit that it needs. Leaving them closed was rejected, because a forced recovery would take them for empty ones.
`test_start_without_a_majority_stays_within_a_lowered_memory_limit` was an expected failure. It now also requires that exit, and a start beside the peer. The cost is that the node exits even
where the machine has memory beyond `--memory-limit`.

**What its tester found.** With texts of distinct words, a lone node still reached 290 MiB at a limit of 256 MiB, and did not exit. Logs were estimated at their own size, although these memtables take over five
times as much, so all replicas were admitted together. Logs now count four times, and after the timeout replicas open one at a time. The test is `test_start_fits_the_memory_limit_that_its_refusal_names`.

**Independent test.** A model that wrote none of the fix lowered the limit in rolling upgrades from both releases, and beside kills, purges, a full disk, an emptied
disk and a forced recovery. No document was lost and no count was wrong. It found that [a drop stalled the start](drop-stalls-opening.md).
