//! Changes of the metadata whose proposals or attempts are repeated.

use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{
    Action, ApiKey, CollectionRequest, DeletionRequest, ErrorCode, Filter, FormatVersion, Grant, ReindexRequest,
    Result, SearchRequest, WriteOptions,
};
use raftsearch_multiraft::GroupId;
use raftsearch_node::{Node, RequestScope, Tuning};
use raftsearch_simulator::{Cluster, SimulatedNode};
use serde_json::json;

use crate::harness::*;
use crate::loading::call_node;

const TIMEOUT: Duration = Duration::from_secs(60);

/// A part of the metadata that requests turn on and off.
#[derive(Clone, Copy, Debug)]
enum Setting {
    Key,
    Alias,
    Synonyms,
    Collection,
    FieldWeights,
    Reindex,
}

const SETTINGS: [Setting; 6] =
    [Setting::Key, Setting::Alias, Setting::Synonyms, Setting::Collection, Setting::FieldWeights, Setting::Reindex];

impl Setting {
    async fn write_value(self, node: Node, is_on: bool) -> Result<()> {
        match (self, is_on) {
            (Self::Key, true) => {
                let grant = Grant { actions: vec![Action::Search], ..Grant::default() };
                node.create_key(&ApiKey { id: "a".to_owned(), secret_hash: [0; 32], grant }).await
            }
            (Self::Key, false) => node.revoke_key("a").await,
            (Self::Alias, true) => node.set_alias("alias", "main").await,
            (Self::Alias, false) => node.remove_alias("alias").await,
            (Self::Synonyms, _) => {
                let rules = Vec::from_iter(is_on.then(|| json!({"terms": ["bill", "invoice"]})));
                node.set_synonyms("main", "", serde_json::from_value(json!({"rules": rules})).unwrap()).await
            }
            (Self::Collection, true) => node.create_collection("other", CollectionRequest::new(2)).await.map(drop),
            (Self::Collection, false) => node.drop_collection("other").await,
            (Self::FieldWeights, _) => {
                let weights = if is_on { json!({"subject": 2}) } else { json!({}) };
                let update = serde_json::from_value(json!({"field_weights": weights})).unwrap();
                node.update_settings("main", update).await.map(drop)
            }
            (Self::Reindex, true) => {
                let request = ReindexRequest {
                    shards: Some(2),
                    routing: None,
                    analyzer: None,
                    vector_type: None,
                    max_documents_per_second: Some(1),
                };
                node.begin_reindex("main", request).await.map(drop)
            }
            (Self::Reindex, false) => node.cancel_reindex("main").await,
        }
    }

    async fn set_value(self, member: &SimulatedNode, is_on: bool, scope: RequestScope) -> Result<(), ErrorCode> {
        let result = member.call(TIMEOUT, |node| self.write_value(node.with_scope(scope), is_on)).await;
        result.unwrap().map_err(|error| error.code)
    }

    async fn is_on(self, member: &SimulatedNode) -> bool {
        let read_value = |node: Node| async move {
            match self {
                Self::Key => !node.list_keys().await.unwrap().is_empty(),
                Self::Alias => !node.list_aliases().await.unwrap().is_empty(),
                Self::Synonyms => !node.get_synonyms("main", "").await.unwrap().rules.is_empty(),
                Self::Collection => node.list_collections().await.unwrap().len() == 2,
                Self::FieldWeights => {
                    node.get_collection("main").await.unwrap().settings.field_weights != Default::default()
                }
                Self::Reindex => node.get_collection("main").await.unwrap().reindex.is_some(),
            }
        };
        member.call(TIMEOUT, read_value).await.unwrap()
    }
}

fn create_scope(number: u8) -> RequestScope {
    RequestScope { request_id: Some([number; 16]), api_key_id: None }
}

#[test]
fn proposal_without_a_reply_does_not_revert_a_later_change() {
    for version in [FormatVersion::V5, FormatVersion::LATEST] {
        let create_cluster =
            |simulation| Cluster::with_held_version(simulation, 3, 0, Tuning::create_for_simulation(), Some(version));
        for setting in SETTINGS {
            run_scenario_on(0..1, create_cluster, (1, 3), async |harness| {
                let [leader, follower, _] = &harness.list_metadata_roles();
                harness.commit(leader, (0..100).map(|id| create_put(id, "open"))).await;
                let last_entry = get_metadata_replica(leader).get_last_term_and_index();
                let revert_in_partition = async {
                    while get_metadata_replica(leader).get_last_term_and_index() == last_entry {
                        harness.cluster.simulation.sleep(Duration::from_micros(5)).await;
                    }
                    harness.cluster.isolate_member(follower);
                    harness.sleep_millis(3000).await;
                    assert!(setting.is_on(leader).await, "{setting:?}");
                    setting.set_value(leader, false, RequestScope::default()).await.unwrap();
                    harness.cluster.simulation.get_network().heal();
                };
                let (result, ()) =
                    futures::join!(setting.set_value(follower, true, RequestScope::default()), revert_in_partition);
                assert_eq!((setting.is_on(leader).await, result), (false, Ok(())), "{setting:?}");
            });
        }
    }
}

#[test]
fn delayed_attempt_returns_the_first_result_without_effect() {
    for setting in SETTINGS {
        run_scenario(0..1, (1, 3), async |harness| {
            let [first, second, _] = harness.list_roles().await;
            harness.commit(&first, (0..100).map(|id| create_put(id, "open"))).await;
            // It finds nothing to turn off, which is an error for most settings.
            let first_result = setting.set_value(&first, false, create_scope(1)).await;
            setting.set_value(&first, true, create_scope(2)).await.unwrap();
            assert_eq!(setting.set_value(&second, false, create_scope(1)).await, first_result, "{setting:?}");
            assert!(setting.is_on(&first).await, "{setting:?}");

            setting.set_value(&first, false, create_scope(3)).await.unwrap();
            assert_eq!(setting.set_value(&second, false, create_scope(3)).await, Ok(()), "{setting:?}");
            setting.set_value(&second, true, create_scope(2)).await.ok();
            assert!(!setting.is_on(&first).await, "{setting:?}");
        });
    }
}

#[test]
fn delayed_deletion_spares_what_was_written_after_another_attempt_returned() {
    // The first attempt is paused at every stage, from before its start to after its end.
    for pause_time_us in (0..3000).step_by(150) {
        run_scenario(0..1, (2, 3), async |harness| {
            let [first, second, _] = harness.list_roles().await;
            first.call(TIMEOUT, |node| Setting::Collection.write_value(node, true)).await.unwrap().unwrap();
            let write_ticket = async |id| {
                let write =
                    async move |node: Node| node.write("other", create_put(id, "open"), Default::default()).await;
                second.call(TIMEOUT, write).await.unwrap().unwrap()
            };
            let delete_tickets = async |member: &SimulatedNode| {
                let selection =
                    SearchRequest { text: Some("ticket".into()), timeout: TIMEOUT, ..SearchRequest::default() };
                let request = DeletionRequest { selection, is_dry_run: false };
                let delete =
                    async move |node: Node| node.with_scope(create_scope(1)).delete_by_query("other", request).await;
                member.call(TIMEOUT, delete).await.unwrap().unwrap()
            };
            write_ticket(0).await;
            let retry_and_write = async {
                harness.cluster.simulation.sleep(Duration::from_micros(pause_time_us)).await;
                first.host.pause();
                let deletion = delete_tickets(&second).await;
                write_ticket(1).await;
                first.host.resume();
                deletion
            };
            let (delayed, retried) = futures::join!(delete_tickets(&first), retry_and_write);
            for deletion in [delayed, delete_tickets(&first).await] {
                assert_eq!(
                    (deletion.deleted_count, deletion.tokens.len()),
                    (retried.deleted_count, retried.tokens.len())
                );
            }
            let read = async |node: Node| {
                node.get_documents("other", vec![create_key(0), create_key(1)], |_| true, TIMEOUT).await
            };
            let documents = second.call(TIMEOUT, read).await.unwrap().unwrap();
            assert!(matches!(documents[..], [None, Some(_)]), "{documents:?}");
        });
    }
}

#[test]
fn idempotency_keys_follow_an_alias_across_a_reindex_until_the_retention_ends() {
    let tuning = Tuning { retired_shard_retention: TIMEOUT, ..Tuning::create_for_simulation() };
    let create_cluster = |simulation| Cluster::new(simulation, 3, 0, tuning.clone());
    run_scenario_on(0..2, create_cluster, (2, 3), async |harness| {
        let write_ticket = async |node: Node| {
            let options = WriteOptions { idempotency_key: Some("key".into()), ..WriteOptions::default() };
            node.write("alias", create_put(1, "open"), options).await
        };
        call_node(harness, async |node| node.set_alias("alias", "main").await).await.unwrap();
        let first_result = call_node(harness, write_ticket).await.unwrap();
        let request = ReindexRequest {
            shards: Some(3),
            routing: None,
            analyzer: None,
            vector_type: None,
            max_documents_per_second: None,
        };
        harness.finish_reindex(&request, TIMEOUT).await.unwrap();
        let move_alias = async |node: Node| {
            node.create_collection(
                "other",
                CollectionRequest::new(node.get_collection("main").await?.settings.dimensions),
            )
            .await?;
            node.set_alias("alias", "other").await
        };
        call_node(harness, move_alias).await.unwrap();
        assert_eq!(call_node(harness, write_ticket).await, Ok(first_result));
        harness.cluster.simulation.sleep(2 * TIMEOUT).await;
        assert_ne!(
            call_node(harness, write_ticket).await.unwrap().token.get_collection_tag(),
            first_result.token.get_collection_tag()
        );
    });
}

#[test]
fn dropped_collection_answers_retries_through_its_alias_until_the_retention_ends() {
    let tuning = Tuning { retired_shard_retention: TIMEOUT, ..Tuning::create_for_simulation() };
    let create_cluster = |simulation| Cluster::new(simulation, 3, 0, tuning.clone());
    run_scenario_on(0..4, create_cluster, (2, 3), async |harness| {
        let write_ticket = async |node: Node| {
            node.write(
                "alias",
                create_put(1, "open"),
                WriteOptions { idempotency_key: Some("key".into()), timeout: TIMEOUT },
            )
            .await
        };
        let count_groups = async |node: Node| node.get_multiraft().unwrap().list_groups().len();
        let create_other = async |node: Node| {
            let request = CollectionRequest::new(node.get_collection("main").await?.settings.dimensions);
            node.create_collection("other", request).await?;
            node.set_alias("alias", "other").await
        };
        let [leader, first, second] = harness.list_metadata_roles();
        let group_count = first.call(TIMEOUT, count_groups).await;
        call_node(harness, create_other).await.unwrap();
        let expected = Some(Ok(call_node(harness, write_ticket).await.unwrap()));
        call_node(harness, async |node| node.set_alias("alias", "main").await).await.unwrap();
        // A retry arrives at each step of the drop.
        let retries = (0..100).map(async |step| {
            harness.cluster.simulation.sleep(Duration::from_micros(200) * step).await;
            assert_eq!(first.call(TIMEOUT, write_ticket).await, expected, "step {step}");
        });
        let drop_other = leader.call(TIMEOUT, async |node: Node| node.drop_collection("other").await);
        assert_eq!(futures::join!(drop_other, join_all(retries)).0, Some(Ok(())));
        harness.isolate_node(leader.id as usize);
        harness.sleep_millis(5000).await;
        assert_eq!(second.call(TIMEOUT, write_ticket).await, expected);
        harness.cluster.simulation.get_network().heal();
        harness.cluster.simulation.sleep(2 * TIMEOUT).await;
        assert_eq!(first.call(TIMEOUT, count_groups).await, group_count);
    });
}

#[test]
fn caller_that_fills_its_share_of_the_results_is_refused_until_they_expire() {
    let tuning = Tuning { retired_shard_retention: TIMEOUT, request_log_bytes: 0, ..Tuning::create_for_simulation() };
    let create_cluster = |simulation| Cluster::new(simulation, 3, 0, tuning.clone());
    run_scenario_on(0..1, create_cluster, (1, 3), async |harness| {
        let delete_all = async |number: u128| {
            let selection = SearchRequest { filter: Some(Filter::And(Vec::new())), ..SearchRequest::default() };
            let request = DeletionRequest { selection, is_dry_run: false };
            let scope = RequestScope { request_id: Some(number.to_le_bytes()), api_key_id: None };
            let result =
                call_node(harness, async |node| node.with_scope(scope).delete_by_query("main", request).await).await;
            result.map(|deletion| deletion.deleted_count)
        };
        for number in 0..256 {
            assert_eq!(delete_all(number).await, Ok(0));
        }
        call_node(harness, async |node| node.write("main", create_put(1, "open"), Default::default()).await)
            .await
            .unwrap();
        assert_eq!([delete_all(256).await, delete_all(0).await], [Err(ErrorCode::Overloaded), Ok(0)]);
        call_node(harness, async |node| node.set_alias("alias", "main").await).await.unwrap();
        harness.cluster.simulation.sleep(2 * TIMEOUT).await;
        assert_eq!(delete_all(256).await, Ok(1));
    });
}

/// Each write's coordinator pauses at another step. Meanwhile the alias moves, and a retry succeeds on another node.
#[test]
fn a_late_attempt_does_not_apply_in_the_collection_that_its_alias_has_left() {
    run_scenario(0..2, (2, 3), async |harness| {
        let create_other = async |node: Node| {
            let request = CollectionRequest::new(node.get_collection("main").await?.settings.dimensions);
            node.create_collection("other", request).await
        };
        call_node(harness, create_other).await.unwrap();
        let write_ticket = async |member: &SimulatedNode, id: usize| {
            let options = WriteOptions { idempotency_key: Some(id.to_string()), timeout: TIMEOUT };
            let write = async move |node: Node| match id % 2 {
                0 => node.write("alias", create_put(id, "open"), options).await,
                _ => node.write_bulk("alias", vec![create_put(id, "open")], options).await?.remove(0),
            };
            member.call(2 * TIMEOUT, write).await.unwrap().unwrap()
        };
        call_node(harness, async |node| node.set_alias("alias", "main").await).await.unwrap();
        for (round, target) in ["other", "main", "other", "main"].into_iter().enumerate() {
            harness.converge().await;
            let [leader, coordinator, _] = harness.list_metadata_roles();
            let ids = round * 40..(round + 1) * 40;
            let send_first_attempt = async |id: usize| {
                harness.cluster.simulation.sleep(Duration::from_micros(50) * (id - ids.start) as u32).await;
                write_ticket(&coordinator, id).await
            };
            let send_retries = async {
                harness.sleep_millis(2).await;
                coordinator.host.pause();
                let move_alias = async move |node: Node| node.set_alias("alias", target).await;
                leader.call(TIMEOUT, move_alias).await.unwrap().unwrap();
                let results = join_all(ids.clone().map(|id| write_ticket(&leader, id))).await;
                coordinator.host.resume();
                results
            };
            let (first_results, retry_results) =
                futures::join!(join_all(ids.clone().map(send_first_attempt)), send_retries);
            assert_eq!(first_results, retry_results);
            for id in ids {
                let read_copies = async move |node: Node| {
                    join_all(["main", "other"].map(|name| node.get_document(name, create_key(id), TIMEOUT))).await
                };
                assert_eq!(leader.call(TIMEOUT, read_copies).await.unwrap().iter().flatten().count(), 1);
            }
        }
    });
}

#[test]
fn an_unanswered_lookup_in_a_dropped_collection_leaves_no_outcome_unknown() {
    run_scenario(0..3, (4, 3), async |harness| {
        let move_alias = async |node: Node| {
            let request = CollectionRequest::new(node.get_collection("main").await?.settings.dimensions);
            node.create_collection("other", request).await?;
            node.set_alias("alias", "other").await?;
            node.set_alias("alias", "main").await
        };
        call_node(harness, move_alias).await.unwrap();
        let [leader, writer, _] = harness.list_metadata_roles();
        let write_ticket = async |id: usize| {
            harness.cluster.simulation.sleep(Duration::from_micros(500) * id as u32).await;
            let options = WriteOptions { idempotency_key: Some("key".into()), timeout: TIMEOUT };
            let write = async move |node: Node| node.write("alias", create_put(id, "open"), options).await;
            let result = writer.call(2 * TIMEOUT, write).await.unwrap();
            assert!(result.as_ref().err().is_none_or(|error| error.code == ErrorCode::NoQuorum), "{result:?}");
        };
        let drop_collection = async {
            harness.sleep_millis(10).await;
            harness.isolate_node(writer.id as usize);
            leader.call(TIMEOUT, async |node: Node| node.drop_collection("other").await).await.unwrap().unwrap();
            harness.sleep_millis(3000).await;
            harness.cluster.simulation.get_network().heal();
        };
        futures::join!(drop_collection, join_all((0..20).map(write_ticket)));
    });
}

#[test]
fn the_retry_of_a_deletion_stays_in_its_collection_after_the_alias_moves() {
    run_scenario(0..2, (1, 3), async |harness| {
        let [leader, coordinator, _] = harness.list_metadata_roles();
        let prepare = async |node: Node| {
            let request = CollectionRequest::new(node.get_collection("main").await?.settings.dimensions);
            node.create_collection("other", request).await?;
            for name in ["main", "other"] {
                node.write(name, create_put(0, "open"), WriteOptions::default()).await?;
            }
            node.set_alias("alias", "main").await
        };
        call_node(harness, prepare).await.unwrap();
        let delete = async |node: Node| {
            let filter = Some(Filter::And(Vec::new()));
            let selection = SearchRequest { filter, timeout: TIMEOUT, ..SearchRequest::default() };
            let node = node.with_scope(RequestScope { request_id: Some([1; 16]), api_key_id: None });
            node.delete_by_query("alias", DeletionRequest { selection, is_dry_run: false }).await
        };
        let shard = harness.cluster.get_multiraft(leader.id).unwrap().get_replica(GroupId(1)).unwrap();
        let last_entry = shard.get_last_term_and_index();
        let kill_at_first_write = async {
            while shard.get_last_term_and_index() == last_entry {
                harness.cluster.simulation.sleep(Duration::from_micros(10)).await;
            }
            coordinator.host.kill();
        };
        assert!(futures::join!(coordinator.call(TIMEOUT, delete), kill_at_first_write).0.is_none());
        harness.converge().await;
        call_node(harness, async |node| node.set_alias("alias", "other").await).await.unwrap();
        call_node(harness, delete).await.unwrap();
        call_node(harness, async |node| node.get_document("other", create_key(0), TIMEOUT).await).await.unwrap();
        let read_deleted = async |node: Node| node.get_document("main", create_key(0), TIMEOUT).await;
        assert_eq!(call_node(harness, read_deleted).await, Err(ErrorCode::NotFound));
    });
}
