# Two purges left one copy of a shard

**Found by** a model that tested the storage fixes, and wrote none of them. It also wrote this fix.

**Symptom.** A purge [emptied a full follower](full-follower-blocks-purge.md). Later a second disk filled, and a purge emptied that
replica too. Health was yellow. The loss of the third disk then lost all 360 acknowledged documents.

**Cause.** A node checked only that the other nodes were healthy, and that a majority had committed more than it held. An emptied node is no
longer full, and acknowledges entries without having any document.

**Fix.** Before it removes its files, a replica asks each other voter for a checkpoint, and needs a majority of offers. A replica that is
damaged or being emptied offers none, so two cannot count each other.

**Not changed.** An exhausted follower still discards its files for a smaller snapshot that then fits, without this check, since it could
otherwise never store a deletion. By the code, a shard with an emptied replica has one copy during that transfer. That was [fixed later](discard-leaves-one-copy.md).

**Test.** `test_purges_leave_the_files_of_a_majority`.

**Cost.** While two of three replicas lack the space for a purge, it gets 504.

**Independent test.** A model that did not write the fix filled a second follower beside an emptied one, and then emptied the leader's disk. The document count stayed right, unless the follower had [removed its files for a snapshot](discard-leaves-one-copy.md).
