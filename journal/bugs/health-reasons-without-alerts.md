# Some reasons of the health had no metric and no alert

**Found by** a model that listed the manual's promises. It wrote none of the code.

**How it showed.** The manual says that the alerts show the health's conditions. None fired for an unfinished restore or upgrade, or for a relayed link.

**Cause.** Each gauge belongs to a component, and these reasons are computed only by the health request. So are missing and lagging replicas, snapshots that do not fit, and unfinished drops and recoveries.

**Fix.** A request for `/metrics` computes eight gauges from the node's own state, and each has an alert. So has the existing gauge of a slow disk.

**Not chosen.** Exporting the result of a periodic health request. It writes to every disk, also to a full one, and sends data over every link. So a disk or link that fails on an idle cluster shows in the metrics only at its next use.

**Tests.** `each_problem_has_a_gauge_and_an_alert`, and assertions on four of the gauges in `test_restore_jobs.py`, `test_upgrade.py`, `test_link_faults.py` and `test_shard_loads.py`. Those of unready replicas and drops rose in one trial. Those of snapshots and recoveries were seen only at 0.

**Failed attempt.** Counting incomplete shards from the metadata missed a learner whose snapshot hung, because the metadata lists it as a replica.

**Cost.** One pass over the node's replicas and the metadata's shards for each scrape.
