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
    /// More `tokens` with hashes of their logs, as clients of release 0.3.0 send them. The response then has its `tokens` in this form too.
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

/// Decodes the tokens of both lists of a [`TokenListJson`].
pub fn decode_tokens(body: &[u8]) -> Result<Vec<Token>> {
    Ok(decode_token_lists(body)?.0)
}

/// Like [`decode_tokens`], and also returns the `hashed_tokens`.
pub fn decode_token_lists(body: &[u8]) -> Result<(Vec<Token>, Option<Vec<HashedToken>>)> {
    let TokenListJson { tokens, hashed_tokens } = decode(body)?;
    check_limit("the length of `tokens`", tokens.len(), MAX_LISTED_TOKENS)?;
    check_limit("the length of `hashed_tokens`", hashed_tokens.as_ref().map_or(0, Vec::len), MAX_TOKENS)?;
    let hashed_tokens: Option<Vec<HashedToken>> =
        hashed_tokens.map(|tokens| tokens.iter().map(|token| token.parse()).collect()).transpose()?;
    let tokens = tokens.iter().map(|token| token.parse()).chain(hashed_tokens.iter().flatten().map(|it| Ok(it.token)));
    Ok((tokens.collect::<Result<_>>()?, hashed_tokens))
}
