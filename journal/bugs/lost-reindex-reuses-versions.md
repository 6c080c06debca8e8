# At cluster version 2, a recovery that loses a reindex reuses its versions

**Found by** a model that checked client histories, and saw versions fall after such a recovery. Another followed the lead.

**Symptom.** The only survivor had missed a whole reindex. At cluster version 2, 19 of the 20 versions after `recover` equaled those of lost writes, so a stale `if_version` can match.
The lost writes' tokens were refused.

**Cause.** The lost shards and the recovered ones both begin in the next epoch, and the survivor cannot know that it is taken.

**At cluster version 3**, new shards begin at a random one of 2^39 indexes of their epoch. The new versions were lower than the lost ones, and none was equal.
A reuse needs the two ranges to overlap, which has a chance of at most about their combined length divided by 2^39.

**Still open** at cluster version 2, whose first log indexes are part of the released format. No fix was tried.
`test_recovery_that_loses_a_reindex_reuses_no_version_at_version_2` is an expected failure.

**Cost.** None, since nothing was changed.
