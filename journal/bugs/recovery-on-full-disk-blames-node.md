# On a full disk, a forced recovery waited and then said that the node did not answer

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** Another program had filled the only survivor's disk. Each request ended after 30 s with "the node did not answer", about the node that sent this error. An operator could then have named the last survivor as lost.

**Cause.** The step waited for a checkpoint that did not fit, and every timeout was reported as silence. The plan did not know of full disks.

**Fix.** A step that has found no space for 4 s fails and says so. A timeout on a running node says that it runs. Of replicas with equal logs, the plan keeps one on a disk that is not full, unless an earlier attempt
has halted another, because that attempt's step still finishes once there is space.

**Tests.** `step_names_a_disk_that_is_too_full_for_its_checkpoint` and `survivor_with_a_full_disk_stores_the_plan_and_is_not_preferred`. The finder's script gets the error after 4.2 s.

**Cost.** None measured. A checkpoint that is larger than the reserve file still needs space from the operator.
