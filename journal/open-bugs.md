# Open bugs without a file of their own

The README lists all [known issues](../README.md#known-issues). A gap that a fix left is described in that fix's `bug-*.md`.
**No fix was tried** for the bugs below. Models found them all, and the causes come from reading the code.

| Bug | Found by a model that | Cause | Test in `tests/known_issues` |
|---|---|---|---|
| Long strings sort by a prefix | The same | Only 1,023 bytes are compared | `test_result_order.py` |

## Without a test

| Bug | Found by a model that | Why it has none |
|---|---|---|
| Stalls and failed requests after a sudden start, in a large snapshot, and in an hour without faults | Ran the benchmarks | They [did not reproduce](bug-failed-requests-under-load.md) on one machine |
| An export of only `shared_tenants` follows a moved alias | Fixed related bugs | Only the export at version 1 has a test |

That review also named caveats that nobody has examined as bugs: an identifier's
document is not first in about 1% of searches with another document's text, and milliseconds before 1973 are read as seconds.
