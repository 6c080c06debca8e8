//! Combines the clauses of the `query` syntax, and drops the stop words that stand beside other words.
//!
//! Only a clause's own operands decide that, so a clause means the same inside a negation as outside.

use raftsearch_model::Filter;

/// A parsed clause.
pub(super) struct Operand {
    pub filter: Filter,
    kind: Kind,
}

/// What a clause has outside its negations.
enum Kind {
    /// A word that is no stop word, a phrase or a value.
    Words,
    /// Only stop words. The filter is that of the prefixes among them, which count beside other words too.
    StopWords(Option<Filter>),
    /// No word, or stop words whose removal would change what a negation beside them applies to.
    Negations,
}

impl Operand {
    pub fn from_words(filter: Filter) -> Self {
        Self { filter, kind: Kind::Words }
    }

    pub fn from_stop_words(filter: Filter, prefixes: Option<Filter>) -> Self {
        Self { filter, kind: Kind::StopWords(prefixes) }
    }

    pub fn negate(self) -> Self {
        Self { filter: negate_filter(self.filter), kind: Kind::Negations }
    }

    /// Returns the conjunction or the disjunction of the non-empty `operands`.
    pub fn combine(operands: Vec<Self>, combine: fn(Vec<Filter>) -> Filter) -> Self {
        if operands.iter().any(|operand| matches!(operand.kind, Kind::Words)) {
            let drop_stop_words = |operand: Self| {
                if let Kind::StopWords(prefixes) = operand.kind { prefixes } else { Some(operand.filter) }
            };
            return Self::from_words(combine_filters(
                operands.into_iter().filter_map(drop_stop_words).collect(),
                combine,
            ));
        }
        let has_negation = operands.iter().any(|operand| matches!(operand.kind, Kind::Negations));
        let (mut filters, mut prefixes) = (Vec::new(), Vec::new());
        for Self { filter, kind } in operands {
            filters.push(filter);
            if let Kind::StopWords(filter) = kind {
                prefixes.extend(filter);
            }
        }
        let prefixes = (!prefixes.is_empty()).then(|| combine_filters(prefixes, combine));
        let kind = if has_negation { Kind::Negations } else { Kind::StopWords(prefixes) };
        Self { filter: combine_filters(filters, combine), kind }
    }
}

pub(super) fn combine_filters(filters: Vec<Filter>, combine: fn(Vec<Filter>) -> Filter) -> Filter {
    <[Filter; 1]>::try_from(filters).map_or_else(combine, |[filter]| filter)
}

pub(super) fn negate_filter(filter: Filter) -> Filter {
    Filter::Not(Box::new(filter))
}
