# On a full disk, a change to one replica did not wait for the parity

**Found by** a model that reviewed the journal, by reading.

**How it showed.** In the simulator, with full disks and slow builds, a shard had one voter while its files were still being rewritten. One damaged block would then lose it.

**Cause.** [The wait for parity](replicas-removed-before-parity.md) exempted a full disk, for fear that full nodes would wait for each other.

**Fix.** The exemption is gone. A node counts as full while it still has room to rewrite its largest shard, and the step from three replicas to two needs no parity.

**Test.** `change_to_one_replica_frees_full_disks_and_waits_for_the_parity`, from three and from two replicas, with every disk full.
`a_replica_on_a_full_disk_can_become_the_only_one` asserted the exemption on a disk without any free byte. Its successor asserts that the change waits there, and ends once space is freed.

**Cost.** If another program has taken that room, a shard keeps two replicas until space is freed.

The scenario then failed for some seeds, because [a rewrite did not reserve its parity](parity-takes-log-space.md).
