//! The data directory.
//!
//! ```text
//! lock                      held by the running process
//! identity-a, identity-b    the disk id, its boots, the bootstrap record and the peers' watermarks
//! adopted-address           the address of an adoption, until the metadata has it
//! data/                     everything that belongs to the disk id
//! data/wal/                 the write-ahead log
//! data/reserve              space for the recovery from a full disk, which nothing reads
//! quarantine-<disk id>/     the `data` of a rejected disk, which nothing reads
//! ```
//!
//! Every function here blocks.

use std::any::Any;
use std::io;
use std::path::{Path, PathBuf};

use raftsearch_runtime::Runtime;
use raftsearch_wal::{Record, Wal, WalError};

use crate::identity::{Identity, generate_id};
use crate::identity_file::IdentityFiles;
use crate::space::RESERVE_FILE_NAME;
use crate::{IdentityConfig, IdentityError, RESERVED_RECORD_KIND, adoption, log};

/// The subdirectory with the log and the replicas' files.
pub const DATA_NAME: &str = "data";
const QUARANTINE_PREFIX: &str = "quarantine-";
/// A log segment takes at most the disk's capacity divided by this, because space is freed by whole segments.
const SEGMENT_DIVISOR: u64 = 256;
/// The space that a start may need for the identity files and for directories.
const START_BYTES: u64 = 32 << 10;

/// Keeps other processes out of the data directory until it is dropped.
pub(crate) type DirectoryLock = Box<dyn Any + Send + Sync>;

/// A data directory whose new boot is durable.
pub(crate) struct OpenDirectory {
    pub files: IdentityFiles,
    pub identity: Identity,
    pub data_path: PathBuf,
    pub wal: Wal,
    pub is_adopted: bool,
}

/// Creates `directory` durably if it is missing, and locks it.
pub(crate) fn lock_directory(runtime: &Runtime, directory: &Path) -> Result<DirectoryLock, IdentityError> {
    let disk = &runtime.disk;
    disk.create_directory(directory)?;
    // An earlier process may have created the ancestors and been killed before it synced them. One that is read-only,
    // unreadable or of a file system without syncs has no entry that this program made. After any other error, a power
    // loss could take the whole directory.
    for parent in directory.ancestors().skip(1) {
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
        match disk.sync_directory(parent) {
            Err(error)
                if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput | Unsupported) =>
            {
                tracing::debug!(parent = %parent.display(), %error, "cannot sync an ancestor of the data directory");
            }
            result => result?,
        }
    }
    disk.lock_file(&directory.join("lock")).map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => IdentityError::Locked(directory.to_owned()),
        _ => error.into(),
    })
}

/// Begins a boot on the locked directory, under a new disk id if the old one is rejected or damaged.
pub(crate) fn open_directory(runtime: &Runtime, config: &IdentityConfig) -> Result<OpenDirectory, IdentityError> {
    let space = runtime.disk.get_space(&config.data_directory)?;
    if space.available_bytes < START_BYTES {
        // The rest of the reserve stays out of reach of the program that has filled the disk.
        let reserve = runtime.disk.open_file(&config.data_directory.join(DATA_NAME).join(RESERVE_FILE_NAME));
        reserve.and_then(|file| file.set_length(file.get_length()?.saturating_sub(START_BYTES))).ok();
    }
    let mut wal_config = config.wal.clone();
    let max_segment_bytes = space.total_bytes / SEGMENT_DIVISOR;
    wal_config.segment_bytes = max_segment_bytes.min(wal_config.segment_bytes.into()) as u32;
    let (mut files, stored) = IdentityFiles::open(runtime, &config.data_directory)?;
    let mut identity = match stored {
        Some(identity) if identity.node_id != config.node_id => {
            return Err(IdentityError::WrongNode { stored: identity.node_id, configured: config.node_id });
        }
        Some(identity) => identity,
        // Some network file systems report a size of 0.
        None if (1..config.min_volume_bytes).contains(&space.total_bytes)
            && !has_data(runtime, &config.data_directory)? =>
        {
            let (directory, min_bytes) = (config.data_directory.clone(), config.min_volume_bytes);
            return Err(IdentityError::VolumeTooSmall { directory, total_bytes: space.total_bytes, min_bytes });
        }
        None => create_identity(runtime, config, &mut files)?,
    };
    let data_path = config.data_directory.join(DATA_NAME);
    let mut is_first_replay = true;
    let (wal, mut identity) = loop {
        if identity.is_rejected {
            quarantine_data(runtime, &config.data_directory, &identity)?;
            identity.replace_disk(runtime);
            files.save(&identity)?;
        }
        let wal_path = data_path.join("wal");
        runtime.disk.create_directory(&wal_path)?;
        runtime.disk.sync_directory(&data_path)?;
        runtime.disk.sync_directory(&config.data_directory)?;
        let (mut replayed_identity, mut replay_result) = (identity.clone(), Ok(()));
        let visit = |record: Record| {
            if record.kind == RESERVED_RECORD_KIND && replay_result.is_ok() {
                replay_result = log::replay_watermarks(&mut replayed_identity, &record.payload);
            }
        };
        let damage = match Wal::open(runtime, &wal_path, wal_config.clone(), visit) {
            Ok(wal) => match find_missing_records(&wal, &identity) {
                None => break replay_result.map(|()| (wal, replayed_identity))?,
                Some(damage) => damage,
            },
            // A transient failure of the whole disk either still lasts, or has ended before the second replay.
            Err(WalError::Corruption { .. }) if is_first_replay => {
                is_first_replay = false;
                files.check_readability()?;
                continue;
            }
            Err(error @ WalError::Corruption { .. }) => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        if identity.addresses.is_empty() {
            return Err(IdentityError::Unrepairable(damage));
        }
        tracing::error!(damage, "the write-ahead log is damaged; the node will be rebuilt from its peers");
        identity.is_rejected = true;
        files.save(&identity)?;
    };
    if identity.history.current.boot_number == 0 {
        identity.file_identity = files.file_identity;
    }
    identity.history.begin_boot(generate_id(runtime), wal.get_synced_sequence());
    files.save(&identity)?;
    let is_adopted = adoption::is_adopted(runtime, &config.data_directory, config.get_advertise_address())?;
    Ok(OpenDirectory { files, identity, data_path, wal, is_adopted })
}

/// The identity is durable before `data` is created, so `data` without an identity is damage.
fn create_identity(
    runtime: &Runtime,
    config: &IdentityConfig,
    files: &mut IdentityFiles,
) -> Result<Identity, IdentityError> {
    let mut identity = Identity::new(runtime, config.node_id, files.file_identity);
    if has_data(runtime, &config.data_directory)? {
        let damage = "both identity files are missing or corrupt";
        if config.is_standalone() {
            return Err(IdentityError::Unrepairable(damage.to_owned()));
        }
        tracing::error!("{damage}; the node will be rebuilt from its peers");
        (identity.is_rejected, identity.may_found) = (true, false);
    }
    files.save(&identity)?;
    Ok(identity)
}

/// Compares the ends of the log with what the identity recorded of them.
fn find_missing_records(wal: &Wal, identity: &Identity) -> Option<String> {
    let first = wal.list_segments().first().map_or(1, |segment| segment.first_sequence);
    let last = wal.get_synced_sequence();
    let (expected_first, expected_last) = (identity.released_below, identity.history.current.sequence);
    (first > expected_first || last < expected_last).then(|| {
        format!("the log holds records {first} to {last}, but must hold records {expected_first} to {expected_last}")
    })
}

pub(crate) fn has_data(runtime: &Runtime, directory: &Path) -> io::Result<bool> {
    Ok(runtime.disk.list_directory(directory)?.iter().any(|name| name == DATA_NAME))
}

/// Returns the paths of the quarantined directories in `directory`.
pub(crate) fn list_quarantines(runtime: &Runtime, directory: &Path) -> io::Result<Vec<PathBuf>> {
    let names = runtime.disk.list_directory(directory)?.into_iter();
    Ok(names.filter(|name| name.starts_with(QUARANTINE_PREFIX)).map(|name| directory.join(name)).collect())
}

/// Returns the end of the name of a quarantine that is known to hold data of the cluster of `bootstrap record`.
pub(crate) fn format_cluster_suffix(bootstrap_record: &crate::BootstrapRecord) -> String {
    format!("-cluster-{:016x}", bootstrap_record.cluster_id)
}

fn quarantine_data(runtime: &Runtime, directory: &Path, identity: &Identity) -> io::Result<()> {
    if has_data(runtime, directory)? {
        runtime.disk.remove_file(&directory.join(DATA_NAME).join(RESERVE_FILE_NAME)).ok();
        // An old copy that is restored over the directory can bring a disk id back, so the name has a random part.
        let name =
            format!("{QUARANTINE_PREFIX}{:016x}-{:04x}", identity.history.current.disk_id, generate_id(runtime) as u16);
        let suffix = identity.bootstrap_record.as_ref().map(format_cluster_suffix).unwrap_or_default();
        let target = directory.join(name + &suffix);
        runtime.disk.rename(&directory.join(DATA_NAME), &target)?;
        tracing::warn!(path = %target.display(), "quarantined the old data; delete it once the cluster is healthy");
        metrics::counter!("raftsearch_recovery_quarantined_disks_total").increment(1);
    }
    runtime.disk.sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::{DiskOperation, Simulation};

    use super::*;

    #[test]
    fn failed_sync_of_an_ancestor_stops_the_start() {
        let host = Simulation::new(1).add_host("node1");
        let runtime = host.start();
        host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
        assert!(lock_directory(&runtime, Path::new("/node")).is_err());
        host.get_disk().set_failing_operation(None);
        assert!(lock_directory(&runtime, Path::new("/node")).is_ok());
    }
}
