# A replica refused entries and files until its purge's timeout

**Found by** a model that tested the storage fixes, and wrote none of them. It also wrote this fix.

**Symptom.** The coordinator of a purge with a timeout of 10 minutes crashed. The emptied replica was not rebuilt after its disk had been
enlarged. With two such followers, writes got `no_quorum` although every disk had space.

**Cause.** Only the purge's final round or its deadline ended the [emptying](full-follower-blocks-purge.md).

**Fix.** An attempt ends after 10 s. A purge that still runs begins another 10 s later, if the replica still lacks space.

**Test.** `test_emptied_replica_is_rebuilt_before_the_timeout_of_an_interrupted_purge`.

**Cost.** If each checkpoint of the leader takes over 10 s, the purge may time out. A replica may fetch a snapshot between two rounds, and
remove it again.

**Independent test.** A model that wrote none of the fix killed the coordinators of 24 purges with a timeout of 10 minutes, beside one to three full
followers. Health was green within 2 s of each enlargement of the disks.
