# Behind nginx, the clients denied an applied write

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** With two of three nodes killed, puts raised `no_quorum`, "the write was not applied". In two runs, 1 of 18 and 2 of 27 such documents existed.

**Cause.** nginx repeats a `PUT` or `DELETE` on the next node when a connection breaks, and the client saw only that node's refusal.

**Fix.** Nodes send neither `Server` nor `Via`. If a node's transient refusal of such a method has one, both clients count it as an unknown outcome, which
a later attempt can still resolve. A proxy that retries and adds neither header cannot be detected, so the [manual](../../docs/deployment.md#proxies) names the settings.
Sending single writes as bulk requests would avoid the methods, but change the scope of their idempotency keys and their admission.

**Test.** `test_write_that_a_proxy_repeats_is_not_reported_as_refused` and `refusal_of_a_method_that_a_proxy_repeats_is_an_unknown_outcome`.

**Cost.** Behind such a proxy, a put or delete that was refused until the retries ended is `outcome_unknown`, even if the proxy repeats nothing.

**Independent test.** A model that did not write the fix used the Python client through nginx without a majority. Puts and deletes were unknown, a patch was refused, and a later retry
returned its definite result. An applied put that nginx repeated was unknown too.
