# A starting node held requests past their deadline

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** With syncs of 1 s, a restarting node answered a request with a timeout of 200 ms after 16 s.

**Cause.** The node listened before `Node::start`, and served only after it. A deadline began only then.

**Fix.** The node binds its HTTP port first, so that a port in use still fails early, but listens only once it can answer. Until then, a client's connection is refused, and the client tries another node.

**Test.** `test_starting_node_with_a_slow_disk_answers_by_the_deadline`, which was an expected failure.

**Cost.** None measured.
