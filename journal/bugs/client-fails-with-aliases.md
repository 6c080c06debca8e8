# A shared session and the LangChain store failed with aliases

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** A search raised `invalid_token` after an alias had moved, if another thread's write returned meanwhile. The
store refused a key that is limited to an alias.

**Cause.** The repeated search read the session's tokens again, including unresolved ones. The store listed all aliases.

**Fix.** Both clients repeat with exactly the resolved tokens, which cover every write that returned before the call.
The store asks for the one name.

**Test.** `test_repeated_search_sends_only_resolved_tokens` and
`test_vector_store_opens_an_alias_with_a_key_that_is_limited_to_it`.

**Cost.** None.

**Independent test.** A model that did not write the fix ran sessions of both clients under faults and reindexes, and found that [a later
change broke deletions in Rust](rust-session-cannot-delete-after-alias-move.md). It did not try LangChain.

Another such model shared a Python session among seven threads while its alias moved, and none of 2,659 searches failed. It did not try the store.
