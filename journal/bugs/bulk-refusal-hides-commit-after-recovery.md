# A bulk write reports a committed line as refused after a forced recovery

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** A retry found that one shard had lost its results. A third shard's node had stopped meanwhile, and its committed line was reported as `no_quorum`. A caller that sent it again appended twice.

**Cause.** Once one line was evaluated again, the clients discarded all earlier outcomes, as is right only if another collection has taken the name.

**Fix.** In all three clients, an earlier commit or unknown outcome that then meets a refusal becomes `outcome_unknown`.

**Tests.** One in each client, such as `test_bulk_reports_no_committed_line_as_refused_after_another_shard_has_lost_its_key`.

**Cost.** None measured.
