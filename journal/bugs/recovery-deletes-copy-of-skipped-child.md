# A recovery deleted the copy that it had promised to leave for a skipped child

**Found by** a model that tested [the recovery of splits](rule-recovery-of-splits.md), and wrote none of the code.

**How it showed.** A dry run skipped 24 children whose parents' documents were on a replaced node. The recovery then emptied 2 to 4 of them without a question, in 5 of 10 attempts.

**Cause.** The recovered metadata told that node where the parents were. A surviving replica of a parent, which is empty after the split, confirmed the removal, even without a majority.

**Fix.** A replica confirms a removal only while its group has a leader. While all nodes of a descendant are unreachable, a split shard neither confirms a removal nor adds a member.

**Failed attempt.** Withholding only the confirmation. A parent that had kept its majority added the replaced node as a new member, which deleted the old replica too.

**Test.** `replaced_node_supplies_exactly_the_skipped_shards_if_a_parent_has_lost_its_majority` and `..._has_kept_its_majority`.

**Cost.** Such a parent is not repaired or moved until a node of the descendant returns, or a recovery has decided.

**A second case,** found by reading. That check knows which nodes run, and not what their disks have. If the parent had kept its majority and a node of the child ran on an empty directory, the copy was still deleted.
From version 5, a node deletes its copy of a parent only [after it has itself seen the descendants' majorities](../design/split-parent-removal.md), and no message makes it do so.
The test is `replaced_node_keeps_its_parent_while_the_running_nodes_of_a_child_lack_it`. At that version, the survivors of the two earlier tests have no parent.
