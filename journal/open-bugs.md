# Open bugs without a file of their own

The README lists all [known issues](../README.md#known-issues). A gap that a fix left is described in that fix's `bug-*.md`.
**No fix was tried** for the bugs below. Each was found by a model that wrote none of the code, and its cause comes from reading the code.

| Bug | Found by a model that | Cause | Test in `tests/known_issues` |
|---|---|---|---|
| Requests exceed the memory limit | Stressed the limits | `mget`, feed pages, pinned cache blocks and field names are not counted | `test_resource_bounds.py` |
| One tenant fails the others' requests | Stressed the limits, or tested searches | Backpressure ignores the tenant, a memtable's vocabulary is lost at a deadline, and highlighting is never interrupted | The same |
| A page near 128 MiB gets 503 or 413 | Stressed the limits | Its size omits ids, which the transport counts, and includes omitted fields | The same |
| Late responses, and large headers | Tested searches, the limits or histories | Parsing, encoding and the lookup of an API key are outside the deadline | The same |
| Interleaved appends are costly, and the limits test's CPU bound was raised for them | Reviewed the tests' history | Edits coalesce only within one entry. That test also cannot see resident memory | The same |
| Scores reveal hidden documents; a filtered feed has no deletions | Reviewed the manual's caveats | Statistics cover the tenant, and a deletion has no metadata | `test_hidden_documents.py` |
| A keyed retry applies again after an alias moves | The same | Idempotency keys belong to one collection's shards | `test_repeated_writes.py` |
| Long strings sort by a prefix | The same | Only 1,023 bytes are compared | `test_result_order.py` |
| An I/O error aborts the node when the WAL opens a segment | Tested storage faults | The WAL treats it as fatal | `test_disk_faults.py` |
| The console's pages, hits and selection are wrong or outdated | Used it in Chromium | It trusts a hybrid total, and clears its state on too few events | `python/tests/test_console.py` |
