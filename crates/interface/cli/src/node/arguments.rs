//! The options of `raftsearch node`.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use raftsearch_credentials::Credentials;
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_node::{NodeConfig, SlotMode, Tuning};
use raftsearch_server::{AdminKeys, Security, ServerConfig};

const MIN_MEMORY_LIMIT: ByteSize = ByteSize::b(raftsearch_runtime::system::MIN_MEMORY_LIMIT_BYTES);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(mut_args = add_environment_variable)]
pub struct Arguments {
    /// This node's id, unique in its cluster.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    id: NodeId,
    /// The directory for this node's data. It is created if it is missing.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The address on which the node listens for clients.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7701", value_parser = resolve_address)]
    pub http_addr: SocketAddr,
    /// The address on which the node listens for its peers.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7801", value_parser = resolve_address)]
    peer_addr: SocketAddr,
    /// The founding nodes and the addresses that peers dial, separated by commas. It is the same on every founder.
    #[arg(long, value_name = "ID=HOST:PORT", value_delimiter = ',', value_parser = parse_member)]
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
    /// Coordinate each search on the node that receives it, even in a large and busy zone, or while the node is slow.
    #[arg(long)]
    no_time_slots: bool,
    /// Keep the cluster at this version, so that nodes can be rolled back, until `raftsearch upgrade --finish`.
    #[arg(long, value_name = "VERSION", value_parser = parse_version)]
    hold_cluster_version: Option<FormatVersion>,
    /// The `node` directory that `raftsearch create-credentials` wrote. Peers then use mutual TLS, and clients
    /// need HTTPS and an API key.
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Listen on addresses other than loopback without credentials. Anyone who reaches them controls the data.
    #[arg(long)]
    insecure: bool,
    /// With --credentials, also accept API keys without TLS, from a proxy that terminates it.
    #[arg(long)]
    allow_plain_http: bool,
    /// The cores that the node sizes its threads for. By default these are all that it may run on, and it keeps fewer
    /// workers awake while other processes use them too. It uses at most one for each 128 MiB of its memory limit.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub cores: Option<u16>,
    /// The memory that the node may use, such as 8GiB. Set it to the node's share where several nodes run on one machine
    /// [default: the least of the machine's memory, the cgroup's limit and the resource limits].
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_limit)]
    pub memory_limit: Option<u64>,
    /// The most memory for cached blocks of segments [default: what the node's other work leaves of its memory].
    #[arg(long, value_name = "MIB")]
    pub max_cache_mib: Option<u32>,
    /// The client connections that are served at once, at most half of the limit of open files.
    #[arg(long, value_name = "COUNT", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    max_connections: u32,
    /// How long a client may take to send headers, send a body or read a response, plus 1 s for each 64 KiB.
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    client_timeout: u32,
    /// Log searches that take at least this long.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 250)]
    slow_search_ms: u32,
    /// The format of the log on the standard error. RUST_LOG sets its level.
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    /// A TOML file whose keys are these options' names. Flags and the environment override it.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Arguments {
    pub fn create_server_config(
        &self,
        credentials: Option<&Credentials>,
        admin_keys: &AdminKeys,
    ) -> Result<ServerConfig> {
        let security = match credentials {
            Some(credentials) => Security::Credentials {
                tls: Arc::new(credentials.load_http_config()?),
                admin_keys: admin_keys.clone(),
                allows_plain_http: self.allow_plain_http,
            },
            None => self.check_exposure()?,
        };
        Ok(ServerConfig {
            security,
            max_connections: self.max_connections as usize,
            max_excess_connections: 256,
            client_timeout: Duration::from_secs(self.client_timeout.into()),
            slow_search_threshold: Duration::from_millis(self.slow_search_ms.into()),
        })
    }

    /// Refuses to let other machines reach a node without credentials, unless the operator insists.
    fn check_exposure(&self) -> Result<Security> {
        let is_loopback = |address: SocketAddr| address.ip().to_canonical().is_loopback();
        for (flag, address) in [("--http-addr", self.http_addr), ("--peer-addr", self.peer_addr)] {
            ensure!(
                is_loopback(address) || self.insecure,
                "{flag} is {address}, which is not a loopback address; pass --credentials (see `raftsearch \
                 create-credentials`), or --insecure to let anyone who reaches this address read and change all data"
            );
        }
        Ok(if self.insecure { Security::Open } else { Security::Loopback })
    }

    pub fn create_node_config(&self) -> Result<NodeConfig> {
        let Arguments { id, peer_addr, .. } = *self;
        let mut initial_cluster = BTreeMap::new();
        for (member, address) in self.initial_cluster.iter().cloned() {
            ensure!(initial_cluster.insert(member, address).is_none(), "--initial-cluster names node {member} twice");
        }
        ensure!(initial_cluster.is_empty() != self.join.is_empty(), "pass either --initial-cluster or --join");
        if self.join.is_empty() {
            ensure!(initial_cluster.contains_key(&id), "--id is {id}, but --initial-cluster has no node {id}");
        } else {
            ensure!(
                !peer_addr.ip().is_unspecified() || self.advertise_addr.is_some(),
                "--peer-addr is {peer_addr}, which peers cannot dial; pass --advertise-addr"
            );
        }
        Ok(NodeConfig {
            id,
            data_directory: self.data_dir.clone(),
            peer_address: peer_addr.to_string(),
            advertise_address: self.advertise_addr.clone(),
            initial_cluster,
            join: self.join.clone(),
            zone: self.zone.clone(),
            held_version: self.hold_cluster_version,
            tuning: Tuning {
                replacement_delay: Duration::from_secs(self.replacement_delay.into()),
                slot_mode: if self.no_time_slots { SlotMode::Never } else { SlotMode::Automatic },
                ..Tuning::default()
            },
        })
    }
}

/// Lets `RAFTSEARCH_DATA_DIR` stand for `--data-dir`, and so on.
fn add_environment_variable(argument: clap::Arg) -> clap::Arg {
    let name = format!("RAFTSEARCH_{}", argument.get_id().as_str().to_uppercase());
    argument.env(name)
}

/// Resolves a listening address once, so that the address that is checked is the one that is bound.
fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the host name has no address")
}

/// Checks the form of an address that is resolved on each connection attempt.
pub fn parse_dial_address(text: &str) -> Result<String> {
    let address = text.trim();
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    ensure!(!host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok(), "expected HOST:PORT");
    Ok(address.to_owned())
}

fn parse_version(text: &str) -> Result<FormatVersion> {
    let (version, minimum) = (text.parse::<u8>()?.try_into()?, FormatVersion::OLDEST_SERVED);
    ensure!(version >= minimum, "this release serves no client below cluster version {minimum}");
    Ok(version)
}

fn parse_memory_limit(text: &str) -> Result<u64> {
    let limit: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(limit >= MIN_MEMORY_LIMIT, "the limit is {limit}, but a node needs at least {MIN_MEMORY_LIMIT}");
    Ok(limit.as_u64())
}

fn parse_member(text: &str) -> Result<(NodeId, String)> {
    let (id, address) = text.split_once('=').context("expected ID=HOST:PORT")?;
    let id = id.trim().parse().ok().filter(|&id| id > 0).context("the id must be a positive integer")?;
    Ok((id, parse_dial_address(address)?))
}
