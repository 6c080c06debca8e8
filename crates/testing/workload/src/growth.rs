//! What the corpus `growth` does differently: classes of tenants, tickets with chunks, and searches by class.

use std::ops::Range;

use raftsearch_model::Chunk;

use crate::corpus::permute_index;
use crate::embedding::quantize_vector;
use crate::random::{Random, Stream};
use crate::topic_model::TopicModel;
use crate::vocabulary::WordRank;
use crate::{Corpus, CorpusSpec, TenantIndex, Write};

pub(crate) const TICKETS_PER_TENANT: u64 = 1000;
const MEAN_CHUNK_COUNT: f64 = 3.0;
const MAX_CHUNK_COUNT: u64 = 40;
/// The median number of words of a chunk.
const CHUNK_LENGTH: f64 = 25.0;
/// An added chunk replaces an earlier one with the same of these ids, so that no ticket reaches the limit of chunks.
const ADDED_CHUNK_ID_COUNT: u64 = 20;
/// The bits of a search's index below those of its period.
const PERIOD_SHIFT: u32 = 40;

/// Tenants of similar size.
#[derive(Debug)]
pub struct TenantClass {
    /// The name in reports.
    pub name: &'static str,
    /// The share of the searches, apart from those that follow a write.
    pub search_share: f64,
    tenant_share: f64,
    ticket_share: f64,
    /// Sizes are proportional to the quantiles of a power law with this exponent, between 1 and `size_ratio`.
    exponent: f64,
    size_ratio: f64,
}

/// With a billion tickets, the classes have up to 30 million, a million, 10,000 and 100 tickets per tenant.
pub static TENANT_CLASSES: [TenantClass; 4] = [
    TenantClass {
        name: "large",
        search_share: 0.1,
        tenant_share: 1e-4,
        ticket_share: 0.38,
        exponent: 1.0,
        size_ratio: 30.0,
    },
    TenantClass {
        name: "medium",
        search_share: 0.1,
        tenant_share: 0.01,
        ticket_share: 0.51,
        exponent: 1.0,
        size_ratio: 100.0,
    },
    TenantClass {
        name: "small",
        search_share: 0.1,
        tenant_share: 0.09,
        ticket_share: 0.09,
        exponent: 0.5,
        size_ratio: 100.0,
    },
    TenantClass {
        name: "tiny",
        search_share: 0.7,
        tenant_share: 0.9,
        ticket_share: 0.02,
        exponent: 0.01,
        size_ratio: 50.0,
    },
];

/// The tables of the corpus.
pub(crate) struct Growth {
    model: TopicModel,
    /// The tenants of each class. Only the last classes may be empty, in a corpus of very few tenants.
    class_tenants: [Range<TenantIndex>; 4],
}

/// The words and the vector of a chunk or a query.
pub(crate) struct Passage {
    pub words: Vec<WordRank>,
    pub vector: Vec<f32>,
}

impl Growth {
    pub fn new(spec: &CorpusSpec) -> Self {
        let mut end = 0;
        let class_tenants = TENANT_CLASSES.each_ref().map(|class| {
            let (start, count) = (end, (class.tenant_share * f64::from(spec.tenant_count)).ceil() as u32);
            end = spec.tenant_count.min(start + count);
            start..end
        });
        Self { model: TopicModel::new(spec.seed, spec.dimensions), class_tenants }
    }

    /// Returns a number for each tenant that is proportional to its size.
    pub fn list_tenant_weights(&self) -> Vec<f64> {
        let list_weights = |(class, tenants): (&TenantClass, &Range<TenantIndex>)| {
            let min_power = class.size_ratio.powf(-class.exponent);
            let quantiles = (0..tenants.len()).map(|rank| (rank as f64 + 0.5) / tenants.len() as f64);
            let sizes =
                Vec::from_iter(quantiles.map(|it| (min_power + it * (1.0 - min_power)).powf(-1.0 / class.exponent)));
            let scale = class.ticket_share / sizes.iter().sum::<f64>();
            sizes.into_iter().map(move |size| size * scale)
        };
        TENANT_CLASSES.iter().zip(&self.class_tenants).flat_map(list_weights).collect()
    }
}

impl Corpus {
    /// Returns the index in [`TENANT_CLASSES`] of `tenant`, or `None` unless the corpus is `growth`.
    pub fn find_tenant_class(&self, tenant: TenantIndex) -> Option<usize> {
        self.growth.as_ref()?.class_tenants.iter().position(|tenants| tenants.contains(&tenant))
    }

    /// Returns the index of search `number` in `period`. In `growth`, each period has other busy tenants.
    pub fn get_search_index(&self, period: u64, number: u64) -> u64 {
        if self.growth.is_some() { period << PERIOD_SHIFT | number } else { number }
    }

    /// Draws an initial document of the tenant of search `index`. Tenants are Zipf(1) within their class.
    pub(crate) fn draw_searched_ticket(&self, growth: &Growth, index: u64, random: &mut Random) -> u64 {
        let mut remainder = random.draw_fraction();
        let is_drawn = |class: &TenantClass| {
            remainder -= class.search_share;
            remainder < 0.0
        };
        let tenants = &growth.class_tenants[TENANT_CLASSES.iter().position(is_drawn).unwrap_or(0)];
        let count = tenants.len().max(1) as u64;
        let rank = ((count + 1) as f64).powf(random.draw_fraction()) as u64 - 1;
        let key = self.create_random(Stream::Tenant, index >> PERIOD_SHIFT).split(0).draw_bits();
        let tenant = tenants.start + permute_index(rank, count, key) as TenantIndex;
        // In a very small corpus, the largest tenant stands in for the empty ones.
        let is_empty = tenants.is_empty() || self.get_tenant_size(tenant) == 0;
        let range = self.get_tenant_range(if is_empty { self.get_tenant(0) } else { tenant });
        range.start + random.draw_below(range.end - range.start)
    }

    /// Draws a ticket of `tenant`, and returns a function from a number to that passage of it.
    pub(crate) fn draw_passages(
        &self,
        growth: &Growth,
        tenant: TenantIndex,
        mut random: Random,
    ) -> impl FnMut(u64) -> Passage {
        let topic = self.vocabulary.draw_topic(self.get_topic_offset(tenant), &mut random);
        let latent = growth.model.draw_ticket(topic, &mut random);
        move |number| {
            let random = &mut random.clone().split(number);
            let words = self.vocabulary.draw_passage(topic, CHUNK_LENGTH, random);
            Passage { words, vector: growth.model.draw_vector(&latent, topic, random) }
        }
    }

    /// Like [`Self::draw_passages`], for `revision` of ticket `index`.
    pub(crate) fn generate_passages(&self, growth: &Growth, index: u64, revision: u64) -> impl FnMut(u64) -> Passage {
        self.draw_passages(growth, self.get_tenant(index), self.create_random(Stream::Text, index).split(revision))
    }

    pub(crate) fn generate_chunks(&self, growth: &Growth, index: u64, revision: u64) -> Vec<Chunk> {
        let exponential = self.create_random(Stream::Vector, index).split(revision).draw_exponential();
        let count = 1 + (exponential / -(1.0 - 1.0 / MEAN_CHUNK_COUNT).ln()) as u64;
        let mut generate_passage = self.generate_passages(growth, index, revision);
        let numbers = 0..count.min(MAX_CHUNK_COUNT);
        numbers.map(|number| self.create_chunk(number.to_string(), generate_passage(number))).collect()
    }

    /// Returns the chunk that `write` adds. It is about the first revision of its ticket.
    pub(crate) fn generate_added_chunk(&self, growth: &Growth, write: &Write) -> Chunk {
        let passage = self.generate_passages(growth, write.document, 0)(MAX_CHUNK_COUNT + write.index);
        self.create_chunk(format!("added-{}", write.index % ADDED_CHUNK_ID_COUNT), passage)
    }

    fn create_chunk(&self, id: String, Passage { words, vector }: Passage) -> Chunk {
        Chunk::new(id, Some(self.vocabulary.join_words(&words)), Some(quantize_vector(vector, self.spec.vector_type)))
    }
}
