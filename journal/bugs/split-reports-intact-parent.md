# A split reports its intact parent as damaged

**Found by** a model that compared search answers with a reference. It wrote none of the code.

**How it showed.** In 3 of about 24,000 splits without a fault, a node logged a damaged replica and raised `raftsearch_raft_damaged_replicas_total`. The split took 1 to 2 s instead of 40 ms.

**Cause,** from reading. Each child requests a checkpoint of the parent. The second renames a file onto the name that the first child is linking, and `link` probably returns ENOENT then. The derivation takes any such error for damage. The test injects that error instead of waiting for the race.

**Fix.** A failed link becomes a copy. If that cannot read the file either, the node verifies the parent's checkpoint, and reports damage only if that fails.

**Tests.** `test_split_reports_no_damage_of_an_intact_parent`.

**Cost.** None measured.
