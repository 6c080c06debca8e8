//! `raftsearch adopt`.

use std::path::PathBuf;

use anyhow::Result;
use raftsearch_node::adopt_directory;
use raftsearch_runtime::system::create_runtime;

use crate::node::parse_dial_address;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a stopped node, or with --address an empty directory that replaces it.
    #[arg(long, value_name = "DIR", env = "RAFTSEARCH_DATA_DIR")]
    data_dir: PathBuf,
    /// The address that peers dial from now on, as the node's settings spell it [default: unchanged].
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_dial_address)]
    address: Option<String>,
}

pub async fn run(Arguments { data_dir, address }: Arguments) -> Result<()> {
    let node = adopt_directory(&create_runtime(), &data_dir, address.as_deref())?;
    let address = address.as_deref().unwrap_or("its recorded address");
    let node = node.map_or("the node that starts on it".to_owned(), |id| format!("node {id}"));
    Ok(print_line(format_args!(
        "{} is now the data directory of {node} at {address}. Start the node, and never its original again.",
        data_dir.display()
    ))?)
}
