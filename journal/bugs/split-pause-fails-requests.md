# Requests failed during the pause of a split

**Found by** a model that tested splits, and wrote none of the code.

**How it showed.** A split of 1.1M documents at 600 searches/s got 728 requests refused. During a bulk load, no request finished for 17 s.

**Cause.** Both children indexed the parent's memtables again and hashed every id while all requests waited. Those kept their admission permits.

**Fix.** [That work now precedes the fence](../design/split-admission.md#the-pause), and waiting requests release their permits.

**Open.** At 70% load, searches still fail for 2 to 5 s after the fence. The bulk load's pause is fixed. [The measurements](../design/split-admission.md#measurements) show two remaining causes:

- Each child loads the shared files into the block cache again, under its own descriptors. Sharing the parent's cached blocks has not been tried.
- If the cut divides a tenant, its vector searches scan the same blocks in both children until these have rewritten their files.

**Tests.** `split_during_a_bulk_load_leaves_the_children_few_memtables`, `requests_that_wait_for_a_split_get_no_other_request_refused` and `cached_routing_keys_give_a_child_the_same_documents`. `child_begins_without_the_rows_of_its_sibling` is an expected failure for the second cause. The first has no test.

**Cost.** Between `Begin` and the fence, bulk writes to the shard wait for each build.

**Failed attempts.** Letting the children's followers take searches before their caches are filled: 96 searches failed in one run, and 103 in one without it.
