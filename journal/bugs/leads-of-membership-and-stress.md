# Leads that the tests of membership and resources left

Models that tested those parts listed them without a run. Another model followed them up.

| Lead | Outcome |
|---|---|
| A process with a duplicate id and `--join` takes over during the real node's restart | Run once for a founder and once for a joined node, with one and two replicas. It was not ready after 6 s. The real node returned, and no document was lost |
| `GET C/shards` fails while a node's disk hangs | Not reproduced in one run of ten requests |
| A repeated `recover` never proposes `FinishRecovery` | Read: `is_unfinished` covers it |
| Each metadata leader restarts the replacement delay | Read: it does, which costs only time. A follower's timer would count its own isolation as the others' death |
| `/ready` of an emptied node whose replica is moving away | Read: it waits while the shard lists the node |
| A partial snapshot after a failed sync, the vocabulary's memory, one failed read with one replica | Fixed earlier: [1](failed-sync-is-trusted.md), [2](vocabulary-build-restarts.md), [3](transient-error-stops-shard.md) |
| `MAX_SEGMENT_TOKENS` ignores stop words and parts; more segments than file descriptors | The first is [fixed](posting-offsets-overflow.md), and the second was not tried |
