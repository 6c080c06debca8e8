//! The two files that store the [`Identity`].
//!
//! ```text
//! file := magic [8], checksum u32, version u32, generation u64, length u32, postcard value, zeros
//! ```
//!
//! A save overwrites and syncs one file and then the other. A crash therefore leaves one of them intact, damage to one
//! loses nothing, and a full disk does not prevent a save while the value fits in the padding.

use std::io;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use raftsearch_model::FormatVersion;
use raftsearch_runtime::{CacheAdvice, File, FileIdentity, Runtime};

use crate::IdentityError;
use crate::identity::Identity;

const MAGIC: &[u8; 8] = b"RSDISKID";
const FILE_NAMES: [&str; 2] = ["identity-a", "identity-b"];
const HEADER_BYTES: usize = 28;
const PADDING_BYTES: usize = 8 << 10;
const MAX_FILE_BYTES: u64 = 64 << 20;

/// The open identity files.
pub(crate) struct IdentityFiles {
    runtime: Runtime,
    files: [Box<dyn File>; 2],
    /// The file that is written next. The other one is intact.
    next_index: usize,
    generation: u64,
    pub file_identity: FileIdentity,
}

impl IdentityFiles {
    /// Opens or creates the files in `directory`, and returns the newest intact identity.
    pub fn open(runtime: &Runtime, directory: &Path) -> Result<(Self, Option<Identity>), IdentityError> {
        let disk = &runtime.disk;
        let paths = FILE_NAMES.map(|name| directory.join(name));
        let open_file = |path: &PathBuf| match disk.open_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create_file(path),
            result => result,
        };
        let mut files = Self {
            runtime: runtime.clone(),
            files: [open_file(&paths[0])?, open_file(&paths[1])?],
            next_index: 0,
            generation: 0,
            file_identity: disk.get_file_identity(&paths[0])?,
        };
        disk.sync_directory(directory)?;
        let (mut newest, mut unreadable_indexes) = (None, Vec::new());
        for (index, path) in paths.iter().enumerate() {
            let file = &files.files[index];
            let mut content = vec![0; file.get_length()?.min(MAX_FILE_BYTES) as usize];
            if !file.read_unless_damaged(&mut content, 0)? {
                tracing::error!(path = %path.display(), "the disk cannot read a block of an identity file");
                unreadable_indexes.push(index);
                continue;
            }
            let Some((version, generation, value)) = verify_content(&content) else { continue };
            let known_version = u8::try_from(version).ok().and_then(|number| FormatVersion::try_from(number).ok());
            let version =
                known_version.ok_or_else(|| IdentityError::UnsupportedVersion { path: path.clone(), version })?;
            // It may be in the page cache alone, and after a failed sync in pages that count as clean.
            file.write_all_at(&content, 0)?;
            file.sync()?;
            if generation > files.generation {
                newest = Some(Identity::decode(version, value).map_err(io::Error::other)?);
                (files.generation, files.next_index) = (generation, 1 - index);
            }
        }
        match unreadable_indexes[..] {
            // The next save then writes to other blocks.
            [index] => files.files[index].set_length(0)?,
            // Most likely the whole disk is unreachable, and its data intact.
            [_, _] => return Err(io::Error::other("the disk cannot read either identity file").into()),
            _ => {}
        }
        Ok((files, newest))
    }

    /// Fails if the disk can read neither file now.
    pub fn check_readability(&self) -> io::Result<()> {
        let read_first_byte = |file: &dyn File| {
            file.advise_cache(CacheAdvice::Release, 0..MAX_FILE_BYTES);
            file.read_exact_at(&mut [0], 0)
        };
        read_first_byte(&*self.files[0]).or_else(|_| read_first_byte(&*self.files[1]))
    }

    /// Makes `identity` durable. A failed sync aborts the process.
    pub fn save(&mut self, identity: &Identity) -> io::Result<()> {
        self.save_with_callback(identity, || ())
    }

    /// Like [`Self::save`], but calls `on_sync` after each sync.
    pub fn save_with_callback(&mut self, identity: &Identity, on_sync: impl Fn()) -> io::Result<()> {
        self.generation += 1;
        let value = identity.encode().map_err(io::Error::other)?;
        let mut body = Vec::new();
        body.put_u32_le(identity.disk_version as u32);
        body.put_u64_le(self.generation);
        body.put_u32_le(value.len() as u32);
        body.put_slice(&value);
        let mut content = [&MAGIC[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat();
        let unpadded_length = content.len();
        for _ in 0..self.files.len() {
            let file = &self.files[self.next_index];
            let must_grow = file.get_length()? < unpadded_length as u64;
            content.resize(unpadded_length + if must_grow { PADDING_BYTES } else { 0 }, 0);
            file.write_all_at(&content, 0)?;
            file.sync().inspect_err(|error| {
                self.runtime.tasks.abort_process(&format!("cannot sync an identity file: {error}"));
            })?;
            on_sync();
            self.next_index = 1 - self.next_index;
        }
        Ok(())
    }
}

/// Returns the version, the generation and the value of a file whose checksum is right.
fn verify_content(content: &[u8]) -> Option<(u32, u64, &[u8])> {
    let mut fields = content.get(..HEADER_BYTES)?.strip_prefix(MAGIC)?;
    let checksum = fields.get_u32_le();
    let body_offset = HEADER_BYTES - fields.len();
    let (version, generation, length) = (fields.get_u32_le(), fields.get_u64_le(), fields.get_u32_le());
    let value = content[HEADER_BYTES..].get(..length as usize)?;
    let body = &content[body_offset..HEADER_BYTES + value.len()];
    (crc32fast::hash(body) == checksum).then_some((version, generation, value))
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::{DiskOperation, Exit, Simulation};

    use super::*;

    #[test]
    fn identity_survives_a_failed_sync_and_a_power_loss_during_the_next_save() {
        for seed in 0..200 {
            let host = Simulation::new(seed).add_host("node1");
            let open_files = || IdentityFiles::open(&host.start(), Path::new("/")).unwrap();
            let (mut files, _) = open_files();
            let identity = Identity::new(&files.runtime, 1, files.file_identity);
            files.save(&identity).unwrap();
            host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
            // It spans several sectors, so that a write can be torn.
            let large_identity = Identity { addresses: [(2, "a".repeat(2000))].into(), ..identity };
            files.save(&large_identity).unwrap_err();
            host.get_disk().set_failing_operation(None);
            let (mut files, _) = open_files();
            host.get_disk().schedule_crash(1, "", Exit::PowerLoss);
            files.save(&large_identity).unwrap_err();
            assert!(open_files().1.is_some(), "seed {seed}");
        }
    }
}
