# A pair stopped although its survivor had kept running

**Found by** the simulator, in 1 of 2,400 seeds.

**Symptom.** One node of a pair lost its disk, and the other had a transient read error meanwhile. The shard then needed a forced recovery.

**Cause.** A replica that reopened from its checkpoint forgot that it had been [current during this process](outdated-survivor-of-two-replicas.md).

**Fix.** A replica that keeps its log keeps that confirmation.

**Test.** `survivor_of_two_replicas_repairs_the_other_after_a_transient_read_error`.

**Cost.** None.

**Independent test.** A model that wrote none of the fix emptied each node of a pair, and failed the other's reads until its replica reopened. Both times the
pair repaired itself in the same epoch, with all 6,001 documents.
