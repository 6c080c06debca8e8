# One tenant takes the whole write allowance

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** One tenant overwrote large documents on a disk of 320 MiB. A quiet tenant got 429 for 18 to 38% of its writes.

**Cause,** from reading. While a disk lacks headroom, the node has one allowance for all single writes of 4 KiB or more.

**Open:** no fix has been tried yet.

**Test.** `test_busy_tenant_leaves_write_allowance_for_a_quiet_one`, an expected failure.
