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
    /// More `tokens`, as clients of release 0.3.0 send them. If a request has this list, the response repeats `tokens` in it.
    #[serde(skip_serializing_if = "Option::is_none")]
    hashed_tokens: Option<Vec<String>>,
}

impl TokenListJson {
    /// Formats `tokens`.
    pub fn new(tokens: &[Token]) -> Self {
        Self { tokens: tokens.iter().map(Token::to_string).collect(), hashed_tokens: None }
    }

    /// Repeats `tokens` as `hashed_tokens`, if `is_requested`.
    pub fn with_hashed_tokens(self, is_requested: bool) -> Self {
        Self { hashed_tokens: is_requested.then(|| self.tokens.clone()), ..self }
    }
}

/// Decodes the tokens of a [`TokenListJson`].
pub fn decode_tokens(body: &[u8]) -> Result<Vec<Token>> {
    Ok(decode_token_lists(body)?.0)
}

/// Like [`decode_tokens`], and also returns whether the body has `hashed_tokens`.
pub fn decode_token_lists(body: &[u8]) -> Result<(Vec<Token>, bool)> {
    let TokenListJson { tokens, hashed_tokens } = decode(body)?;
    check_limit("the length of `tokens`", tokens.len(), MAX_LISTED_TOKENS)?;
    check_limit("the length of `hashed_tokens`", hashed_tokens.as_ref().map_or(0, Vec::len), MAX_TOKENS)?;
    let unhashed_tokens = hashed_tokens.iter().flatten().filter_map(|token| token.split('.').next());
    let tokens = tokens.iter().map(String::as_str).chain(unhashed_tokens).map(str::parse).collect::<Result<_>>()?;
    Ok((tokens, hashed_tokens.is_some()))
}
