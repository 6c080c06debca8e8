# Two replicas cannot repair the children of a slow split

**Found by** a model that recorded histories under load. It wrote none of the code.

**How it showed.** One replica's syncs were slow during a split, and the other restarted on an empty directory 12 s later. Both children stayed without a leader, although the first node had every document.

**Cause,** from reading. A child repairs a pair only with a log proof from before the split. The parent keeps two samples, 5 s apart, and goes on replacing them. The derivation asks for one only after the parent's checkpoint.

**Open:** no fix has been tried yet.

**Test.** `test_pair_repairs_an_emptied_node_after_a_slow_split`, an expected failure.
