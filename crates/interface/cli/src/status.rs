//! `raftsearch status`.

use anyhow::Result;
use raftsearch_client::Client;
use raftsearch_model::{ErrorCode, NodeStatus, ReplicaState, ShardStatus};
use serde_json::json;

use crate::connection::{ConnectionArguments, INTERACTIVE_RETRY_TIMEOUT};
use crate::output::{format_table, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print JSON, with the state of every replica, instead of tables.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

struct CollectionStatus {
    name: String,
    /// `None` if a shard is unreachable.
    document_count: Option<u64>,
    shards: Vec<ShardStatus>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.create_client(INTERACTIVE_RETRY_TIMEOUT)?;
    let nodes = client.get_nodes().await?;
    let mut collections = Vec::new();
    for name in client.list_collections().await? {
        collections.push(fetch_collection(&client, name).await?);
    }
    let restores = match client.list_restores().await {
        // Cluster version 3 has no restore jobs.
        Err(error) if matches!(error.get_code(), Some(ErrorCode::NotFound | ErrorCode::InvalidRequest)) => Vec::new(),
        result => result?,
    };
    if arguments.json {
        let collections = collections.iter().map(|CollectionStatus { name, document_count, shards }| {
            json!({"name": name, "document_count": document_count, "shards": shards})
        });
        let status = json!({"nodes": nodes, "collections": collections.collect::<Vec<_>>(), "restores": restores});
        return Ok(print_line(status)?);
    }
    print_line(format_nodes(&nodes, &collections))?;
    print_line(format_args!("\n{}", format_collections(&collections)))?;
    Ok(restores.iter().try_for_each(|job| print_line(format_args!("\nNote: {}.", job.describe())))?)
}

async fn fetch_collection(client: &Client, name: String) -> Result<CollectionStatus> {
    let (info, shards) = tokio::join!(client.get_collection(&name), client.get_shards(&name, false));
    Ok(CollectionStatus { document_count: info.ok().map(|info| info.document_count), shards: shards?, name })
}

fn format_nodes(nodes: &[NodeStatus], collections: &[CollectionStatus]) -> String {
    let shards = collections.iter().flat_map(|collection| &collection.shards);
    let rows = nodes.iter().map(|node| {
        let replicas = shards.clone().flat_map(|shard| &shard.replicas);
        [
            node.id.to_string(),
            node.zone.clone().unwrap_or_else(|| "-".to_owned()),
            format!("{:?}", node.state).to_lowercase(),
            replicas.filter(|replica| replica.node == node.id).count().to_string(),
            shards.clone().filter(|shard| shard.leader == Some(node.id)).count().to_string(),
        ]
    });
    format_table(["NODE", "ZONE", "STATE", "REPLICAS", "LEADERS"], rows)
}

fn format_collections(collections: &[CollectionStatus]) -> String {
    let rows = collections.iter().map(|CollectionStatus { name, document_count, shards }| {
        let count_replicas = |state| {
            shards.iter().flat_map(|shard| &shard.replicas).filter(|replica| replica.state == state).count().to_string()
        };
        [
            name.clone(),
            document_count.map_or_else(|| "unknown".to_owned(), |count| count.to_string()),
            shards.len().to_string(),
            shards.iter().filter(|shard| shard.leader.is_none()).count().to_string(),
            count_replicas(ReplicaState::Ready),
            count_replicas(ReplicaState::Recovering),
            count_replicas(ReplicaState::Down),
        ]
    });
    format_table(["COLLECTION", "DOCUMENTS", "SHARDS", "LEADERLESS", "READY REPLICAS", "RECOVERING", "DOWN"], rows)
}
