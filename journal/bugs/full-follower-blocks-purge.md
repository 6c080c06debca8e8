# A full follower blocked the purges of its collection

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** Single writes went on after they had filled one of three disks. A purge of that collection got 504.

**Cause.** A follower that has used its last margin stores no entries, and no snapshot fits, so it never applies the purge entry.

**Fix.** If a purge finds a replica without space beside a healthy majority, that replica stores no further entry, and its node proposes one.
Once a peer's checkpoint is beyond the replica's log, a majority of others has everything that it acknowledged. It then installs that
checkpoint without any file, removes its own files, and counts as damaged until a snapshot fits. The replica with the longest log never does so.

The first attempt emptied only replicas whose snapshot did not fit. Snapshots then fitted, but their rewrites and checkpoints did not.

**Test.** `test_purge_succeeds_beside_a_full_follower_of_its_collection`.

**Cost.** The follower later fetches the whole shard.

**Independent test.** A model that did not write the fix followed such a purge with crashes, power losses, a lost disk, lower replica counts
and further purges. It found that [two purges left one copy](purges-empty-majority.md), that [other collections' purges
failed](emptied-replica-blocks-other-purges.md), and that [the emptying outlasted its purge](emptying-lasts-until-purge-timeout.md).
A restarted node [was not ready](emptied-replica-blocks-readiness.md) while its emptied replica did not fit.
