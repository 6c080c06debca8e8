# One paused node delays half of a client's calls

**Found by** a model that tested the clients. It wrote none of the code.

**How it showed.** With one of three nodes paused, about half of 100 reads per second took over 1 s, in Python and in TypeScript. With that node killed, none did.

**Cause,** from reading. After each cooldown, the silent node gets every third request, until it holds all 16 slots for a whole timeout.

**Fix.** A request goes to the node with the fewest pending ones, and a node that has failed gets one at a time until it responds. The Rust client is unchanged.

**Test.** `test_paused_node_delays_few_reads_of_a_client`, which was an expected failure.

**What its tester found.** Two regressions of the first fix. An isolated node refuses at once, so it had the fewest pending requests and got every retry. After cancelled probes of two live nodes, only a dead one was called for 25 s.
Now a retry prefers the node that its call has tried least, and a node that has refused gets only its turn. The tests are `test_retry_after_a_refusal_goes_to_a_node_with_a_slow_call`, `test_retry_goes_to_a_node_whose_probe_was_cancelled` and `failover.test.js`.
