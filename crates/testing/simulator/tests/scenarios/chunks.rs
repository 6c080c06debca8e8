//! Documents with chunks across a rise of the cluster version.

use std::time::Duration;

use raftsearch_model::{
    Change, Chunk, Content, FormatVersion, HiddenFields, IncludedChunks, Operation, SearchRequest, Syntax, Token,
    WriteOptions,
};
use raftsearch_node::{Node, Tuning};
use raftsearch_simulator::Cluster;

use crate::bulk::{COLLECTION, create_collection};
use crate::harness::*;

const TIMEOUT: Duration = Duration::from_secs(40);
/// More entries than an upgrade adds to the log of a shard.
const WRITE_COUNT: u64 = 20;

#[test]
fn a_search_that_began_before_the_upgrade_ranks_the_visible_chunks() {
    let create_cluster = |simulation| {
        Cluster::with_held_version(simulation, 3, 0, Tuning::create_for_simulation(), Some(FormatVersion::V5))
    };
    run_scenario_on(0..1, create_cluster, (1, 3), async |harness| {
        let [writer, reader] = create_collection(harness).await;
        let put_chunks = async |chunks| {
            let put = Operation { change: Change::Put(Content { chunks, ..Content::default() }), ..create_delete(0) };
            let write = async |node: Node| node.write(COLLECTION, put, WriteOptions::default()).await;
            writer.call(TIMEOUT, write).await.unwrap().unwrap().token
        };
        let token = put_chunks(Vec::new()).await;
        let search = async |request| {
            let request = SearchRequest {
                // The search waits for a later write.
                tokens: vec![Token { index: token.index + WRITE_COUNT, ..token }],
                timeout: TIMEOUT,
                ..request
            };
            let response = reader.call(TIMEOUT, async |node: Node| node.search(COLLECTION, request).await).await;
            response.unwrap().unwrap().hits.pop().expect("the document is a hit")
        };
        let upgrade_and_write = async {
            harness.sleep_millis(10).await;
            harness.cluster.wait_until_upgraded().await.unwrap();
            let chunks = vec![
                Chunk::new("public", None, Some(vec![0.0, 1.0].into())),
                Chunk {
                    field: "note".into(),
                    ..Chunk::new("private", Some("refund".into()), Some(vec![1.0, 0.0].into()))
                },
            ];
            for _ in 0..WRITE_COUNT {
                put_chunks(chunks.clone()).await;
            }
        };
        let by_vector = SearchRequest { vector: Some(vec![1.0, 0.0].into()), ..SearchRequest::default() };
        let mut by_presence = SearchRequest { text: Some("note:*".into()), ..SearchRequest::default() };
        by_presence.text_options.syntax = Syntax::Query;
        let (_, hit, limited_hit, keyword_hit, ()) = futures::join!(
            search(by_presence),
            search(by_vector.clone()),
            search(SearchRequest { hidden_fields: HiddenFields(vec!["text.note".into()]), ..by_vector }),
            search(SearchRequest {
                text: Some("refund".into()),
                include_chunks: IncludedChunks::Best(1),
                ..SearchRequest::default()
            }),
            upgrade_and_write,
        );
        assert_eq!((hit.score, limited_hit.score), (1.0, 0.0));
        assert_eq!(keyword_hit.document.content.chunks[0].id, "private");
    });
}
