//! The file from which an import resumes.

use std::cmp::{Reverse, max_by_key};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use raftsearch_client::Collection;
use raftsearch_model::{CollectionId, ErrorCode, HashedToken, ShardId, Token, get_epoch};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// It changes whenever the same command would form other requests.
const CHECKPOINT_VERSION: u64 = 2;
/// How long a cluster remembers an idempotency key at least.
pub const KEY_RETENTION: Duration = Duration::from_secs(10 * 60);
/// How long a written batch waits for its hashes. They need the metadata group, without which writes continue.
const HASH_TIMEOUT: Duration = Duration::from_secs(5);

/// The outcomes of a prefix of the file's rows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub imported: u64,
    pub skipped: u64,
    pub rejected: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// A hash of the input file and of the options that shape the requests.
    input_hash: u64,
    /// A random part of all idempotency keys, so that a resumed import repeats the keys of its unfinished batches.
    pub import_id: u64,
    pub counts: Counts,
    /// A token that identifies the collection.
    pub token: Option<Token>,
    /// The last token of each shard's first epoch, which a forced recovery or a rollback of that shard invalidates.
    #[serde(default)]
    pub shard_tokens: BTreeMap<ShardId, Token>,
    /// The last hashed token of each shard, which a rollback invalidates even once the log has grown past its index.
    #[serde(default)]
    hashed_tokens: BTreeMap<ShardId, HashedToken>,
    /// A token of each collection id that has received rows. A reindex changes the id, and so does the move of an alias.
    #[serde(default)]
    pub generation_tokens: BTreeMap<CollectionId, Token>,
    /// When each unfinished batch with appends was first sent, by the index of its first row.
    pub append_times: BTreeMap<u64, SystemTime>,
    /// The requests of those batches, and the split ones of all unfinished batches, by idempotency key.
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

/// Returns false if no write of `tokens` went to `collection`, or one may be lost.
async fn has_writes(collection: &Collection, tokens: &[Token]) -> Result<bool> {
    match collection.resolve_tokens(tokens).await {
        Err(error) if error.get_code() == Some(ErrorCode::InvalidToken) => Ok(false),
        Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
            bail!("a node of format version 1 cannot check its collection; pass only upgraded nodes in --url")
        }
        result => Ok(!result?.is_empty()),
    }
}

/// Returns whether a rollback has lost the write of one of `hashed_tokens`.
async fn is_rolled_back(collection: &Collection, hashed_tokens: &[HashedToken]) -> Result<bool> {
    if hashed_tokens.is_empty() {
        return Ok(false);
    }
    match collection.hash_tokens(&[], hashed_tokens).await {
        Err(error) if error.get_code() == Some(ErrorCode::InvalidToken) => Ok(true),
        result => Ok(result.map(|_| false)?),
    }
}

/// Returns the last of each shard's `tokens` with its hash. After a failure it returns none, because earlier releases
/// refuse the request, and the batch of `tokens` must be recorded in any case.
pub async fn fetch_hashed_tokens(collection: &Collection, mut tokens: Vec<Token>) -> Vec<HashedToken> {
    tokens.sort_unstable_by_key(|token| (token.shard, Reverse(token.index)));
    tokens.dedup_by_key(|token| token.shard);
    let result = tokio::time::timeout(HASH_TIMEOUT, collection.hash_tokens(&tokens, &[])).await;
    result.ok().and_then(Result::ok).unwrap_or_default()
}

/// Returns false if `generation_tokens` has several tokens, and the write of one is not in `collection`.
pub async fn has_all_generations(collection: &Collection, generation_tokens: &[Token]) -> Result<bool> {
    for token in generation_tokens.iter().filter(|_| generation_tokens.len() > 1) {
        if !has_writes(collection, &[*token]).await? {
            return Ok(false);
        }
    }
    Ok(true)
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
        // Skipped rows yield no token. Earlier releases lack this route or its parameter.
        let token = match collection.fetch_initial_tokens().await {
            Err(error) if matches!(error.get_code(), Some(ErrorCode::NotFound | ErrorCode::InvalidRequest)) => None,
            result => result?.pop(),
        };
        let empty = Self { input_hash: hasher.digest(), token, ..Self::new() };
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(empty),
            result => result?,
        };
        let stored: Self = serde_json::from_slice(&bytes)
            .ok()
            .context("it is damaged or of another release; delete it to start over")?;
        let has_progress = stored.get_row_count() > 0 || !stored.append_times.is_empty();
        if stored.input_hash != empty.input_hash {
            ensure!(!has_progress, "it belongs to another collection, input file or options; delete it to start over");
            return Ok(empty);
        }
        // `shard_tokens` may be of several collections of an alias, so `token` must resolve by itself.
        let token_lists = [Vec::from_iter(stored.token), Vec::from_iter(stored.shard_tokens.values().copied())];
        let mut has_rows = true;
        for tokens in token_lists.iter().filter(|tokens| !tokens.is_empty()) {
            has_rows = has_rows && has_writes(collection, tokens).await?;
        }
        if !has_rows || is_rolled_back(collection, &Vec::from_iter(stored.hashed_tokens.values().copied())).await? {
            ensure!(
                !has_progress,
                "its rows went to another collection of that name, or precede a forced recovery or a rollback; delete it to start over"
            );
            return Ok(empty);
        }
        Ok(stored)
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

    /// Records the token of an imported row.
    pub fn record_token(&mut self, token: Token) {
        self.token.get_or_insert(token);
        self.generation_tokens.insert(token.collection, token);
        let stored = self.shard_tokens.entry(token.shard).or_insert(token);
        if (stored.collection, get_epoch(stored.index)) == (token.collection, get_epoch(token.index)) {
            stored.index = stored.index.max(token.index);
        }
    }

    /// Records the result of [`fetch_hashed_tokens`]. A reindex continues at higher indexes.
    pub fn record_hashed_tokens(&mut self, hashed_tokens: Vec<HashedToken>) {
        for hashed_token in hashed_tokens {
            let stored = self.hashed_tokens.entry(hashed_token.token.shard).or_insert(hashed_token);
            *stored = max_by_key(*stored, hashed_token, |it| it.token.index);
        }
    }

    /// Returns how many rows from the start of the file have an outcome.
    pub fn get_row_count(&self) -> u64 {
        self.counts.imported + self.counts.skipped + self.counts.rejected
    }

    /// Returns the index of the first row of each batch whose appends would apply twice if it were sent again.
    pub fn list_expired_batches(&self) -> Vec<u64> {
        let is_expired = |time: &SystemTime| time.elapsed().is_ok_and(|age| age > KEY_RETENTION);
        self.append_times.iter().filter(|(_, time)| is_expired(time)).map(|(&index, _)| index).collect()
    }
}
