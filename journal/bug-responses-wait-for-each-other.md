# Large responses waited for each other's memory

**Found by** a model that tested the fixes of the bounds, and wrote none of them.

**How it showed.** 100 concurrent export pages of 4 MB took 31 s on a node of 1 GiB.

**Cause.** Encoding waited while a use exceeded twice its share, even if only the waiting responses held that memory.

**Fix.** It waits only if the unsent chunks also exceed their sources by a share. A response that has to wait sends what it has buffered.

**Still open.** 60 unread responses of 3 MB of control characters stall the other large responses in progress on a node of 2 GiB.
Whether a chunk will expand is unknown before it is encoded, and without the wait such responses exceed the memory limit.

**Tests.** `test_concurrent_export_pages_do_not_wait_for_their_deadline` in `tests/test_resource_bounds.py`, and `tests/known_issues/test_remaining_bounds.py`.

**Independent test.** A model that did not write the fix got all of 24 concurrent export pages. With 300 unread exports or documents full of escapes, a node with a limit of 2 GiB
peaked at 725 MiB and accepted writes.
