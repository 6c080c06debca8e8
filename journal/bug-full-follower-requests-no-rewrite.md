# A full follower can stay full after deletions

**Found by** a model that tested the last fixes, and wrote none of them.

**How it shows.** Single writes of 250 KB filled one follower's 600 MiB, and 30% of the documents were deleted. In all three runs the node was still full, and
bulk lines failed, after 40 to 60 s. A purge made the cluster green. With two full followers, single writes still got 507 after 100 s, although over 90% were deleted.

**Cause.** Only a node that is short of space proposes an early rewrite, and only for a ready replica in whose view it finds garbage. A follower that stores or
applies no more entries never sees the deletions. Its peers have space and keep their garbage, so their snapshot is no smaller than its files.

In one of the three runs, and in a fourth on 1 GiB, the follower did catch up, and stayed full although its peers rewrote their segments. In the fourth it had
30 MiB free and its leader's segments, which a larger disk lets grow to hundreds of MiB. Probably their rewrites did not fit.

**Why it is open.** It was found too late to test a fix. A leader could propose the rewrite when a peer reports a full disk.

**Test.** The expected failure `test_lagging_follower_resumes_after_deletions_without_a_purge`. It passes with a purge after the deletions.
