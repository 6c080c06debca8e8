# Requests failed during the pause of a split

**Found by** a model that tested splits, and wrote none of the code.

**How it showed.** A split of 1.1M documents at 600 searches/s got 728 requests refused. During a bulk load, no request finished for 17 s.

**Cause.** Both children indexed the parent's memtables again and hashed every id while all requests waited. Those kept their admission permits.

**Fix.** [That work now precedes the fence](../design/split-admission.md#the-pause), and waiting requests release their permits.

**Open.** If the cut divides a tenant, its vector searches scan the same blocks in both children until these have rewritten their files. That doubles their cost for some seconds, which overloads a cluster at 70% load.

**Tests.** `split_during_a_bulk_load_leaves_the_children_few_memtables`, `requests_that_wait_for_a_split_get_no_other_request_refused` and `cached_routing_keys_give_a_child_the_same_documents`. `child_begins_without_the_rows_of_its_sibling` is an expected failure.

**Cost.** Between `Begin` and the fence, bulk writes to the shard wait for each build.
