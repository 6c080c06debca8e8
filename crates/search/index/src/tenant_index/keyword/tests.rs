//! Compares rankings of random lists with the scores of all rows.

use raftsearch_blockfile::Section;
use raftsearch_vector::InstructionSet;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::build::Encoder;
use super::{KeywordIndex, MAX_TERMS, RankedRow, RowSelection};
use crate::bitmap::{create_mask, get_bit};
use crate::segment::format::InlineString;
use crate::{Bm25, Statistics};

const TERM_COUNT: usize = 60;

struct Corpus {
    /// By offset.
    lengths: Vec<u32>,
    /// By term and offset.
    frequencies: Vec<Vec<u32>>,
}

fn get_term_hash(term: usize) -> u64 {
    // Half of the hashes share their home slot.
    if term < TERM_COUNT / 2 { term as u64 } else { u64::MAX / TERM_COUNT as u64 * term as u64 }
}

impl Corpus {
    /// The terms have log-uniform densities, and some occur only in a range of offsets or have high frequencies.
    fn generate(random: &mut StdRng, row_count: usize) -> Self {
        let max_length = *[1.0, 10.0, 1e5f64].choose(random).unwrap();
        let lengths = (0..row_count).map(|_| max_length.powf(random.random()) as u32).collect();
        let generate_term = |_| {
            let density = (row_count as f64).powf(-random.random::<f64>().powi(2));
            let end = if random.random_bool(0.3) { random.random_range(1..=row_count) } else { row_count };
            let max_frequency = *[1.0, 4.0, 40.0, 1e4f64].choose(random).unwrap();
            let draw_frequency = |offset| match offset < end && random.random_bool(density) {
                true => max_frequency.powf(random.random::<f64>().powi(3)) as u32,
                false => 0,
            };
            (0..row_count).map(draw_frequency).collect()
        };
        Self { lengths, frequencies: (0..TERM_COUNT).map(generate_term).collect() }
    }

    fn build_index(&self) -> KeywordIndex {
        let rows = (0..)
            .zip(&self.lengths)
            .map(|(offset, &length)| RankedRow { offset, length, id: InlineString::new("") })
            .collect();
        // Another tenant precedes this one.
        let mut words = vec![u32::MAX; 7];
        let mut encoder = Encoder::new(rows, self.lengths.len() as u32, &mut words);
        for (term, frequencies) in self.frequencies.iter().enumerate().filter(|(_, it)| it.iter().any(|&it| it > 0)) {
            for (offset, &frequency) in (0..).zip(frequencies).filter(|&(_, &frequency)| frequency > 0) {
                encoder.push_posting(offset, frequency);
            }
            encoder.finish_term(get_term_hash(term)).unwrap();
        }
        encoder.finish().open(&Section::from_bytes(bytemuck::cast_slice::<_, u8>(&words))).unwrap()
    }

    fn get_frequencies(&self, terms: &[usize], offset: u32) -> Vec<u32> {
        terms.iter().map(|&term| self.frequencies[term][offset as usize]).collect()
    }

    /// Returns true statistics of `terms`, or arbitrary ones.
    fn draw_statistics(&self, random: &mut StdRng, terms: &[usize]) -> Statistics {
        let (document_count, is_true) = (self.lengths.len() as u64, random.random_bool(0.7));
        let count_rows = |&term: &usize| match is_true {
            true => self.frequencies[term].iter().filter(|&&frequency| frequency > 0).count() as u64,
            false => random.random_range(0..=document_count),
        };
        let document_frequencies = terms.iter().map(count_rows).collect();
        let total_length = self.lengths.iter().copied().map(u64::from).sum::<u64>() * if is_true { 1 } else { 20 };
        Statistics { document_count, total_length, document_frequencies }
    }
}

fn check_ranking(random: &mut StdRng, corpus: &Corpus, index: &KeywordIndex) {
    let (row_count, term_count) = (corpus.lengths.len(), *[1, 2, 3, 3, 5, 12, MAX_TERMS].choose(random).unwrap());
    let terms = rand::seq::index::sample(random, TERM_COUNT, term_count).into_vec();
    let bm25 = Bm25::new(&corpus.draw_statistics(random, &terms));
    let limit = *[1, 2, 10, 27, 300, usize::MAX].choose(random).unwrap();
    let density = *[1.0, 1.0, 0.9, 0.1, 0.01, 0.002].choose(random).unwrap();
    let offsets: Vec<_> = (0..row_count as u32).filter(|_| random.random_bool(density)).collect();
    let (mask, is_selected) = (create_mask(row_count, offsets.iter().copied()), |offset: u32| offset % 11 != 3);
    let mut ranked_mask = vec![0; if random.random() { index.get_row_ranks().word_count } else { 0 }];
    index.get_row_ranks().set_bits(&mut ranked_mask, offsets.iter().copied().chain(0..row_count as u32 / 50));
    let test_offsets = |offsets: &[u32]| {
        assert!(offsets.iter().all(|&offset| get_bit(&mask, offset)));
        offsets.iter().rev().fold(0, |bits, &offset| bits << 1 | u64::from(is_selected(offset)))
    };
    let selection = RowSelection {
        mask: (density < 1.0).then_some(&mask[..]),
        ranked_mask: &ranked_mask,
        is_restricted: random.random_bool(0.8),
        test_offsets: Some(&test_offsets),
    };

    let score_row =
        |offset| (bm25.score(&corpus.get_frequencies(&terms, offset), corpus.lengths[offset as usize]), offset);
    let sort_rows = |rows: &mut Vec<(f64, u32)>| rows.sort_by(|left, right| right.partial_cmp(left).unwrap());
    let mut expected: Vec<_> = offsets.iter().copied().filter(|&offset| is_selected(offset)).map(score_row).collect();
    expected.retain(|&(score, _)| score > 0.0);
    sort_rows(&mut expected);
    expected.truncate(crate::find_tie_end(&expected, limit, |row| row.0));

    let (reader, hashes) = (index.open_reader().unwrap(), Vec::from_iter(terms.iter().copied().map(get_term_hash)));
    let lists = reader.read_lists(&reader.find_references(&hashes));
    for instruction_set in InstructionSet::iterate_supported() {
        let best_rows = lists.rank_rows(instruction_set, &bm25, selection, limit);
        let mut actual = Vec::new();
        for (score, row, frequencies) in best_rows.iterate_rows() {
            assert_eq!(frequencies, corpus.get_frequencies(&terms, row.offset));
            actual.push((score, row.offset));
        }
        assert!(actual.is_sorted_by(|left, right| left.0 >= right.0));
        sort_rows(&mut actual);
        assert!(actual == expected, "{instruction_set}, {row_count} rows, terms {terms:?}, limit {limit}");
    }
}

#[test]
fn rankings_equal_those_of_all_rows() {
    for (seed, row_count) in (0..).zip([1, 20, 129, 700, 4095, 4096, 4097, 9000, 9000, 20_000, 20_000, 50_000]) {
        let mut random = StdRng::seed_from_u64(seed);
        let corpus = Corpus::generate(&mut random, row_count);
        let index = corpus.build_index();
        for _ in 0..40 {
            // A new thread has empty buffers, which its second ranking reuses.
            let check_twice = || (0..2).for_each(|_| check_ranking(&mut random, &corpus, &index));
            std::thread::scope(|scope| scope.spawn(check_twice).join().unwrap());
        }
    }
}

#[test]
fn first_ranking_of_a_thread_looks_up_many_selected_rows() {
    let corpus = Corpus { lengths: vec![5; 200_000], frequencies: vec![vec![1; 200_000]] };
    let (index, mask) = (corpus.build_index(), create_mask(200_000, (0..600).map(|index| index * 300)));
    let (reader, bm25) =
        (index.open_reader().unwrap(), Bm25::new(&corpus.draw_statistics(&mut StdRng::seed_from_u64(0), &[0])));
    let selection = RowSelection { mask: Some(&mask), ranked_mask: &[], is_restricted: true, test_offsets: None };
    let lists = reader.read_lists(&reader.find_references(&[get_term_hash(0)]));
    assert_eq!(lists.rank_rows(InstructionSet::detect(), &bm25, selection, 3).iterate_rows().len(), 600);
}
