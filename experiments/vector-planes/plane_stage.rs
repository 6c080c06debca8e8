//! The first stage for large ranges of unit vectors: the scan over the planes that the query selects.
//!
//! Like the scan over codes, it only collects candidates, and refines the most promising few to raise the threshold.

use std::ops::Range;

use super::byte_stage::ByteStage;
use super::plane_adder::{AlignedTile, PlaneAdder, TileColumn, TileSums};
use super::plane_query::PlaneQuery;
use super::row_mask::RowMask;
use super::selection::{count_promising_candidates, find_cutoff};
use super::source::{Source, SourceCorruption};
use crate::kernels::{Candidates, InstructionSet, PREFETCH_LINES};
use crate::planes::{TILE_ROWS, TILE_WORDS, Tile, get_plane_stride};

/// If fewer than one in this many rows match, their byte rows cost less than the planes of all rows.
const MAX_ROWS_PER_MATCH: usize = 32;

/// The number of tiles that are scanned without a threshold. Their digits must stay in the L2 cache.
const FIRST_TILE_COUNT: usize = 192;

/// [`TILE_ROWS`] consecutive rows of a source.
struct RowTile<'a> {
    column: TileColumn<'a>,
    source_index: u32,
    first_row: u32,
    /// The index of the mask of the matching rows. `None` if all match.
    mask_index: Option<u32>,
}

impl RowTile<'_> {
    #[inline(always)]
    fn get_mask<'a>(&self, masks: &'a [Tile]) -> &'a Tile {
        self.mask_index.map_or(&[u64::MAX; TILE_WORDS], |index| &masks[index as usize])
    }
}

/// Collects tiles from all sources, so that the selection of planes suits their total size.
pub(super) struct PlaneStage<'a> {
    instruction_set: InstructionSet,
    limit: usize,
    tiles: Vec<RowTile<'a>>,
    masks: Vec<Tile>,
    /// In tiles.
    prefetch_distance: usize,
    /// Sums, at the position `tile index × TILE_ROWS + offset in the tile`.
    candidates: Candidates,
    selected: Candidates,
    /// The matching rows of all tiles.
    pub row_count: usize,
}

impl<'a> PlaneStage<'a> {
    pub fn new(instruction_set: InstructionSet, limit: usize) -> Self {
        let (tiles, masks, candidates, selected) = Default::default();
        Self { instruction_set, limit, tiles, masks, prefetch_distance: 1, candidates, selected, row_count: 0 }
    }

    /// Adds `rows`, which lie within the `plane_rows` of `planes`. Returns false instead if too few of them match.
    #[inline(always)]
    pub fn push_range(
        &mut self,
        source_index: u32,
        rows: Range<u32>,
        mask: RowMask<'_>,
        plane_rows: Range<u32>,
        planes: &'a [Tile],
    ) -> bool {
        let (old_tile_count, old_mask_count, mut match_count) = (self.tiles.len(), self.masks.len(), 0);
        let stride = get_plane_stride(plane_rows.len());
        let skipped_tile_count = (rows.start - plane_rows.start) as usize / TILE_ROWS;
        for (index, first_row) in (plane_rows.start..rows.end).step_by(TILE_ROWS).enumerate().skip(skipped_tile_count) {
            let mut mask_index = None;
            if mask.words.is_none() && first_row >= rows.start && (rows.end - first_row) as usize >= TILE_ROWS {
                match_count += TILE_ROWS;
            } else {
                let mut words = [0; TILE_WORDS];
                for (word_index, word) in words.iter_mut().enumerate() {
                    *word = mask.read_clipped_word(first_row as usize + 64 * word_index, &rows);
                }
                match count_rows(&words) {
                    0 => continue,
                    count => match_count += count,
                }
                mask_index = Some(self.masks.len() as u32);
                self.masks.push(words);
            }
            let column = TileColumn { tiles: &planes[index..], stride };
            self.tiles.push(RowTile { column, source_index, first_row, mask_index });
        }
        if match_count * MAX_ROWS_PER_MATCH < (self.tiles.len() - old_tile_count) * TILE_ROWS {
            self.tiles.truncate(old_tile_count);
            self.masks.truncate(old_mask_count);
            return false;
        }
        self.row_count += match_count;
        true
    }

    /// Scans all tiles, and passes each row that may be among the best to `byte_stage`.
    pub fn scan_tiles(
        &mut self,
        sources: &[Source<'a>],
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        if self.tiles.is_empty() {
            return Ok(());
        }
        let row_count = u32::try_from(self.tiles.len() * TILE_ROWS).expect("a search has fewer than 2^32 rows");
        let query = self.instruction_set.vectorize(
            #[inline(always)]
            || PlaneQuery::new(byte_stage.forms.get_rotated(), self.limit, self.row_count, row_count as usize),
        );
        let weights = query.list_weights();
        let mut adder = PlaneAdder::new(&weights);
        let plane_count = weights.iter().filter(|&&weight| weight != 0).count();
        self.prefetch_distance = (PREFETCH_LINES / plane_count.max(1)).max(1);
        let promising_count = count_promising_candidates(self.limit);

        // Reading a row's sum is slow, so the sums of the first tiles wait as digits until there is a threshold.
        let first_tiles = 0..self.tiles.len().min(FIRST_TILE_COUNT);
        let mut digits = Vec::with_capacity(first_tiles.len() * adder.get_digit_count());
        self.add_tiles(&mut adder, first_tiles.clone(), &mut digits);
        let cutoff = self.find_sum_cutoff(first_tiles.len(), &digits, 2 * promising_count);
        self.collect_candidates(first_tiles.clone(), &digits, cutoff, None);
        let mut minimum = self.prune_candidates(&query, usize::MAX / 2, sources, byte_stage)?;
        self.collect_candidates(first_tiles.clone(), &digits, minimum, Some(cutoff));

        let min_prune_length = 8 * promising_count + 512;
        let mut prune_length = min_prune_length + self.candidates.len();
        for index in first_tiles.end..self.tiles.len() {
            if self.candidates.len() >= prune_length {
                let count = promising_count.max(self.candidates.len() / 16);
                minimum = self.prune_candidates(&query, count, sources, byte_stage)?;
                prune_length = min_prune_length + self.candidates.len() * 3 / 2;
            }
            digits.clear();
            self.add_tiles(&mut adder, index..index + 1, &mut digits);
            self.collect_candidates(index..index + 1, &digits, minimum, None);
        }
        let mut count = 2 * promising_count;
        while self.candidates.len() > 2 * count {
            self.prune_candidates(&query, count, sources, byte_stage)?;
            count *= 4;
        }
        self.push_candidates(f32::NEG_INFINITY, sources, byte_stage)?;
        byte_stage.raise_threshold();
        Ok(())
    }

    /// Appends the digits of the sums of `tiles` to `digits`.
    fn add_tiles(&self, adder: &mut PlaneAdder, tiles: Range<usize>, digits: &mut Vec<AlignedTile>) {
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                for index in tiles {
                    let later_tile = self.tiles.get(index + self.prefetch_distance).unwrap_or(&self.tiles[index]);
                    adder.add_planes(self.tiles[index].column, later_tile.column, digits);
                }
            },
        );
    }

    /// Returns the highest sum that `count` matching rows of the first `tile_count` tiles reach, or 0.
    fn find_sum_cutoff(&self, tile_count: usize, digits: &[AlignedTile], count: usize) -> u32 {
        let digit_count = digits.len() / tile_count;
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                let mut cutoff = 0;
                for increment in (0..digit_count).rev().map(|digit| 1 << digit) {
                    let mut reached_count = 0;
                    for (tile, digits) in self.tiles.iter().zip(digits.chunks_exact(digit_count)) {
                        let mask = tile.get_mask(&self.masks);
                        reached_count += count_rows(&TileSums { digits }.select_rows(mask, cutoff + increment));
                        if reached_count >= count {
                            cutoff += increment;
                            break;
                        }
                    }
                }
                cutoff
            },
        )
    }

    /// Appends the matching rows of `tiles` whose sum is at least `minimum` and less than `limit` to the candidates.
    fn collect_candidates(&mut self, tiles: Range<usize>, digits: &[AlignedTile], minimum: u32, limit: Option<u32>) {
        self.instruction_set.vectorize(
            #[inline(always)]
            || {
                for (digits, index) in digits.chunks_exact(digits.len() / tiles.len()).zip(tiles) {
                    let sums = TileSums { digits };
                    let mut words = sums.select_rows(self.tiles[index].get_mask(&self.masks), minimum);
                    if let Some(limit) = limit {
                        let excluded = sums.select_rows(&words, limit);
                        words = std::array::from_fn(|word| words[word] ^ excluded[word]);
                    }
                    let mut occupied_words = words.iter().rev().fold(0, |bits, &word| bits << 1 | u32::from(word != 0));
                    // One loop over all set bits has one mispredicted branch. Nested loops have one for each word.
                    while occupied_words != 0 {
                        let word = occupied_words.trailing_zeros() as usize % TILE_WORDS;
                        let bit = words[word].trailing_zeros() as usize % 64;
                        words[word] ^= 1 << bit;
                        occupied_words ^= u32::from(words[word] == 0) << word;
                        self.candidates
                            .push(sums.get_sum(word, bit) as f32, (index * TILE_ROWS + word * 64 + bit) as u32);
                    }
                }
            },
        );
    }

    /// Raises the threshold with the best `count` candidates, and removes them and all below it. Returns the lowest
    /// sum of a candidate.
    fn prune_candidates(
        &mut self,
        query: &PlaneQuery,
        count: usize,
        sources: &[Source<'a>],
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<u32, SourceCorruption> {
        let cutoff = self.instruction_set.vectorize(
            #[inline(always)]
            || find_cutoff(self.candidates.get_scores(), count, count),
        );
        self.push_candidates(cutoff, sources, byte_stage)?;
        byte_stage.raise_threshold();
        // A bound of unit vectors is their cosine similarity minus 1.
        let similarities = [byte_stage.get_threshold(), byte_stage.compute_half_threshold()].map(|bound| bound + 1.0);
        let minimum = self.instruction_set.vectorize(
            #[inline(always)]
            || query.compute_minimum_sum(similarities[0], similarities[1]),
        );
        self.selected.clear();
        self.instruction_set.select_candidates(&self.candidates, minimum as f32, cutoff, &mut self.selected);
        std::mem::swap(&mut self.candidates, &mut self.selected);
        Ok(minimum)
    }

    /// Passes the candidates that reach `minimum` to `byte_stage`.
    fn push_candidates(
        &mut self,
        minimum: f32,
        sources: &[Source<'a>],
        byte_stage: &mut ByteStage<'a>,
    ) -> Result<(), SourceCorruption> {
        self.selected.clear();
        self.instruction_set.select_candidates(&self.candidates, minimum, f32::INFINITY, &mut self.selected);
        for &position in self.selected.get_positions() {
            let tile = &self.tiles[position as usize / TILE_ROWS];
            let row = tile.first_row + position % TILE_ROWS as u32;
            byte_stage.push_row(&sources[tile.source_index as usize], row, &1.0, 0)?;
        }
        Ok(())
    }
}

#[inline(always)]
fn count_rows(tile: &Tile) -> usize {
    tile.iter().map(|word| word.count_ones() as usize).sum()
}
