//! The JSON form of a list of tokens.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::parse::decode;
use crate::limits::{MAX_TOKENS, check_limit};
use crate::{HashedToken, Result, Token};

/// A session has tokens of the shards before and after a reindex.
const MAX_LISTED_TOKENS: usize = 2 * MAX_TOKENS;

/// Tokens that writes returned.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = TokenList)]
#[serde(deny_unknown_fields)]
pub struct TokenListJson {
    /// At most 8192 tokens.
    tokens: Vec<String>,
    /// At most 4096 tokens, each with a hash of its shard's log. If a request has this list, which may be empty, those
    /// that a rollback has lost are refused, and from cluster version 3 on the response has one for each of its `tokens`.
    #[serde(skip_serializing_if = "Option::is_none")]
    hashed_tokens: Option<Vec<String>>,
}

impl TokenListJson {
    /// Formats `tokens`.
    pub fn new(tokens: &[Token]) -> Self {
        Self { tokens: tokens.iter().map(Token::to_string).collect(), hashed_tokens: None }
    }

    /// Adds `hashed_tokens`.
    pub fn with_hashed_tokens(self, hashed_tokens: &[HashedToken]) -> Self {
        Self { hashed_tokens: Some(hashed_tokens.iter().map(HashedToken::to_string).collect()), ..self }
    }
}

/// Decodes the `tokens` of a [`TokenListJson`].
pub fn decode_tokens(body: &[u8]) -> Result<Vec<Token>> {
    Ok(decode_token_lists(body)?.0)
}

/// Decodes the `tokens` and the `hashed_tokens` of a [`TokenListJson`].
pub fn decode_token_lists(body: &[u8]) -> Result<(Vec<Token>, Option<Vec<HashedToken>>)> {
    let TokenListJson { tokens, hashed_tokens } = decode(body)?;
    check_limit("the length of `tokens`", tokens.len(), MAX_LISTED_TOKENS)?;
    check_limit("the length of `hashed_tokens`", hashed_tokens.as_ref().map_or(0, Vec::len), MAX_TOKENS)?;
    let hashed_tokens = hashed_tokens.map(|tokens| tokens.iter().map(|token| token.parse()).collect()).transpose()?;
    Ok((tokens.iter().map(|token| token.parse()).collect::<Result<_>>()?, hashed_tokens))
}
