# Slow uploads got small requests refused

**Found by** a model that tested the core of release 0.4.0 under faults, and wrote none of the code.

**How it showed.** With 2 GiB, 130 clients each uploaded 1 MB slowly. New connections with small searches, and `/health`, got 429.

**Cause.** The buffers of large requests could take the whole share of the connections.

**Fix.** They leave an eighth of it to the other connections.

**Tests.** `test_slow_uploads_leave_memory_for_other_connections`.

**Cost.** An eighth fewer large requests can be in progress.

**What its tester found.** A model that wrote none of the fix showed that a search with 768 dimensions counted as large. A connection is now small up to 256 KiB, which covers bodies of 32 KiB, and the test sends such searches.
