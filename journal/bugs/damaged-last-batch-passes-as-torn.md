# A one-node cluster took damage to its last acknowledged batch for a torn write

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**Symptom.** After a crash and a flipped bit in the WAL's last batch, the node started without those writes, however old they were.

**Cause.** Only the identity files or a peer can show how far the log had reached, and a node without peers saved that only at a start,
a stop or a release.

**Fix.** Every node saves the end of its log once that has been idle for 250 ms, as nodes with peers already did. The damage then stops
the start like that of any other batch. For a batch of the last 0.5 s before a crash, a
[second copy](only-replica-loses-log.md) was added later.

**Test.** `damage_to_the_last_batch_of_an_idle_log_is_detected_without_peers`.

**Cost.** Two syncs after each burst of writes.

**Independent test.** A model that wrote none of the fix flipped, zeroed or cut off all copies of the last batch after 25 crashes that followed it by
0.7 or 1.5 s, at the versions 1 to 3. Each start refused the log.
