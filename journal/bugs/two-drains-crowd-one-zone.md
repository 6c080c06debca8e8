# Two drains put a shard's majority in one zone

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** Nodes of two zones were drained together. Until their second move, some shards had two of three replicas in one zone, whose failure stopped them.

**Cause.** The planner knew no zone for a shard's other draining or dead node.

**Fix.** It counts those replicas in their zones, and prefers a destination whose zone then still has room. If all such nodes are down, it takes another.

**Test.** `drains_in_two_zones_keep_the_zones_apart_after_every_move`.

**Cost.** One more pass over the nodes for each topology.

**Independent test.** A model that wrote none of the fix repeated the case, and ran a few random sequences of joins and drains in three zones.
No shard with three replicas was seen without one in each zone.
