# A session reported a transient failure as `invalid_token`

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** After an alias moved, a 429 of `resolve_tokens` made a search fail with `invalid_token`, which is not transient.

**Cause.** Both clients replaced every error of the resolution with the search's first error.

**Fix.** They return a transient one. It has no cost.

**Tests.** `transient_failure_of_a_token_resolution_is_returned`, and `test_session_survives_a_reindex_and_the_move_of_an_alias`.

**Independent test.** A model that wrote none of the fix reran the script that showed the bug in the Python client, which passes. It tried no other input.
