# A drained node kept its quarantined data

**Found by** a model that read the code of release 0.4.0.

**How it showed.** By reading: no later purge reaches that node.

**Cause.** It deleted only `data/`.

**Fix.** Before it records its removal, it deletes its quarantines by the rule for a full disk: only if every shard has a majority and never had a forced recovery.

**Tests.** `test_drained_node_deletes_its_quarantined_data` in `tests/test_erasure.py`.

**Cost.** None measured.
