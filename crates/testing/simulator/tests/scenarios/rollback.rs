//! A disk that returns in place to an old state, while a crash makes its peer forget the later one.

use std::time::Duration;

use raftsearch_model::{CollectionRequest, Consistency, ErrorCode, SearchRequest};
use raftsearch_node::Node;
use raftsearch_simulation::LinkConditions;
use raftsearch_simulator::SimulatedNode;

use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn count_groups(member: &SimulatedNode) -> usize {
    member.get_node().and_then(|node| node.get_multiraft()).map_or(0, |multiraft| multiraft.list_groups().len())
}

#[test]
fn replicas_that_are_created_again_do_not_outvote_a_running_voter() {
    run_scenario(0..3, (1, 3), async |harness| {
        let (cluster, network) = (harness.cluster, harness.cluster.simulation.get_network());
        let [intact, rolled_back, absent] = harness.list_metadata_roles();
        let group_count = count_groups(&intact);
        absent.host.kill();
        let write_and_roll_back = async {
            harness.sleep_millis(2000).await;
            let image = rolled_back.host.get_disk().create_image();
            let write = async |node: Node| {
                let request = CollectionRequest { shards: Some(1), ..CollectionRequest::new(2) };
                node.create_collection("other", request).await?;
                node.write("other", create_put(0, "open"), Default::default()).await
            };
            intact.call(TIMEOUT, write).await.unwrap().unwrap();
            // The crash loses the last watermark, but the batch with the write has one from after the first election.
            intact.host.kill();
            rolled_back.host.kill();
            rolled_back.host.get_disk().restore_image(&image);
        };
        cluster.keep_stopped(&absent, write_and_roll_back).await;
        cluster.list_members().iter().for_each(|member| member.start());
        while [&rolled_back, &absent].iter().any(|member| count_groups(member) <= group_count) {
            cluster.simulation.sleep(Duration::from_micros(50)).await;
        }
        // Pings pass, but the handshakes of the lanes do not.
        for member in [&rolled_back, &absent] {
            let conditions = LinkConditions { max_frame_bytes: Some(1_400), ..LinkConditions::default() };
            network.set_link_conditions(&intact.host, &member.host, conditions);
        }
        intact.host.reset_connections();
        harness.sleep_millis(10_000).await;
        let read = async |node: Node| node.get_document("other", create_key(0), TIMEOUT).await;
        let result = absent.call(2 * TIMEOUT, read).await.unwrap();
        assert!(!result.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound), "{result:?}");
        network.heal();
        harness.converge().await;
        absent.call(TIMEOUT, read).await.unwrap().unwrap();
    });
}

#[test]
fn rolled_back_voter_does_not_validate_a_deleted_hit() {
    run_scenario(0..8, (1, 3), async |harness| {
        let (cluster, network) = (harness.cluster, harness.cluster.simulation.get_network());
        let [leader, rolled_back, lagging] = harness.list_roles().await;
        harness.commit(&leader, [create_put(0, "open"), create_put(1, "open")]).await;
        harness.sleep_millis(2000).await;
        let image = rolled_back.host.get_disk().create_image();
        network.partition(std::slice::from_ref(&leader.host), std::slice::from_ref(&lagging.host));
        harness.commit(&leader, [create_delete(0)]).await;
        // The crash loses the watermark of the acknowledgement.
        leader.host.kill();
        rolled_back.restore_disk(&image, true);
        leader.start();
        rolled_back.start();
        let request = SearchRequest { timeout: Duration::from_millis(200), ..create_search(Consistency::Validated) };
        let end = cluster.simulation.get_elapsed() + Duration::from_secs(5);
        while cluster.simulation.get_elapsed() < end {
            if let Some(Ok(response)) = harness.search(&lagging, request.clone()).await {
                assert_eq!(list_ids(&response.hits), [1]);
            }
            harness.sleep_millis(10).await;
        }
        network.heal();
        harness.assert_tickets(1..2).await;
    });
}
