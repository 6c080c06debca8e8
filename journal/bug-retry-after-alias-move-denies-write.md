# An applied write raises `invalid_request` after its alias moves

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** A put through an alias lost its response, and the alias moved to a collection with other dimensions. The
Python client raised `invalid_request`, although the first collection had the document.

**Cause.** Both clients take a rejection for the result of all attempts, which holds only within one collection. A
response does not say whether the shard that has the key rejected the write.

**Fix.** None; it is a known issue.

**Test.** `test_applied_write_is_not_reported_as_invalid_after_its_alias_moves` in `tests/known_issues/test_clients.py`,
an expected failure.
