# Clones and misplaced directories started without confirmation

**Found by** the model that fixed the first forms of these bugs, as gaps of its fixes.

| Symptom | Cause | Fix |
|---|---|---|
| A block-level clone, or a sole founder's clone, replaced its stopped original | Only new inodes together with unknown peers marked a clone | A new own address counts like new inodes, and suffices if the settings name no peer |
| A partial clone dialed the original cluster | Its metadata supplied the discarded addresses again | The directory remembers them, and ignores them there |
| Another cluster's directory acknowledged writes while the configured peers were down | Silence counted as confirmation | A start whose settings name an unknown peer waits for a member, and exits if only another cluster answers |
| It did so beside running peers, if its cluster once had their addresses | Their answer counted as silence | It counts as a refusal, so the start waits |

**Tests.** In `duplicates.rs` of `recovery`: the block-level cases of `cloned_cluster_and_its_running_original_ignore_each_other`, and the
tests that begin with `clone_of_a_stopped`, `partial_clone`, `directory_of_another_cluster_waits` and `directory_of_an_earlier`.

**Cost.** Identity files of version 3 store the previous settings, at one more save per start. A sole founder that moves to another address
has the same files and settings as its clone, so it now needs `--join`.

**What no fix can detect.** A start sees only its files, its settings and its peers' answers. In each row, both columns give it the same.

| This must start | So this starts too |
|---|---|
| A one-node cluster that is restored from a copy | A copy from before the cluster grew, while all later members are silent |
| The first start of the founders | Emptied founders, while all other members are silent |
| A node that was moved, with its settings or with a member's address | A clone with such settings, while its original is down |
| A restart while all peers are down | The directory of an earlier cluster with the same addresses, while all peers are down |

A longer wait only moves the boundary. Below version 3 the previous settings are unknown, so only a file copy is compared with its addresses.

**Independent test.** A model that did not write the fix started file copies of four nodes beside their originals, of which one was stopped,
changed addresses to DNS names, and moved nodes to random addresses. The originals were unharmed. It found two regressions: [an only node
waited](only-node-waits-for-member.md), and [nodes that move together](moved-founders-split-cluster.md) split the cluster. It made
no block-level clone.
Another model started whole and partial block-level clones of seven clusters beside their originals, under load and with one original
stopped. The originals lost no write.
