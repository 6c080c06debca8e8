# Slow readers got small searches refused

**Found by** a model that tested the core of release 0.4.0 under faults, and wrote none of the code.

**How it showed.** With 2 GiB, 16 clients slowly read 2,500 documents with vectors each. Every search with a response of 100 KB then got 429.

**Cause.** A response was encoded ahead by at least the size of its source, even beyond the share. A vector's JSON is three times its source, so that took the headroom of small requests.

**Fix.** Beyond the share, a response is encoded ahead only by its first chunks.

**Tests.** `test_slow_readers_leave_memory_for_small_searches`.

**Cost.** More responses lack `Content-Length` while the memory is short.
