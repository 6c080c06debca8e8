# A reindex exceeded the memory limit

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A node with 2 GiB and 256 shards aborted in a reindex, and again after every start.

**Cause.** Every led shard read a page of up to 4 MiB before the throttle, and held it and its entries outside the budget.

**Fix.** A node's copiers share an eighth of the share of requests, and charge it. A page releases what it does not need once it is
read, so the small pages of a switch still commit together.

**Test.** `test_reindex_of_many_shards_holds_few_pages`.

**Cost.** A node with 256 MiB copies one full page at a time.

**Independent test.** A model that did not write the fix reindexed 256 shards of small documents under writes with 256 MiB per node. The
shared budget did not keep the switch from finishing.
