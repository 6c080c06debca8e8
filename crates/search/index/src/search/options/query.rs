//! The parts of a query and of a candidate that change the order of a ranking.

use raftsearch_model::{Boost, IdHash, hash_hit_id};
use serde::{Deserialize, Serialize};

use crate::{Candidate, Query};

/// Boosts, grouping and a second tenant. They apply to both rankings, before these are cut.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RankingOptions {
    /// The factors of each score. Their times are resolved.
    pub boosts: Vec<Boost>,
    /// With boosts, the lowest similarity in the vector ranking.
    pub min_vector_score: Option<f64>,
    /// The metadata key of whose values the vector ranking has only the best document each.
    pub group_key: Option<String>,
    /// Whether the keyword ranking does so too. Other statistics may make another document the best of a group, so
    /// the ranking is then valid only under those that it was scored with.
    pub collapses_keyword_ranking: bool,
    /// The second tenant of [`crate::CombinedIndex::search_views`], whose candidates then have qualified ids. See
    /// [`raftsearch_model::resolve_hit_id`].
    pub shared_tenant: Option<String>,
}

/// What [`RankingOptions`] add to a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HitDetails {
    /// The product of the boosts, which the candidate's score includes.
    pub boost: f64,
    /// The hash of the tenant and the group, if the document has one.
    pub group: Option<u128>,
}

/// What takes one position in a ranking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HitIdentity<'a> {
    /// A document without a group, by its id.
    Document(&'a str),
    /// See [`HitDetails::group`].
    Group(u128),
}

impl<'a> HitIdentity<'a> {
    /// Returns the identity of the document `id` of `group`.
    #[inline]
    pub fn new(id: &'a str, group: Option<u128>) -> Self {
        group.map_or(Self::Document(id), Self::Group)
    }

    /// Returns the hash by which a cursor lists the hit.
    pub fn compute_hash(self) -> IdHash {
        match self {
            Self::Document(id) => hash_hit_id(id),
            Self::Group(hash) => (hash as u64).to_le_bytes(),
        }
    }
}

impl Candidate {
    /// See [`HitDetails::boost`].
    #[inline]
    pub fn get_boost(&self) -> f64 {
        self.details.as_ref().map_or(1.0, |details| details.boost)
    }

    /// See [`HitDetails::group`].
    #[inline]
    pub fn get_group(&self) -> Option<u128> {
        self.details.as_ref()?.group
    }

    /// Returns the candidate's group, or its id if it has none.
    #[inline]
    pub fn get_identity(&self) -> HitIdentity<'_> {
        HitIdentity::new(&self.id, self.get_group())
    }
}

impl Query {
    /// Returns whether the query has a [`RankingOptions::group_key`].
    pub fn has_groups(&self) -> bool {
        self.options.as_ref().is_some_and(|options| options.group_key.is_some())
    }

    /// See [`RankingOptions::collapses_keyword_ranking`].
    pub fn collapses_keyword_ranking(&self) -> bool {
        self.keyword.is_some() && self.options.as_ref().is_some_and(|options| options.collapses_keyword_ranking)
    }
}
