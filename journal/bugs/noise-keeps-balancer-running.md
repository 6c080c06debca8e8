# Noise in the loads moved replicas of a balanced cluster

**Found by** the property test `noisy_loads_converge_and_then_move_almost_nothing`, with 28 moves for a limit of 25.

**Cause.** The planner was at fault. A shard's load was the median of five surveys. With 20% of noise, that of a hot shard moved its node by several percent, so the node passed the tolerance. Each further survey
then gave the balancing new work: the failing run moved replicas in 11 surveys in a row.

**Fix.** The load is the mean of those of the last 20 surveys that are within a factor of 1.5 of that median. A burst or a large change is excluded as before.

| Planner, with 20% of noise and 3 zones | Seeds | Moves in 100 surveys: median | Most |
|---|--:|--:|--:|
| Before | 150 | 8 | 41 |
| Balancing ends without waiting for a survey (dropped) | 300 | 8 | 36 |
| **The mean** | 300 | 0 | 6 |

**Tests.** `noise_of_a_fifth_does_not_keep_balancing_running` has the failing input, and `small_lasting_imbalance_moves_replicas` a change that the mean follows slowly.

**Cost.** A shard's change by less than a factor of 1.5 counts in full only after 200 s.
