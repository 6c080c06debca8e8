//! Write tokens.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::{CollectionId, Error, ErrorCode, HistoryHash, LogIndex, ShardId};

/// The low bits of a log index that count entries. The bits above them are the recovery epoch, so a forced recovery,
/// which continues at the first index of the next epoch, never reuses a version.
pub const EPOCH_SHIFT: u32 = 40;

const FORMAT_VERSION: u8 = 1;
const MAX_ENCODED_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 4;

/// Returns the recovery epoch that `index` belongs to.
pub const fn get_epoch(index: LogIndex) -> u64 {
    index >> EPOCH_SHIFT
}

/// The position of a committed write. A search that carries it reflects the write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token {
    /// The collection's unique id.
    pub collection: CollectionId,
    /// The shard.
    pub shard: ShardId,
    /// The log index, which includes the recovery epoch.
    pub index: LogIndex,
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = [0; MAX_ENCODED_BYTES];
        let length = postcard::to_slice(&(FORMAT_VERSION, self), &mut bytes).map_err(|_| fmt::Error)?.len();
        let checksum = crc32fast::hash(&bytes[..length]).to_le_bytes();
        bytes[length..length + CHECKSUM_BYTES].copy_from_slice(&checksum);
        formatter.write_str(&URL_SAFE_NO_PAD.encode(&bytes[..length + CHECKSUM_BYTES]))
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        decode_token(text).ok_or_else(|| {
            let message = format!("`tokens` contains \"{text:.64}\", which is not a token that a write returned");
            Error::new(ErrorCode::InvalidToken, message)
        })
    }
}

fn decode_token(text: &str) -> Option<Token> {
    let mut bytes = [0; MAX_ENCODED_BYTES];
    let length = URL_SAFE_NO_PAD.decode_slice(text, &mut bytes).ok()?;
    let (body, checksum) = bytes[..length].split_last_chunk::<CHECKSUM_BYTES>()?;
    let ((version, token), rest) = postcard::take_from_bytes::<(u8, Token)>(body).ok()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum && version == FORMAT_VERSION && rest.is_empty()).then_some(token)
}

/// A token with the hash of its shard's log through its index. Indexes repeat after a rollback, but hashes do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashedToken {
    /// The token.
    pub token: Token,
    /// The hash.
    pub hash: HistoryHash,
}

impl fmt::Display for HashedToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hash = postcard::to_stdvec(&self.hash).map_err(|_| fmt::Error)?;
        write!(formatter, "{}.{}", self.token, URL_SAFE_NO_PAD.encode(hash))
    }
}

impl FromStr for HashedToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        decode_hashed_token(text).ok_or_else(|| {
            let message = format!("`hashed_tokens` contains \"{text:.64}\", which `resolve_tokens` did not return");
            Error::new(ErrorCode::InvalidToken, message)
        })
    }
}

fn decode_hashed_token(text: &str) -> Option<HashedToken> {
    let (token, hash) = text.split_once('.')?;
    let hash = postcard::from_bytes(&URL_SAFE_NO_PAD.decode(hash).ok()?).ok()?;
    Some(HashedToken { token: decode_token(token)?, hash })
}
