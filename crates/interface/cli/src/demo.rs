//! `raftsearch demo`.

use anyhow::{Context, Result, ensure};
use raftsearch_client::{Client, Collection};
use raftsearch_launcher::LocalCluster;
use raftsearch_model::{Change, CollectionRequest, Content, Hit, SearchRequest, Token, WriteOptions, json};
use raftsearch_workload::embed_text;

use crate::local_cluster::{create_config, format_nodes};
use crate::output::{format_hits, join_fields, print_line};

/// Fictional tickets of two companies, as the lines of a bulk request without vectors.
const SAMPLE_TICKETS: &[u8] = include_bytes!("../data/tickets.jsonl");
const COLLECTION: &str = "tickets";
const DIMENSIONS: usize = 64;
const TENANT: &str = "acme";
const QUERY: &str = "refund not received for headphones";

pub async fn run() -> Result<()> {
    let directory = tempfile::Builder::new().prefix("raftsearch-demo-").tempdir()?;
    print_line("1. Start three nodes, one process each.\n")?;
    let mut cluster = LocalCluster::start(create_config(directory.path().to_owned(), 3)?)?;
    print_line(format_nodes(&cluster))?;

    let client = Client::new(cluster.list_urls())?;
    let request = CollectionRequest { multi_tenant: true, ..CollectionRequest::new(DIMENSIONS as u32) };
    let settings = client.create_collection(COLLECTION, &request).await?;
    let session = client.open_collection(COLLECTION).start_session();
    let ticket_count = load_tickets(&session).await?;
    print_line(format_args!(
        "\n2. Load {ticket_count} tickets of two companies, with hash embeddings, into {} shards of {} replicas.",
        settings.shards, settings.replicas
    ))?;

    print_line(format_args!("\n3. Search the open tickets of {TENANT} for \"{QUERY}\", by keywords and by vector.\n"))?;
    let hits = search_open_tickets(&session, Vec::new()).await?;
    let key = hits.first().context("the search found no ticket")?.document.key.clone();

    let connect = |node| Client::new([cluster.get_url(node)]).map(|client| client.open_collection(COLLECTION));
    let closure = Content { metadata: json::decode_metadata(r#"{"status": "closed"}"#)?, ..Content::default() };
    let token = connect(1)?.patch(key.clone(), closure).await?.token;
    print_line(format_args!(
        "\n4. Close ticket {} through node 1, and search through node 2 with the write's token {token}.\n",
        key.id
    ))?;
    let hits = search_open_tickets(&connect(2)?, vec![token]).await?;
    ensure!(hits.iter().all(|hit| hit.document.key != key), "the closed ticket {} is still a hit", key.id);

    let shards = client.get_shards(COLLECTION, false).await?;
    let leader = shards[token.shard as usize].leader.unwrap_or(1);
    print_line(format_args!("\n5. Kill node {leader}, the leader of that ticket's shard, and search again.\n"))?;
    cluster.kill_node(leader)?;
    ensure!(search_open_tickets(&session, vec![token]).await? == hits, "the hits changed after the node's failure");
    print_line("\nThe hits and their scores are the same. To keep a cluster running, use `raftsearch local-cluster`.")?;
    cluster.stop_all()
}

/// Embeds and writes the sample tickets, and returns their count.
async fn load_tickets(session: &Collection) -> Result<usize> {
    let mut operations = json::decode_bulk_request(SAMPLE_TICKETS)?.into_iter().collect::<Result<Vec<_>, _>>()?;
    for operation in &mut operations {
        if let Change::Put(content) = &mut operation.change {
            content.vector =
                content.text.as_ref().map(|text| embed_text(&join_fields(text), DIMENSIONS)).map(Into::into);
        }
    }
    let outcomes = session.write_bulk(&operations, &WriteOptions::default()).await?;
    Ok(outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.len())
}

/// Runs the demo's search and prints its hits.
async fn search_open_tickets(collection: &Collection, tokens: Vec<Token>) -> Result<Vec<Hit>> {
    let request = SearchRequest {
        tenant: TENANT.to_owned(),
        text: Some(QUERY.to_owned()),
        vector: Some(embed_text(QUERY, DIMENSIONS).into()),
        filter: Some(json::decode_filter(r#"{"status": "open"}"#)?),
        limit: 5,
        tokens,
        ..SearchRequest::default()
    };
    let hits = collection.search(request).await?.hits;
    print_line(format_hits(&hits))?;
    Ok(hits)
}
