# Concurrent checks

**Problem.** `.ci/run` ran its checks in sequence, and stopped at the first failure. `cargo test` also runs one test binary at a time, so most
cores were idle during the longest tests. One run could show only one problem.

| Option | Result |
|---|---|
| Fewer or shorter tests | Rejected: the long ones are those that find bugs |
| One `cargo nextest` for all Rust tests | Rejected: the simulator's tests use all cores, and would delay the process tests past their deadlines |
| Named stages that run concurrently, with `cargo nextest` within each | Chosen |

`scripts/stages.sh` runs a stage for each four cores, prints a stage's output when it ends, and lists all outcomes and durations last. The
builds and lints run before the tests, because only a test has a deadline. The binaries of earlier releases are cached outside the checkout.
The suites use separate ranges of ports.

## Runs

All are on 32 cores, with the earlier releases cached.

| Machine | Build of the tests | Tests | Total | Outcome |
|---|---|---|---|---|
| Shared, load above 100 | 384 s | 613 s | 997 s | Five tests failed, all reported by this one run |

## What failed

Two of the five failures were not caused by the change under test:

- An export's test assumed that the asked node's replica had caught up.
- A test compared a node's peak resident size with its limit of 256 MiB. That size includes the mapped executable, and was 245 to 255 MiB at
  format version 5. After the debug executable had grown, it was 261 to 277 MiB, of which 56 MiB were mapped files. The test now subtracts
  those. Whether the remainder has grown too was not measured.
