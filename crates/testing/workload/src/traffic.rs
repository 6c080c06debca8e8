//! Searches and writes.

use raftsearch_model::{Change, Content, Filter, Metadata, Operation, Predicate, Scalar, SearchRequest};

use crate::corpus::draw_mutable_fields;
use crate::growth::Passage;
use crate::random::{Random, Stream};
use crate::vocabulary::WordRank;
use crate::{Corpus, TenantIndex};

const FREQUENT_WORD_COUNT: WordRank = 30;
const FREQUENT_WORD_KEEP_PERCENT: u64 = 20;
const MAX_TERM_DRAWS: usize = 64;
const FILTER_PERCENT: u64 = 30;
const ADDED_CHUNK_PERCENT: u64 = 40;
const KEY_ZIPF_EXPONENT: f64 = 0.99;
/// The agents that are shared out by tenant size, besides the one that every tenant has.
const PROPORTIONAL_AGENT_COUNT: u64 = 10_000;

/// A hybrid search.
#[derive(Clone, Debug, PartialEq)]
pub struct Search {
    /// The tenant.
    pub tenant: TenantIndex,
    /// The agent, who belongs to one tenant.
    pub agent: usize,
    /// The request, without tokens.
    pub request: SearchRequest,
}

/// What a [`Write`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    /// Sets `status` and `priority` (50%).
    Patch,
    /// Replaces a document (30%).
    Replace,
    /// Creates a document (15%).
    Insert,
    /// Deletes a document (5%).
    Delete,
    /// Adds a chunk. In `growth`, it is 40% of the writes, and the shares above apply to the others.
    AddChunk,
}

/// A write, without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    /// The write's index.
    pub index: u64,
    /// What the write does.
    pub kind: WriteKind,
    /// The index of the document.
    pub document: u64,
    /// The tenant.
    pub tenant: TenantIndex,
    /// The agent, who belongs to one tenant.
    pub agent: usize,
    /// Whether a search for the document follows at once (50%).
    pub has_follow_up: bool,
}

impl Write {
    /// Returns the revision of the document that the write stores, if it is a put.
    pub fn get_revision(&self) -> Option<u64> {
        match self.kind {
            WriteKind::Replace => Some(self.index + 1),
            WriteKind::Insert => Some(0),
            WriteKind::Patch | WriteKind::Delete | WriteKind::AddChunk => None,
        }
    }
}

impl Corpus {
    /// Returns the number of agents.
    pub fn get_agent_count(&self) -> usize {
        self.spec.tenant_count as usize + PROPORTIONAL_AGENT_COUNT as usize
    }

    /// Returns the tenant of search `index` without generating the search.
    pub fn get_search_tenant(&self, index: u64) -> TenantIndex {
        self.get_tenant(self.draw_searched_document(index, &mut self.create_random(Stream::Search, index)))
    }

    /// Returns search `index`. A random initial document gives the tenant, and except in `growth` the terms.
    pub fn generate_search(&self, index: u64) -> Search {
        let mut random = self.create_random(Stream::Search, index);
        let document = self.draw_searched_document(index, &mut random);
        self.draw_search(document, &mut random)
    }

    /// Returns search `index` of a sequence that has only searches of `tenant`, which must not be empty.
    pub fn generate_tenant_search(&self, tenant: TenantIndex, index: u64) -> Search {
        let mut random = self.create_random(Stream::Search, index).split(tenant.into());
        let document = self.get_tenant_range(tenant).start + random.draw_below(self.get_tenant_size(tenant));
        self.draw_search(document, &mut random)
    }

    /// Returns a search for `revision` of the document of `write`: some of its terms, and its own vector or that of its first chunk.
    pub fn generate_follow_up(&self, write: &Write, revision: u64) -> Search {
        let Passage { words, vector } = match &self.growth {
            Some(growth) => self.generate_passages(growth, write.document, revision)(0),
            None => {
                let words = self.generate_words(write.document, revision);
                Passage { vector: self.generate_vector(write.document, revision, &words), words }
            }
        };
        let terms = draw_terms(&words, &mut self.create_random(Stream::FollowUp, write.index));
        let request = self.create_request(write.tenant, &terms, vector);
        Search { tenant: write.tenant, agent: write.agent, request }
    }

    /// Returns write `index`. Its tenant follows tenant size, and its key is Zipf(0.99) within the tenant.
    pub fn generate_write(&self, index: u64) -> Write {
        let mut random = self.create_random(Stream::Write, index);
        let (tenant, agent) = self.get_owner(random.draw_below(self.spec.document_count));
        let adds_chunk = self.growth.is_some() && random.draw_below(100) < ADDED_CHUNK_PERCENT;
        let kind = match random.draw_below(100) {
            _ if adds_chunk => WriteKind::AddChunk,
            0..50 => WriteKind::Patch,
            50..80 => WriteKind::Replace,
            80..95 => WriteKind::Insert,
            _ => WriteKind::Delete,
        };
        let document = match kind {
            WriteKind::Insert => self.spec.document_count + index,
            _ => self.get_hot_document(tenant, random.draw_zipf(self.get_tenant_size(tenant), KEY_ZIPF_EXPONENT)),
        };
        Write { index, kind, document, tenant, agent, has_follow_up: random.draw_below(2) == 0 }
    }

    /// Returns the key and the content of `write`.
    pub fn generate_operation(&self, write: &Write) -> Operation {
        let change = match write.get_revision() {
            Some(revision) => Change::Put(self.generate_revision(write.document, revision)),
            None if write.kind == WriteKind::Delete => Change::Delete,
            None if let (WriteKind::AddChunk, Some(growth)) = (write.kind, &self.growth) => {
                Change::Patch(Content { chunks: vec![self.generate_added_chunk(growth, write)], ..Content::default() })
            }
            None => {
                let fields = draw_mutable_fields(&mut self.create_random(Stream::Write, write.index).split(0));
                Change::Patch(Content {
                    metadata: Metadata::from_stored_json(format!("{{{fields}}}")),
                    ..Content::default()
                })
            }
        };
        Operation { key: self.get_key(write.document), change, if_version: None }
    }

    /// Returns the tenant and the agent of the initial document `index`.
    fn get_owner(&self, index: u64) -> (TenantIndex, usize) {
        let tenant = self.get_tenant(index);
        (tenant, tenant as usize + (index * PROPORTIONAL_AGENT_COUNT / self.spec.document_count) as usize)
    }

    fn draw_searched_document(&self, index: u64, random: &mut Random) -> u64 {
        match &self.growth {
            Some(growth) => self.draw_searched_ticket(growth, index, random),
            None => random.draw_below(self.spec.document_count),
        }
    }

    fn draw_search(&self, document: u64, random: &mut Random) -> Search {
        let (tenant, agent) = self.get_owner(document);
        let mut request = match &self.growth {
            Some(growth) => {
                let Passage { words, vector } = self.draw_passages(growth, tenant, random.clone().split(0))(0);
                self.create_request(tenant, &draw_terms(&words, random), vector)
            }
            None => {
                let terms = draw_terms(&self.generate_words(document, 0), random);
                self.create_request(tenant, &terms, self.vocabulary.embed_words(&terms, self.spec.dimensions))
            }
        };
        request.filter = (random.draw_below(100) < FILTER_PERCENT).then(|| Filter::Condition {
            key: "status".to_owned(),
            predicate: Predicate::In(vec![Scalar::String("open".to_owned())]),
        });
        Search { tenant, agent, request }
    }

    fn create_request(&self, tenant: TenantIndex, terms: &[WordRank], vector: Vec<f32>) -> SearchRequest {
        SearchRequest {
            tenant: self.get_tenant_name(tenant),
            text: Some(self.vocabulary.join_words(terms)),
            vector: Some(vector.into()),
            ..SearchRequest::default()
        }
    }
}

/// Draws 2 to 5 distinct terms from `words`, or fewer if it has too few.
fn draw_terms(words: &[WordRank], random: &mut Random) -> Vec<WordRank> {
    let term_count = 2 + random.draw_below(4) as usize;
    let mut terms = Vec::with_capacity(term_count);
    for _ in 0..MAX_TERM_DRAWS {
        let word = words[random.draw_below(words.len() as u64) as usize];
        let is_kept = word >= FREQUENT_WORD_COUNT || random.draw_below(100) < FREQUENT_WORD_KEEP_PERCENT;
        if is_kept && !terms.contains(&word) {
            terms.push(word);
            if terms.len() == term_count {
                break;
            }
        }
    }
    terms
}
