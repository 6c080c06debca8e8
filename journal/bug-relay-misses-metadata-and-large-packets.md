# One faulty link still fails some requests

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** Through a node whose link to the metadata leader is cut, requests through an alias and a feed's first page
wait for their deadline and fail with `no_quorum`. Over a link that drops packets above 1,400 bytes, large writes to
the leaders at its other end get `outcome_unknown`, and health is green.

**Cause.** A follower relays the metadata group's read index, but not the log that the node needs to reach it. No call
is relayed while the leader answers heartbeats.

**Fix.** None. Both need new routing in the transport. The nodes at neither end of the link serve these requests.

**Test.** `tests/known_issues/test_partial_partition.py` has an expected failure for each.
