# An applied write raised an error that means "not applied"

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** After one lost response, drops, aliases, synonyms, cancellations and mass deletions raised
`UnavailableError` or a 404. So did writes after a stalled request body, a gateway's JSON error or a damaged TLS record.

**Cause.** Only document writes combined the outcomes of their attempts. A node called an incomplete body
`invalid_request`, the Python client took any `error.code` for a node's, and `ssl.SSLError` passed its handler.

**Fix.** Both clients send these calls through `send_mutation`, whose error is `outcome_unknown` once any attempt may
have applied. An incomplete body is `overloaded`, which clients retry. Only the documented codes count as a node's, and
a TLS error is a lost response.

**Test.** `test_mutation_is_refused_only_if_no_attempt_can_have_applied` (also in Rust),
`test_json_error_of_a_gateway_is_no_refusal`, `test_tls_error_after_a_write_is_an_unknown_outcome` and
`test_incomplete_body_is_a_refusal_that_clients_retry`.

**Cost.** An incomplete body has the status 429 instead of 400.

**Independent test.** A model that did not write the fix dropped the first request, and the first response, of
creations, drops, aliases, synonyms and mass deletions. All succeeded on this release, and none was reported as refused
on the earlier ones. It found that [a write is denied after its alias
moves](retry-after-alias-move-denies-write.md).
