# A split that met the switch of a reindex got a 404

**Found by** two models that checked recorded histories, and wrote none of the code.

**How it showed.** A request for a split was repeated while a reindex refused it. At the switch, one got `collection_not_found` for the existing collection, and its idempotency key repeated that.

**Cause.** The request looked up the generation once, and took its later absence for a drop.

**Fix.** If a reindex has replaced the generation, the request returns its 409, or the children that the shard had.

**Tests.** `test_split_that_meets_the_switch_of_a_reindex_does_not_deny_the_collection`. It is a race, and failed before in the one run that was made.

**Cost.** None measured.
