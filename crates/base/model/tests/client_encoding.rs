//! A request that a client encodes keeps its meaning, or is refused.

use raftsearch_model::json::{decode_filter, decode_patch, encode_change, format_filter};
use raftsearch_model::{Change, Edit, Filter, Predicate, Scalar};

#[test]
fn an_edit_without_text_removes_its_fields() {
    let edit = Edit { removed_fields: vec!["card".into()], ..Edit::default() };
    let decoded = decode_patch(&encode_change(&Change::Edit(Box::new(edit)))).unwrap();
    assert!(matches!(decoded, Change::Edit(edit) if edit.removed_fields == ["card"]));
}

#[test]
fn a_non_finite_operand_is_refused() {
    let filter =
        Filter::Condition { key: "score".into(), predicate: Predicate::In(vec![Scalar::Float(f64::INFINITY)]) };
    assert!(decode_filter(&format_filter(&filter).to_string()).unwrap_err().message.contains("non-finite"));
}
