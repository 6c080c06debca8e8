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
Now an exclusion of at least three letters and digits also counts if those are consecutive words of a key or value, however either is spelled. `an_exclusion_matches_consecutive_words_of_a_key_or_tag_in_any_spelling` failed before.
So `-apart` also leaves a document undecided whose metadata has `a part`.

**Failed attempt.** The first form analyzed a second spelling of each value, with every run of its words joined. A fourth tester found that `-"2fa reset"` then deleted the tag `2faReset`, that `-2023` matched the time `20:23:12`, and that deletions took 3.6 times the CPU time.
The final form took 1.07 s for its 5,000 tickets, against 0.97 s before either, in one run each.

**What a fifth tester found.** That form again deleted the tag `HRHold` under `-HR`, which is too short for it. A value whose first word is an acronym is now split like other camel case. No tester has tried that change.
