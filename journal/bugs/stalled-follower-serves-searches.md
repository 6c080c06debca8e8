# A stalled follower served default searches without a time limit

**Found by** a model that checked histories, and wrote none of the code.

**Symptom.** With one hung disk or one broken link, default searches found 68 of 100 documents, 300 s after their acknowledgement. With the
hung disk, health was green.

**Cause.** A replica served searches once it had caught up one time. It ignored a leader's commit index beyond its own log, so it never counted as stalled either.

**Fix.** A follower that cannot show to have applied what was committed 3 s ago refuses validated searches, which then go to another replica.
An unreached commit index counts as work for `apply_stalled`, and so for `safe_to_stop`.

**Test.** `follower_that_receives_no_entries_leaves_default_searches_to_the_others`.

**Cost.** While all followers are that far behind, the leader serves all of the shard's default searches. They fail after 3 s without any leader.

**Independent test.** A model that did not write the fix froze a follower's disk, cut its link to the leader, and froze both followers, with a few small writes each time.
No default search failed. Behind the cut link, they missed new documents for about 3 s.
