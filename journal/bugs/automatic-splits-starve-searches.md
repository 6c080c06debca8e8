# Automatic splits began all at once, and failed every search

**Found by** a model that checked recorded histories, and wrote none of the code.

**How it showed.** On a nearly idle collection of 512 `hash` shards, `max_shard_documents` was lowered. Every default search then got 503 for 8 s.

**Cause.** Each leader began all of its due splits. A search needs every shard, and met one split after another until its deadline.

**Fix.** A node begins a split only after the collection has had none for 0.2 s. A split that does not end delays the others by at most 5 s each.

**Tests.** `searches_succeed_while_all_shards_split_by_themselves`, which failed before.

**Cost.** A collection has at most about five automatic splits per second and node.

**What its tester found.** No request failed while 16 shards split into 64. By reading, a stuck split also delays the splits of other collections on its leaders, by 5 s for each waiting shard of its own collection.
