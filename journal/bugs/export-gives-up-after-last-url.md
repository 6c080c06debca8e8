# `export` did not retry if the last node that it tried was down

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** With one node of `--url` paused and the other down, 4 of 8 exports failed with `cannot connect`.

**Cause.** The first request is retried unless no node accepts a connection, but only the last node's error was examined.

**Fix.** After a connection error, each node is asked by itself until one accepts.

**Test.** `test_export_retries_its_first_request_beside_a_node_that_is_down`.

**Cost.** If all of several URLs are wrong, each is tried twice.

**Independent test.** A model that wrote none of the fix paused one node for 45 s and stopped the other. With the URLs in either order, all 8 exports
and 8 imports succeeded, and 4 of 8 exports before the fix. Two closed ports still failed at once.
