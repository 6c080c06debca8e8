# The TypeScript client sends some idempotency keys as Latin-1

**Found by** a model that reviewed the code. It wrote none of the code.

**How it showed.** The key `café-1` worked for `put`, but `café-2` got 400 for `delete`.

**Cause,** from reading. Node.js encodes headers like a string body, and as Latin-1 if there is no body.

**Fix.** Bodies are buffers, and the header has the key's UTF-8 bytes.

**Test.** `test_typescript_treats_a_non_ascii_idempotency_key_equally_in_all_calls`, which was an expected failure.
