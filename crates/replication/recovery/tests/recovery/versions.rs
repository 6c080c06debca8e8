//! The versions of a cluster and of its disks.

use raftsearch_model::FormatVersion::{V1, V2, V3};
use raftsearch_recovery::RecoveryConfig;

use crate::cluster::Cluster;

#[test]
fn cluster_is_founded_at_the_lowest_version_of_any_founder() {
    for held_founder in [None, Some(0), Some(2)] {
        let cluster = Cluster::new(1, 3, 1);
        cluster.simulation.block_on(async {
            for id in 0..4 {
                let max_founding_version = (held_founder == Some(id)).then_some(V1);
                cluster.start_with_config(id, RecoveryConfig { max_founding_version, ..cluster.create_config(id) });
            }
            cluster.wait_until_linked(&[0, 1, 2, 3]).await;
            cluster.hosts.iter().for_each(|host| host.cut_power());
            cluster.start_all().await;
            for recovery in (0..4).map(|id| cluster.get_recovery(id)) {
                let versions = [
                    recovery.get_genesis().format_version,
                    recovery.get_cluster_version(),
                    recovery.get_disk_version(),
                ];
                assert_eq!(versions, [if held_founder.is_some() { V1 } else { V3 }; 3]);
            }
        });
    }
}

#[test]
fn joiner_marks_its_disk_with_a_raised_version_before_it_exchanges_frames() {
    let cluster = Cluster::new(1, 1, 1);
    cluster.simulation.block_on(async {
        cluster.start_with_config(0, RecoveryConfig { max_founding_version: Some(V1), ..cluster.create_config(0) });
        cluster.wait_until_linked(&[0]).await;
        let founder = cluster.get_recovery(0);
        assert_eq!(cluster.hosts[0].run(async move { founder.raise_cluster_version(V2).await }).await, Some(true));
        cluster.hosts[0].cut_power();
        cluster.start_all().await;
        let joiner = cluster.get_recovery(1);
        assert_eq!((joiner.get_genesis().format_version, joiner.get_disk_version()), (V1, V2));
    });
}
