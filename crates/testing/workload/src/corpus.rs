//! Tenants and documents.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use raftsearch_model::{Content, DocumentKey, Metadata, Text, VectorType};

use crate::embedding::{normalize_vector, quantize_vector};
use crate::growth::{Growth, TICKETS_PER_TENANT};
use crate::random::{Random, Stream};
use crate::vocabulary::{Vocabulary, WordRank};

const DEFAULT_TENANT_COUNT: u32 = 9_000;
const FIRST_CREATION_TIME: u64 = 1_600_000_000;
const CREATION_TIME_SPAN: u64 = 160_000_000;
/// A prime above every document count, so that multiplication by it permutes the indexes.
const PERMUTATION_PRIME: u128 = (1 << 61) - 1;

/// A tenant's rank by size, from 0.
pub type TenantIndex = u32;

/// The variants of the corpus.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CorpusKind {
    /// Tenants with Zipf(1) sizes. Vectors are hash embeddings of the text.
    Helpdesk,
    /// One tenant holds every document.
    SingleTenant,
    /// As `Helpdesk`, with vectors that are unstructured hashes of the id.
    Uniform,
    /// Tickets with chunks, whose vectors resemble real embeddings, in the [`crate::TENANT_CLASSES`].
    Growth,
}

impl fmt::Display for CorpusKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Helpdesk => "helpdesk",
            Self::SingleTenant => "single-tenant",
            Self::Uniform => "uniform",
            Self::Growth => "growth",
        })
    }
}

impl FromStr for CorpusKind {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        [Self::Helpdesk, Self::SingleTenant, Self::Uniform, Self::Growth]
            .into_iter()
            .find(|kind| kind.to_string() == name)
            .ok_or_else(|| format!("workload \"{name}\" is not one of helpdesk, single-tenant, uniform and growth"))
    }
}

/// Everything that a corpus depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CorpusSpec {
    /// The variant.
    pub kind: CorpusKind,
    /// The number of initial documents, at least 1.
    pub document_count: u64,
    /// The number of tenants, at least 1. In a small corpus, the smallest tenants may be empty.
    pub tenant_count: u32,
    /// The length of every vector.
    pub dimensions: usize,
    /// The type of the documents' vectors.
    pub vector_type: VectorType,
    /// The seed.
    pub seed: u64,
}

impl CorpusSpec {
    /// Returns the standard corpus of `kind`, with seed 1. That of `growth` has 768 `f16` dimensions and a tenant for each
    /// 1,000 documents. The others have 64 `f32` dimensions, and 9,000 tenants or one.
    pub fn new(kind: CorpusKind, document_count: u64) -> Self {
        let (tenant_count, dimensions, vector_type) = match kind {
            CorpusKind::Helpdesk | CorpusKind::Uniform => (DEFAULT_TENANT_COUNT, 64, VectorType::F32),
            CorpusKind::SingleTenant => (1, 64, VectorType::F32),
            CorpusKind::Growth => (document_count.div_ceil(TICKETS_PER_TENANT) as u32, 768, VectorType::F16),
        };
        Self { kind, document_count, tenant_count, dimensions, vector_type, seed: 1 }
    }
}

/// Generates the documents, searches and writes of a [`CorpusSpec`]. It holds about 10 MB of tables.
pub struct Corpus {
    pub(crate) spec: CorpusSpec,
    pub(crate) vocabulary: Vocabulary,
    pub(crate) growth: Option<Growth>,
    /// For each tenant, the index after its last initial document.
    tenant_ends: Vec<u64>,
}

impl Corpus {
    /// Builds the tables. Panics if `spec` has no documents or no tenants.
    pub fn new(spec: CorpusSpec) -> Self {
        assert!(spec.document_count > 0 && spec.tenant_count > 0, "{spec:?} has no documents or no tenants");
        let growth = (spec.kind == CorpusKind::Growth).then(|| Growth::new(&spec));
        let weights = match &growth {
            Some(growth) => growth.list_tenant_weights(),
            None => (1..=spec.tenant_count).map(|rank| 1.0 / f64::from(rank)).collect(),
        };
        let (total, mut sum) = (weights.iter().sum::<f64>(), 0.0);
        let tenant_ends = (weights.iter())
            .map(|weight| {
                sum += weight;
                (spec.document_count as f64 * (sum / total)).round() as u64
            })
            .collect();
        Self { spec, vocabulary: Vocabulary::new(spec.seed), growth, tenant_ends }
    }

    /// Returns the specification.
    pub fn get_spec(&self) -> &CorpusSpec {
        &self.spec
    }

    /// Returns the index of the document that is loaded at `position`, which is below the document count. This
    /// permutation interleaves the tenants, as real traffic does.
    pub fn get_load_index(&self, position: u64) -> u64 {
        permute_index(position, self.spec.document_count, 1)
    }

    /// Returns the tenant of the initial or inserted document `index`.
    pub fn get_tenant(&self, index: u64) -> TenantIndex {
        match index.checked_sub(self.spec.document_count) {
            Some(write_index) => self.generate_write(write_index).tenant,
            None => self.tenant_ends.partition_point(|&end| end <= index) as TenantIndex,
        }
    }

    /// Returns the indexes of the initial documents of `tenant`.
    pub fn get_tenant_range(&self, tenant: TenantIndex) -> Range<u64> {
        let start = tenant.checked_sub(1).map_or(0, |previous| self.tenant_ends[previous as usize]);
        start..self.tenant_ends[tenant as usize]
    }

    /// Returns the number of initial documents of `tenant`.
    pub fn get_tenant_size(&self, tenant: TenantIndex) -> u64 {
        let range = self.get_tenant_range(tenant);
        range.end - range.start
    }

    /// Returns the name of `tenant`. Every corpus is for a multi-tenant collection.
    pub fn get_tenant_name(&self, tenant: TenantIndex) -> String {
        format!("t{tenant:04}")
    }

    /// Returns the key of document `index`.
    pub fn get_key(&self, index: u64) -> DocumentKey {
        DocumentKey::new(self.get_tenant_name(self.get_tenant(index)), index.to_string())
    }

    /// Returns the first content of document `index`.
    pub fn generate_content(&self, index: u64) -> Content {
        self.generate_revision(index, 0)
    }

    /// Returns the content of `revision` of document `index`. Revision 0 is the first.
    pub fn generate_revision(&self, index: u64, revision: u64) -> Content {
        let mut random = self.create_random(Stream::Metadata, index).split(revision);
        let created_at = FIRST_CREATION_TIME + random.draw_below(CREATION_TIME_SPAN);
        let metadata = format!(r#"{{"created_at":{created_at},{}}}"#, draw_mutable_fields(&mut random));
        let metadata = Metadata::from_stored_json(metadata);
        if let Some(growth) = &self.growth {
            return Content { metadata, chunks: self.generate_chunks(growth, index, revision), ..Content::default() };
        }
        let words = self.generate_words(index, revision);
        let vector = quantize_vector(self.generate_vector(index, revision, &words), self.spec.vector_type);
        let text = Some(Text::Plain(self.vocabulary.join_words(&words)));
        Content { text, vector: Some(vector), metadata, chunks: Vec::new() }
    }

    pub(crate) fn generate_words(&self, index: u64, revision: u64) -> Vec<WordRank> {
        let topic_offset = self.get_topic_offset(self.get_tenant(index));
        self.vocabulary.draw_words(topic_offset, &mut self.create_random(Stream::Text, index).split(revision))
    }

    /// Returns the most frequent topic of `tenant`.
    pub(crate) fn get_topic_offset(&self, tenant: TenantIndex) -> u32 {
        self.create_random(Stream::Tenant, tenant.into()).draw_bits() as u32
    }

    pub(crate) fn generate_vector(&self, index: u64, revision: u64, words: &[WordRank]) -> Vec<f32> {
        if self.spec.kind != CorpusKind::Uniform {
            return self.vocabulary.embed_words(words, self.spec.dimensions);
        }
        let mut random = self.create_random(Stream::Vector, index).split(revision);
        normalize_vector((0..self.spec.dimensions).map(|_| random.draw_fraction() as f32 - 0.5).collect())
    }

    pub(crate) fn create_random(&self, stream: Stream, index: u64) -> Random {
        Random::for_stream(self.spec.seed, stream, index)
    }

    /// Returns the document of `tenant` that is written `rank`-th most often. Hot documents are not adjacent.
    pub(crate) fn get_hot_document(&self, tenant: TenantIndex, rank: u64) -> u64 {
        let offset = u128::from(rank) * PERMUTATION_PRIME % u128::from(self.get_tenant_size(tenant));
        self.get_tenant_range(tenant).start + offset as u64
    }
}

/// Returns the image of `index` under the permutation of `0..count` that `key` selects.
pub(crate) fn permute_index(index: u64, count: u64, key: u64) -> u64 {
    let mask = count.next_power_of_two() - 1;
    let shift = mask.count_ones().div_ceil(2).max(1);
    let mut index = index % count;
    // Each round permutes `0..=mask`; repeating it until the result is in range permutes `0..count`.
    loop {
        for multiplier in [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb] {
            index = index.wrapping_add(key).wrapping_mul(multiplier) & mask;
            index ^= index >> shift;
        }
        if index < count {
            return index;
        }
    }
}

/// Returns the JSON members `priority` and `status`, which patches change.
pub(crate) fn draw_mutable_fields(random: &mut Random) -> String {
    let status = match random.draw_below(100) {
        0..10 => "open",
        10..15 => "pending",
        _ => "closed",
    };
    format!(r#""priority":{},"status":"{status}""#, 1 + random.draw_below(4))
}
