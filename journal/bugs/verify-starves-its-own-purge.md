# `verify --reindex` can report no progress because of its own reindexes (open)

**Found by** the model that ran the final checks, in two of two rounds with `--reindex` on overloaded cores.

**How it shows.** The round ends with "no progress in 120s" for a purge, which is refused because the collection is being reindexed. No other check failed.

**Cause,** by reading. A fault that damages segments first purges the checked collection, and waits for that. A purge is refused during a reindex, as documented. The checker begins the next of up to 12 reindexes 0.5 to 6 s after each,
while a purge beside a reader of the feed takes about 10 s. So the purge succeeds only after the last reindex.
On less busy cores, the first seed passed once with the final build and twice with `b514f24d`. The two runs whose faults were logged waited 58 and 77 s for that purge.

**Not fixed.** The checker should pause its reindexes for that purge. Nobody else could have checked such a change in time. It has no test.
