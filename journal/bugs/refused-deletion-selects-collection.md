# The retry of a refused deletion acted on its alias's old collection

**Found by** a model that tested [the fix that caused it](deletion-retry-follows-alias.md), and wrote none of it.

**How it showed.** A keyed tenant deletion through an alias was a 503, and the alias moved. The retry was a 200, deleted the tenant from the old collection,
and left all 100 documents behind the alias.

**Cause.** An attempt recorded its collection before its first search, so a refused attempt had an effect.

**Fix.** It records the collection before its first write, or at its end if nothing matches. If a concurrent attempt has recorded another, it ends as
`outcome_unknown`, and the retry continues there.

**Test.** `test_retry_of_a_refused_deletion_follows_its_alias`. On real nodes, 334 deletions with three concurrent attempts raced a move, and each
deleted all documents of exactly one collection.

**Cost.** One more request to the metadata group for each page of such a deletion.

**Independent test.** A model that wrote none of the fix reran the script that showed the bug, which passes. It tried no other input.
