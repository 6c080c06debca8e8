# `safe_to_stop` ignored broken links

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** It was true for the only node that connected the other two. After its stop, writes failed with `no_quorum`.

**Cause.** It counted the replicas that the asked node reached.

**Fix.** From cluster version 3 on, a health report lists the live peers, and one remaining voter must reach a ready
majority.

**Test.** `only_node_that_connects_the_others_is_not_safe_to_stop`.

**Cost.** One node id per peer in each report. A cluster that is held at version 1 or 2 does not exchange them.

**Independent test.** A model that wrote none of the fix asked about every node of three under seven faults of links. The answer was false for exactly the nodes
that the majority needed.
