# After a transient read error, `recover` advised giving up an intact replica

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** Reads failed during one `recover`. Until a restart, every later one called the last replica damaged, and suggested `damaged_nodes`.

**Cause.** The recovery halts the replica before it verifies the files, and a halted replica never [verified them again](transient-error-stops-shard.md).

**Fix.** It reopens from its own checkpoint once that is intact, as after a restart, and stays halted. It still takes no peer's snapshot.

**Test.** `test_replica_is_recovered_after_read_errors_in_an_earlier_attempt`.

**Cost.** A halted replica with lasting damage reads its checkpoint every 8 s. The advice stays wrong until the next of these checks.

**Independent test.** A model that wrote none of the fix repeated only the first case, which passed.
