# A read of a removed replica reports damage

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** A slow page of the change feed read a replica that a change of `replicas` removed. The page got 200, but the node logged damage and raised the metric of its alert.

**Cause,** from reading. `report_corruption` ignores that the replica's handle is closed, so the missing files count as damage.

**Fix.** A closed replica logs and counts no damage and no failed read. It still marks itself as damaged, so that a verification which overlaps the removal does not pass.

**Test.** `test_feed_read_reports_no_damage_of_a_removed_replica`, which was an expected failure.

**Cost.** None.
