//! Compares every kernel of this CPU with the scalar reference.

use std::array;

use rand::prelude::*;

use super::*;

const SCALAR: InstructionSet = InstructionSet(Level::Scalar);
const SLICE_COUNTS: [usize; 5] = [1, 2, 6, 13, 64];

/// Returns a random query, and the two that are most likely to overflow an accumulator.
fn generate_queries(random: &mut StdRng, slice_count: usize, max: i8) -> [Vec<QuerySlice>; 3] {
    let random_query = (0..slice_count).map(|_| array::from_fn(|_| random.random_range(-max..=max))).collect();
    [random_query, vec![[max; SLICE_DIMENSIONS]; slice_count], vec![[-max; SLICE_DIMENSIONS]; slice_count]]
}

#[test]
fn scan_codes_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(1);
    for (slice_count, width) in
        SLICE_COUNTS.into_iter().flat_map(|count| [(count, CodeWidth::OneBit), (count, CodeWidth::TwoBits)])
    {
        let block_lines = width.get_block_lines(slice_count * SLICE_DIMENSIONS);
        let mut masks: Vec<u16> = (0..40).map(|_| random.random()).collect();
        masks[..2].copy_from_slice(&[u16::MAX, 0]);
        let mut codes: Vec<Line> = (0..masks.len() * block_lines).map(|_| random.random()).collect();
        codes[..block_lines].fill([u8::MAX; LINE_BYTES]);
        let mut norms: Vec<[f32; BLOCK_ROWS]> = masks.iter().map(|_| random.random()).collect();
        norms[2] = [f32::NAN; BLOCK_ROWS];
        let formula = ScoreFormula { product_weight: 0.01, norm_weight: 0.3, squared_norm_weight: -0.5, constant: 0.1 };
        for query in &generate_queries(random, slice_count, width.get_max_query_magnitude()) {
            for norms in [None, Some(&norms[..])] {
                let mut scan = CodeScan {
                    query,
                    width,
                    codes: &codes,
                    following_line_count: 0,
                    masks: &masks,
                    norms,
                    formula,
                    threshold: f32::MIN,
                    first_position: 48,
                };
                for _ in 0..2 {
                    let mut expected = Candidates::default();
                    SCALAR.scan_codes(&scan, &mut expected);
                    for instruction_set in InstructionSet::iterate_supported() {
                        let mut actual = Candidates::default();
                        instruction_set.scan_codes(&scan, &mut actual);
                        assert_eq!(actual, expected, "{instruction_set}, {slice_count} slices, {width:?}");
                    }
                    scan.threshold = expected.get_scores()[expected.len() / 2];
                }
            }
        }
    }
}

#[test]
fn multiply_bytes_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(2);
    for slice_count in SLICE_COUNTS {
        let length = slice_count * SLICE_DIMENSIONS;
        for byte_row in [random.random_iter().take(length).collect(), vec![u8::MAX; length]] {
            for query in generate_queries(random, slice_count, i8::MAX) {
                for instruction_set in InstructionSet::iterate_supported() {
                    let actual = instruction_set.multiply_bytes(&byte_row, &query);
                    assert_eq!(actual, SCALAR.multiply_bytes(&byte_row, &query), "{instruction_set}");
                }
            }
        }
    }
}

#[test]
fn select_candidates_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut input = Candidates::default();
    for position in 0..300 {
        let select_twice = |instruction_set: InstructionSet| {
            let mut output = Candidates::default();
            instruction_set.select_candidates(&input, 2.0, 7.0, &mut output);
            instruction_set.select_candidates(&input, 0.0, 10.0, &mut output);
            output
        };
        for instruction_set in InstructionSet::iterate_supported() {
            assert_eq!(select_twice(instruction_set), select_twice(SCALAR), "{instruction_set}");
        }
        input.push(random.random_range(0..10) as f32, position);
    }
}

#[test]
fn sum_entries_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(4);
    for _ in 0..100 {
        let mut generate_table = |_| bytemuck::cast([random.random::<[u8; 16]>().map(|entry| entry % 16); 2]);
        let tables: SignTables = array::from_fn(|_| array::from_fn(&mut generate_table));
        let signs = random.random();
        for instruction_set in InstructionSet::iterate_supported() {
            let actual = instruction_set.sum_entries(&signs, &tables);
            assert_eq!(actual, SCALAR.sum_entries(&signs, &tables), "{instruction_set}");
        }
    }
}

#[test]
fn compare_levels_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(6);
    for minimum in 0..=u8::MAX {
        let levels = random.random();
        for instruction_set in InstructionSet::iterate_supported() {
            let actual = instruction_set.compare_levels(&levels, minimum);
            assert_eq!(actual, SCALAR.compare_levels(&levels, minimum), "{instruction_set}");
        }
    }
}

#[test]
fn multiply_centroids_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(5);
    for slice_count in SLICE_COUNTS {
        let line_count = count_centroid_lines(slice_count * SLICE_DIMENSIONS);
        for block in [random.random_iter().take(line_count).collect(), vec![[u8::MAX; LINE_BYTES]; line_count]] {
            let queries = generate_queries(random, slice_count, MAX_CENTROID_QUERY_MAGNITUDE);
            let queries = queries.each_ref().map(Vec::as_slice);
            for instruction_set in InstructionSet::iterate_supported() {
                let actual = instruction_set.multiply_centroids(&block, queries);
                assert_eq!(actual, SCALAR.multiply_centroids(&block, queries), "{instruction_set}");
            }
        }
    }
}

#[test]
fn find_max_level_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(20);
    for lane in 0..SIGN_BLOCK_ROWS {
        let mut levels: LaneBytes = array::from_fn(|_| random.random_range(0..=8 * lane as u8));
        levels[lane] = 8 * lane as u8 + 7;
        for instruction_set in InstructionSet::iterate_supported() {
            assert_eq!(instruction_set.find_max_level(&levels), levels[lane], "{instruction_set}");
        }
    }
}

#[test]
fn select_blocks_equals_the_reference() {
    let random = &mut StdRng::seed_from_u64(21);
    let draw_value = |random: &mut StdRng| crate::lists::BFloat16::round_toward_zero(random.random_range(-1.0..1.0));
    let list_scores: [[f32; BLOCK_ROWS]; 4] = random.random();
    let shapes: [_; 4] =
        array::from_fn(|_| array::from_fn(|_| BlockShape::new(draw_value(random), draw_value(random))));
    let biases: [_; 4] = array::from_fn(|_| array::from_fn(|_| draw_value(random)));
    for (block_count, minimum) in [(0, 0.0), (1, f32::NEG_INFINITY), (16, 0.0), (37, 0.2), (64, -0.2)] {
        for biases in [&biases[..], &[]] {
            let (list_scores, shapes) = (&list_scores[..], &shapes[..]);
            let selection = BlockSelection {
                first_block: 5,
                block_count,
                list_scores,
                shapes,
                biases,
                bias_weight: 0.7,
                radius_weight: 0.5,
                minimum,
            };
            let mut expected = Candidates::default();
            SCALAR.select_blocks(&selection, &mut expected);
            assert_eq!(expected.len() == 0, block_count == 0);
            for instruction_set in InstructionSet::iterate_supported() {
                let mut actual = Candidates::default();
                instruction_set.select_blocks(&selection, &mut actual);
                assert_eq!(actual, expected, "{instruction_set}, {block_count} blocks");
            }
        }
    }
}
