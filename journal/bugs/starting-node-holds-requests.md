# A starting node holds requests past their deadline

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** With syncs of 1 s, a restarting node answered a request with a timeout of 200 ms after 16 s.

**Cause,** from reading. The node listens before `Node::start`, and serves only after it. A deadline begins only then.

**Open:** no fix has been tried yet.

**Test.** `test_starting_node_with_a_slow_disk_answers_by_the_deadline`, an expected failure.
