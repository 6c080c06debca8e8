# A repeated `recover` did not name the collections that it deleted

**Found by** a model that tested [the report of a failed attempt](recovery-refuses-drained-lost-node.md), and wrote none of it.

**Symptom.** An attempt with `--source-node` recovered the metadata, and failed because another node was killed. The repetition printed "No group needs a forced recovery",
and deleted a collection that the kept metadata did not know. Only the first dry run and the HTTP responses named it. Release b27c869 never names such collections.

**Cause.** The command printed `deleted_collections` only if the report had groups, and the error of a failed attempt names only groups.

**Fix.** It prints that list regardless of the groups. No other model has tested that.

**Test.** `test_repeated_recover_names_the_collections_that_it_deletes`, which failed before.

**Cost.** None.
