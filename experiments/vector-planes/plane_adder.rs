//! Weighted sums of planes, computed with carry-save adders on whole tiles. The compiler vectorizes them.

use raftsearch_blockfile::prefetch;

use super::row_mask::iterate_set_bits;
use crate::kernels::LINE_BYTES;
use crate::planes::{TILE_WORDS, Tile};

/// One tile of each plane of a range.
#[derive(Clone, Copy)]
pub(super) struct TileColumn<'a> {
    /// The tile of plane `p` is at index `p × stride`.
    pub tiles: &'a [Tile],
    pub stride: usize,
}

/// A plane that is added at one binary digit.
#[derive(Clone, Copy)]
struct Term {
    plane: usize,
    /// All ones if the plane is inverted.
    inversion: u64,
}

#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct AlignedTile(Tile);

const ZERO: Tile = [0; TILE_WORDS];

/// Sums have at least this many binary digits, so that the loop over them is unrolled.
const MIN_DIGITS: usize = 7;

/// Computes the sums of one tile of rows at a time.
pub(super) struct PlaneAdder {
    /// The terms of each binary digit, from the least significant.
    terms: Vec<Vec<Term>>,
    carries: Vec<AlignedTile>,
}

impl PlaneAdder {
    /// A plane with a negative weight is inverted and added with the weight's magnitude.
    pub fn new(weights: &[i32]) -> Self {
        let digit_count = u32::BITS - weights.iter().map(|weight| weight.unsigned_abs()).sum::<u32>().leading_zeros();
        let mut terms = vec![Vec::new(); MIN_DIGITS.max(digit_count as usize)];
        let used_digits = weights.iter().fold(0, |digits, weight| digits | weight.unsigned_abs());
        for digit in iterate_set_bits(used_digits.into()) {
            for (chunk_index, chunk) in weights.chunks(64).enumerate() {
                // A mask avoids one unpredictable branch for each plane.
                let mask = chunk
                    .iter()
                    .rev()
                    .fold(0, |mask, weight| mask << 1 | u64::from(weight.unsigned_abs() >> digit & 1));
                terms[digit].extend(iterate_set_bits(mask).map(|bit| Term {
                    plane: chunk_index * 64 + bit,
                    inversion: if chunk[bit] < 0 { u64::MAX } else { 0 },
                }));
            }
        }
        // Each digit halves its terms and the previous carries, so there are never more carries than terms of one digit.
        let carry_count = terms.iter().map(Vec::len).max().unwrap_or(0) + 2;
        Self { carries: vec![AlignedTile(ZERO); carry_count], terms }
    }

    pub fn get_digit_count(&self) -> usize {
        self.terms.len()
    }

    /// Appends the binary digits of the sums of `column` to `digits`, and starts loading the same planes of `later_column`.
    #[inline(always)]
    pub fn add_planes(&mut self, column: TileColumn<'_>, later_column: TileColumn<'_>, digits: &mut Vec<AlignedTile>) {
        let (carries, mut input_count) = (&mut self.carries[..], 0usize);
        for terms in &self.terms {
            let (pairs, remainder) = terms.as_chunks::<2>();
            if let [term] = remainder {
                carries[input_count].0 = load_term(term, column, later_column);
                input_count += 1;
            }
            // The sum starts with the input that has no partner, or with zero. Pairs are replaced in place.
            carries[input_count].0 = ZERO;
            let carry_count = input_count / 2;
            let mut sum = carries[2 * carry_count].0;
            for index in 0..carry_count {
                carries[index].0 = add_bits(&mut sum, carries[2 * index].0, carries[2 * index + 1].0);
            }
            for ([left, right], carry) in pairs.iter().zip(&mut carries[carry_count..]) {
                let (left, right) = (load_term(left, column, later_column), load_term(right, column, later_column));
                carry.0 = add_bits(&mut sum, left, right);
            }
            digits.push(AlignedTile(sum));
            input_count = carry_count + pairs.len();
        }
    }
}

/// The sum of each row of a tile.
pub(super) struct TileSums<'a> {
    /// What one call of [`PlaneAdder::add_planes`] has appended.
    pub digits: &'a [AlignedTile],
}

impl TileSums<'_> {
    /// Returns the rows of `mask` whose sum is at least `minimum`.
    #[inline(always)]
    pub fn select_rows(&self, mask: &Tile, minimum: u32) -> Tile {
        let mut selected = if minimum >> self.digits.len() == 0 { *mask } else { return ZERO };
        for (index, digit) in self.digits.iter().enumerate() {
            let is_zero = u64::from(minimum >> index & 1).wrapping_sub(1);
            for (selected, digit) in selected.iter_mut().zip(digit.0) {
                *selected = *selected & digit | is_zero & (*selected | digit);
            }
        }
        std::array::from_fn(|word| selected[word] & mask[word])
    }

    /// Returns the sum of the row at `bit` of `word`.
    #[inline(always)]
    pub fn get_sum(&self, word: usize, bit: usize) -> u32 {
        let append_digit = |sum, digit: &AlignedTile| 2 * sum + u32::from(digit.0[word % TILE_WORDS] >> bit & 1 == 1);
        let (low_digits, high_digits) =
            self.digits.split_first_chunk::<MIN_DIGITS>().expect("the adder pads the digits");
        low_digits.iter().rev().fold(high_digits.iter().rev().fold(0, append_digit), append_digit)
    }
}

#[inline(always)]
fn load_term(term: &Term, column: TileColumn<'_>, later_column: TileColumn<'_>) -> Tile {
    let later_tile = later_column.tiles.as_ptr().wrapping_add(term.plane * later_column.stride).cast::<u8>();
    prefetch(later_tile);
    prefetch(later_tile.wrapping_add(LINE_BYTES));
    let mut tile = column.tiles[term.plane * column.stride];
    for word in &mut tile {
        *word ^= term.inversion;
    }
    tile
}

/// A full adder in each bit. Returns the carries.
#[inline(always)]
fn add_bits(sum: &mut Tile, left: Tile, right: Tile) -> Tile {
    let mut carry = ZERO;
    for word in 0..TILE_WORDS {
        let difference = left[word] ^ right[word];
        carry[word] = difference & sum[word] | !difference & left[word];
        sum[word] ^= difference;
    }
    carry
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::planes::TILE_ROWS;

    proptest! {
        #[test]
        fn sums_and_selection_equal_integer_arithmetic(
            planes in prop::collection::vec((-20i32..=20, any::<Tile>()), 0..40),
            mask in any::<Tile>(),
            minimum in 0u32..300,
        ) {
            let (weights, tiles): (Vec<i32>, Vec<Tile>) = planes.into_iter().unzip();
            let column = TileColumn { tiles: &tiles, stride: 1 };
            let mut adder = PlaneAdder::new(&weights);
            let mut digits = Vec::new();
            adder.add_planes(column, column, &mut digits);
            let sums = TileSums { digits: &digits };
            let selected = sums.select_rows(&mask, minimum);
            for (word, bit) in (0..TILE_ROWS).step_by(7).map(|row| (row / 64, row % 64)) {
                let is_set = |tile: &Tile| tile[word] >> bit & 1 == 1;
                let added = weights.iter().zip(&tiles).filter(|&(&weight, tile)| is_set(tile) == (weight > 0));
                let expected: u32 = added.map(|(weight, _)| weight.unsigned_abs()).sum();
                prop_assert_eq!(sums.get_sum(word, bit), expected);
                prop_assert_eq!(is_set(&selected), is_set(&mask) && expected >= minimum);
            }
        }
    }
}
