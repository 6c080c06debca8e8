//! The JSON form of a list of tokens.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::parse::decode;
use crate::limits::{MAX_TOKENS, check_limit};
use crate::{Result, Token};

/// A session has tokens of the shards before and after a reindex.
const MAX_LISTED_TOKENS: usize = 2 * MAX_TOKENS;

/// Tokens that writes returned.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = TokenList)]
#[serde(deny_unknown_fields)]
pub struct TokenListJson {
    /// At most 8192 tokens.
    tokens: Vec<String>,
}

impl TokenListJson {
    /// Formats `tokens`.
    pub fn new(tokens: &[Token]) -> Self {
        Self { tokens: tokens.iter().map(Token::to_string).collect() }
    }
}

/// Decodes a [`TokenListJson`].
pub fn decode_tokens(body: &[u8]) -> Result<Vec<Token>> {
    let TokenListJson { tokens } = decode(body)?;
    check_limit("the length of `tokens`", tokens.len(), MAX_LISTED_TOKENS)?;
    tokens.iter().map(|token| token.parse()).collect()
}
