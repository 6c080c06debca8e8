//! Filters.

use serde::{Deserialize, Serialize};

/// The key that stands for the document's id in a filter or a sort order.
pub const ID_KEY: &str = "$id";

/// Returns whether `key` can name metadata where the id or the score cannot stand.
pub(crate) fn is_metadata_key(key: &str) -> bool {
    !matches!(key, "" | ID_KEY) && key.len() <= crate::limits::MAX_METADATA_BYTES
}

/// A condition on a document's metadata, id and text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    /// Every filter matches. An empty list matches every document.
    And(Vec<Filter>),
    /// At least one filter matches.
    Or(Vec<Filter>),
    /// The filter does not match.
    Not(Box<Filter>),
    /// The value of `key`, or any element if the value is a list, satisfies `predicate`.
    Condition {
        /// The metadata key.
        key: String,
        /// The test of the value.
        predicate: Predicate,
    },
    /// The document's id satisfies the predicate. Ids compare bytewise. From version 5 on, a bound that is a number
    /// compares with the ids that spell one. Only the `query` syntax has such a bound.
    Id(Predicate),
    /// The value of `key` is a list, and one of its elements alone satisfies `filter`.
    ElementMatch {
        /// The metadata key.
        key: String,
        /// Its keys are `key`, which is the element, and paths that start with `key`.
        filter: Box<Filter>,
    },
    /// The filter matches by the rules of this earlier version. Only an API key from before version 3 gives one,
    /// and sending it to a peer needs version 3.
    Versioned(crate::FormatVersion, Box<Filter>),
    /// The filter of an API key matches. See [`Filter::get_restriction`]. It needs version 3.
    Restriction(Box<Filter>),
    /// The document's text matches. It needs version 4.
    Text(Box<crate::TextCondition>),
}

impl Filter {
    /// Returns the [`Filter::Restriction`] with which a conjunction begins. BM25 statistics cover only its matches.
    pub fn get_restriction(&self) -> Option<&Self> {
        let Self::And(filters) = self else { return None };
        filters.first().filter(|filter| matches!(filter, Self::Restriction(_)))
    }

    /// Returns whether the rules of versions 1 and 2 can select different documents. They differ on null, on timestamps, and
    /// on whether a stored timestamp is in a range of strings.
    pub fn has_changed_in_version_2(&self) -> bool {
        match self {
            Self::And(filters) | Self::Or(filters) => filters.iter().any(Self::has_changed_in_version_2),
            Self::Not(filter) | Self::Restriction(filter) => filter.has_changed_in_version_2(),
            Self::Id(_) | Self::ElementMatch { .. } | Self::Versioned(..) | Self::Text(_) => false,
            Self::Condition { predicate, .. } => predicate.get_operands().iter().any(|operand| match operand {
                Scalar::String(text) => {
                    !matches!(predicate, Predicate::In(_)) || crate::Timestamp::parse(text).is_some()
                }
                _ => *operand == Scalar::Null,
            }),
        }
    }
}

/// A test of one metadata value. Values of different types never compare.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Predicate {
    /// The key is present.
    Exists,
    /// The value equals one of these.
    In(Vec<Scalar>),
    /// The value is greater than this.
    Greater(Scalar),
    /// The value is greater than or equal to this.
    GreaterOrEqual(Scalar),
    /// The value is less than this.
    Less(Scalar),
    /// The value is less than or equal to this.
    LessOrEqual(Scalar),
    /// The value is a string that starts with these bytes.
    Prefix(String),
}

impl Predicate {
    /// Returns the scalars that the value is compared with.
    pub fn get_operands(&self) -> &[Scalar] {
        match self {
            Self::Exists | Self::Prefix(_) => &[],
            Self::In(operands) => operands,
            Self::Greater(bound) | Self::GreaterOrEqual(bound) | Self::Less(bound) | Self::LessOrEqual(bound) => {
                std::slice::from_ref(bound)
            }
        }
    }
}

/// An operand of a [`Predicate`]. Integers and floats are one type and compare exactly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scalar {
    /// JSON `null`.
    Null,
    /// A Boolean.
    Boolean(bool),
    /// An integer.
    Integer(i128),
    /// A finite float.
    Float(f64),
    /// A string. A [`crate::Timestamp`] compares with timestamps as an instant, and other strings compare bytewise.
    String(String),
}

impl Scalar {
    /// Returns the float that nodes of format version 1 store for an integer beyond 64 bits.
    pub(crate) fn round_wide_integer(&self) -> Option<Self> {
        let &Self::Integer(integer) = self else { return None };
        (!(i64::MIN.into()..=u64::MAX.into()).contains(&integer)).then_some(Self::Float(integer as f64))
    }

    /// Returns the text of a string.
    pub fn as_str(&self) -> Option<&str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }
}
