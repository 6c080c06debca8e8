//! `raftsearch import`.

use anyhow::Result;
use raftsearch_client::Client;
use raftsearch_import::{ImportArguments, import_file};
use raftsearch_model::WriteOptions;

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    import: ImportArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { import, connection }: Arguments) -> Result<()> {
    import_file(import, async |name, retry_timeout| {
        let check_collection =
            async |client: &Client| client.open_collection(name).write_bulk(&[], &WriteOptions::default()).await;
        connection.send_first_request(retry_timeout, check_collection).await?;
        Ok(connection.create_client(retry_timeout)?.open_collection(name))
    })
    .await
}
