//! Random documents, writes and searches.

use raftsearch_model::{
    Change, Chunk, Consistency, Content, DocumentKey, Edit, Filter, Metadata, Predicate, Scalar, SearchRequest, Text,
    Vector,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

pub const DIMENSIONS: u32 = 8;
const KEYS_PER_TENANT: usize = 200;
const MAX_CHUNK_COUNT: u32 = 9;
const WORD_COUNT: usize = 40;
const STATUSES: [&str; 3] = ["open", "pending", "closed"];

/// A seeded source of requests and faults.
pub struct Generator(pub StdRng);

pub fn format_tenant(number: u64) -> String {
    format!("tenant{number}")
}

impl Generator {
    /// Returns the generator of the task `stream` in the round `seed`.
    pub fn new(seed: u64, stream: u64) -> Self {
        Self(StdRng::seed_from_u64(seed.rotate_left(32) ^ stream))
    }

    pub fn choose<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.0.random_range(0..choices.len())].clone()
    }

    /// Returns a key of one of the tenants up to `newest_tenant`. Most are hot keys of the two newest tenants, and the
    /// rest reach documents that have moved into segments. Tenants share their ids.
    pub fn sample_key(&mut self, newest_tenant: u64) -> DocumentKey {
        let oldest_tenant = if self.0.random_bool(0.8) { newest_tenant.saturating_sub(1) } else { 0 };
        let tenant = self.0.random_range(oldest_tenant..=newest_tenant);
        DocumentKey::new(format_tenant(tenant), self.sample_skewed_index(KEYS_PER_TENANT, 4).to_string())
    }

    /// Returns a change that carries `write_number` in its metadata.
    pub fn sample_change(&mut self, write_number: u64) -> Change {
        let metadata =
            json!({"write": write_number, "status": self.choose(&STATUSES), "priority": self.0.random_range(0..4)});
        let metadata = Metadata::from_object(metadata.as_object().expect("it is an object"));
        let text = Some(match self.0.random_bool(0.2) {
            true => Text::Fields(["body", "subject"].map(|name| (name.to_owned(), self.sample_text(6))).into()),
            false => Text::Plain(self.sample_text(12)),
        });
        let vector = Some(self.sample_vector());
        match self.0.random_range(0..100) {
            0..18 => Change::Delete,
            18..30 => Change::Patch(Content { text: None, vector: None, metadata, chunks: Vec::new() }),
            30..34 => Change::Patch(Content { text, vector, metadata, chunks: Vec::new() }),
            34..36 => Change::Patch(Content { text, vector: None, metadata, chunks: Vec::new() }),
            36..38 => Change::Patch(Content { text: None, vector, metadata, chunks: Vec::new() }),
            38..41 => Change::Put(Content { text: None, vector, metadata, chunks: Vec::new() }),
            41..45 => Change::Put(Content { text, vector: None, metadata, chunks: Vec::new() }),
            _ => Change::Put(Content { text, vector, metadata, chunks: Vec::new() }),
        }
    }

    /// Gives a put or a patch chunks. Some patches of only the metadata also remove all chunks with higher ids.
    pub fn add_chunks(&mut self, mut change: Change) -> Change {
        change.get_content_mut().into_iter().for_each(|content| content.chunks = self.sample_chunks());
        match change {
            Change::Patch(content @ Content { text: None, vector: None, .. }) if self.0.random_bool(0.4) => {
                let removed_chunks = (content.chunks.len() as u32..=MAX_CHUNK_COUNT).map(|id| id.to_string()).collect();
                Change::Edit(Box::new(Edit { content, removed_chunks, ..Edit::default() }))
            }
            change => change,
        }
    }

    /// Returns chunks with the ids from 0 on, so that patches keep the stored order that of the ids.
    fn sample_chunks(&mut self) -> Vec<Chunk> {
        let ids = 0..self.choose(&[0, 1, 1, 2, 3, MAX_CHUNK_COUNT]);
        let sample_chunk = |id: u32| {
            let (has_text, has_vector) = self.choose(&[(true, false), (false, true), (true, true), (true, true)]);
            Chunk::new(id.to_string(), has_text.then(|| self.sample_text(4)), has_vector.then(|| self.sample_vector()))
        };
        ids.map(sample_chunk).collect()
    }

    /// Returns a search without tokens.
    pub fn sample_search(&mut self, tenant: String) -> SearchRequest {
        use Consistency::{Linearizable, Local, Validated};
        let (has_text, has_vector) = self.choose(&[(true, false), (false, true), (true, true)]);
        let (limit, offset) = self.choose(&[(1, 0), (3, 2), (10, 0), (10, 0), (40, 0)]);
        SearchRequest {
            tenant,
            text: has_text.then(|| self.sample_text(3)),
            vector: has_vector.then(|| self.sample_vector()),
            filter: self.0.random_bool(0.3).then(|| self.sample_filter()),
            limit,
            offset,
            rank_window: limit + offset + self.choose(&[0, 5, 50]),
            exact: self.0.random_bool(0.7),
            allow_partial: self.0.random_bool(0.3),
            consistency: self.choose(&[Validated, Validated, Validated, Linearizable, Local]),
            ..SearchRequest::default()
        }
    }

    /// Returns a vector of small non-zero integers, so that some scores tie.
    pub fn sample_vector(&mut self) -> Vector {
        (0..DIMENSIONS).map(|_| self.choose(&[-2.0, -1.0, 1.0, 2.0, 3.0])).collect()
    }

    /// Returns an index below `count`. The higher `exponent` is, the more likely are low ones.
    fn sample_skewed_index(&mut self, count: usize, exponent: i32) -> usize {
        (self.0.random::<f64>().powi(exponent) * count as f64) as usize
    }

    fn sample_text(&mut self, max_word_count: usize) -> String {
        let word_count = self.0.random_range(1..=max_word_count);
        let words: Vec<_> = (0..word_count).map(|_| format!("w{}", self.sample_skewed_index(WORD_COUNT, 2))).collect();
        words.join(" ")
    }

    fn sample_filter(&mut self) -> Filter {
        let (key, predicate) = match self.0.random() {
            true => ("status", Predicate::In(vec![Scalar::String(self.choose(&STATUSES).to_owned())])),
            false => ("priority", Predicate::Less(Scalar::Integer(self.0.random_range(1..4)))),
        };
        Filter::Condition { key: key.to_owned(), predicate }
    }
}
