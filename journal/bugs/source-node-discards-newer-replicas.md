# The advised `--source-node` discarded newer replicas of other shards

**Found by** a model that tested [the recovery of splits](rule-recovery-of-splits.md), and wrote none of the code.

**How it showed.** A dry run skipped two children, and advised `source_node` for a node that had been replaced while it was down. That request also took the metadata and four other shards
from this node. It lost 414 of 877 acknowledged documents that a survivor had.

**Cause.** The option ranked its node first in every forced group, even a removed replica above a member.

**Fix.** A removed replica or an ancestor is chosen only for a shard that would otherwise be skipped. If the node has such a copy, the other groups without a majority keep their newest logs.

**Test.** `replaced_node_supplies_exactly_the_skipped_shards_if_a_parent_has_lost_its_majority`.

**Cost.** A request with `source_node` may compute each plan twice, from the same replies.

**Rejected.** Limiting the option to skipped and diverged groups. Choosing a member's replica is documented, so it still works if the node has no copy of a skipped shard.
That includes a repetition after the skipped shards have been recovered.

**What its tester found.** A model that wrote none of the fix repeated an interrupted request after the skipped shards had been recovered, and lost about 790 of 983 surviving documents. The option now yields to a replica that an earlier attempt has chosen. `source_node_does_not_replace_the_newer_replica_that_an_interrupted_attempt_has_chosen` tests that.
