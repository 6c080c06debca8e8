//! A state machine that keeps every command, in immutable files of [`COMMANDS_PER_FILE`] commands.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_multiraft::{Checkpoint, EntryClass, GroupId, Pressure, Reader, StateMachine, StateMachineFactory};
use raftsearch_runtime::{BoxFuture, Pool, Runtime};
use xxhash_rust::xxh3::xxh3_64;

const COMMANDS_PER_FILE: usize = 32;
const NAME_LENGTH: usize = 16;
/// A command with this prefix is accepted on full disks.
pub const DELETION_PREFIX: &[u8] = b"deletion";
pub const DROP_COMMAND: &[u8] = b"deletion of the group";

/// Log indexes with their commands.
pub type Commands = Vec<(u64, Bytes)>;

#[derive(Default)]
pub struct ListReader {
    pub published: Mutex<Commands>,
    pub pressure: Mutex<Pressure>,
}

pub struct ListFactory {
    pub runtime: Runtime,
}

struct ListMachine {
    runtime: Runtime,
    directory: PathBuf,
    unpublished: Commands,
    reader: Arc<ListReader>,
}

fn compute_file_name(content: &[u8]) -> String {
    format!("{:016x}", xxh3_64(content))
}

fn read_verified_file(runtime: &Runtime, path: &Path) -> anyhow::Result<Vec<u8>> {
    let file = runtime.disk.open_file(path)?;
    let mut content = vec![0; file.get_length()? as usize];
    file.read_exact_at(&mut content, 0)?;
    let name = path.file_name().unwrap().to_str().unwrap();
    ensure!(name[..NAME_LENGTH] == compute_file_name(&content), "{path:?} is damaged");
    Ok(content)
}

impl StateMachineFactory for ListFactory {
    fn open(
        &self,
        _group: GroupId,
        _descriptor: &Bytes,
        directory: &Path,
        checkpoint: Option<&Checkpoint>,
    ) -> anyhow::Result<Box<dyn StateMachine>> {
        let mut unpublished = Commands::new();
        for name in checkpoint.iter().flat_map(|checkpoint| &checkpoint.files) {
            unpublished
                .extend(postcard::from_bytes::<Commands>(&read_verified_file(&self.runtime, &directory.join(name))?)?);
        }
        let (runtime, directory) = (self.runtime.clone(), directory.to_owned());
        Ok(Box::new(ListMachine { runtime, directory, unpublished, reader: Arc::default() }))
    }

    fn classify_entry(&self, data: &[u8]) -> EntryClass {
        if data.starts_with(DELETION_PREFIX) { EntryClass::Maintenance } else { EntryClass::Write }
    }

    fn is_drop_entry(&self, data: &[u8]) -> bool {
        data == DROP_COMMAND
    }

    fn verify_file(&self, _group: GroupId, path: &Path) -> anyhow::Result<()> {
        read_verified_file(&self.runtime, path).map(drop)
    }
}

impl StateMachine for ListMachine {
    fn apply(&mut self, index: u64, data: &Bytes) -> anyhow::Result<Bytes> {
        self.unpublished.push((index, data.clone()));
        Ok(data.clone())
    }

    fn publish(&mut self, _applied_index: u64) {
        self.reader.published.lock().append(&mut self.unpublished);
    }

    fn begin_checkpoint(&mut self) -> BoxFuture<'static, anyhow::Result<Checkpoint>> {
        let commands = self.reader.published.lock().clone();
        let (disk, directory) = (self.runtime.disk.clone(), self.directory.clone());
        Box::pin(self.runtime.run_blocking(Pool::Disk, move || {
            let existing = disk.list_directory(&directory)?;
            let mut files = Vec::new();
            for chunk in commands.chunks(COMMANDS_PER_FILE) {
                let content = postcard::to_stdvec(chunk)?;
                let name = compute_file_name(&content);
                if !existing.contains(&name) {
                    let temporary_path = directory.join("temporary");
                    let file = disk.create_file(&temporary_path)?;
                    file.write_all_at(&content, 0)?;
                    file.sync()?;
                    disk.rename(&temporary_path, &directory.join(&name))?;
                }
                files.push(name);
            }
            disk.sync_directory(&directory)?;
            Ok(Checkpoint { data: Bytes::new(), files })
        }))
    }

    fn remove_unused_files(&mut self, retained_files: &[String]) -> anyhow::Result<()> {
        for name in self.runtime.disk.list_directory(&self.directory)? {
            if !retained_files.contains(&name) {
                self.runtime.disk.remove_file(&self.directory.join(name))?;
            }
        }
        Ok(())
    }

    fn get_pressure(&self) -> Pressure {
        *self.reader.pressure.lock()
    }

    fn get_reader(&self) -> Reader {
        self.reader.clone()
    }
}
