# Open bugs without a file of their own

The README lists all [known issues](../README.md#known-issues). A gap that a fix left is described in that fix's `bug-*.md`.

## Without a test

| Bug | Found by a model that | Why it has none |
|---|---|---|
| Stalls and failed requests after a sudden start, in a large snapshot, and in an hour without faults | Ran the benchmarks | They [did not reproduce](bug-failed-requests-under-load.md) on one machine |
| If another program fills a disk and a bulk write takes the reserve, deletions get 507 for about 0.3 s | Tested the storage fixes | It showed in 2 of 5 runs of a script, and in none of 13 runs of a test |
| At cluster version 2, a slow document stalls a reindex | Ran the limits test | It takes a document whose indexing lasts over 30 s |
| A lost node serves a dropped collection until it reaches the metadata leader; a revocation waits for lost nodes; a node with an emptied replica is not ready | Tested the fixes of recovery or storage | No test was written |
| At cluster versions 1 and 2: block-level clones, drained seeds, and restores that the cluster does not record | Fixed them for version 3 | Only version 3 has tests |
