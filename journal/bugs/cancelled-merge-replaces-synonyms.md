# A cancelled merge still replaced a tenant's synonyms

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** The job's change of synonyms was delayed by a faulty link. It replaced the live rules 8 s after `cancel-restore` had returned.

**Cause.** The job was checked when the change was planned, and only a later change of the same tenant made the plan outdated.

**Fix.** From version 5 on, any later step of a restore job and any move of an alias do so too. The node then plans again, and finds that the job has ended. [Deleted versions](cancelled-merge-raises-external-versions.md) had the same gap.

**Tests.** `change_is_outdated_by_the_end_of_a_restore_job`. It was written with the fix; only the finder's script was seen failing without it.

**Cost.** None measured.
