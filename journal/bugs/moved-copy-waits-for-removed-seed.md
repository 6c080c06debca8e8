# A moved node waited for a removed seed

**Found by** a model that tested the fixes for copied directories, and wrote none of the code.

**Symptom.** A current directory was copied to a machine with another address. Its `--join` named only a node that was no founder and
had been drained. The node did not become ready, although all members ran. Release b27c869 starts.

**Cause.** The [fix for clones](clone-quarantines-original.md) makes a copy discard its stored addresses if it knows none of the
configured ones, and a drained node's address was forgotten.

**Fix.** Identity files of version 3 keep the addresses of removed nodes, and those in the settings of the last start.

**Tests.** `moved_directory_starts_although_its_only_seed_has_left`, `tests/test_moved_node.py`. The latter waited for the address to
leave the identity files. It now waits for the node's member list, and still fails without the fix.

**Cost and limit.** One address per removed node. A directory of version 1 or 2 has no such record, so the drained seed looks like a clone's
seed that has not started. It waits, and logs the members to name in `--join`. Dialing them would let clones replace their originals again.

**Independent test.** A model that wrote none of the fix moved a node twice under TLS: after restarts, after it had missed the drain, and with a silent seed. It
was ready within 2 s each time, with all documents.
