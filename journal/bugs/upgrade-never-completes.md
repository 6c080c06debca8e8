# An upgrade never completed

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** After repeated patches in one bulk request of the mixed stage, one node reported outdated replicas forever.

**Cause.** Release 0.1.0 writes a row for each patch and later releases combine them, so its replica sealed a segment that the leader
lacked. Only a leader asked for rewrites, and only for its own segments.

**Fix.** A follower asks for the rewrite of its own segments too. Retired shards, which never switch, no longer count as outdated; they
would have delayed the upgrade to version 3 by 15 minutes. The two earlier releases disagree, so no rule for entries of version 1
matches both. The documents are equal, and the segments differ until they are merged.

**Tests.** `tests/test_upgrade.py`, `retired_shards_do_not_delay_the_end_of_an_upgrade`. **Cost.** None.

**Independent test.** A model that did not write the fix upgraded from both releases with two and three replicas, under repeated patches,
with a hold, a rollback and faults. All four upgrades completed with every document.
