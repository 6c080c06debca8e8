# A session's search failed if its alias moved twice during the call

**Found by** a model that recorded histories of requests, and wrote none of the code.

**Symptom.** While an alias moved back and forth, 24 of 1,580 searches failed with `invalid_token`, which is not transient.

**Cause.** Both clients resolved the tokens once. After the second move, the repeated search carried those of the other collection.

**Fix.** They resolve again as long as the last resolution changed the tokens.

**Tests.** `test_session_resolves_again_if_its_alias_moves_back_during_a_search` and `session_resolves_again_while_that_changes_its_tokens`.

**Cost.** A search whose own `tokens` are invalid can take two more requests before it fails.

**Independent test.** A model that wrote none of the fix reran the finder's script, in which all 2,759 searches passed. With the alias set about 20
times a second under kills and pauses, no read was stale, but 26 of 7,971 calls failed.

## If the alias returns and leaves again

The call still failed if the alias returned before a resolution, which then changed nothing, and left again before the repeated search.
Both clients now also resolve again if the refusal names one of the session's tokens as that of another collection. They stop after 16 such
resolutions, which take 32 moves in step with the call's requests. Searching without the tokens was rejected, because it would hide a write that a forced recovery has lost.
The tests are `test_session_searches_while_its_alias_returns_and_leaves_again` and `session_resolves_16_times_while_its_unchanged_token_is_foreign`.

**Independent test.** A model that wrote none of the fix wrote and counted 6,939 times in a Python session under kills, pauses and reindexes,
with the alias set about 25 times a second. No call failed.
