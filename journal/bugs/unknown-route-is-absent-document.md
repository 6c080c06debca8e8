# `get` took an unknown route for an absent document

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** With a URL that ends in `/v1`, `get` of both clients returned no document for every id.

**Cause.** Both 404s have the code `not_found`.

**Fix.** The clients recognize the unknown route by the start of its message. A new code would not help with earlier nodes, and commands detect those by this one.

**Tests.** `test_unknown_route_is_no_absent_document`, `the_client_takes_no_unknown_route_for_an_absent_document`.

**Cost.** That message is now part of the interface.

**Independent test.** A model that wrote none of the fix gave the Python client five URLs with a wrong path, and each `get` raised an error. Absent
ids, also one that equals the message, gave `None`.
