//! Metadata filters.

use serde::{Deserialize, Serialize};

/// A condition on a document's metadata.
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
}

/// An operand of a [`Predicate`]. Integers and floats are one type and compare exactly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scalar {
    /// JSON `null`.
    Null,
    /// A Boolean.
    Boolean(bool),
    /// An integer in the range of `i64` or `u64`.
    Integer(i128),
    /// A finite float.
    Float(f64),
    /// A string. Strings compare bytewise.
    String(String),
}
