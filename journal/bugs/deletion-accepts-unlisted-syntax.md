# A deletion removed what an exclusion described

**Found by** a model that ran the known leads, and wrote none of the code.

**How it showed.** `spam -vip, keep`, `spam ! keep` and `spam not keep` deleted only the tickets to keep. `-12345,67890`, `-kee%` and a negated `$text` of `keep, hold` spared nothing.

**Cause.** The check was the third list of forbidden spellings, and punctuation without a word was dropped.

**Fix.** A divided text has only [listed forms](../../docs/search.md#deleting-by-text), checked as they are written. A negated `$text` is one word or quotation.

Plain words alone were the first design. That would refuse `[SPAM] offer` and every URL. So a text of only required words may have other punctuation: a document
must have each word with all of it, so a misread word selects no further document. Operators and separate signs are refused there too.

**Tests.** `crates/search/textquery/tests/ambiguity.rs` and `test_exclusion_never_deletes_what_it_describes`. Older cases with a form that is now refused have quotes or expect the refusal.

**Cost.** Texts such as `Invoice - March`, `rock and roll` and `-https://example.com` need quotes.

## What its tester found

A model that wrote none of the fix saw `spam ＮＯＴ keep` delete only the ticket to keep. The check compared the word before its width was folded. It now uses the function that folds
a document's text. The test is `an_operator_needs_quotes_in_every_form_that_folds_to_it`.
