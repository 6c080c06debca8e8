# A forced recovery continued although a survivor had not stored its record

**Found by** a model that tested the core, and wrote none of the code.

**How it showed.** A survivor's disk hung, and the recovery began epoch 1 on another node. After that node's loss, the repetition began epoch 1 again: three acknowledged versions were reused, and a stale `if_version` overwrote a write.
On a disk that another program had filled, the report of a recovery was gone after a restart. A timeout did not name the node that it waited for.

**Cause.** A node only logged a failed or slow write of `recovery-record`, and replied as after a durable one.

**Fix.** The node replies with the error, and the request stops before any step and names it. On a full disk, the write takes its space from the reserve file. A timeout of the inventories lists the nodes that it waited for.

**Tests.** `no_group_is_recovered_until_every_survivor_has_stored_the_plan`, `survivor_with_a_full_disk_stores_the_plan_and_is_not_preferred` and `timeout_names_the_node_that_has_not_reported_its_replicas`.
The finder's script with the full disk passes. The one with the hung disk expects the first recovery to run, so it now stops in its set-up, on the error that names the node.

**Cost.** A survivor with a hung or failing disk, or a full one whose reserve file is spent, prevents a recovery until it is repaired, or stopped and named as lost. A node of release 0.4.0 still ignores such a failure.
