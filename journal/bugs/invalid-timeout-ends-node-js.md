# An invalid `timeout_ms` ends the Node.js process

**Found by** a model that tested the clients, and one that reviewed the code. Neither wrote any of the code.

**How it showed.** A timeout below -1000, `NaN` or a string caused an uncaught exception, despite `try` and `catch`. The check of arguments now refuses `NaN`, but not the other two.

**Cause,** from reading. The client passes the value to `request.setTimeout` in a socket's event listener, outside the call's promise.

**Fix.** Building a request throws a `TypeError` unless its timeout is a finite number of at least 0.

**Test.** `test_invalid_timeout_does_not_end_the_typescript_process`, which was an expected failure.
