# The health was green before raised replicas existed

**Found by** a model that tested the node's tools, and wrote none of the code.

**How it showed.** `replicas` went from 1 to 3, and the health was green at once. Replacing one disk, which the manual then allows, lost 4 of 12 shards.

**Cause.** Health compared a shard's voters with the planner's target, which rises one paced move at a time.

**Fix.** It compares them with the collection's `replicas` too. Likewise, a node is not safe to stop once `replicas` is below 3 and a shard's target has it.

**Tests.** `health_is_green_only_once_the_raised_replicas_vote` and `node_is_not_safe_to_stop_once_its_shards_are_to_lose_their_redundancy`.

**Cost.** The health is yellow from the change until its last replica votes.
