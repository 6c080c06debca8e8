# A full follower can stay full after deletions (partly open)

**Found by** a model that tested the last fixes, and wrote none of them.

**How it shows.** Single writes of 250 KB filled one follower's 600 MiB, and 30% of the documents were deleted. In all three runs the node was still full, and
bulk lines failed, after 40 to 60 s. A purge made the cluster green. With two full followers, single writes still got 507 after 100 s, although over 90% were deleted.

**Cause.** Only a node that is short of space proposes an early rewrite, and only for a ready replica in whose view it finds garbage. A follower that stores or
applies no more entries never sees the deletions. Its peers have space and keep their garbage, so their snapshot is no smaller than its files.

In one of the three runs, and in a fourth on 1 GiB, the follower did catch up, and stayed full although its peers rewrote their segments. In the fourth it had
30 MiB free and its leader's segments, which a larger disk lets grow to hundreds of MiB. Probably their rewrites did not fit.

**Fix.** A leader also proposes the rewrite when a member of its shard reports a full disk. While a peer is full, every node checkpoints as soon as
that removes replaced files. Otherwise it could keep offering a checkpoint from before the rewrite.

**Test.** `test_lagging_follower_resumes_after_deletions_without_a_purge`. In reruns of the first case on 256 and 400 MiB, the cluster was green 7 s after
the deletions with one full follower, and 4 and 9 s after them with two.

**Cost.** While a follower is full, the other replicas of its shards rewrite at 1/32 garbage too.

**Still open.** A node limits its files to 1/12 of its own disk, and its reserve must hold its largest file. In the first rerun, the follower of 256 MiB
received a segment of 116 MiB, and had no headroom with 106 MiB free. A fix needs the peers' capacities before they merge, which no message carries, and
was not tried. `test_snapshot_from_a_larger_disk_leaves_headroom` is an expected failure.

**Independent test.** A model that wrote none of the fix saw the test fail in 3 of 3 runs without it, and repeatedly filled disks under overwrites of up to 3.5 MB.
With disks from 400 MiB, both runs were green within 8 s of the filler's removal. With disks from 128 MiB, [a node could stay full](open-bugs.md).

## A follower stopped counting as full before it could catch up

**Symptom.** In one seed of `full_follower_stalls_no_single_write_and_catches_up_after_deletions`, all 8 replicas of a follower lagged for 60 s. Health reported
`wal_growing` on its peers, but no `disk_full`.

**Cause.** The headroom does not count the writes that a follower has skipped. The follower regained 61 KB, which ended the full state, but its snapshots did not fit.
Leaders rewrite segments only for a full follower, so deletions would not have made the snapshots smaller. The code is that of release 0.3.0, in which none of 126 seeds failed.

**Fix.** A full disk stays full while a peer offers a snapshot that does not fit for one of its replicas. A replica without files does not count:
the first version counted it, which kept a disk that is simply too small full for good, and failed four process tests. Subtracting the snapshots from the headroom was not built:
the disk would count as exhausted, and so accept no snapshot that adds bytes.

**Test.** `follower_stays_full_while_its_headroom_is_too_small_for_its_snapshots` enlarges the disk slightly. It failed in 3 of 3 seeds without the fix.

**Cost.** Larger bulk writes to the node's shards get 507 until all its replicas fit.

**Limit.** The state is not stored. A node that restarts with some headroom, and too little for its snapshots, is reported only through `reduced_redundancy`.
