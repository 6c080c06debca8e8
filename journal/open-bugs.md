# Open bugs without a file of their own

The README lists all [known issues](../README.md#known-issues). A gap that a fix left is described in that fix's `bug-*.md`.

## Without a test

| Bug | Found by a model that | Why it has none |
|---|---|---|
| Stalls and failed requests after a sudden start, in a large snapshot, and in an hour without faults | Ran the benchmarks | They [did not reproduce](bug-failed-requests-under-load.md) on one machine |
| If another program fills a disk and a bulk write takes the reserve, deletions get 507 for about 0.3 s | Tested the storage fixes | It showed in 2 of 5 runs of a script, and in none of 13 runs of a test |
