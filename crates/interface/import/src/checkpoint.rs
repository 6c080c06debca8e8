//! The file from which an import resumes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use raftsearch_client::Collection;
use raftsearch_model::{ErrorCode, HashedToken, ShardId, Token, TokenSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// It changes whenever the same command would form other requests.
const CHECKPOINT_VERSION: u64 = 3;
/// How long a cluster remembers an idempotency key at least.
pub const KEY_RETENTION: Duration = Duration::from_secs(10 * 60);

/// The outcomes of a prefix of the file's rows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub imported: u64,
    pub skipped: u64,
    pub rejected: u64,
    /// The rejected rows that an interrupted import may have applied. They are no sign of a wrong file or option.
    #[serde(default)]
    pub possibly_applied: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// A hash of the input file and of the options that shape the requests.
    input_hash: u64,
    /// A random part of all idempotency keys, so that a resumed import repeats the keys of its unfinished batches.
    pub import_id: u64,
    pub counts: Counts,
    /// A token that identifies the collection before the first row.
    initial_token: Option<Token>,
    /// The positions at which the shards have written, skipped or rejected the rows.
    pub tokens: TokenSet,
    /// The newest position of each shard, if it was written at cluster version 3 and so names no leadership.
    #[serde(default)]
    pub hashed_tokens: BTreeMap<ShardId, HashedToken>,
    /// When each unfinished batch that is not repeatable was first sent, by the index of its first row.
    pub append_times: BTreeMap<u64, SystemTime>,
    /// The same for the other unfinished batches. The time is a part of their keys, and is replaced once those have expired.
    #[serde(default)]
    pub send_times: BTreeMap<u64, SystemTime>,
    /// The unfinished batches whose time in `send_times` has been replaced.
    #[serde(default)]
    pub resent_batches: BTreeSet<u64>,
    /// The requests of the unrepeatable batches, and the split ones of all unfinished batches, by idempotency key.
    #[serde(default)]
    pub append_parts: BTreeMap<u64, BTreeMap<String, PartState>>,
}

/// What is known of one request with a batch, or with a part of it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum PartState {
    /// It may have been applied.
    Sent,
    /// It was not applied, and its halves may have been. A single row stays rejected, since later rows may have applied.
    Split,
}

/// Returns whether the cluster may have forgotten an idempotency key that was first sent at `first_send_time`.
pub fn has_key_expired(first_send_time: SystemTime) -> bool {
    first_send_time.elapsed().is_ok_and(|age| age > KEY_RETENTION)
}

/// Returns whether `collection` has the position of each of `tokens`.
pub async fn has_positions(collection: &Collection, tokens: &TokenSet) -> Result<bool> {
    // An alias leaves out the tokens of other collections, so those of each must resolve by themselves.
    for tokens in tokens.group_by_collection() {
        match collection.resolve_tokens(&tokens).await {
            Ok(resolved) if !resolved.is_empty() => {}
            Err(error) if error.get_code() != Some(ErrorCode::InvalidToken) => return Err(error.into()),
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// Returns whether the logs of `collection` agree with the hashes of `tokens`.
async fn has_hashes(collection: &Collection, tokens: &[HashedToken]) -> Result<bool> {
    if tokens.is_empty() {
        return Ok(true);
    }
    match collection.hash_tokens(&[], tokens).await {
        Err(error) if error.get_code() == Some(ErrorCode::InvalidToken) => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

impl Checkpoint {
    pub fn new() -> Self {
        Self { import_id: rand::random(), ..Self::default() }
    }

    /// Reads the checkpoint at `path`, if there is one. It must be of an import of `file` with `options` into `collection`.
    pub async fn load(path: &Path, file: &Path, options: &str, collection: &Collection) -> Result<Self> {
        ensure!(file.is_file(), "--checkpoint needs a regular input file");
        let mut hasher = Xxh3::with_seed(CHECKPOINT_VERSION);
        hasher.update(options.as_bytes());
        let (mut file, mut buffer) = (File::open(file)?, vec![0; 1 << 20]);
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
        }
        let initial_token = collection.fetch_initial_tokens().await?.pop();
        let empty = Self { input_hash: hasher.digest(), initial_token, ..Self::new() };
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(empty),
            result => result?,
        };
        let stored: Self = serde_json::from_slice(&bytes)
            .ok()
            .context("it is damaged or of another release; delete it to start over")?;
        let has_progress = stored.get_row_count() > 0 || !stored.append_times.is_empty();
        if stored.input_hash != empty.input_hash {
            ensure!(
                !has_progress,
                "it belongs to another collection, input file, options or release; delete it to start over"
            );
            return Ok(empty);
        }
        let tokens = Vec::from_iter(stored.tokens.iter().chain(stored.initial_token));
        let hashed_tokens = Vec::from_iter(stored.hashed_tokens.values().copied());
        if !has_positions(collection, &tokens.into()).await? || !has_hashes(collection, &hashed_tokens).await? {
            ensure!(
                !has_progress,
                "its rows went to another collection of that name, or precede a forced recovery or a rollback; delete it to start over"
            );
            return Ok(empty);
        }
        let is_current = |hashed: &HashedToken| initial_token.is_some_and(|token| hashed.token.is_from(token.issuer));
        ensure!(
            hashed_tokens.iter().all(is_current),
            "its rows were written at cluster version 3 and before a reindex, so a rollback cannot be ruled out; delete it to start over"
        );
        Ok(stored)
    }

    /// Returns whether `token` may name no leadership. Its issuer is then a collection id, as that of the initial token is.
    pub fn needs_hash(&self, token: Token) -> bool {
        self.initial_token.is_some_and(|initial| token.issuer == initial.issuer || !token.is_from(initial.issuer))
    }

    /// Replaces the file at `path` durably, since an import that resumes from an earlier state repeats appends.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    }

    /// Returns how many rows from the start of the file have an outcome.
    pub fn get_row_count(&self) -> u64 {
        self.counts.imported + self.counts.skipped + self.counts.rejected
    }

    /// Returns the index of the first row of each batch whose rows may apply twice if it is sent again.
    pub fn list_expired_batches(&self) -> Vec<u64> {
        let expired = self.append_times.iter().chain(&self.send_times).filter(|(_, time)| has_key_expired(**time));
        expired.map(|(index, _)| index).chain(&self.resent_batches).copied().collect()
    }
}
