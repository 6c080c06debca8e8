//! Random documents, entries and queries from small alphabets, so that keys, terms and scores often coincide.

use raftsearch_index::{KeywordQuery, Query, Statistics, VectorQuery};
use raftsearch_model::{Change, Chunk, Content, DocumentKey, Filter, Metadata, Predicate, Scalar, Text};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::model::Entry;
use crate::replica::DIMENSIONS;

/// The first has most documents. The names are inline, empty and out of line.
pub const TENANTS: [&str; 4] = ["acme", "", "acme-international-holdings", "z"];

pub struct Generator {
    pub random: StdRng,
    id_count: u32,
    /// If it is set, documents have chunks, and keep their own vectors with this probability.
    pub own_vector_probability: Option<f64>,
}

impl Generator {
    pub fn new(seed: u64, id_count: u32) -> Self {
        Self { random: StdRng::seed_from_u64(seed), id_count, own_vector_probability: None }
    }

    pub fn list_keys(&self) -> Vec<DocumentKey> {
        TENANTS.iter().flat_map(|&tenant| (0..self.id_count).map(move |number| create_key(tenant, number))).collect()
    }

    pub fn draw_entry(&mut self) -> Entry {
        let operation_count = match self.random.random_range(0..100) {
            0 => return Entry::Compact,
            1 => return Entry::Purge,
            2..12 => self.random.random_range(0..=self.id_count / 2),
            _ => 1,
        };
        Entry::Write((0..operation_count).map(|_| self.draw_operation()).collect())
    }

    pub fn draw_operation(&mut self) -> (DocumentKey, Change) {
        let key = create_key(self.draw_tenant(), self.random.random_range(0..self.id_count));
        let change = match self.random.random_range(0..10) {
            0..5 => Change::Put(self.draw_content()),
            5..8 => Change::Patch(Content { metadata: self.draw_metadata(), ..Content::default() }),
            _ => Change::Delete,
        };
        (key, change)
    }

    pub fn draw_content(&mut self) -> Content {
        let text = match self.random.random_range(0..10) {
            0 => None,
            1 | 2 => Some(Text::Fields(vec![("body".into(), self.draw_text()), ("subject".into(), self.draw_text())])),
            _ => Some(Text::Plain(self.draw_text())),
        };
        let mut content = Content {
            text,
            vector: self.random.random_bool(0.9).then(|| self.draw_vector()).map(Into::into),
            metadata: self.draw_metadata(),
            chunks: Vec::new(),
        };
        if let Some(probability) = self.own_vector_probability {
            content.vector.take_if(|_| !self.random.random_bool(probability));
            let chunk_count = *[0, 1, 1, 2, 3, 3, 20].choose(&mut self.random).unwrap();
            content.chunks = (0..chunk_count).map(|id| self.draw_chunk(id)).collect();
        }
        content
    }

    fn draw_chunk(&mut self, id: u32) -> Chunk {
        let text = self.random.random_bool(0.5).then(|| self.draw_term());
        let vector = (text.is_none() || self.random.random_bool(0.7)).then(|| self.draw_vector().into());
        Chunk { id: id.to_string(), field: ["body", "note"][id as usize % 2].into(), text, vector }
    }

    pub fn draw_query(&mut self) -> Query {
        let mut terms: Vec<_> = (0..self.random.random_range(0..7)).map(|_| self.draw_term()).collect();
        terms.sort();
        terms.dedup();
        let statistics = self.random.random_bool(0.2).then(|| Statistics {
            document_count: 1000,
            total_length: self.random.random_range(0..1_000_000),
            document_frequencies: terms.iter().map(|_| self.random.random_range(0..=1000)).collect(),
        });
        let limit = *[0, 1, 2, 5, 5, 20, 50, 10_000].choose(&mut self.random).unwrap();
        let is_open =
            Filter::Condition { key: "status".into(), predicate: Predicate::In(vec![Scalar::String("open".into())]) };
        let filter = match self.random.random_range(0..7) {
            0 => Some(is_open),
            6 => Some(Filter::Condition { key: "priority".into(), predicate: Predicate::Greater(Scalar::Integer(3)) }),
            1 => Some(Filter::Not(Box::new(is_open))),
            2 => Some(Filter::Condition { key: "priority".into(), predicate: Predicate::Greater(Scalar::Integer(1)) }),
            _ => None,
        };
        let hides_notes = self.own_vector_probability.is_some() && self.random.random_bool(0.3);
        Query {
            options: None,
            language_term: None,
            version: raftsearch_model::FormatVersion::LATEST,
            extension: None,
            tenant: self.draw_tenant().into(),
            keyword: Some(KeywordQuery { terms, limit, statistics }),
            vector: Some(VectorQuery {
                vector: self.draw_vector(),
                limit,
                window: limit,
                exact: true,
                hidden_fields: Vec::from_iter(hides_notes.then(|| "note".into())),
            }),
            filter,
        }
    }

    fn draw_tenant(&mut self) -> &'static str {
        if self.random.random_bool(0.6) { TENANTS[0] } else { TENANTS.choose(&mut self.random).unwrap() }
    }

    /// The ranks are log-uniform, which gives dense lists and lists of one posting.
    fn draw_term(&mut self) -> String {
        let rank = 500f64.powf(self.random.random()) as u32;
        if rank.is_multiple_of(7) { format!("ελληνικα{rank}") } else { format!("w{rank}") }
    }

    /// A few texts are long enough for saturated frequencies and for positions that are not inline.
    fn draw_text(&mut self) -> String {
        let length = match self.random.random_range(0..500) {
            0 => 5000,
            1..15 => self.random.random_range(100..600),
            _ => self.random.random_range(0..16),
        };
        (0..length).map(|_| self.draw_term() + " ").collect()
    }

    fn draw_vector(&mut self) -> Vec<f32> {
        (0..DIMENSIONS).map(|_| self.random.random_range(-2..=2) as f32).collect()
    }

    fn draw_metadata(&mut self) -> Metadata {
        let value = match self.random.random_range(0..5) {
            0 => json!({}),
            1 => json!({"status": null}),
            2 if self.random.random_bool(0.02) => json!({"priority": 4}),
            2 => json!({"priority": self.random.random_range(0..4)}),
            _ => json!({"status": (["open", "closed"].choose(&mut self.random))}),
        };
        Metadata::from_object(value.as_object().unwrap())
    }
}

/// Every third id is too long to be inline.
pub fn create_key(tenant: &str, number: u32) -> DocumentKey {
    DocumentKey::new(tenant, if number.is_multiple_of(3) { format!("ticket-{number:012}") } else { number.to_string() })
}
