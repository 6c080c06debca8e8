# A write that a stalled shard refused ended as `outcome_unknown`

**Found by** the simulator's `refusal` check, which a model added that wrote none of the product's code.

**How it showed.** 2 s after the logs of a majority had hung, a write ended as `outcome_unknown` instead of `no_quorum`, in 1% of all seeds.

**Cause.** The coordinator offered the write again until its deadline, so the last attempt could be in flight then. A stalled leader also held
proposals during each of its futile transfers.

**Fix.** A refused proposal is not sent again in the last tenth of its time, at most 100 ms. A stalled leader refuses during a transfer too.

**Tests.** `write_that_a_stalled_shard_refuses_until_its_deadline_is_not_unknown` fails without the first change. The second has no test of its own.

**Cost.** A write gives up on an election up to 100 ms before its deadline.

**Independent test.** A model that wrote none of the fix froze the disks of a majority five times and paused one three times, with timeouts of 20 ms to 1 s. All
12,392 writes from 2.2 s on got `no_quorum`, and no refused write appeared.
