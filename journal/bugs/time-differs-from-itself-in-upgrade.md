# A time with the offset `-0030` did not equal itself during the upgrade

**Found by** a model that tested the upgrade to version 3, and wrote none of the code.

**Symptom.** An upgraded node counted 11 of 111 documents, at version 2 and again right after a restart at version 3.

**Cause.** The operand had the corrected instant, and segments of version 2 have the old one.

**Fix.** An equality with such an operand also matches the string itself.

**Test.** `test_time_with_a_small_negative_offset_equals_itself_in_a_segment_of_version_2`. **Cost.** None.

**Limit.** Ranges see the old instant of a row until its segment is rewritten.

**Independent test.** A model that did not write the fix counted with equality, `$in`, `$ne` and `$nin` through all nodes, in a mixed cluster and after its upgrade, and all counts were right.
A range in an earlier API key's filter also uses the corrected instant, so it can admit such a document.
