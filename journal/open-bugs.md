# Open bugs without a file of their own

The README lists all [known issues](../README.md#known-issues). A gap that a fix left is described in that fix's `bug-*.md`.

## Without a test

| Bug | Found by a model that | Why it has none |
|---|---|---|
| Stalls and failed requests after a sudden start, in a large snapshot, and in an hour without faults | Ran the benchmarks | They [did not reproduce](bug-failed-requests-under-load.md) on one machine |
| A survivor that is lost during `recover` leaves its epoch unrecorded | Tested the operator's tools | It is a race with a report that follows within 0.1 s |
| Clones with their originals' boot id and device | Tested the fix for moved nodes | It takes a virtual machine or an older kernel |
| At cluster version 2, a slow document stalls a reindex | Ran the limits test | It takes a document whose indexing lasts over 30 s |
| At cluster versions 1 and 2: block-level clones, drained seeds, and a mass deletion's retry after an alias moves | Fixed them for version 3 | Only version 3 has tests |
