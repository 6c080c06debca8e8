//! Tokens: the positions that clients get.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::{
    CollectionId, Error, ErrorCode, HistoryHash, LeadershipId, LogIndex, Position, ShardId, SplitId, get_epoch,
};

const FORMAT_VERSION: u8 = 1;
const MAX_ENCODED_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 4;

/// A [`Position`] in one shard, such as that of a committed write. A search that carries it reflects the write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "PackedToken", into = "PackedToken")]
pub struct Token {
    /// The collection's unique id XOR the [`LeadershipId`]. The high half thus identifies the collection, and a token of
    /// format version 3 has [`crate::NO_LEADERSHIP`].
    pub issuer: u64,
    /// The shard.
    pub shard: ShardId,
    /// The split that has created the shard. It is absent in a token that a client has made from a cursor.
    pub split_id: SplitId,
    /// The log index, which includes the recovery epoch.
    pub index: LogIndex,
}

/// The three numbers that encode a [`Token`].
#[derive(Serialize, Deserialize)]
struct PackedToken {
    collection: u64,
    shard: u32,
    index: LogIndex,
}

impl From<Token> for PackedToken {
    fn from(Token { issuer, shard, split_id, index }: Token) -> Self {
        Self { collection: issuer, shard: split_id.pack(shard), index }
    }
}

impl From<PackedToken> for Token {
    fn from(PackedToken { collection, shard, index }: PackedToken) -> Self {
        let (shard, split_id) = SplitId::unpack(shard);
        Self { issuer: collection, shard, split_id, index }
    }
}

impl Token {
    /// Creates the token of `position` in `shard` of `collection`, without a split id.
    pub fn new(collection: CollectionId, shard: ShardId, position: Position) -> Self {
        let issuer = collection ^ u64::from(position.leadership);
        Self { issuer, shard, split_id: SplitId::default(), index: position.index }
    }

    /// Returns the collection's id without its low half, which is equal in all of its tokens.
    pub fn get_collection_tag(&self) -> CollectionId {
        self.issuer & !u64::from(LeadershipId::MAX)
    }

    /// Returns whether the token is of `collection`, which may also be a result of [`Self::get_collection_tag`].
    pub fn is_from(&self, collection: CollectionId) -> bool {
        LeadershipId::try_from(self.issuer ^ collection).is_ok()
    }

    /// Returns the position. The token must be from `collection`.
    pub fn get_position(&self, collection: CollectionId) -> Position {
        Position { index: self.index, leadership: (self.issuer ^ collection) as LeadershipId }
    }

    /// Creates the error for a token outside its shard's history. Clients match its message.
    pub fn create_loss_error(&self) -> Error {
        let message = format!("the token \"{self}\" is from before a forced recovery or a rollback of its shard");
        Error::new(ErrorCode::InvalidToken, message).with_reason(crate::ErrorReason::LostHistory)
    }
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

/// A token with the hash of its shard's log, by which clients detect the loss of a position without a leadership.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HashedToken {
    /// The token.
    pub token: Token,
    /// The hash of the log through the token's index.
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
        let decode = |(token, hash)| {
            let hash = postcard::from_bytes(&URL_SAFE_NO_PAD.decode(hash).ok()?).ok()?;
            Some(Self { token: decode_token(token)?, hash })
        };
        text.split_once('.').and_then(decode).ok_or_else(|| {
            let message = format!("`hashed_tokens` contains \"{text:.64}\", which `resolve_tokens` did not return");
            Error::new(ErrorCode::InvalidToken, message)
        })
    }
}

/// The newest token of each leadership. It stands for the earlier ones of that leadership, but not for those of another,
/// which a rollback or a forced recovery in between may have lost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Token>", into = "Vec<Token>")]
pub struct TokenSet(BTreeMap<(ShardId, SplitId, u64, u64), Token>);

impl TokenSet {
    /// Adds `token`.
    pub fn insert(&mut self, token: Token) {
        let newest = self.0.entry((token.shard, token.split_id, get_epoch(token.index), token.issuer)).or_insert(token);
        newest.index = newest.index.max(token.index);
    }

    /// Returns the tokens, by ascending shard.
    pub fn iter(&self) -> impl Iterator<Item = Token> {
        self.0.values().copied()
    }

    /// Returns the tokens of each collection id, by ascending shard.
    pub fn group_by_collection(&self) -> Vec<Vec<Token>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.iter().for_each(|token| groups.entry(token.get_collection_tag()).or_default().push(token));
        groups.into_values().collect()
    }
}

impl From<Vec<Token>> for TokenSet {
    fn from(tokens: Vec<Token>) -> Self {
        let mut set = Self::default();
        tokens.into_iter().for_each(|token| set.insert(token));
        set
    }
}

impl From<TokenSet> for Vec<Token> {
    fn from(set: TokenSet) -> Self {
        set.iter().collect()
    }
}
