# A node that was removed during a revocation kept the key

**Found by** a model that ran the simulator on new seeds.

**How it showed.** A draining node was cut off from the metadata leader, and then removed. It still accepted a key whose revocation had returned.

**Cause.** A revocation looked for departed nodes only before its wait. Once the node was removed, the remaining members were unanimous, so it did not wait for that node's lease of 5 s.

**Fix.** It looks for departures before each count of the confirmations.

**Test.** `node_that_is_removed_during_a_revocation_accepts_no_key_once_that_has_returned`.
