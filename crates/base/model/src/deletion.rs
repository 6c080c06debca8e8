//! Deletions by query, and the mistakes in them that would delete more than was meant.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::period::has_usual_year;
use crate::relative_time::is_relative_time;
use crate::{Error, Filter, ID_KEY, Period, Predicate, Result, Scalar, SearchRequest, Timestamp, Token};

/// A request to delete the documents that match a text and a filter.
#[derive(Clone, Debug, PartialEq)]
pub struct DeletionRequest {
    /// The tenant, text, text options, filter, tokens and timeout.
    pub selection: SearchRequest,
    /// Whether the documents are only counted.
    pub is_dry_run: bool,
}

/// The result of deleting many documents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deletion {
    /// The documents that this request deleted.
    pub deleted_count: u64,
    /// What a dry run would have deleted.
    pub preview: Option<DeletionPreview>,
    /// Only for a deletion with a text.
    pub undecided: Option<UndecidedDocuments>,
    /// A token of each shard, which also covers the deletions of earlier attempts.
    pub tokens: Vec<Token>,
}

/// The documents that match a deletion.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeletionPreview {
    /// Their number.
    pub matched_count: u64,
    /// Their first ids.
    pub sample_ids: Vec<String>,
    /// In a client, the [`Deletion::undecided`] of the dry run.
    pub undecided: Option<UndecidedDocuments>,
}

/// The documents that a deletion leaves although they have the letters and digits of its text, in the same sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndecidedDocuments {
    /// Their number.
    pub count: u64,
    /// Their first [`Self::MAX_ID_COUNT`] ids.
    pub ids: BTreeSet<String>,
}

impl UndecidedDocuments {
    /// The most ids that a response lists.
    pub const MAX_ID_COUNT: usize = 1000;

    /// Adds one document.
    pub fn insert_id(&mut self, id: String) {
        self.merge(Self { count: 1, ids: [id].into() });
    }

    /// Adds the documents of `other`, none of which `self` has.
    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.ids.extend(other.ids);
        while self.ids.len() > Self::MAX_ID_COUNT {
            self.ids.pop_last();
        }
    }
}

/// A value that some document must have for a negated condition to spare any document.
#[derive(Clone, Debug, PartialEq)]
pub struct NegationProbe {
    /// Matches the documents with such a value.
    pub filter: Filter,
    /// The refusal of a deletion for which no document matches `filter`.
    pub error: Error,
}

/// For each key and type name, the predicates that together match every value of the type.
type NegatedTypes<'a> = BTreeMap<(&'a str, Vec<&'static str>), Vec<Predicate>>;

impl Filter {
    /// Checks the unresolved filter of a deletion, and returns the probes of its negated conditions. It fails for one that
    /// is true of every document because an operand is empty, as happens when a program's list or variable is.
    pub fn plan_negation_probes(&self) -> Result<Vec<NegationProbe>> {
        let mut negated_types = NegatedTypes::new();
        if *self != Self::And(Vec::new()) {
            self.collect_negated_types(false, &mut negated_types)?;
        }
        let probes = negated_types.into_iter().map(|((key, type_names), predicates)| {
            let hint = if matches!(key, "id" | "_id") { "; `$id` filters by id" } else { "" };
            let message = format!(
                "`filter` negates a condition on `{key:.64}`, but no document has {} under that metadata key, so the \
                 condition spares nothing; correct or remove it{hint}",
                type_names.join(" or ")
            );
            let conditions = predicates.into_iter().map(|predicate| Self::Condition { key: key.into(), predicate });
            NegationProbe { filter: Self::Or(conditions.collect()), error: Error::invalid_request(message) }
        });
        Ok(probes.collect())
    }

    fn collect_negated_types<'a>(&'a self, is_negated: bool, types: &mut NegatedTypes<'a>) -> Result<()> {
        let (key, predicate) = match self {
            Self::And(filters) if filters.is_empty() && !is_negated => return Err(refuse_empty("an empty object")),
            Self::Text(_) => return Ok(()),
            Self::And(filters) | Self::Or(filters) => {
                return filters.iter().try_for_each(|filter| filter.collect_negated_types(is_negated, types));
            }
            Self::Versioned(_, filter) | Self::Restriction(filter) => {
                return filter.collect_negated_types(is_negated, types);
            }
            Self::Not(filter) => return filter.collect_negated_types(!is_negated, types),
            Self::ElementMatch { key, filter } => {
                filter.collect_negated_types(is_negated, types)?;
                (key.as_str(), &Predicate::Exists)
            }
            Self::Condition { key, predicate } => (key.as_str(), predicate),
            Self::Id(predicate) => (ID_KEY, predicate),
        };
        let matches_missing_key = match predicate {
            Predicate::In(operands) if operands.is_empty() && is_negated => {
                return Err(refuse_empty(&format!("an empty list of exceptions for `{key:.64}`")));
            }
            Predicate::Prefix(text)
            | Predicate::Greater(Scalar::String(text))
            | Predicate::GreaterOrEqual(Scalar::String(text))
                if text.is_empty() && !is_negated =>
            {
                return Err(refuse_empty(&format!("an empty prefix or lower bound for `{key:.64}`")));
            }
            Predicate::Greater(_) | Predicate::Less(_) => false,
            _ => predicate.get_operands().contains(&Scalar::Null),
        };
        if key != ID_KEY && matches_missing_key != is_negated {
            let operands = predicate.get_operands();
            let operands = if matches_missing_key || operands.is_empty() { &[Scalar::Null] } else { operands };
            let descriptions = operands.iter().map(|operand| describe_type(predicate, operand));
            let (names, predicates) = BTreeMap::from_iter(descriptions).into_iter().unzip();
            types.insert((key, names), predicates);
        }
        Ok(())
    }
}

/// Returns the name of the type that `predicate` compares `operand` with, and a predicate that all values of the type satisfy.
fn describe_type(predicate: &Predicate, operand: &Scalar) -> (&'static str, Predicate) {
    let is_bound = !matches!(predicate, Predicate::In(_));
    let (name, minimum) = match operand {
        _ if matches!(predicate, Predicate::Prefix(_)) => return ("a string", Predicate::Prefix(String::new())),
        Scalar::Null => return ("a value", Predicate::Exists),
        Scalar::Boolean(_) => ("a Boolean", Scalar::Boolean(false)),
        Scalar::Integer(_) | Scalar::Float(_) => ("a number", Scalar::Float(f64::MIN)),
        Scalar::String(text) if is_bound && has_usual_year(text) && Period::parse(text).is_some() => {
            ("a timestamp, a month or a year", Scalar::String("1800-01".into()))
        }
        Scalar::String(text) if Timestamp::parse(text).is_some() || (is_bound && is_relative_time(text)) => {
            ("a timestamp", Scalar::String("0000-01-01".into()))
        }
        Scalar::String(_) => ("a string other than a timestamp", Scalar::String(String::new())),
    };
    (name, Predicate::GreaterOrEqual(minimum))
}

fn refuse_empty(subject: &str) -> Error {
    Error::invalid_request(format!(
        "`filter` has {subject}, which restricts nothing; remove that condition if the deletion is meant without it"
    ))
}
