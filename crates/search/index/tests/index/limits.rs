//! The largest documents and queries, and invalid arguments.

use raftsearch_index::{IndexError, KeywordQuery, Query, RowAddress, SearchPlan, Statistics, VectorQuery};
use raftsearch_model::limits::MAX_TEXT_BYTES;
use raftsearch_model::{Content, DocumentKey, Text};

use crate::generator::TENANTS;
use crate::model::Entry;
use crate::replica::Subject;

/// Checks a search for `terms` in the memtable and then in a segment.
fn check_terms(subject: &mut Subject, terms: Vec<String>, limit: usize) {
    let keyword = Some(KeywordQuery { terms, limit, statistics: None });
    let query = Query { tenant: TENANTS[0].into(), keyword, ..Query::default() };
    subject.model.check_search(&[&subject.replica.get_view()], &query);
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    subject.model.check_search(&[&subject.replica.get_view()], &query);
}

#[test]
fn largest_documents_have_exact_frequencies() {
    let mut subject = Subject::new(1, 100);
    subject.put_text("repeated", "a ".repeat(MAX_TEXT_BYTES / 2));
    subject.put_text("distinct", (0..150_000).map(|number| format!("t{number} ")).collect());
    subject.put_text("long term", "x".repeat(1 << 20));
    subject.put_text("short", "a t149999".into());
    check_terms(&mut subject, vec!["a".into(), "t149999".into()], 10);
    subject.model.check_documents(&subject.replica.get_view(), []);
}

#[test]
fn query_of_1024_terms_returns_1000_hits() {
    let mut subject = Subject::new(2, 1024);
    for id in 0..2500 {
        subject.put_text(&id.to_string(), (1..=id % 9 + 1).map(|factor| format!("t{} ", id * factor % 1500)).collect());
    }
    check_terms(&mut subject, (0..1024).map(|number| format!("t{number}")).collect(), 1000);
}

#[test]
fn ties_among_thousands_of_equal_documents_go_to_the_smaller_id() {
    let mut subject = Subject::new(3, 2048);
    for id in (0..12_000).rev() {
        subject.put_text(&id.to_string(), "equal text".into());
    }
    check_terms(&mut subject, vec!["equal".into(), "text".into()], 7);
}

#[test]
fn invalid_arguments_are_refused_and_change_nothing() {
    let mut subject = Subject::new(4, 100);
    subject.put_text("1", "text".into());
    let key = DocumentKey::new(TENANTS[0], "1");
    for content in [
        Content { vector: Some(vec![1.0].into()), ..Content::default() },
        Content { vector: Some(vec![1.0, 1.0, 1.0, f32::NAN].into()), ..Content::default() },
        Content { text: Some(Text::Plain(" ".repeat(MAX_TEXT_BYTES + 1))), ..Content::default() },
    ] {
        assert!(matches!(subject.replica.index.put(&key, content, 2), Err(IndexError::InvalidArgument(_))));
    }
    subject.replica.index.publish(2);
    subject.check_view();

    let view = subject.replica.get_view();
    let keyword = KeywordQuery { terms: vec!["text".into()], limit: 1, statistics: Some(Statistics::default()) };
    let vector = VectorQuery { vector: vec![1.0], limit: 1, window: 1, exact: false, hidden_fields: Vec::new() };
    for query in
        [Query { keyword: Some(keyword), ..Query::default() }, Query { vector: Some(vector), ..Query::default() }]
    {
        assert!(matches!(SearchPlan::new(&[&view], &query), Err(IndexError::InvalidArgument(_))));
    }
    for address in [RowAddress { source: 0, row: 1 }, RowAddress { source: 1, row: 0 }] {
        assert!(matches!(view.fetch_document(address, false), Err(IndexError::InvalidArgument(_))));
    }
}
