# A change to one replica kept a damaged copy

**Found by** a model that tested the operator's tasks, and wrote none of the code.

**How it showed.** One byte of a segment was damaged, and nothing had read it yet. A change from three replicas to one deleted both intact copies, and the shard was lost.

**Cause.** The remaining replica only had to be caught up. The rewrite that adds parity found the damage after the peers were gone.

**Fix.** The voter that is to remain writes a checkpoint and verifies its files, and only then are the others removed. At first it had to become the leader for that.
After damage it is rebuilt from them, and starts over.

**Test.** `a_damaged_replica_is_repaired_before_it_becomes_the_only_one`.

**Cost.** The change reads each shard once more. Damage between the verification and the end of the parity rewrite
was [fixed later](replicas-removed-before-parity.md).

**Independent test.** A model that wrote none of the fix reran the case, drained three nodes with only replicas, and changed to one replica beside crashes, full disks,
an emptied peer, a damaged log record and a node of the second release. No document was lost. It found that
[slow disks block the change](slow-disk-blocks-change-to-one-replica.md).
