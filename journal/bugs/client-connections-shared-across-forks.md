# Forked processes read each other's responses

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** After a fork, 11 of 8,000 searches returned another tenant's hits. An `AsyncClient` in a second
`asyncio.run` applied a write and raised `RuntimeError`.

**Cause.** The pool outlived the process or event loop that had opened its connections.

**Fix.** A pool records its owner, and starts empty under another one. The sessions' lock is held across a fork.

**Test.** `test_forked_process_opens_its_own_connection` and `test_second_event_loop_opens_its_own_connection` in
`python/tests/test_pools.py`.

**Cost.** One `getpid` per attempt; not measured.

**Independent test.** A model that did not write the fix ran about 13,600 appends from two forked processes with three
threads each and a new event loop for every third call, while nodes were killed and paused and reindexes were requested.
Each acknowledged one applied once and in order, and no search had another tenant's hit.
