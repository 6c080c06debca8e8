# A read of a removed replica reports damage

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** A slow page of the change feed read a replica that a change of `replicas` removed. The page got 200, but the node logged damage and raised the metric of its alert.

**Cause,** from reading. `report_corruption` ignores that the replica's handle is closed, so the missing files count as damage.

**Open:** no fix has been tried yet.

**Test.** `test_feed_read_reports_no_damage_of_a_removed_replica`, an expected failure.
