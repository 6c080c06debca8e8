//! The options of commands that talk to a running cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use raftsearch_client::{Client, ClientError, ClientOptions};
use raftsearch_model::Token;

/// How long an interactive command retries before it reports an error.
pub const INTERACTIVE_RETRY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// The URLs of one or more nodes, separated by commas.
    #[arg(
        long = "url",
        env = "RAFTSEARCH_URL",
        value_name = "URL",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7701"
    )]
    urls: Vec<String>,
    /// A file that holds the API key [default: the key in RAFTSEARCH_API_KEY].
    #[arg(long, env = "RAFTSEARCH_API_KEY_FILE", value_name = "FILE")]
    api_key_file: Option<PathBuf>,
    /// The certificate of the authority that signed the nodes' certificates [default: the system's authorities].
    #[arg(long, env = "RAFTSEARCH_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Retries `request` for `retry_timeout`, unless no node accepts a connection, which suggests a wrong URL.
    pub async fn send_first_request<T>(
        &self,
        retry_timeout: Duration,
        request: impl AsyncFn(&Client) -> raftsearch_client::Result<T>,
    ) -> Result<T> {
        let client = self.create_client(Duration::ZERO)?;
        let mut result = request(&client).await;
        // The error is that of the last node, and another may have accepted its connection.
        for node in client.split_by_node().filter(|_| self.urls.len() > 1) {
            if matches!(result, Err(ClientError::Connection { .. })) {
                result = request(&node).await;
            }
        }
        match result {
            Err(error) if error.is_transient() && !matches!(error, ClientError::Connection { .. }) => {
                Ok(request(&self.create_client(retry_timeout)?).await?)
            }
            result => Ok(result?),
        }
    }

    pub fn create_client(&self, retry_timeout: Duration) -> Result<Client> {
        create_client(
            &self.urls,
            self.api_key_file.as_deref(),
            "RAFTSEARCH_API_KEY",
            self.ca_file.clone(),
            retry_timeout,
        )
    }
}

/// Creates a client with the key in `key_file`, or else in the environment's `key_variable`.
pub fn create_client(
    urls: &[String],
    key_file: Option<&Path>,
    key_variable: &str,
    ca_file: Option<PathBuf>,
    retry_timeout: Duration,
) -> Result<Client> {
    let api_key = match key_file {
        Some(path) => Some(std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?),
        None => std::env::var(key_variable).ok(),
    };
    Ok(Client::with_options(urls, ClientOptions { retry_timeout, api_key, ca_file, ..ClientOptions::default() })?)
}

/// Returns the collection of the alias `name`, or `name` if it is none or the API key may not list aliases.
pub async fn resolve_alias(client: &Client, name: &str) -> raftsearch_client::Result<String> {
    match client.list_aliases().await {
        Err(error) if error.is_transient() => Err(error),
        aliases => Ok(aliases.unwrap_or_default().remove(name).unwrap_or_else(|| name.to_owned())),
    }
}

/// Returns a token that identifies the collection of `name`, or `None` if the node refuses the request.
pub async fn fetch_initial_token(client: &Client, name: &str) -> raftsearch_client::Result<Option<Token>> {
    match client.open_collection(name).fetch_initial_tokens().await {
        Err(error) if error.is_transient() => Err(error),
        tokens => Ok(tokens.unwrap_or_default().pop()),
    }
}
