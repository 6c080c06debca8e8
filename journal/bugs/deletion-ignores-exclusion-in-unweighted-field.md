# A deletion ignored an exclusion in a field of weight 0

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** `spam -internal_note:keep` deleted the tickets with that note.

**Cause.** Such a field was skipped for all clauses.

**Fix.** Exclusions apply in every field that the API key may see.

**Test.** `an_exclusion_applies_in_a_field_of_weight_0` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** Such a deletion can select fewer documents than a search finds.

**Independent test.** A model that did not write the fix excluded words, addresses and `field:` forms, with and without the request's own
weights, and found nothing.
