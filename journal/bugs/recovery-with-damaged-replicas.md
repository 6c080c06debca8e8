# A forced recovery mishandled damaged replicas

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptoms.** `recover` kept a replica with an unnoticed flipped bit, and the intact one was then deleted. One damaged shard blocked the
recovery of all groups. A shard whose only replica was damaged could be neither dropped nor recovered.

**Causes.** No file was verified. One group's error ended the plan. A damaged replica counted as a working voter.

**Fix.** The kept checkpoint's files are verified before the new epoch begins, and damage leads to a new plan. A shard with only damaged
replicas is skipped and reported. It starts empty only if its collection is being dropped, or its nodes are listed in `lost_nodes`: a
repeated `--accept-data-loss` must not discard a shard that no plan has shown.

**Tests.** `replica_with_unnoticed_damage_is_not_kept_in_place_of_an_intact_one`, `damaged_shard_blocks_no_other_group_and_is_emptied_only_on_request`.

**Cost.** A recovery reads every kept file once.

**Independent test.** A model that wrote none of the fix damaged a segment of the source node, whose intact peer was kept with all 5,000 documents. With both
damaged, the shard was skipped, the other collection recovered, and only `damaged_nodes` emptied it.
