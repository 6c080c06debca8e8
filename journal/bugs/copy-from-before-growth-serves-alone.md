# A copy from before the cluster grew served alone

**Found by** a model that tested the membership, and wrote none of the code.

**Symptom.** A founder was restored to the time when it was the only node. Until a peer's next greeting, it acknowledged writes that were
then lost, and returned a deleted document.

**Cause.** A start waited only for the peers that the directory knew.

**Fix.** A restart that knows no peer listens for 1.5 s, as a founder does. A copy also waits for every member that its peers name.

**Tests.** `state_from_before_the_first_join_does_not_start_alone`, `copied_directory_waits_for_a_member_that_joined_after_the_copy`.
`removed_peer_is_forgotten_once_it_stops` now allows 1.6 s for a start instead of 0.1 s; a peer that was not forgotten would still cost 3 s.

**Cost and limit.** Every restart of a one-node cluster takes 1.5 s longer. While all other nodes are down, such a directory cannot be told
from that of a cluster which never grew.

**Independent test.** A model that did not write the fix only reran the finder's script, which passed.

[A later rule](rule-identity.md) closed what this fix left open.
