# A moved node waits for a removed seed (open)

**Found by** a model that tested the fixes for copied directories, and wrote none of the code.

**Symptom.** A current directory is copied to a machine with another address. Its `--join` names only a node that was no founder and
has been drained. The node does not become ready, although all members run. Release b27c869 starts. No data is lost.

**Cause.** The [fix for clones](bug-clone-quarantines-original.md) makes a file copy discard its stored addresses if it knows none of
the configured ones (`Identity::is_relocated`). A drained node's address is forgotten, so the copy dials only that dead address.

**Workaround.** Name a running member in `--join`.

**Why it is open.** Falling back to the stored addresses would let a clone dial its original cluster again. A fix must remember the
addresses of removed nodes, which changes the identity files.

**Test.** `tests/known_issues/test_moved_node.py`.
