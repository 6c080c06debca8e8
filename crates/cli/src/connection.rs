//! The options of commands that talk to a running cluster.

use std::time::Duration;

use anyhow::Result;
use raftsearch_client::{Client, ClientOptions};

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
}

impl ConnectionArguments {
    pub fn create_client(&self, retry_timeout: Duration) -> Result<Client> {
        Ok(Client::with_options(&self.urls, ClientOptions { retry_timeout, ..ClientOptions::default() })?)
    }
}
