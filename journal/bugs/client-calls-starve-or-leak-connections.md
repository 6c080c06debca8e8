# Calls starved, waited for a silent node, or leaked connections

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** With 24 threads, one call waited 10 s while about 2,000 later ones finished. 300 of 900 queued searches
went to a paused node. 10,000 cancelled calls left over 700 sockets open.

**Cause.** `threading.Semaphore` is not fair. A call selected its node before it waited. httpcore keeps the connection
of a cancelled request in its pool.

**Fix.** A semaphore with a queue; the node is selected after the wait; each asynchronous connection has its own httpx
client, which any failure closes.

Shielding requests from cancellation was rejected: a cancelled mass deletion would have continued.

**Test.** The tests of waiting threads, queued calls and cancelled calls in `python/tests/test_pools.py`.

**Cost.** A new asynchronous connection also creates an httpx client; not measured.

**Independent test.** A model that did not write the fix made 3,200 reads over TLS from 40 tasks, with random timeouts
of up to 150 ms. No response went to another call. Afterward 60 descriptors were open, and 13 after a garbage
collection.
