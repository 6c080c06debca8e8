# Nodes that move together do not reach the other members (open)

**Found by** a model that tested the checks of a start, and wrote none of them.

**Symptom.** Three founders got new addresses at once. They and the two joined nodes reported each other as down, until those were
restarted with a founder's new address in `--join`. Release b27c869 reconnects.

**Cause.** The founders' settings name no known member, so they count as [clones](bug-changed-addresses-need-no-confirmation.md) and dial no stored address.

**Why it is open.** They have the same files and settings as a partial clone. Dialing the members would let a clone replace its stopped original.

**Test.** `test_founders_that_move_together_reach_a_member_that_has_not_moved`, an expected failure.
