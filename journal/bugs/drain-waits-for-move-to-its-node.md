# The drain of a node that could not store an incoming replica never ended

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A node joined with a disk that was too small for a shard. It stayed `draining` with green health, although it held no data.

**Cause.** Only a dead node redirected a move, so the move to the draining node had to finish first.

**Fix.** A move is also redirected from a draining node that the shard has reported. It returns to the node that it was to replace, if that may keep
the replica, and then waits for no incoming slot, which other stuck moves may hold.

**Test.** `drain_redirects_the_unfinished_moves_to_its_node`.

**Cost.** A shard with replicas on two draining nodes can now have two learners at once.

**Independent test.** A model that wrote none of the fix repeated the case, and ran 25 random sequences of joins, drains, kills, pauses and
changes of `replicas` under writes. Every drain ended, and no write was lost.
