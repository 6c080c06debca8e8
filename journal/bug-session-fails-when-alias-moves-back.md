# A session's search failed if its alias moved twice during the call

**Found by** a model that recorded histories of requests, and wrote none of the code.

**Symptom.** While an alias moved back and forth, 24 of 1,580 searches failed with `invalid_token`, which is not transient.

**Cause.** Both clients resolved the tokens once. After the second move, the repeated search carried those of the other collection.

**Fix.** They resolve again as long as the last resolution changed the tokens.

**Tests.** `test_session_resolves_again_if_its_alias_moves_back_during_a_search` and `session_resolves_again_while_that_changes_its_tokens`.

**Cost.** A search whose own `tokens` are invalid can take two more requests before it fails.
