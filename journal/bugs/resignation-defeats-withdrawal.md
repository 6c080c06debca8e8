# A leader resigned before it could withdraw a write that full followers refused

**Found by** a model that checked histories of real processes against the promises, and wrote none of the code.

**How it showed.** Another program filled two followers' disks while a put of 5 MB was on its way, with four replicas, or with five of which one was down.
Until space was freed, reads got `shards_unreachable` and deletes `disk_full`.

**Cause.** A follower that has its reserve reports a full disk after 2 s, but a commit counts as stalled after 1.75 s. In between, the leader took the refusing followers
for healthy ones, and resigned to the follower that had stored the entry. Only the process that led the entry's term can [withdraw](unstorable-entry-blocks-shard.md) it.

**Fix.** Such a follower reports at once that it throttles writes. While another follower has an uncommitted entry, it no longer counts toward the quorum that a stalled leader resigns to.
The leader then stays until the disks are reported as full, and withdraws the entry. If no follower has the entry, as with three replicas, the resignation removes it as before.

Rejected by reading: counting rejected appends, which a link that drops large packets causes too, and reporting a full disk at once, which would refuse loads during a short lack of space.

**Test.** Without the fix, the read in the scenario `write_that_only_a_minority_can_store_is_withdrawn_although_a_follower_has_it` got `shards_unreachable`.
The finder's script passes with four and with five replicas, and the leader logs the withdrawal.

**Cost.** A leader whose links to some followers pass only heartbeats resigns later, if another follower has its entries and the quorum needs one that throttles writes. It waits until that throttling ends. This was not measured.

**Still open.** A leader also transfers the leadership, for example when its own disk fills. If it does so within those 2 s to a follower that has the entry, the shard is blocked
as after a restart: `known_issue_a_transfer_before_the_withdrawal_blocks_no_read`. No fix was tried.
