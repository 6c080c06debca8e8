//! The conditions of a filter on a document's text.

use serde::{Deserialize, Serialize};

use crate::{BoostTarget, Filter, Operator, SearchRequest, Syntax, TextOptions};

/// A `$text`, or adjacent words and phrases of a text in the `query` syntax.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextCondition {
    /// A text in the `simple` syntax.
    pub text: String,
    /// How it is matched. The field weights are those of the request.
    pub options: TextOptions,
    /// Whether its words have synonyms, are highlighted and add to the score.
    pub is_scored: bool,
    /// The analyzed text, which the coordinator of a search adds for the shards' nodes.
    pub encoded_query: Vec<u8>,
}

impl Filter {
    /// Returns the filter `{"$text": text}`: the document has all terms of `text`, which is in the `simple` syntax.
    pub fn from_text(text: impl Into<String>) -> Self {
        let options = TextOptions { syntax: Syntax::Simple, operator: Operator::And, ..TextOptions::default() };
        Self::Text(Box::new(TextCondition { text: text.into(), options, is_scored: false, encoded_query: Vec::new() }))
    }

    /// Returns the conjunction of `first` and `second`. It has the [`Filter::get_restriction`] of `first`.
    pub fn conjoin(first: Option<Self>, second: Self) -> Self {
        match first {
            Some(Self::And(filters)) => Self::And(filters.into_iter().chain([second]).collect()),
            Some(first) => Self::And(vec![first, second]),
            None => second,
        }
    }

    /// Returns the conditions on the text, from left to right.
    pub fn list_texts(&self) -> Vec<&TextCondition> {
        match self {
            Self::And(filters) | Self::Or(filters) => filters.iter().flat_map(Self::list_texts).collect(),
            Self::Not(filter) => filter.list_texts(),
            Self::Text(condition) => vec![condition],
            _ => Vec::new(),
        }
    }

    /// Like [`Filter::list_texts`].
    pub fn list_texts_mut(&mut self) -> Vec<&mut TextCondition> {
        match self {
            Self::And(filters) | Self::Or(filters) => filters.iter_mut().flat_map(Self::list_texts_mut).collect(),
            Self::Not(filter) => filter.list_texts_mut(),
            Self::Text(condition) => vec![condition],
            _ => Vec::new(),
        }
    }

    /// Returns whether the filter has a condition on the text.
    pub fn has_text(&self) -> bool {
        !self.list_texts().is_empty()
    }
}

impl BoostTarget {
    /// Returns the filter, unless the target is a recency.
    pub fn as_filter(&self) -> Option<&Filter> {
        if let Self::Filter(filter) = self { Some(filter) } else { None }
    }
}

impl SearchRequest {
    /// Returns `text` if it is in the `query` syntax and not blank.
    pub fn get_boolean_text(&self) -> Option<&str> {
        self.text.as_deref().filter(|text| self.text_options.syntax == Syntax::Query && !text.trim().is_empty())
    }

    /// Returns whether the filter or a boost has `$text`.
    pub fn has_text_filter(&self) -> bool {
        self.filter.iter().chain(self.boosts.iter().filter_map(|boost| boost.target.as_filter())).any(Filter::has_text)
    }

    /// Returns whether the result depends on the documents' text.
    pub fn matches_text(&self) -> bool {
        self.text.is_some() || self.has_text_filter()
    }

    /// Returns whether the request has `$text`, or the `query` syntax, which compiles to such conditions.
    pub fn may_have_text_conditions(&self) -> bool {
        self.text_options.syntax == Syntax::Query || self.has_text_filter()
    }
}
