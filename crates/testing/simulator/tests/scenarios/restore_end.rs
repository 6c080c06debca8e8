//! A restore job ends only when every search has its documents, and none of its writes can apply any more.

use std::rc::Rc;
use std::time::Duration;

use raftsearch_model::{
    Change, CollectionRequest, Consistency, Content, DocumentKey, ErrorCode, ExportedVersion, FormatVersion, Operation,
    RestoreRequest, RestoreTargetRequest, Result, SearchRequest, Text, VersionExportRequest, WriteOptions,
    format_write_name,
};
use raftsearch_node::{Node, Tuning};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::Pool;
use raftsearch_simulation::{LinkConditions, Simulation};
use raftsearch_simulator::{Cluster, SimulatedNode, SplitStep};

use crate::harness::*;

const NAME: &str = "restored";
const JOB_ID: &str = "first";
const TIMEOUT: Duration = Duration::from_secs(40);

async fn call_node<T: Send + 'static, F>(member: &SimulatedNode, request: impl FnOnce(Node) -> F) -> Result<T>
where
    F: Future<Output = Result<T>> + Send + 'static,
{
    member.call(2 * TIMEOUT, request).await.unwrap()
}

fn create_held_cluster(simulation: Simulation, version: FormatVersion) -> Cluster {
    let held_version = (version < FormatVersion::LATEST).then_some(version);
    Cluster::with_held_version(simulation, 3, 0, Tuning::create_for_simulation(), held_version)
}

fn create_settings(replicas: u32) -> CollectionRequest {
    CollectionRequest { shards: Some(1), replicas: Some(replicas), ..CollectionRequest::new(1) }
}

async fn begin_job(member: &SimulatedNode, id: &'static str, name: &str, replaces: Option<&str>) {
    let target = RestoreTargetRequest {
        settings: create_settings(3),
        source: 0,
        content_hash: String::new(),
        aliases: Vec::new(),
        is_empty: false,
    };
    let (collections, replaces) = ([(name.to_owned(), target)].into(), replaces.map(str::to_owned));
    let request = RestoreRequest { collections, may_merge: true, replaces, ..RestoreRequest::default() };
    call_node(member, async move |node| node.begin_restore(id, &request).await).await.unwrap();
}

async fn put_text(member: &SimulatedNode, name: String, id: usize, text: String) -> Result<()> {
    let change = Change::Put(Content { text: Some(Text::Plain(text)), ..Content::default() });
    let operations = vec![Operation { key: create_key(id), change, if_version: None }];
    let options = WriteOptions { timeout: TIMEOUT, ..WriteOptions::default() };
    call_node(member, async move |node| node.write_bulk(&name, operations, options).await?.remove(0).map(drop)).await
}

async fn restore_document(member: &SimulatedNode, id: usize) -> Result<()> {
    let words = Vec::from_iter((0..10_000).map(|number| (number * 7919 + id).to_string()));
    put_text(member, format_write_name(NAME, JOB_ID), id, format!("restored {}", words.join(" "))).await
}

async fn list_ending_flags(member: &SimulatedNode) -> Vec<bool> {
    let jobs = call_node(member, async |node| node.list_restores().await).await.unwrap();
    jobs.iter().map(|job| job.is_ending).collect()
}

/// Returns the leader of the only shard of the collection `name`, and the two other nodes.
async fn list_roles(harness: &Harness<'_>, name: String) -> [Rc<SimulatedNode>; 3] {
    let shards = call_node(&harness.cluster.get_member(1), async move |node| node.get_shards(&name, false).await).await;
    let leader = shards.unwrap()[0].leader.unwrap();
    [0, 1, 2].map(|offset| harness.cluster.get_member((leader + offset - 1) % 3 + 1))
}

fn limit_frames(
    harness: &Harness<'_>,
    source: &SimulatedNode,
    targets: [&SimulatedNode; 2],
    max_frame_bytes: Option<usize>,
) {
    for target in targets {
        let conditions = LinkConditions { max_frame_bytes, ..LinkConditions::default() };
        harness.cluster.simulation.get_network().set_link_conditions(&source.host, &target.host, conditions);
    }
}

async fn drop_collection(member: &SimulatedNode, name: &'static str) {
    call_node(member, async move |node| node.drop_collection(name).await).await.unwrap();
}

#[test]
fn lagging_replica_answers_no_search_with_a_part_of_a_restore() {
    const DOCUMENT_COUNT: usize = 10;
    for is_forced in [false, true] {
        run_scenario(0..3, (1, 3), async |harness| {
            let member = harness.cluster.get_member(1);
            begin_job(&member, JOB_ID, NAME, None).await;
            harness.sleep_millis(2000).await;
            let [leader, lagging, _] = list_roles(harness, format_write_name(NAME, JOB_ID)).await;
            // Only large entries are applied in these pools, so the node keeps up with the metadata.
            let set_latency = |latency| {
                for pool in [Pool::Compute, Pool::Background] {
                    lagging.host.set_pool_latency(pool, latency..=latency);
                }
            };
            set_latency(Duration::from_millis(300));
            for id in 0..DOCUMENT_COUNT {
                restore_document(&leader, id).await.unwrap();
            }
            let publish = async move |node: Node| match is_forced {
                true => node.finish_restore(NAME).await,
                false => node.publish_restore(JOB_ID, &[NAME.to_owned()]).await,
            };
            call_node(&leader, publish).await.unwrap();
            assert!(list_ending_flags(&leader).await.is_empty());
            for consistency in [Consistency::Local, Consistency::Validated] {
                let request = SearchRequest { text: Some("restored".to_owned()), consistency, ..Default::default() };
                let response = call_node(&lagging, async |node| node.search(NAME, request).await).await.unwrap();
                assert_eq!(response.hits.len(), DOCUMENT_COUNT);
            }
            set_latency(Duration::ZERO);
            drop_collection(&leader, NAME).await;
        });
    }
}

#[test]
fn delayed_write_of_an_ended_merge_reverts_no_later_write() {
    let endings = ["cancel", "finish", "replace", "publish"];
    for (ending, version) in endings.into_iter().flat_map(|it| [(it, FormatVersion::LATEST), (it, FormatVersion::V5)]) {
        run_scenario_on(
            0..2,
            |simulation| create_held_cluster(simulation, version),
            (1, 3),
            async |harness| {
                let cluster = harness.cluster;
                let member = cluster.get_member(1);
                call_node(&member, async |node| node.create_collection(NAME, create_settings(3)).await).await.unwrap();
                harness.sleep_millis(2000).await;
                let [leader, delayed, other] = list_roles(harness, NAME.to_owned()).await;
                begin_job(&leader, JOB_ID, NAME, None).await;
                limit_frames(harness, &delayed, [&leader, &other], Some(1400));
                let end_job = async {
                    harness.sleep_millis(200).await;
                    match ending {
                        "cancel" => call_node(&leader, async |node| node.cancel_restore(JOB_ID).await).await.unwrap(),
                        "finish" => call_node(&leader, async |node| node.finish_restore(NAME).await).await.unwrap(),
                        "publish" => {
                            let publish = async |node: Node| node.publish_restore(JOB_ID, &[NAME.to_owned()]).await;
                            call_node(&leader, publish).await.unwrap();
                        }
                        _ => begin_job(&leader, "second", "other", Some(JOB_ID)).await,
                    }
                    put_text(&leader, NAME.to_owned(), 0, "edited".to_owned()).await.unwrap();
                    limit_frames(harness, &delayed, [&leader, &other], None);
                };
                let (result, ()) = futures::join!(restore_document(&delayed, 0), end_job);
                let read = async |node: Node| node.get_document(NAME, create_key(0), TIMEOUT).await;
                let text = call_node(&leader, read).await.unwrap().content.text;
                assert!(
                    text == Some(Text::Plain("edited".to_owned())),
                    "{ending}, version {version}: the delayed write gave {result:?}"
                );
                if ending == "replace" {
                    drop_collection(&leader, "other").await;
                }
                assert!(list_ending_flags(&leader).await.is_empty());
                drop_collection(&leader, NAME).await;
            },
        );
    }
}

/// Begins a merge during a split, and cancels or publishes it `delay` after `step`, while a write of the merge is held on its way.
fn check_fence_across_split(step: SplitStep, delay: Duration, is_published: bool) {
    run_scenario(0..1, (1, 3), async |harness| {
        let cluster = harness.cluster;
        let [metadata_leader, leader, delayed] = harness.list_metadata_roles();
        let settings = CollectionRequest { shards: Some(3), ..create_settings(3) };
        call_node(&leader, async |node| node.create_collection(NAME, settings).await).await.unwrap();
        harness.sleep_millis(2000).await;
        let shards = call_node(&leader, async |node| node.get_shards(NAME, false).await).await.unwrap();
        let parent = shards.iter().find(|status| status.leader == Some(leader.id)).unwrap().shard;
        let id = (0..).find(|&id| ShardMap::create_hashed(3).find_shard(&create_key(id)) == parent).unwrap();
        let set_latency = |pool, latency| {
            cluster.list_hosts().iter().for_each(|host| host.set_pool_latency(pool, latency..=latency));
        };
        // No split begins during a job, so the job begins while the replicas prepare the split.
        set_latency(Pool::Disk, Duration::from_millis(50));
        let split = call_node(&leader, async move |node| node.split_shard(NAME, parent).await);
        let has_job = std::cell::Cell::new(false);
        let begin_merge = async {
            cluster.wait_for_split_step(SplitStep::Begun).await;
            begin_job(&delayed, JOB_ID, NAME, None).await;
            has_job.set(true);
            set_latency(Pool::Disk, Duration::from_millis(1));
            // A node can then route to the children long before the metadata has them.
            metadata_leader.host.set_pool_latency(Pool::Log, Duration::from_millis(5)..=Duration::from_millis(5));
        };
        let end_and_edit = async {
            let end_job = async move |node: Node| match is_published {
                true => node.publish_restore(JOB_ID, &[NAME.to_owned()]).await,
                false => node.cancel_restore(JOB_ID).await,
            };
            // The parent may be fenced before its children serve.
            let attempt = async || match call_node(&metadata_leader, end_job).await {
                Err(error) if error.code == ErrorCode::ShardsUnreachable => Err(error.message),
                result => Ok(result),
            };
            cluster.wait_until(TIMEOUT, attempt).await.unwrap().unwrap();
            put_text(&leader, NAME.to_owned(), id, "edited".to_owned()).await.unwrap();
            limit_frames(harness, &delayed, [&leader, &metadata_leader], None);
        };
        let write_and_end = async {
            cluster.wait_for_split_step(step).await;
            // The split's first step can overtake the job's beginning.
            assert!(cluster.simulation.wait_until(TIMEOUT, || has_job.get()).await);
            cluster.simulation.sleep(delay).await;
            limit_frames(harness, &delayed, [&leader, &metadata_leader], Some(1400));
            futures::join!(restore_document(&delayed, id), end_and_edit).0
        };
        let (result, (), children) = futures::join!(write_and_end, begin_merge, split);
        children.unwrap();
        let read = async move |node: Node| node.get_document(NAME, create_key(id), TIMEOUT).await;
        let text = call_node(&leader, read).await.unwrap().content.text;
        assert!(
            text == Some(Text::Plain("edited".to_owned())),
            "{step:?}, {delay:?}: the delayed write gave {result:?}"
        );
        drop_collection(&leader, NAME).await;
    });
}

#[test]
fn merge_that_is_cancelled_during_a_split_fences_the_children() {
    for step in [SplitStep::Decided, SplitStep::Fenced, SplitStep::Elected] {
        for delay_ms in [0, 1, 2, 4, 50] {
            check_fence_across_split(step, Duration::from_millis(delay_ms), false);
        }
    }
}

#[test]
fn merge_that_began_during_a_split_is_published_and_fences_the_children() {
    for step in [SplitStep::Decided, SplitStep::Fenced, SplitStep::Elected] {
        for delay_ms in [0, 2, 50] {
            check_fence_across_split(step, Duration::from_millis(delay_ms), true);
        }
    }
}

#[test]
fn delayed_import_of_a_cancelled_merge_raises_no_external_version() {
    run_scenario(0..2, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        call_node(&member, async |node| node.create_collection(NAME, create_settings(3)).await).await.unwrap();
        harness.sleep_millis(2000).await;
        let [leader, delayed, other] = list_roles(harness, NAME.to_owned()).await;
        begin_job(&delayed, JOB_ID, NAME, None).await;
        limit_frames(harness, &delayed, [&leader, &other], Some(1400));
        let count_versions = async || {
            let export = async |node: Node| {
                node.export_deleted_versions(NAME, VersionExportRequest { cursor: None, tenant: None }).await
            };
            call_node(&leader, export).await.unwrap().versions.len()
        };
        let import = async |node: Node| {
            let create_version = |key_hash| ExportedVersion {
                key_hash,
                second_hash: 1,
                tenant_digest: None,
                external_version: 100,
                log_index: 1,
            };
            let versions = Vec::from_iter((0..1000).map(create_version));
            node.import_deleted_versions(&format_write_name(NAME, JOB_ID), &versions).await
        };
        let cancel_job = async {
            harness.sleep_millis(200).await;
            call_node(&leader, async |node| node.cancel_restore(JOB_ID).await).await.unwrap();
            assert_eq!(count_versions().await, 0);
            limit_frames(harness, &delayed, [&leader, &other], None);
        };
        let (result, ()) = futures::join!(call_node(&delayed, import), cancel_job);
        assert_eq!(count_versions().await, 0, "the delayed import gave {result:?}");
        drop_collection(&leader, NAME).await;
    });
}

#[test]
fn cancelled_merge_is_listed_as_ending_until_its_shard_has_the_fence() {
    run_scenario(0..2, (1, 3), async |harness| {
        let member = harness.cluster.get_member(1);
        call_node(&member, async |node| node.create_collection(NAME, create_settings(1)).await).await.unwrap();
        let [holder, member, _] = list_roles(harness, NAME.to_owned()).await;
        begin_job(&member, JOB_ID, NAME, None).await;
        harness.cluster.isolate_member(&holder);
        harness.sleep_millis(3000).await;
        let result = call_node(&member, async |node| node.cancel_restore(JOB_ID).await).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
        assert_eq!(list_ending_flags(&member).await, [true]);
        assert_eq!(restore_document(&member, 0).await.unwrap_err().code, ErrorCode::CollectionNotFound);
        harness.cluster.simulation.get_network().heal();
        let check_end = async || list_ending_flags(&member).await.is_empty().then_some(()).ok_or("ending".to_owned());
        harness.cluster.wait_until(TIMEOUT, check_end).await.unwrap();
        let key = DocumentKey::new("", "000");
        let result = call_node(&member, async |node| node.get_document(NAME, key, TIMEOUT).await).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::NotFound);
        drop_collection(&member, NAME).await;
    });
}
