# After its source's rollback, a re-embedding skipped documents

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** A deletion was copied, the source was rolled back, and a put reused the deletion's version. A new call returned although the target had 10 of 20 documents.

**Cause.** The target's record of a copy did not say whether it was a deletion. So a put of the same source version looked like the repetition of a put whose document had since been deleted in the target.

**Fix.** From version 5, a copied deletion has its own kind of record, and a put of the same source version applies while the document is absent. The client could not decide this, because both cases give it the same answers.

**Test.** `test_put_is_copied_if_it_reuses_the_version_of_a_deletion_that_the_source_has_lost`.

**Limit.** A deletion that was copied below version 5 keeps the old rule for the 7 days of its record.
