# A start trusted its directory's knowledge of the cluster

**Found by** a model that tested the membership, and wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A current copy waited forever for a node that never joined | Every node that had greeted was stored as a member | A peer that the current metadata lacks is forgotten when it stops answering | `copied_directory_does_not_wait_for_a_node_that_never_became_a_member` |
| A sole founder with damaged identity files exited beside two running members | Its settings name no peer | It listens for a member's greeting before it gives up | `sole_founder_with_damaged_identity_files_is_rebuilt_from_a_joined_node` |
| With another cluster's directory, a node acknowledged writes in that cluster | It dialed the stored addresses | It first asks the configured addresses, if it knows none of them, and exits if only another cluster answers | `directory_of_another_cluster_than_the_configured_one_is_refused` |
| Two nodes that both changed their address never reconnected | The metadata's old address replaced the one from a handshake | A peer that answers keeps its address | `peer_keeps_the_address_of_its_handshake` |

**Cost and limit.** Such an exit, or a start whose unknown configured addresses are silent, takes up to 1.5 s longer. A
[later fix](changed-addresses-need-no-confirmation.md) covers the time in which no configured address answers.

**Independent test.** A model that did not write the fix swapped the addresses of two nodes. Joined nodes reconnected, and so did founders with the new addresses in
`--initial-cluster`. With the old ones there, they kept dialing those. It did not try the other three rows.
