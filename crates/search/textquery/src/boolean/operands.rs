//! Combines the clauses of the `query` syntax, and drops the stop words that are required beside other words.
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
    /// A word that is no stop word, or a phrase.
    Words,
    /// Only stop words. The filter is that of the prefixes among them, which count beside other words too.
    StopWords(Option<Filter>),
    /// Only `and` as a stop word. Between two clauses it means the operator.
    Connective,
    /// Values, no word, or stop words whose removal would change what a value or a negation beside them applies to.
    Other,
}

impl Operand {
    pub fn from_words(filter: Filter) -> Self {
        Self { filter, kind: Kind::Words }
    }

    pub fn from_value(filter: Filter) -> Self {
        Self { filter, kind: Kind::Other }
    }

    pub fn from_stop_words(text: &str, filter: Filter, prefixes: Option<Filter>) -> Self {
        let is_connective = text.eq_ignore_ascii_case("and") && prefixes.is_none();
        Self { filter, kind: if is_connective { Kind::Connective } else { Kind::StopWords(prefixes) } }
    }

    pub fn negate(self) -> Self {
        Self { filter: negate_filter(self.filter), kind: Kind::Other }
    }

    /// Returns the conjunction of the non-empty `operands`. As in the `simple` syntax, another word makes stop words optional.
    pub fn from_conjunction(operands: Vec<Self>) -> Self {
        let has_words = operands.iter().any(|operand| matches!(operand.kind, Kind::Words));
        let inner_indexes = 1..operands.len() - 1;
        let drop_stop_words = |(index, operand): (usize, Self)| match operand.kind {
            Kind::StopWords(prefixes) if has_words => prefixes.map(Self::from_words),
            Kind::Connective if has_words || inner_indexes.contains(&index) => None,
            _ => Some(operand),
        };
        Self::combine(operands.into_iter().enumerate().filter_map(drop_stop_words).collect(), Filter::And)
    }

    /// Returns the conjunction or the disjunction of all non-empty `operands`.
    pub fn combine(operands: Vec<Self>, combine: fn(Vec<Filter>) -> Filter) -> Self {
        let (mut filters, mut prefixes, mut has_words, mut has_other) = (Vec::new(), Vec::new(), false, false);
        for Self { filter, kind } in operands {
            filters.push(filter);
            match kind {
                Kind::Words => has_words = true,
                Kind::StopWords(filter) => prefixes.extend(filter),
                Kind::Connective => {}
                Kind::Other => has_other = true,
            }
        }
        let kind = match (has_words, has_other) {
            (true, _) => Kind::Words,
            (false, true) => Kind::Other,
            (false, false) => Kind::StopWords((!prefixes.is_empty()).then(|| combine_filters(prefixes, combine))),
        };
        Self { filter: combine_filters(filters, combine), kind }
    }
}

pub(super) fn combine_filters(filters: Vec<Filter>, combine: fn(Vec<Filter>) -> Filter) -> Filter {
    <[Filter; 1]>::try_from(filters).map_or_else(combine, |[filter]| filter)
}

pub(super) fn negate_filter(filter: Filter) -> Filter {
    Filter::Not(Box::new(filter))
}
