# Python reported a proxy's refused tunnel as an unknown outcome

**Found by** a model that tested the clients and commands, and wrote none of the code.

**How it showed.** With an `https` URL, a proxy's 407 was retried for 10 s and ended as `OutcomeUnknownError`. So did an idempotency key with a line feed.

**Cause.** Both errors of `httpx` counted as a request that may have been sent.

**Fix.** A refused tunnel is classified by its status, as any proxy's response is, and was not sent. A key that no header can hold is a `ValueError`, and keys are sent as UTF-8.

**Tests.** `test_refused_tunnel_is_no_unknown_outcome`, `test_idempotency_key_is_sent_as_utf8_or_refused`.

**Cost.** None measured.
