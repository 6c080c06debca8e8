# A drained founder founded a second cluster

**Found by** a model that tested the membership fixes, and wrote none of the code.

**Symptom.** A drained sole founder, started with its usual command line on an empty directory, became a one-node cluster beside its running members.

**Cause.** Only a member's greeting stops a founding, and nobody greeted a removed node.

**Fix.** Once all founders have left, every member keeps greeting the one with the lowest id at its address in the genesis. It joins as any drained node does.

**Test.** `removed_founders_on_empty_directories_join_instead_of_founding`.

**Cost.** Up to five connection attempts per second and member. A new cluster on that address needs another id, port or credentials.

**Independent test.** A model that did not write the fix drained all three founders, restarted the members or gave them DNS names, and
started the founders on empty directories. They joined.

**Still open.** At another address, the emptied founder has no files, its settings name no peer, and no member knows where to greet it. That is exactly a
first start, so nothing can detect it. `test_drained_sole_founder_founds_no_cluster_at_another_address` is an expected failure.

**Rejected, and not built.** An option that a first start alone gets would close the gap, but every documented command line for a new cluster would stop working.
A marker outside the data directory is absent on another machine, and would refuse a new cluster on the same one.

[A later rule](rule-identity.md) closed what this fix left open.
