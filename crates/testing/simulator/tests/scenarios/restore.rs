//! Restore jobs across power losses and forced recoveries.

use raftsearch_model::ErrorCode;
use raftsearch_simulator::RestoreClient;

use crate::forced_recovery::recover_groups;
use crate::harness::*;

#[test]
fn restore_survives_a_power_loss_after_each_step() {
    run_scenario(0..2, (1, 3), async |harness| {
        let cut_power = async || {
            harness.cluster.list_hosts().iter().for_each(|host| host.cut_power());
            harness.converge().await;
        };
        let mut client = RestoreClient::new(harness.cluster, Some(3));
        for backup_number in [1, 2, 2] {
            client.backup_number = backup_number;
            client.begin_job().await.unwrap().unwrap();
            cut_power().await;
            client.write_backup().await.unwrap();
            cut_power().await;
            client.check_collections(false).await;
        }
        client.publish_job().await.unwrap().unwrap();
        cut_power().await;
        client.check_collections(true).await;
        client.drop_collections().await.unwrap();
    });
}

/// One wiped disk loses only shards. Two also take the majority of the metadata group.
#[test]
fn forced_recovery_refuses_the_publication_until_the_restore_is_repeated() {
    for wiped_nodes in [&[3][..], &[2, 3]] {
        run_scenario(0..3, (1, 3), async |harness| {
            let mut client = RestoreClient::new(harness.cluster, Some(1));
            client.begin_job().await.unwrap().unwrap();
            client.write_backup().await.unwrap();
            harness.sleep_millis(500).await;
            for member in wiped_nodes.iter().map(|&node| harness.cluster.get_member(node)) {
                member.host.kill();
                member.host.get_disk().wipe();
            }
            let recover = async {
                harness.sleep_millis(10_000).await;
                recover_groups(&harness.cluster.get_member(1), &[], true).await.unwrap()
            };
            // The request begins while the metadata knows nothing of the loss.
            let (result, report) = futures::join!(client.publish_job(), recover);
            assert!(!report.groups.is_empty());
            assert_eq!(result.unwrap().unwrap_err().code, ErrorCode::VersionConflict);
            harness.sleep_millis(1_000).await;
            client.check_collections(false).await;
            client.begin_job().await.unwrap().unwrap();
            client.write_backup().await.unwrap();
            client.publish_job().await.unwrap().unwrap();
            client.check_collections(true).await;
            client.drop_collections().await.unwrap();
        });
    }
}
