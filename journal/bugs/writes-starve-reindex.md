# Writes that saturated the nodes starved a reindex

**Found by** a model that tested client histories and the operator's tools. It wrote none of the code.

**How it showed.** On three nodes of 256 MiB that shared three cores, three clients overwrote 6,000 documents of 6 KB without a pause. After 80 s, the reindex was still in `following`, without an attempt to switch.

**Cause.** Nothing made the copy faster than the writes. An import that backpressure had refused waited ever longer before its next offer, while clients sent again at once. `following` also waited up to 10 minutes for merges that such a load never lets end.

**Fix.**

- An import's backoff starts again each second.
- An import of a copier that has caught up is exempt from backpressure, like a write within its tenant's quota.
- A copier that has lagged for 5 s admits one bulk line of its shard for every two changes that it copies, and 256 after each complete page. In the first pass, a batch that takes over 1 s admits two lines for each of its documents.
  A limit ends 5 s after the copier's last progress, so a stuck copy blocks nothing.
- The wait for merges is 10 s if the copier has lagged, or the source's own builds do not end.

**Failed attempt.** Without the exemption, that load aborted two switches and had not ended after 100 s: the last imports waited for memory.

**Test.** `reindex_ends_under_bulk_writes_that_outpace_its_copy`, for the limit. The exemption has no test, because it takes a saturated machine. In one run each of a development build, the reindex ended after 24 s with three clients, and after 65 s with six.

**Cost.** In the run with three clients, about 340 lines per second were written during the reindex, against about 450 before the fix. Single writes are not limited, so enough concurrent ones can still outpace a copy on slow disks.

**What its tester found,** and what is open. The pacing counts documents and not bytes, so under saturating writes of 35 KB, a reindex of at most 800 documents took 132 s. That has no test.
