# A transient error on every replica stopped a shard until a restart

**Found by** a model that tested storage faults and one that reviewed the design. Neither wrote any of the code.

**Symptom.** After one second of `EIO`, or of `EMFILE`, on all three nodes, every replica was damaged and the shard answered 503,
although all files were intact. With one replica, a single failed read sufficed.

**Cause.** Any failed read marks a replica as damaged, and only a peer's snapshot ended that state. Damaged peers offer none.

**Fix.** The kind of an error cannot show whether it will last, so it is still treated as damage. But when no peer delivers a
snapshot, the fetch verifies the files of the replica's own checkpoint and installs that: the replica reopens and replays its log, as
after a restart. The attempts are 1 to 8 s apart. They run in the slot of the group's fetch, so that a reopened state machine
never removes files that a transfer relies on. A replica that was outvoted, or gave up its files for lack of space, does not reopen.

**Test.** `shard_resumes_after_reads_have_failed_on_all_of_its_replicas`, with one and three replicas.

**Cost.** An only replica with lasting damage reads its checkpoint up to that damage every 8 s.

**Independent test.** A model that did not write the fix failed all reads on one to three nodes under load. Every shard resumed, and no
search showed a deleted document while an only replica reopened. Read errors [during a start](read-errors-at-start-quarantine-data.md)
still stopped a cluster.
