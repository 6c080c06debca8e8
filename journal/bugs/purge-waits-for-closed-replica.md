# A purge waited for a replica that no longer existed

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** The replica count was lowered during a purge. The cluster was green, but the purge waited until its deadline and got 504.

**Cause.** It polled the view of the closed replica, whose rewrites never finish.

**Fix.** It then looks up the group's replica again. A replica that is closed during the final truncation of the log still fails the purge at once.

**Test.** `test_purge_succeeds_if_replicas_are_removed_during_their_rewrites`.

**Cost.** None known.

**Independent test.** A model that wrote none of the fix ran over 50 purges beside changes of the replica count, drains, joins and replaced disks.
None waited for its deadline.
