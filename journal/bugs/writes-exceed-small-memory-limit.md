# Writes beside searches exceeded a small memory limit (partly open)

**Found by** a model that tested resource limits, and wrote none of the code.

**How it showed.** Resident memory reached 414 MiB at a limit of 256 MiB.

**Cause.** The budget counts declared bytes. Outside it were huge pages of which little was used, freed pages before their release, and what each of the 32 or more search threads kept: allocator
pages of 4 MiB with one live block, and 4 MiB of stemmer caches.

**Fix.** A node uses at most one core for each 128 MiB. Below 1 GiB, it uses no huge pages, releases pages at once, maps each block from 80 KiB on, and has a sixteenth of the stemmer caches. The block
cache leaves at least 96 MiB of the limit free.

Each row is one run of a development build on busy cores, with `--cores 16`, a limit of 256 MiB, and four clients that send bulk requests and searches.

| Changes, cumulative | Bulk requests | Peak, MiB |
|---|---:|---:|
| Two cores, and [builds in parts](small-data-limit-aborts-node.md) | 160 | 394 |
| No huge pages | 100 | 284 |
| Immediate release | 80 | 243 |
| The cache's headroom | 240 | 332 |
| Mappings from 80 KiB | 80 and 240 | 190 and 255 |

The load used no stemmer, so the smaller caches were not measured.

**Test.** `test_bulk_loads_beside_searches_stay_within_a_small_memory_limit`, which was an expected failure.

**Cost.** More system calls and page faults below 1 GiB.

**Still open.** With 500 bulk requests and 370,000 documents, the peak was 311 MiB, of which 53 MiB were the program's file. The shares leave a sixteenth of the limit to everything else, which is
about 135 MiB at that size.
