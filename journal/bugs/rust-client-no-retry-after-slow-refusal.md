# The Rust client did not retry after a slow refusal

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** A node that answered 503 at a deadline above 10 s ended the call, although other nodes served.

**Cause.** `retry_timeout` began with the call, so the first attempt used it up.

**Fix.** It begins at the first failure, as in Python.

**Test.** `attempt_that_outlasts_the_retry_timeout_is_retried`.

**Cost.** A failing call can last one attempt longer.
