# A session with over 8,192 tokens could never search again

**Found by** a model that tested the clients, from the code.

**How it showed.** Every search of a session with the tokens of 9,000 earlier shards was `too_large`. A session that only writes collects them through reindexes and moves of an alias.

**Cause.** Both clients sent all tokens to `resolve_tokens`, which takes at most 8,192.

**Fix.** They resolve 4,096 at a time, each batch together with the previous result.

**Tests.** `test_session_searches_with_the_tokens_of_9000_earlier_shards`, `tokens_beyond_the_limit_of_one_request_are_resolved_in_batches`.

**Cost.** None.

**Independent test.** A model that wrote none of the fix gave Python sessions 4,095 to 30,000 tokens of other collections. Each then found its own
write, and kept one token.
