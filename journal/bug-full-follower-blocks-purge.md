# A full follower blocks the purges of its collection (open)

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** Single writes went on after they had filled one of three disks. A purge of that collection got 504. After most documents were
deleted, the follower caught up and the purge succeeded.

**Cause.** A follower that has used its last margin stores no entries, and no snapshot fits, so it never applies the purge entry.

**Not fixed.** The follower would have to give up its files and its log without a replacement, and the log may hold acknowledged entries.

**Test.** `tests/known_issues/test_purge.py`, an expected failure.
