# A fifth node gave one of three zones the metadata majority

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** With zones of 3, 1 and 1 nodes, the large zone's failure left every shard serving, but requests through aliases got 503.

**Cause.** The metadata group took five voters whenever there were five nodes.

**Fix.** It keeps three if only three survive the loss of any zone.

**Test.** `no_zone_of_three_has_the_metadata_majority`.

**Cost.** Such a cluster's metadata no longer survives every failure of two nodes.

**Independent test.** A model that wrote none of the fix repeated only the first case, which passed.
