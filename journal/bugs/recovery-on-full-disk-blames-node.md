# On a full disk, a forced recovery waited and then said that the node did not answer

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** Another program had filled the only survivor's disk. Each request ended after 30 s with "the node did not answer", about the node that sent this error. An operator could then have named the last survivor as lost.

**Cause.** The step waited for a checkpoint that did not fit, and every timeout was reported as silence. The plan did not know of full disks.

**Fix.** A step that has found no space for 4 s fails and says so. A timeout on a running node says that it runs. Of replicas with equal logs, the plan keeps one on a disk that is not full, unless an earlier attempt
has halted another, because that attempt's step still finishes once there is space.

**Tests.** `step_names_a_disk_that_is_too_full_for_its_checkpoint` and `survivor_with_a_full_disk_stores_the_plan_and_is_not_preferred`. The finder's script gets the error after 4.2 s.

The first test ran only seed 0, and failed for 5 of the seeds 1 to 40. A model traced that to its set-up, which now passes the seeds 0 to 99 with unchanged assertions:

| Seed | Cause | Set-up now |
|---|---|---|
| 2 | The last batch was in a segment before the disk filled. The remaining state needed no file, so the recovery rightly succeeded | Builds are delayed, like checkpoints |
| 6, with only that change | The survivor appended the last batch to the full disk. That released the reserve to the other program, and the error rightly said that the plan does not fit | The disk fills 100 ms after the batch |
| 16, with both changes | The node freed about 200 KB a second after the disk had filled, and used them before the other program did | The earlier batches' merges end first |

**Cost.** None measured. A checkpoint that is larger than the reserve file still needs space from the operator.
