//! `raftsearch node`.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use raftsearch_credentials::Credentials;
use raftsearch_model::NodeId;
use raftsearch_node::{Node, NodeConfig, StopReason, Tuning};
use raftsearch_runtime::system::create_runtime;
use raftsearch_server::MetricsRecorder;
use tracing_subscriber::EnvFilter;

use crate::signals::StopSignals;

/// How long the transfer of leaderships may delay the exit. Every acknowledged write is already on disk.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// This node's id, unique in its cluster.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    id: NodeId,
    /// The directory for this node's data. It is created if it is missing.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The address on which the node listens for clients.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7701", value_parser = resolve_address)]
    http_addr: SocketAddr,
    /// The address on which the node listens for its peers.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7801", value_parser = resolve_address)]
    peer_addr: SocketAddr,
    /// The founding nodes and the addresses that peers dial, separated by commas. It is the same on every founder.
    #[arg(long, value_name = "ID=HOST:PORT", value_delimiter = ',', value_parser = parse_member)]
    #[arg(required_unless_present = "join", conflicts_with = "join")]
    initial_cluster: Vec<(NodeId, String)>,
    /// The peer addresses of members of a running cluster that this node joins, separated by commas.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_dial_address)]
    join: Vec<String>,
    /// With --join, the address that peers dial [default: --peer-addr].
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_dial_address)]
    advertise_addr: Option<String>,
    /// The failure domain of this node. Each zone gets a full copy of each collection.
    #[arg(long)]
    zone: Option<String>,
    /// How long another node must be down before its replicas are rebuilt elsewhere.
    #[arg(long, value_name = "SECONDS", default_value_t = Tuning::default().replacement_delay.as_secs() as u32)]
    replacement_delay: u32,
    /// The `node` directory that `raftsearch create-credentials` wrote. Peers then use mutual TLS.
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Listen on addresses other than loopback without credentials. Anyone who reaches them controls the data.
    #[arg(long)]
    insecure: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    check_exposure(&arguments)?;
    let http_address = arguments.http_addr;
    let credentials = arguments.credentials.as_ref().map(Credentials::new);
    let mut runtime = create_runtime();
    if let Some(credentials) = &credentials {
        runtime.network = Arc::new(credentials.load_peer_network()?);
    }
    let config = create_config(arguments)?;
    let id = config.id;

    initialize_logging();
    if let Err(error) = raftsearch_launcher::raise_file_limit() {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
    let recorder = MetricsRecorder::install()?;
    let mut signals = StopSignals::install()?;
    let listener = raftsearch_server::bind_listener(http_address)
        .with_context(|| format!("cannot listen on --http-addr {http_address}"))?;
    let node = Node::start(runtime, config).await?;
    tracing::info!(id, %http_address, "the node has started");

    let stop = async {
        tokio::select! {
            () = signals.wait() => None,
            reason = node.wait_until_stopped() => Some(reason),
        }
    };
    let reason = raftsearch_server::serve(listener, node.clone(), recorder, stop).await;
    if tokio::time::timeout(SHUTDOWN_TIMEOUT, node.shutdown()).await.is_err() {
        tracing::warn!("the shutdown has not finished after {SHUTDOWN_TIMEOUT:?}; exiting without it");
    }
    match reason {
        None => tracing::info!("the node has stopped after a signal"),
        Some(StopReason::Removed) => tracing::info!("the node has left the cluster"),
        Some(StopReason::DiskRejected) => return Err(restart_process()),
        Some(StopReason::Failed(message)) => bail!(message),
    }
    Ok(())
}

/// Replaces the process with a new one that has the same id and arguments. Returns only if that fails.
fn restart_process() -> anyhow::Error {
    tracing::warn!("restarting, because a peer has proved that the data directory was rolled back");
    let error = match std::env::current_exe() {
        Ok(binary) => Command::new(binary).args(std::env::args_os().skip(1)).exec(),
        Err(error) => error,
    };
    anyhow::Error::new(error).context("cannot restart the node; start it again with the same arguments")
}

/// Refuses to be reachable from other machines without credentials.
fn check_exposure(arguments: &Arguments) -> Result<()> {
    let peer_address = arguments.credentials.is_none().then_some(("--peer-addr", arguments.peer_addr));
    for (flag, address) in [("--http-addr", arguments.http_addr)].into_iter().chain(peer_address) {
        ensure!(
            address.ip().to_canonical().is_loopback() || arguments.insecure,
            "{flag} is {address}, which is not a loopback address, and the node has no credentials; \
             pass --insecure to let anyone who reaches this address read and change all data"
        );
    }
    Ok(())
}

fn create_config(arguments: Arguments) -> Result<NodeConfig> {
    let Arguments { id, peer_addr, .. } = arguments;
    let mut initial_cluster = BTreeMap::new();
    for (member, address) in arguments.initial_cluster {
        ensure!(initial_cluster.insert(member, address).is_none(), "--initial-cluster names node {member} twice");
    }
    if arguments.join.is_empty() {
        ensure!(initial_cluster.contains_key(&id), "--id is {id}, but --initial-cluster has no node {id}");
    } else {
        ensure!(
            !peer_addr.ip().is_unspecified() || arguments.advertise_addr.is_some(),
            "--peer-addr is {peer_addr}, which peers cannot dial; pass --advertise-addr"
        );
    }
    Ok(NodeConfig {
        id,
        data_directory: arguments.data_dir,
        peer_address: peer_addr.to_string(),
        advertise_address: arguments.advertise_addr,
        initial_cluster,
        join: arguments.join,
        zone: arguments.zone,
        tuning: Tuning {
            replacement_delay: Duration::from_secs(arguments.replacement_delay.into()),
            ..Tuning::default()
        },
    })
}

/// Logs to the standard error, at the levels that `RUST_LOG` gives.
fn initialize_logging() {
    let filter = EnvFilter::builder().with_default_directive(tracing::Level::INFO.into()).from_env_lossy();
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    logger.with_ansi(std::io::stderr().is_terminal()).init();
}

/// Resolves a listening address once, so that the address that is checked is the one that is bound.
fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the host name has no address")
}

/// Checks the form of an address that is resolved on each connection attempt.
fn parse_dial_address(text: &str) -> Result<String> {
    let address = text.trim();
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    ensure!(!host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok(), "expected HOST:PORT");
    Ok(address.to_owned())
}

fn parse_member(text: &str) -> Result<(NodeId, String)> {
    let (id, address) = text.split_once('=').context("expected ID=HOST:PORT")?;
    let id = id.trim().parse().ok().filter(|&id| id > 0).context("the id must be a positive integer")?;
    Ok((id, parse_dial_address(address)?))
}
