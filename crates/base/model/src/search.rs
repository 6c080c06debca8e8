//! Search requests and responses.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Boost, Cursor, Document, Facet, FacetRequest, Filter, FusionWeights, HiddenFields, HighlightOptions, Highlights,
    IncludedChunks, LogIndex, ShardId, SortField, TextOptions, Token, Vector, VectorEncoding,
};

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
    /// The sum of the scores, after scaling each ranking's window to the range from 0 to 1.
    NormalizedScore,
}

/// A search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRequest {
    /// The tenant, or the empty string if the request names none.
    pub tenant: String,
    /// The query of the keyword ranking.
    pub text: Option<String>,
    /// The query of the vector ranking.
    #[serde(with = "crate::vector_encoding::positional")]
    pub vector: Option<Vector>,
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
    /// The consistency level. A client sends the default as unset, which with totals or facets means linearizable.
    pub consistency: Consistency,
    /// Whether hits carry their vectors.
    pub include_vector: bool,
    /// The chunks that hits carry. Only the receiving node knows it, and so coordinates a search that has any.
    #[serde(skip)]
    pub include_chunks: IncludedChunks,
    /// The JSON form of the vectors of the request and its response. Only the receiving node knows it.
    #[serde(skip)]
    pub vector_encoding: VectorEncoding,
    /// Whether the response carries the log index of each shard.
    pub include_positions: bool,
    /// How `text` is matched.
    pub text_options: TextOptions,
    /// In a `multilingual` collection, the language of `text` and of the only documents that are searched.
    pub language: Option<String>,
    /// Whether the tenant's synonyms apply to `text`.
    pub use_synonyms: bool,
    /// The parts of documents that do not exist for the caller. Only an API key sets them.
    pub hidden_fields: HiddenFields,
    /// The id of a document whose vector stands for `vector`. That document is no hit.
    pub similar_to: Option<String>,
    /// The lowest score in the vector ranking.
    pub min_vector_score: Option<f64>,
    /// The weights of the rankings in a hybrid search.
    pub fusion_weights: FusionWeights,
    /// Orders the hits by metadata and then by id, instead of by score.
    pub sort: Option<Vec<SortField>>,
    /// The position in the sort order that the hits follow, or the hits that earlier pages by relevance returned.
    pub search_after: Option<Cursor>,
    /// Whether the response counts the matching documents.
    pub track_total_hits: bool,
    /// The metadata keys whose values are counted over the matching documents.
    pub facets: Vec<FacetRequest>,
    /// Whether and how hits show their matches.
    pub highlight: Option<HighlightOptions>,
    /// The only parts of the text and the metadata that hits carry.
    pub include_fields: Option<Vec<String>>,
    /// The factors of each document's score in both rankings.
    pub boosts: Vec<Boost>,
    /// A metadata key. The documents that have one value of it take one position in each ranking and among the hits.
    pub group_by: Option<String>,
    /// A second tenant, whose documents are searched as if they belonged to `tenant`.
    pub shared_tenant: Option<String>,
    /// Whether the response has a profile. No peer message has it.
    #[serde(skip)]
    pub profile: bool,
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
            include_chunks: IncludedChunks::None,
            vector_encoding: VectorEncoding::Array,
            include_positions: false,
            text_options: TextOptions::default(),
            language: None,
            use_synonyms: true,
            hidden_fields: HiddenFields::default(),
            similar_to: None,
            min_vector_score: None,
            fusion_weights: FusionWeights::default(),
            sort: None,
            search_after: None,
            track_total_hits: false,
            facets: Vec::new(),
            highlight: None,
            include_fields: None,
            boosts: Vec::new(),
            group_by: None,
            shared_tenant: None,
            profile: false,
        }
    }
}

impl SearchRequest {
    /// Returns whether the search fuses a keyword ranking and a vector ranking.
    pub fn is_hybrid(&self) -> bool {
        self.text.is_some() && self.has_vector_ranking()
    }

    /// Returns the first window of a search whose order depends on its windows. It is the same for every `offset`.
    pub fn get_first_window(&self) -> Option<usize> {
        if self.is_hybrid() {
            return Some(self.rank_window);
        }
        // A cursor lists the earlier hits, so its page does not depend on their order.
        (self.has_vector_ranking() && !self.exact && self.search_after.is_none())
            .then(|| self.rank_window.max(self.limit))
    }

    /// Returns the window that a search ranks next when its page ends past the documents of `window`.
    pub fn widen_window(window: usize) -> usize {
        (4 * window).min(crate::limits::MAX_RESULT_WINDOW)
    }

    /// Returns whether the search has `vector` or `similar_to`.
    pub fn has_vector_ranking(&self) -> bool {
        self.vector.is_some() || self.similar_to.is_some()
    }

    /// Returns whether each hit has its best chunks.
    pub fn ranks_chunks(&self) -> bool {
        matches!(self.include_chunks, IncludedChunks::Best(_))
    }

    /// Returns whether the hits are in a sort order: that of `sort`, or that of ids if the search has no ranking.
    pub fn is_sorted(&self) -> bool {
        self.sort.is_some() || (self.text.is_none() && !self.has_vector_ranking())
    }

    /// Returns whether the response describes documents beyond its hits, which validation does not cover.
    pub fn has_aggregations(&self) -> bool {
        self.track_total_hits || !self.facets.is_empty()
    }
}

/// A document that a search found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    /// The document. It has its vector only if the search asked for it.
    pub document: Document,
    /// The fused score, or the score of the only ranking.
    pub score: f64,
    /// The BM25 score, if the hit is inside the keyword ranking's window.
    pub keyword_score: Option<f64>,
    /// The exact similarity, if the hit is inside the vector ranking's window.
    pub vector_score: Option<f64>,
    /// The hit's position, if the search is sorted.
    pub cursor: Option<Cursor>,
    /// The matches in the text, if the search asked for them.
    pub highlights: Option<Highlights>,
}

impl Hit {
    /// Creates a hit without a cursor or highlights.
    pub fn new(document: Document, score: f64, keyword_score: Option<f64>, vector_score: Option<f64>) -> Self {
        Self { document, score, keyword_score, vector_score, cursor: None, highlights: None }
    }

    /// Returns about how much memory the hit takes.
    pub fn estimate_byte_count(&self) -> usize {
        let cursor_bytes = self.cursor.as_ref().map_or(0, |cursor| cursor.sort_key.len() + cursor.id.len());
        let own_bytes = size_of::<Self>() - size_of::<Document>() + cursor_bytes + self.count_highlight_bytes();
        own_bytes + self.document.estimate_byte_count()
    }

    /// Returns the memory of the highlights' fragments.
    pub fn count_highlight_bytes(&self) -> usize {
        let fragments = self.highlights.iter().flatten().flat_map(|(_, fragments)| fragments);
        fragments.map(|fragment| size_of::<String>() + fragment.len()).sum()
    }
}

/// The answer to a search.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchResponse {
    /// The hits, best first.
    pub hits: Vec<Hit>,
    /// The number of shards that can hold the searched tenants. Under `hash` routing, all can.
    pub total_shards: u32,
    /// The shards that the search does not cover, in ascending order.
    pub unreachable_shards: Vec<ShardId>,
    /// On request, the log index whose prefix the search saw for each covered shard, in ascending shard order.
    pub positions: Option<Vec<(ShardId, LogIndex)>>,
    /// On request, the number of matching documents.
    pub total_hits: Option<u64>,
    /// The requested facets.
    pub facets: Vec<Facet>,
    /// In a search by relevance, the `search_after` of the next page.
    pub cursor: Option<Cursor>,
    /// The shards with tokens of several leaderships that the search has ignored. No peer message has them.
    #[serde(skip)]
    pub unchecked_shards: Vec<ShardId>,
    /// On request, where the search has spent its time. No peer message has it.
    #[serde(skip)]
    pub profile: Option<Box<crate::SearchProfile>>,
}
