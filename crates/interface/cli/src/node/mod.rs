//! `raftsearch node`.

mod admin_keys;
mod arguments;
mod file_limit;
pub mod logging;
mod permissions;
mod settings_file;

use std::num::NonZero;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use raftsearch_credentials::Credentials;
use raftsearch_node::{BlockCache, Node, StopReason};
use raftsearch_runtime::system::{
    LogOutput, MIN_RETAINING_LIMIT_BYTES, MemoryPlan, create_limited_runtime, set_core_count,
};
use raftsearch_server::{AdminKeys, MetricsRecorder};

pub use self::arguments::{Arguments, parse_dial_address};
use self::file_limit::FileUsage;
pub use self::settings_file::apply_settings_file;
use crate::signals::{StopSignals, ignore_hangups};

/// How long the transfer of leaderships may delay the exit. Every acknowledged write is already on disk.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn run(arguments: Arguments) -> Result<()> {
    logging::install_panic_hook();
    let credentials = arguments.credentials.as_ref().map(Credentials::new);
    let admin_keys = AdminKeys::default();
    let mut server_config = arguments.create_server_config(credentials.as_ref(), &admin_keys)?;
    let node_config = arguments.create_node_config()?;
    let core_count = arguments.cores.map(usize::from);
    let MemoryPlan { limit_bytes, lowered_core_count } = MemoryPlan::create(arguments.memory_limit, core_count)?;
    if let Some(core_count) = lowered_core_count.or(core_count.and_then(NonZero::new)) {
        set_core_count(core_count, arguments.cores.is_none());
    }
    if limit_bytes < MIN_RETAINING_LIMIT_BYTES {
        raftsearch_node::use_small_caches();
    }
    let mut runtime = create_limited_runtime(Some(limit_bytes));
    if let Some(credentials) = &credentials {
        let secrets = [credentials.load_next_admin_key()?, Some(credentials.load_admin_key()?)];
        admin_keys.replace_secrets(secrets.iter().flatten());
        tokio::spawn(admin_keys::reload_admin_keys(runtime.clone(), credentials.clone(), admin_keys, secrets));
        runtime.network = Arc::new(credentials.load_peer_network()?);
    }

    logging::initialize_logging(arguments.log_format);
    if arguments.memory_limit.is_some_and(|requested_bytes| requested_bytes > limit_bytes) {
        tracing::warn!(
            "the memory of the machine, the cgroup or the data segment (`ulimit -d`) lowers --memory-limit to {} MiB",
            limit_bytes >> 20
        );
    }
    if let Some(core_count) = lowered_core_count {
        tracing::warn!("the memory limit of {} MiB lowers --cores to {core_count}", limit_bytes >> 20);
    }
    let file_limit = raftsearch_launcher::raise_file_limit()
        .inspect_err(|error| tracing::warn!(%error, "cannot raise the limit of open files"))
        .map_or(usize::MAX, |limit| limit as usize);
    let file_usage = FileUsage::measure(&node_config.data_directory, file_limit);
    server_config.fit_file_limit(file_limit, file_usage.count_spare_descriptors());
    #[cfg(target_os = "linux")]
    if let Err(error) = raftsearch_runtime::system::start_memory_holder() {
        tracing::warn!(%error, "cannot start the memory holder, so peers may notice a crash of this node late");
    }
    // With huge pages, all 30 MB of the program's code are resident.
    #[cfg(target_os = "linux")]
    if limit_bytes >= MIN_RETAINING_LIMIT_BYTES
        && let Err(error) = raftsearch_runtime::system::map_code_with_huge_pages()
    {
        tracing::debug!(%error, "cannot map the program's code with huge pages");
    }
    let recorder = MetricsRecorder::install(runtime.clone())?;
    if let Some(credentials) = &credentials {
        for (file, expiry) in credentials.list_expiry_times()? {
            metrics::gauge!("raftsearch_certificate_expiry_timestamp_seconds", "file" => file).set(expiry as f64);
        }
    }
    ignore_hangups()?;
    let mut signals = StopSignals::install()?;
    let (id, http_address) = (node_config.id, arguments.http_addr);
    let describe_listen_error = || format!("cannot listen on --http-addr {http_address}");
    let socket = raftsearch_runtime::system::bind_socket(http_address).with_context(describe_listen_error)?;
    permissions::restrict_access(&node_config.data_directory);
    let cache = node_config.tuning.index.block_cache.clone();
    tokio::spawn(limit_block_cache(cache, arguments.max_cache_mib, runtime.memory.get_limit_bytes()));
    let node = Node::start(runtime, node_config).await?;
    // An earlier connection would wait for the disk, whatever its deadline.
    let listener = raftsearch_runtime::system::start_listening(socket).with_context(describe_listen_error)?;
    tracing::info!(id, %http_address, "the node has started");

    let stop = async {
        tokio::select! {
            () = signals.wait() => None,
            reason = node.wait_until_stopped() => Some(reason),
            message = file_usage.wait_for_failed_start(&node) => Some(StopReason::Failed(message)),
        }
    };
    let reason = raftsearch_server::serve(listener, server_config, node.clone(), recorder, stop).await;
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

/// A lack of memory shrinks the cache no further than to this, or to a sixteenth of a smaller limit.
const MIN_CACHE_BYTES: u64 = 64 << 20;

/// Keeps `cache` within `max_mib`, and shrinks it when the machine's memory or the process's `limit_bytes` is nearly used.
async fn limit_block_cache(cache: BlockCache, max_mib: Option<u32>, limit_bytes: u64) {
    let max_bytes = max_mib.map_or(u64::MAX, |mib| u64::from(mib) << 20);
    loop {
        let statistics = cache.get_statistics();
        let used_bytes = statistics.used_bytes + statistics.spare_bytes;
        let spare_bytes = raftsearch_runtime::system::read_spare_memory(used_bytes, limit_bytes);
        // Without any cache, a merge would evict what it has read ahead, and read each block many times.
        cache.set_max_capacity(spare_bytes.max((limit_bytes / 16).min(MIN_CACHE_BYTES)).min(max_bytes));
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// Replaces the process with a new one that has the same id and arguments. Returns only if that fails.
fn restart_process() -> anyhow::Error {
    tracing::warn!("restarting, because a peer has proved that the data directory was rolled back");
    LogOutput::drain_queue();
    let error = match std::env::current_exe() {
        Ok(binary) => Command::new(binary).args(std::env::args_os().skip(1)).exec(),
        Err(error) => error,
    };
    anyhow::Error::new(error).context("cannot restart the node; start it again with the same arguments")
}
