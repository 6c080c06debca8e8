# The retry of a mass deletion continued in its alias's new collection

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** An alias moved during a tenant deletion, and the coordinator was killed. The client's retry deleted the tenant from the new collection and succeeded,
while the old one kept 140,000 of its 150,000 documents.

**Cause.** [A deletion stayed in its collection](deletion-follows-moved-alias.md) only within one attempt.

**Fix.** A keyed deletion through an alias first records its collection among the metadata's request results, and every attempt uses that one.

**Test.** `the_retry_of_a_deletion_stays_in_its_collection_after_the_alias_moves`.

**Cost.** One more metadata commit and record for such a deletion. Cluster versions 1 and 2 have no records, so the bug remains there.

**Independent test.** A model that wrote none of the fix repeated the case, and the retry stayed in its collection. It found
[a regression](refused-deletion-selects-collection.md), which is fixed.
