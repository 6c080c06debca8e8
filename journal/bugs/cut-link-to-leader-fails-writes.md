# One broken link failed the writes through a node

**Found by:** the simulator, and a model that reviewed the code and wrote none of it.

**Symptom.** Every write through a node that reached a majority, but not the leader, failed with `no_quorum`.

**Cause.** A coordinator called leaders only directly.

**Fix.** From cluster version 3 on, a follower that names an unreachable leader is asked to relay the call, with one
attempt. That covers writes, reads of a document and read indexes.

**Test.** `follower_relays_writes_and_read_indexes_around_a_cut_link`.

**Cost.** Such a write is sent three times. The log is not relayed, so a node without a link to the metadata leader
still misses changes of the metadata.

**Independent test.** A model that did not write the fix cut links in one and both directions, on three and five nodes.
Writes, reads and searches with tokens succeeded, and no append was lost, repeated or applied after a refusal. [Two
cases still fail](relay-misses-metadata-and-large-packets.md).

Another such model cut a node's link to the leader, in one and both directions, with and without a replica on that node.
Writes, reads, searches, scrolls, feeds, exports and mass deletions succeeded. It found that [health is red there](red-health-behind-cut-link.md), and that
[a link which drops only large packets](leader-loses-large-proposals.md) is not bypassed. A node that restarted behind the cut link served, but `/ready` answered 503 for all 50 s.
