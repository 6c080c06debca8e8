//! Search requests and responses.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Document, Filter, LogIndex, ShardId, Token};

/// What a search guarantees beyond its tokens and a prefix of each shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// Every hit was the document's current version at some instant during the search.
    #[default]
    Validated,
    /// The search also reflects every write that was acknowledged before it began.
    Linearizable,
    /// Nothing: the search may show what a lagging replica still holds.
    Local,
}

/// How a hybrid search combines its two rankings.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fusion {
    /// Reciprocal rank fusion: the sum of `1 / (k + rank)`, with ranks from 1.
    ReciprocalRank {
        /// The constant that is added to each rank.
        k: f64,
    },
}

/// A search.
#[derive(Clone, Debug, PartialEq)]
pub struct SearchRequest {
    /// The tenant, or the empty string if the request names none.
    pub tenant: String,
    /// The query of the keyword ranking.
    pub text: Option<String>,
    /// The query of the vector ranking.
    pub vector: Option<Vec<f32>>,
    /// Restricts both rankings.
    pub filter: Option<Filter>,
    /// The most hits to return.
    pub limit: usize,
    /// The hits to skip.
    pub offset: usize,
    /// How many hits each ranking contributes to a hybrid search.
    pub rank_window: usize,
    /// How a hybrid search combines its rankings.
    pub fusion: Fusion,
    /// Whether the vector ranking must be exact.
    pub exact: bool,
    /// Writes that the search must reflect.
    pub tokens: Vec<Token>,
    /// The time by which the response leaves.
    pub timeout: Duration,
    /// Whether unreachable shards are named in a successful response instead of failing the search.
    pub allow_partial: bool,
    /// The consistency level.
    pub consistency: Consistency,
    /// Whether hits carry their vectors.
    pub include_vector: bool,
    /// Whether the response carries the log index of each shard.
    pub include_positions: bool,
}

impl Default for SearchRequest {
    fn default() -> Self {
        Self {
            tenant: String::new(),
            text: None,
            vector: None,
            filter: None,
            limit: 10,
            offset: 0,
            rank_window: 50,
            fusion: Fusion::ReciprocalRank { k: 60.0 },
            exact: false,
            tokens: Vec::new(),
            timeout: Duration::from_secs(1),
            allow_partial: false,
            consistency: Consistency::default(),
            include_vector: false,
            include_positions: false,
        }
    }
}

impl SearchRequest {
    /// Returns whether the search fuses a keyword ranking and a vector ranking.
    pub fn is_hybrid(&self) -> bool {
        self.text.is_some() && self.vector.is_some()
    }
}

/// A document that a search found.
#[derive(Clone, Debug, PartialEq)]
pub struct Hit {
    /// The document. It has its vector only if the search asked for it.
    pub document: Document,
    /// The fused score, or the score of the only ranking.
    pub score: f64,
    /// The BM25 score, if the hit is inside the keyword ranking's window.
    pub keyword_score: Option<f64>,
    /// The exact similarity, if the hit is inside the vector ranking's window.
    pub vector_score: Option<f64>,
}

/// The answer to a search.
#[derive(Clone, Debug, PartialEq)]
pub struct SearchResponse {
    /// The hits, best first.
    pub hits: Vec<Hit>,
    /// The collection's shard count.
    pub total_shards: u32,
    /// The shards that the search does not cover, in ascending order.
    pub unreachable_shards: Vec<ShardId>,
    /// On request, the log index whose prefix the search saw for each covered shard, in ascending shard order.
    pub positions: Option<Vec<(ShardId, LogIndex)>>,
}
