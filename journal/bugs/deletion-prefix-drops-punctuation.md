# A deletion of `ORD-*` deleted every ticket with "order"

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Cause.** The punctuation before the wildcard was trimmed like that of a sentence, which left the prefix `ord`.

**Fix.** A prefix that ends in punctuation is matched as written.

**Test.** `a_prefix_keeps_its_last_punctuation` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** Such a deletion can read the whole tenant, since no term is certain to occur.

**Independent test.** A model that did not write the fix tried 20 prefixes under all three analyzer versions, and found [two that selected
too much](deletion-splits-word-between-scripts.md). The exclusion `-ORD-*` also spares "order".
