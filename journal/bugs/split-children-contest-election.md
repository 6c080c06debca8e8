# The children of a split needed several elections

**Found by** a model that looked for the causes of unstable tests.

**How it showed.** Requests wait while a shard splits, and a search has a default timeout of 1 s. With 50 ms added to each sync, the longest search of eight splits took 0.78 to 0.85 s in three runs.
The children had their first leaders in terms 2 to 5, where a first election ends in term 2.

**Cause.** A derived group begins in term 1, so its voters behaved as after a restart, and campaigned 100 ms later. The preferred leader's election takes several syncs, so they split the vote.
A derivation also synced two directories for a checkpoint without files.

**Fix.** While the preferred leader is live and does not decline leaderships, the other voters wait one election timeout. A derivation without files syncs no directory.
The longest search then took 0.41 to 0.51 s in six runs. Skipping the syncs alone gave 0.70 to 0.79 s.

**Test.** `children_elect_their_leaders_at_the_first_attempt_on_slow_logs`.

**Cost.** If the parent's leader stops just after the split, the children's elections can begin 250 ms later.

**Failed attempt.** Routing to the children as soon as they knew a leader, before they had applied an entry, failed searches in all of six runs.
Probably the next split then began before a waiting search had been served.

**Still open.** The pause is about nine syncs in a row, and more for a shard with files. So searches can time out where a sync takes 100 ms.
CPU load alone failed no request: 24 runs before the fix passed beside nine busy loops on three cores.
