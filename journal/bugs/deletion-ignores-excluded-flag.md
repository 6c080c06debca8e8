# An exclusion ignores a metadata flag

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** `spam -hold` left a ticket with the tag `legal-hold` undecided, but deleted one with `"legal_hold": true`.

**Cause.** A key counted as a text only if it looked like an address or an id.

**Fix.** The key of the value `true` counts too. Other keys do not, or `-status` would leave every ticket undecided.

**Tests.** `an_excluded_flag_makes_a_document_undecided_if_it_is_set`.

**Cost.** None measured.

**What its tester found,** and what is open. `spam -hold` still deletes a ticket whose flag is spelled `"legalHold": true`, or whose value is `1`, `"true"` or `"yes"`. A search does not match those either.
