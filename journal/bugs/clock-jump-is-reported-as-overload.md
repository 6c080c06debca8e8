# A clock jump of one node failed reads through others as `overloaded`

**Found by** the simulator's check `cause` (seeds 6001522, 6003482 and 6004545 of `--combine`, on an earlier build). Those seeds now name other runs, so a model
reproduced the failure with scenarios that move the jump through a read in steps of 250 µs. It was not repeated on real processes.

**How it showed.** The monotonic clock of one node jumped forward during a read. Another node answered the client with 429 after a few milliseconds, although no node was busy and the timeout was 1.5 s.

**Causes.** A node converts a call's timeout to a deadline on its own clock. A step that reaches this deadline has the same response as one that finds no thread or memory.
The caller was meant to tell them apart by its own deadline, which is earlier unless a clock jumps.

| Read | What followed the response | Message |
|---|---|---|
| A get that reads the disk | The caller failed at once | `the leader of shard 0 is overloaded` |
| A search | The caller failed at the second refusal | `node 1 has too many waiting searches` |
| A forwarded search | The slot's owner counted its own late fetch as a refusal, and the entry node takes an owner's `overloaded` as final | `the search has waited for overloaded nodes until its deadline` |

**Fix.** A node that would refuse a peer's read after that call's deadline fails the call as lost instead, which the caller retries. The refusal of a write is still sent, because it shows that the write was not applied.
A fetch that ends at the search's deadline no longer counts as a refusal, as was already so for the search of the shards.

**Tests.** In `error_causes.rs`, `clock_jump_of_a_replica_fails_no_get` and `clock_jump_of_a_replica_fails_no_search` fail without the first change, and `clock_jump_of_a_slot_owner_fails_no_forwarded_search` failed before the second.
The second test first had one jump for each search, and passed without the fix, because a search retries one refusal.

**Cost.** None measured. A search whose fetch on its own node is still running at its deadline now ends as `shards_unreachable`, like one that waits for another node's fetch, unless admission control sees an overload.
