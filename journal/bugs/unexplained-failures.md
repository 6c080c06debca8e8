# Unexplained failures, compared with the later fixes

A model compared these by reading, and repeated no run. None of the reports has lost data or a wrong answer. No fix is shown to explain one.

| Failure | Related fix |
|---|---|
| [2,126 failed requests in an hour at peak](../../docs/performance-failures.md) | None known |
| [Stalls at a start from idle and at a zone's restart](../design/time-slots.md) | Perhaps [handshakes that collapsed under load](handshakes-collapse-under-load.md). They [did not reproduce](failed-requests-under-load.md) |
| [46 failed searches in `snapshot`](../design/cold-start.md) | None known. They did not reproduce |
| [A follower installs two snapshots](../measurements/failure-scenarios.md) | None known |
| [107 searches got 429 after a restart](../design/time-slots.md) | None known |
| [The CPU time of seed 3039](../design/memory-budget.md) | None known |
| [Failed requests in rolling upgrades](../design/rolling-upgrades.md) | Perhaps [requests](requests-fail-in-short-pause.md) and [searches](search-fails-in-short-pause.md) that failed in a short pause |
| [A slow write and failed requests around a reindex](../design/reindex.md) | None known |
| [38 failovers on a saturated network](../design/failure-detector.md) | None known |
| [Stalls in a load of 40M documents](../design/bulk-load-stalls.md) | None known |
| [`no_quorum` as a partition healed](../measurements/failure-scenarios.md), and [refusals after a burst](../design/write-bursts.md) | None beyond the changes in those entries |
| [Single seconds with a high p99](../design/aged-collections.md) | None known |
| [The simulator's leak](../design/simulator.md) | None known |
