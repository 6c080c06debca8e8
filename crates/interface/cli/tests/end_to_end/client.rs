//! The Rust client against a real cluster.

use raftsearch_client::{Client, ClientError, ClientOptions};
use raftsearch_model::*;

use crate::harness::*;

#[tokio::test]
async fn session_writes_reads_and_deletes_while_a_node_dies() {
    let mut cluster = TestCluster::start(3);
    let options = ClientOptions { retry_timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::with_options(cluster.list_urls(), options).unwrap();
    let request = CollectionRequest { shards: Some(3), multi_tenant: true, ..CollectionRequest::new(2) };
    client.create_collection("tickets-1", &request).await.unwrap();
    client.set_alias("tickets", "tickets-1").await.unwrap();
    assert_eq!(client.list_aliases().await.unwrap()["tickets"], "tickets-1");

    let session = client.open_collection("tickets").start_session();
    let content =
        Content { text: Some(Text::Plain("ticket".into())), vector: Some(vec![0.1, 2.0].into()), ..Content::default() };
    let selection = SearchRequest { tenant: "a&b".into(), text: Some("ticket".into()), ..SearchRequest::default() };
    for (count, id) in (1..).zip(["...", "a/b", "c?d", "e f", "é"]) {
        if count == 3 {
            cluster.kill_node(1).unwrap();
        }
        let key = DocumentKey::new("a&b", id);
        assert_eq!(session.put(key.clone(), content.clone()).await.unwrap().effect, WriteEffect::Created);
        assert_eq!(session.get(&key).await.unwrap().unwrap().content, content);
        assert_eq!(session.search(selection.clone()).await.unwrap().hits.len(), count);
    }

    let rule = SynonymRule { terms: vec!["support case".into()], also_finds: vec!["ticket".into()] };
    let synonyms = SynonymSet { rules: vec![rule] };
    session.set_synonyms("a&b", &synonyms).await.unwrap();
    assert_eq!(session.get_synonyms("a&b").await, Ok(synonyms));
    let without_synonyms =
        SearchRequest { text: Some("support case".into()), use_synonyms: false, ..selection.clone() };
    assert_eq!(session.count(without_synonyms).await, Ok(0));

    assert_eq!(session.list_tenants().await.unwrap(), [("a&b".to_owned(), 5)]);
    let documents = session.get_many("a&b", &["absent", "é"]).await.unwrap();
    let first_page =
        session.scroll(SearchRequest { include_vector: true, ..selection.clone() }, 4, None).await.unwrap();
    let last_page = session
        .scroll(SearchRequest { include_vector: true, ..selection.clone() }, 4, first_page.cursor.as_deref())
        .await
        .unwrap();
    assert_eq!((documents, last_page.cursor), (vec![None, last_page.documents.first().cloned()], None));
    assert_eq!(session.count(selection.clone()).await, Ok(5));
    let preview = session.preview_deletion(selection.clone()).await.unwrap();
    assert_eq!(session.count(selection.clone()).await, Ok(preview.matched_count));
    let partial_word = SearchRequest { text: Some("tick".into()), ..selection.clone() };
    let undecided = session.preview_deletion(partial_word.clone()).await.unwrap().undecided.unwrap();
    assert_eq!((undecided.count, undecided.ids.len()), (5, 5));
    assert_eq!(session.delete_by_query(partial_word).await.unwrap().undecided, Some(undecided));
    assert_eq!(session.delete_by_query(selection.clone()).await.unwrap().deleted_count, 5);
    assert_eq!(session.delete_tenant("a&b").await.unwrap().deleted_count, 0);
    client.remove_alias("tickets").await.unwrap();
    assert_eq!(session.count(selection).await.unwrap_err().get_code(), Some(ErrorCode::CollectionNotFound));
}

/// <https://github.com/elastic/elasticsearch/issues/27435>
#[tokio::test]
async fn client_exposes_the_shards_that_a_search_did_not_reach() {
    let mut cluster = TestCluster::start(3);
    let options = ClientOptions { retry_timeout: std::time::Duration::ZERO, ..ClientOptions::default() };
    let client = Client::with_options([cluster.get_url(1)], options).unwrap();
    let request = CollectionRequest { shards: Some(3), replicas: Some(1), ..CollectionRequest::new(2) };
    client.create_collection("tickets", &request).await.unwrap();
    let shards = client.get_shards("tickets", false).await.unwrap();
    let lost_shard = shards.iter().find(|status| status.replicas[0].node == 3).unwrap().shard;
    cluster.kill_node(3).unwrap();

    let collection = client.open_collection("tickets");
    let search = SearchRequest { text: Some("ticket".into()), ..SearchRequest::default() };
    let Err(ClientError::Api(error)) = collection.search(search.clone()).await else { panic!("expected an API error") };
    assert!(error.code == ErrorCode::ShardsUnreachable && error.unreachable_shards.contains(&lost_shard), "{error:?}");
    let partial = collection.search(SearchRequest { allow_partial: true, ..search }).await.unwrap();
    assert!(partial.unreachable_shards.contains(&lost_shard), "{partial:?}");
    let count = collection.count(SearchRequest { allow_partial: true, ..SearchRequest::default() }).await;
    assert!(
        matches!(&count, Err(ClientError::Api(error)) if error.unreachable_shards.contains(&lost_shard)),
        "{count:?}"
    );
}

#[tokio::test]
async fn a_session_survives_a_reindex_and_the_move_of_an_alias_but_not_a_drop() {
    let cluster = TestCluster::get_shared();
    let options = ClientOptions { retry_timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::with_options(cluster.list_urls(), options).unwrap();
    let ([old, new, alias], request) = ([(); 3].map(|()| generate_name()), CollectionRequest::new(2));
    for name in [&new, &old] {
        client.create_collection(name, &request).await.unwrap();
        client.set_alias(&alias, name).await.unwrap();
    }
    let [session, direct_session] = [&alias, &old].map(|name| client.open_collection(name).start_session());
    let content = Content { text: Some(Text::Plain("ticket".into())), ..Content::default() };
    let search = SearchRequest { text: Some("ticket".into()), timeout: TIMEOUT, ..SearchRequest::default() };
    let put_and_count = async |id: &str| {
        session.put(DocumentKey::new("", id), content.clone()).await.unwrap();
        session.search(search.clone()).await.unwrap().hits.len()
    };
    assert_eq!(put_and_count("1").await, 1);
    while client
        .begin_reindex(&alias, &ReindexRequest { shards: Some(5), ..Default::default() })
        .await
        .unwrap()
        .is_some()
    {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!((put_and_count("2").await, session.get_tokens().len()), (2, 2));
    direct_session.add_tokens(session.get_tokens());

    client.set_alias(&alias, &new).await.unwrap();
    assert_eq!((put_and_count("3").await, session.get_tokens().len()), (1, 1));
    assert_eq!(session.preview_deletion(search.clone()).await.unwrap().matched_count, 1);
    let update = SettingsUpdate { replicas: Some(2), ..SettingsUpdate::default() };
    assert_eq!(client.update_settings(&alias, &update).await.unwrap().replicas, 2);
    assert_eq!(client.cancel_reindex(&new).await.unwrap_err().get_code(), Some(ErrorCode::NotFound));

    client.drop_collection(&old).await.unwrap();
    client.create_collection(&old, &request).await.unwrap();
    assert_eq!(direct_session.search(search).await.unwrap_err().get_code(), Some(ErrorCode::InvalidToken));
}
