# An exclusion ignores a metadata flag

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** `spam -hold` left a ticket with the tag `legal-hold` undecided, but deleted one with `"legal_hold": true`.

**Cause.** A key counted as a text only if it looked like an address or an id.

**Fix.** The key of the value `true` counts too. Other keys do not, or `-status` would leave every ticket undecided.

**Tests.** `an_excluded_flag_makes_a_document_undecided_if_it_is_set`.

**Cost.** None measured.

**What its tester found.** `spam -hold` still deleted a ticket whose flag was spelled `"legalHold": true` or `"hold": {"active": true}`, or whose value was `1`, `"true"` or `"yes"`.
Now the usual spellings of `true` count, and so do the words of the flag's whole path. The test failed for these before.

**What its next tester found.** `"legal_hold": "active"`, `2` and a date were still deleted, and so was the tag `LegalHold`. No list of true values is complete, so for an exclusion the rule is reversed:
a key counts unless its value is false, 0 or empty. `-status` now does leave every ticket with a status undecided, which loses nothing, and the response says so.

**What a third tester found.** `spam -legalHold` deleted `"legalHold": {"active": true}`, `"isLegalHold": true` and `"legal_hold_since": "2024"`, and `-vip` the tag `VIPCustomer`. Only the key was split into words, and not the exclusion.
Now a key or tag also has each run of up to four of its words as one word, and a flag has the keys above it as they are written. `an_exclusion_matches_consecutive_words_of_a_key_or_tag_in_any_spelling` failed before.
An exclusion thus also leaves a document undecided if a short metadata value has its letters in two words, as `a part` for `-apart`. The CPU time was not measured.
