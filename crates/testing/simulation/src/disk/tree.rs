//! Directories, and which of their changes a power loss may take back.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use raftsearch_runtime::FileIdentity;

use super::Survival;
use super::content::Content;
use crate::Generator;
use crate::process::Process;

/// A lock. It ends when it is dropped or its process stops.
pub(super) struct Claim(pub(super) Arc<Process>);

impl Claim {
    pub(super) fn is_held(claim: &Weak<Self>) -> bool {
        claim.upgrade().is_some_and(|claim| claim.0.is_running())
    }
}

pub(super) struct FileState {
    pub(super) identity: FileIdentity,
    pub(super) content: Content,
    /// The number of its names. Its space is free once the last one is removed.
    pub(super) link_count: u64,
    /// Reads of the byte at this offset fail.
    pub(super) unreadable_offset: Option<u64>,
    pub(super) lock: Weak<Claim>,
}

#[derive(Default)]
pub(super) struct DirectoryState {
    pub(super) entries: BTreeMap<String, Inode>,
    synced_entries: BTreeMap<String, Inode>,
}

pub(super) type SharedFile = Arc<Mutex<FileState>>;
pub(super) type SharedDirectory = Arc<Mutex<DirectoryState>>;

#[derive(Clone)]
pub(super) enum Inode {
    File(SharedFile),
    Directory(SharedDirectory),
}

impl Inode {
    pub(super) fn create_file(identity: FileIdentity, content: Content) -> Self {
        let state = FileState { identity, content, link_count: 1, unreadable_offset: None, lock: Weak::new() };
        Self::File(Arc::new(Mutex::new(state)))
    }

    pub(super) fn into_file(self) -> io::Result<SharedFile> {
        match self {
            Self::File(file) => Ok(file),
            Self::Directory(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub(super) fn into_directory(self) -> io::Result<SharedDirectory> {
        match self {
            Self::File(_) => Err(ErrorKind::NotADirectory.into()),
            Self::Directory(directory) => Ok(directory),
        }
    }

    /// Calls `visit` with the path and the state of each file at or below this inode, whose path is `path`.
    pub(super) fn visit_files(&self, path: &Path, visit: &mut impl FnMut(&Path, &mut FileState)) {
        match self {
            Self::File(file) => visit(path, &mut file.lock()),
            Self::Directory(directory) => {
                directory.lock().entries.iter().for_each(|(name, inode)| inode.visit_files(&path.join(name), visit));
            }
        }
    }

    /// Accounts for the removal of one name of each file at or below this inode. Returns the bytes that this frees.
    pub(super) fn remove_links(&self) -> u64 {
        let mut byte_count = 0;
        self.visit_files(Path::new(""), &mut |_, file| {
            file.link_count -= 1;
            byte_count += if file.link_count == 0 { file.content.bytes.len() as u64 } else { 0 };
        });
        byte_count
    }

    /// Returns a synced copy of what a reader sees at and below this inode. `copies` has the files that were copied under
    /// another name, by their inode numbers.
    fn copy(&self, copies: &mut BTreeMap<u64, Self>) -> Self {
        match self {
            Self::File(file) => {
                let file = file.lock();
                let create_copy =
                    || Self::create_file(file.identity, Content::from_synced_bytes(file.content.bytes.clone()));
                copies.entry(file.identity.inode).or_insert_with(create_copy).clone()
            }
            Self::Directory(directory) => {
                let entries: BTreeMap<_, _> =
                    directory.lock().entries.iter().map(|(name, inode)| (name.clone(), inode.copy(copies))).collect();
                Self::Directory(Arc::new(Mutex::new(DirectoryState { synced_entries: entries.clone(), entries })))
            }
        }
    }

    fn revert_to_synced_state(&self, generator: &mut Generator) {
        match self {
            Self::File(file) => file.lock().content.lose_unsynced_writes(generator),
            Self::Directory(directory) => {
                let mut directory = directory.lock();
                directory.entries = directory.synced_entries.clone();
                directory.entries.values().for_each(|inode| inode.revert_to_synced_state(generator));
            }
        }
    }
}

/// A name in a directory.
#[derive(Clone)]
pub(super) struct Entry {
    directory: SharedDirectory,
    name: String,
}

impl Entry {
    pub(super) fn get_inode(&self) -> Option<Inode> {
        self.directory.lock().entries.get(&self.name).cloned()
    }

    fn equals(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.directory, &other.directory) && self.name == other.name
    }

    fn store(&self, entries: &mut BTreeMap<String, Inode>, inode: &Option<Inode>) {
        match inode {
            Some(inode) => entries.insert(self.name.clone(), inode.clone()),
            None => entries.remove(&self.name),
        };
    }
}

/// The new values of one or two entries. They become durable together.
pub(super) type Change = Vec<(Entry, Option<Inode>)>;

/// A file system's names. A relative path starts at the root.
pub(super) struct Tree {
    pub(super) root: Inode,
    unsynced_changes: Vec<Change>,
}

fn split_path(path: &Path) -> impl Iterator<Item = std::borrow::Cow<'_, str>> {
    path.components().filter_map(|component| match component {
        Component::Normal(name) => Some(name.to_string_lossy()),
        _ => None,
    })
}

impl Tree {
    pub(super) fn new() -> Self {
        Self { root: Inode::Directory(Arc::default()), unsynced_changes: Vec::new() }
    }

    pub(super) fn copy(&self) -> Self {
        let tree = Self { root: self.root.copy(&mut BTreeMap::new()), unsynced_changes: Vec::new() };
        tree.count_links();
        tree
    }

    /// Sets the link count of every file that has a name.
    fn count_links(&self) {
        self.root.visit_files(Path::new(""), &mut |_, file| file.link_count = 0);
        self.root.visit_files(Path::new(""), &mut |_, file| file.link_count += 1);
    }

    pub(super) fn find_inode(&self, path: &Path) -> io::Result<Inode> {
        split_path(path).try_fold(self.root.clone(), |inode, name| {
            inode.into_directory()?.lock().entries.get(&*name).cloned().ok_or(ErrorKind::NotFound.into())
        })
    }

    /// Returns the entry of `path`, whose parent must exist.
    pub(super) fn find_entry(&self, path: &Path) -> io::Result<Entry> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
        Ok(Entry { directory: self.find_inode(parent)?.into_directory()?, name: name.to_string_lossy().into_owned() })
    }

    pub(super) fn apply_change(&mut self, change: Change) {
        change.iter().for_each(|(entry, inode)| entry.store(&mut entry.directory.lock().entries, inode));
        self.unsynced_changes.push(change);
    }

    pub(super) fn create_directory(&mut self, path: &Path) -> io::Result<()> {
        let mut prefix = PathBuf::new();
        for name in split_path(path) {
            prefix.push(&*name);
            let entry = self.find_entry(&prefix)?;
            match entry.get_inode() {
                Some(inode) => drop(inode.into_directory()?),
                None => self.apply_change(vec![(entry, Some(Inode::Directory(Arc::default())))]),
            }
        }
        Ok(())
    }

    /// Makes the selected changes durable, and with them the earlier changes of the same entries.
    fn sync_changes(&mut self, mut is_selected: impl FnMut(usize, &Change) -> bool) {
        let (mut synced, mut unsynced) = (Vec::<Change>::new(), Vec::new());
        for (index, change) in self.unsynced_changes.drain(..).enumerate().rev() {
            let is_overwritten = |entry: &Entry| synced.iter().flatten().any(|(later, _)| later.equals(entry));
            let is_synced = is_selected(index, &change) || change.iter().any(|(entry, _)| is_overwritten(entry));
            if is_synced { &mut synced } else { &mut unsynced }.push(change);
        }
        for (entry, inode) in synced.iter().rev().flatten() {
            entry.store(&mut entry.directory.lock().synced_entries, inode);
        }
        self.unsynced_changes.extend(unsynced.into_iter().rev());
    }

    pub(super) fn sync_directory(&mut self, directory: &SharedDirectory) {
        self.sync_changes(|_, change| change.iter().any(|(entry, _)| Arc::ptr_eq(&entry.directory, directory)));
    }

    /// Reverts a random part of the unsynced changes of names and of contents.
    pub(super) fn lose_unsynced_writes(&mut self, generator: &mut Generator) {
        let survival = Survival::sample(generator, self.unsynced_changes.len());
        self.sync_changes(|index, _| survival.includes(index, generator));
        self.unsynced_changes.clear();
        self.root.revert_to_synced_state(generator);
        self.count_links();
    }
}
