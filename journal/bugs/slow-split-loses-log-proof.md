# Two replicas cannot repair the children of a slow split

**Found by** a model that recorded histories under load. It wrote none of the code.

**How it showed.** One replica's syncs were slow during a split, and the other restarted on an empty directory 12 s later. Both children stayed without a leader, although the first node had every document.

**Cause.** A child repairs a pair only with a log proof from before the split. The parent keeps two samples, 5 s apart, and goes on replacing them. The derivation asks for one only after the parent's checkpoint.

**Fix.** A sample replaces the earlier one only after the replica has applied its log, and has found no split in it. See [the handover](../design/split-handover.md).

**Test.** `test_pair_repairs_an_emptied_node_after_a_slow_split`.
