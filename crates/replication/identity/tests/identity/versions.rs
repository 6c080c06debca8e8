//! The versions of a cluster and of its disks.

use raftsearch_identity::IdentityConfig;
use raftsearch_model::FormatVersion::{self, V1, V2};

use crate::cluster::Cluster;

#[test]
fn cluster_is_founded_at_the_lowest_version_of_any_initial_member() {
    for held_initial_member in [None, Some(0), Some(2)] {
        let cluster = Cluster::new(1, 3, 1);
        cluster.simulation.block_on(async {
            for id in 0..4 {
                let max_founding_version = (held_initial_member == Some(id)).then_some(V1);
                cluster.start_with_config(id, IdentityConfig { max_founding_version, ..cluster.create_config(id) });
            }
            cluster.wait_until_linked(&[0, 1, 2, 3]).await;
            cluster.hosts.iter().for_each(|host| host.cut_power());
            cluster.start_all().await;
            for identity in (0..4).map(|id| cluster.get_identity(id)) {
                let versions = [
                    identity.get_bootstrap_record().format_version,
                    identity.get_cluster_version(),
                    identity.get_disk_version(),
                ];
                assert_eq!(versions, [if held_initial_member.is_some() { V1 } else { FormatVersion::LATEST }; 3]);
            }
        });
    }
}

#[test]
fn joiner_marks_its_disk_with_a_raised_version_before_it_exchanges_frames() {
    let cluster = Cluster::new(1, 1, 1);
    cluster.simulation.block_on(async {
        cluster.start_with_config(0, IdentityConfig { max_founding_version: Some(V1), ..cluster.create_config(0) });
        cluster.wait_until_linked(&[0]).await;
        let initial_member = cluster.get_identity(0);
        assert_eq!(
            cluster.hosts[0].run(async move { initial_member.raise_cluster_version(V2).await }).await,
            Some(true)
        );
        cluster.hosts[0].cut_power();
        cluster.found_and_grow().await;
        let joiner = cluster.get_identity(1);
        assert_eq!((joiner.get_bootstrap_record().format_version, joiner.get_disk_version()), (V1, V2));
    });
}
