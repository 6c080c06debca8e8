# A light load slows a restore 20 to 70 times

**Found by** a model that tested daily use. It wrote none of the code.

**How it showed.** Four restores of 9,000 documents took 1 s. Beside 90 writes and 90 searches per second, on nearly idle nodes, they took 21 to 68 s.

**Cause,** from reading. Probably the bulk budget: it shrinks by 30% whenever the slowest of about eight searches is late, and grows by only 5% otherwise. Jitter thus keeps it small, even if no bulk work ran.

**Open:** no fix has been tried yet.

**Test.** `test_light_load_does_not_stall_restores`, an expected failure.
