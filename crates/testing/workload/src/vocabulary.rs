//! The synthetic vocabulary and its topics.

use crate::embedding::{Feature, embed_features};
use crate::random::{Random, Stream, ZipfTable};

const WORD_COUNT: u32 = 200_000;
pub(crate) const TOPIC_COUNT: u32 = 2_000;
const TOPIC_WORD_COUNT: u32 = 200;
const FIRST_TOPIC_WORD_RANK: u64 = 200;
const TOPIC_WORD_RANK_COUNT: u64 = 50_000;
const TOPIC_WORD_PERCENT: u64 = 45;
const MEDIAN_LENGTH: f64 = 60.0;
const LENGTH_SIGMA: f64 = 0.7;
const MIN_LENGTH: f64 = 8.0;
const MAX_LENGTH: f64 = 1000.0;
const CONSONANTS: &[u8; 20] = b"bcdfghjklmnprstvwxyz";
const VOWELS: &[u8; 5] = b"aeiou";

/// A word's frequency rank, from 0.
pub(crate) type WordRank = u32;

struct Word {
    start: u32,
    end: u32,
    feature: Feature,
}

pub(crate) struct Vocabulary {
    /// Every word in rank order, each followed by a space.
    spellings: String,
    words: Vec<Word>,
    topic_words: Vec<WordRank>,
    word_table: ZipfTable,
    topic_table: ZipfTable,
    topic_word_table: ZipfTable,
}

impl Vocabulary {
    pub(crate) fn new(seed: u64) -> Self {
        let mut spellings = String::new();
        let mut words = Vec::with_capacity(WORD_COUNT as usize);
        for rank in 0..WORD_COUNT {
            let start = spellings.len();
            append_spelling(&mut spellings, rank);
            let feature = Feature::new(&spellings[start..], f64::from(rank));
            spellings.push(' ');
            words.push(Word { start: start as u32, end: spellings.len() as u32, feature });
        }
        let mut random = Random::for_stream(seed, Stream::Topic, 0);
        let topic_words = (0..TOPIC_COUNT * TOPIC_WORD_COUNT)
            .map(|_| (FIRST_TOPIC_WORD_RANK + random.draw_below(TOPIC_WORD_RANK_COUNT)) as WordRank)
            .collect();
        Self {
            spellings,
            words,
            topic_words,
            word_table: ZipfTable::new(WORD_COUNT),
            topic_table: ZipfTable::new(TOPIC_COUNT),
            topic_word_table: ZipfTable::new(TOPIC_WORD_COUNT),
        }
    }

    /// Draws the words of one document of a tenant whose most frequent topic is `topic_offset`.
    pub(crate) fn draw_words(&self, topic_offset: u32, random: &mut Random) -> Vec<WordRank> {
        let length = draw_length(MEDIAN_LENGTH, random);
        self.draw_topic_words(self.draw_topic(topic_offset, random), length, random)
    }

    /// Draws about `median_length` words about `topic`.
    pub(crate) fn draw_passage(&self, topic: u32, median_length: f64, random: &mut Random) -> Vec<WordRank> {
        self.draw_topic_words(topic, draw_length(median_length, random), random)
    }

    /// Draws a topic of a tenant whose most frequent one is `topic_offset`.
    pub(crate) fn draw_topic(&self, topic_offset: u32, random: &mut Random) -> u32 {
        (topic_offset % TOPIC_COUNT + self.topic_table.draw_rank(random)) % TOPIC_COUNT
    }

    fn draw_topic_words(&self, topic: u32, length: usize, random: &mut Random) -> Vec<WordRank> {
        let topic_words = &self.topic_words[(topic * TOPIC_WORD_COUNT) as usize..];
        (0..length)
            .map(|_| {
                if random.draw_below(100) < TOPIC_WORD_PERCENT {
                    topic_words[self.topic_word_table.draw_rank(random) as usize]
                } else {
                    self.word_table.draw_rank(random)
                }
            })
            .collect()
    }

    pub(crate) fn join_words(&self, ranks: &[WordRank]) -> String {
        let mut text = String::with_capacity(ranks.len() * 8);
        for &rank in ranks {
            let word = &self.words[rank as usize];
            text.push_str(&self.spellings[word.start as usize..word.end as usize]);
        }
        text.pop();
        text
    }

    pub(crate) fn embed_words(&self, ranks: &[WordRank], dimensions: usize) -> Vec<f32> {
        embed_features(ranks.iter().map(|&rank| self.words[rank as usize].feature), dimensions)
    }
}

fn draw_length(median_length: f64, random: &mut Random) -> usize {
    (median_length * (LENGTH_SIGMA * random.draw_normal()).exp()).round().clamp(MIN_LENGTH, MAX_LENGTH) as usize
}

/// Spells `rank` in bijective base 100, one consonant-vowel syllable per digit, and adds up to two consonants. The
/// spellings are distinct, and frequent words are short.
fn append_spelling(text: &mut String, rank: WordRank) {
    let mut remainder = rank as usize + 1;
    while remainder > 0 {
        let digit = (remainder - 1) % (CONSONANTS.len() * VOWELS.len());
        text.push(char::from(CONSONANTS[digit % CONSONANTS.len()]));
        text.push(char::from(VOWELS[digit / CONSONANTS.len()]));
        remainder = (remainder - 1) / (CONSONANTS.len() * VOWELS.len());
    }
    let mut random = Random::new(u64::from(rank));
    for _ in 0..random.draw_below(3) {
        text.push(char::from(CONSONANTS[random.draw_below(CONSONANTS.len() as u64) as usize]));
    }
}
