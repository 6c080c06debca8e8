//! SIMD kernels and their selection at run time. All instruction sets give bit-identical results.
//!
//! Codes of `w` bits per dimension are stored in blocks of [`BLOCK_ROWS`] rows. A block has `2w` lines for each slice
//! of [`SLICE_DIMENSIONS`] dimensions, and a line has 4 bytes for each row. Bit field `f` of byte `b` of a row in line
//! `l` holds dimension `8wf + 4l + b` of the slice. One mask and one 4-byte dot product instruction thus process
//! 4 dimensions of 16 rows. Centroids have this layout with `w` = 4.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod blocks;
mod candidates;
#[cfg(target_arch = "aarch64")]
mod neon;
mod scalar;
mod signs;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod simd;
#[cfg(test)]
mod tests;
mod widening;

use std::fmt;
use std::str::FromStr;
use std::sync::OnceLock;

pub(crate) use blocks::{BlockSelection, BlockShape};
pub(crate) use candidates::Candidates;
use raftsearch_blockfile::prefetch;
pub(crate) use signs::{LaneBytes, SIGN_BLOCK_ROWS, SignSlice, SignTables, pack_bits};

pub(crate) const BLOCK_ROWS: usize = 16;
pub(crate) const LINE_BYTES: usize = 64;
pub(crate) const SLICE_DIMENSIONS: usize = 64;

/// The most blocks in one [`CodeScan`].
pub(crate) const MAX_SCAN_BLOCKS: usize = 64;

/// A byte row stores each signed component plus this.
pub(crate) const BYTE_BIAS: u8 = 128;

/// How far ahead of a scan its codes are prefetched.
pub(crate) const PREFETCH_LINES: usize = 96;

/// The largest magnitude of a query component that multiplies centroids. 32 products must add up within 16 bits.
pub(crate) const MAX_CENTROID_QUERY_MAGNITUDE: i8 = 63;

pub(crate) type Line = [u8; LINE_BYTES];
pub(crate) type QuerySlice = [i8; SLICE_DIMENSIONS];

/// The bits per dimension of a code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CodeWidth {
    OneBit = 1,
    TwoBits = 2,
}

impl CodeWidth {
    /// Returns the largest magnitude of a query component. With 1-bit codes, 16 products must add up within a byte.
    pub fn get_max_query_magnitude(self) -> i8 {
        if self == Self::OneBit { 7 } else { i8::MAX }
    }

    /// Returns the number of lines of one block.
    #[inline(always)]
    pub fn get_block_lines(self, padded_dimensions: usize) -> usize {
        padded_dimensions / SLICE_DIMENSIONS * 2 * self as usize
    }
}

/// Returns `compute_lane` of each lane of a block. Unlike `array::from_fn`, it is always inlined, and thus compiled for
/// the caller's instruction set.
#[inline(always)]
pub(crate) fn map_lanes<T: Copy + Default>(compute_lane: impl Fn(usize) -> T) -> [T; BLOCK_ROWS] {
    let mut lanes = [T::default(); BLOCK_ROWS];
    for (lane, value) in lanes.iter_mut().enumerate() {
        *value = compute_lane(lane);
    }
    lanes
}

/// Returns the number of lines of one block of centroids.
#[inline(always)]
pub(crate) fn count_centroid_lines(padded_dimensions: usize) -> usize {
    padded_dimensions / SLICE_DIMENSIONS * 8
}

/// Maps the integer dot product of a row and the query, and the row's norm, to a score.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ScoreFormula {
    pub product_weight: f32,
    pub norm_weight: f32,
    pub squared_norm_weight: f32,
    pub constant: f32,
}

impl ScoreFormula {
    #[inline(always)]
    pub fn evaluate(&self, product: i32, norm: f32) -> f32 {
        (product as f32 * self.product_weight + self.norm_weight + self.squared_norm_weight * norm) * norm
            + self.constant
    }
}

/// The input of a scan over consecutive blocks.
pub(crate) struct CodeScan<'a> {
    pub query: &'a [QuerySlice],
    pub width: CodeWidth,
    pub codes: &'a [Line],
    /// The number of lines after `codes` that the next scan will read.
    pub following_line_count: usize,
    /// The rows to consider in each block.
    pub masks: &'a [u16],
    /// The norms of each block, or `None` if all are 1.
    pub norms: Option<&'a [[f32; BLOCK_ROWS]]>,
    pub formula: ScoreFormula,
    /// The lowest score of a candidate.
    pub threshold: f32,
    /// The position of the first row of the first block.
    pub first_position: u32,
}

/// One block of a [`CodeScan`].
struct CodeBlock<'a> {
    codes: &'a [Line],
    mask: u16,
    norms: &'a [f32; BLOCK_ROWS],
    index: usize,
}

impl CodeScan<'_> {
    /// Calls `visit` with `query` and each block that has a row to consider, and prefetches later blocks. `BITS` equals
    /// `self.width`, and `query` has one element for each slice.
    #[inline(always)]
    fn visit_blocks<const BITS: usize, Q: Copy>(&self, query: &[Q], mut visit: impl FnMut(&[Q], CodeBlock<'_>)) {
        // The constant length lets the compiler keep a query of one slice in registers.
        match *query {
            [slice] => self.visit_blocks_with::<BITS, Q>(&[slice], &mut visit),
            _ => self.visit_blocks_with::<BITS, Q>(query, &mut visit),
        }
    }

    #[inline(always)]
    fn visit_blocks_with<const BITS: usize, Q>(&self, query: &[Q], visit: &mut impl FnMut(&[Q], CodeBlock<'_>)) {
        let block_lines = query.len() * 2 * BITS;
        let mut prefetch_line = PREFETCH_LINES;
        let prefetch_end = self.codes.len() + self.following_line_count;
        for (index, (codes, &mask)) in self.codes.chunks_exact(block_lines).zip(self.masks).enumerate() {
            for _ in query {
                if prefetch_line < prefetch_end {
                    (0..2 * BITS).for_each(|line| prefetch(self.codes.as_ptr().wrapping_add(prefetch_line + line)));
                }
                prefetch_line += 2 * BITS;
            }
            if mask != 0 {
                let norms = self.norms.map_or(&[1.0; BLOCK_ROWS], |norms| &norms[index]);
                visit(query, CodeBlock { codes, mask, norms, index });
            }
        }
    }
}

/// Returns the 4 query components that multiply bit field `field` of line `line`.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
#[inline(always)]
fn get_query_word<const BITS: usize>(query: &QuerySlice, field: usize, line: usize) -> i32 {
    bytemuck::cast(query.as_chunks::<4>().0[field * 2 * BITS + line])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Level {
    Scalar,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "aarch64")]
    Neon,
}

/// A set of kernels that this CPU supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionSet(Level);

static DEFAULT_SET: OnceLock<InstructionSet> = OnceLock::new();

/// Calls the function of the module that belongs to an [`InstructionSet`].
macro_rules! dispatch {
    ($instruction_set:expr, $function:ident$(::<$bits:literal>)?($($argument:expr),*)) => {
        match $instruction_set.0 {
            Level::Scalar => scalar::$function$(::<$bits>)?($($argument),*),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `iterate_supported` creates this level only if the CPU has the module's target features.
            Level::Avx2 => unsafe { avx2::$function$(::<$bits>)?($($argument),*) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Level::Avx512 => unsafe { avx512::$function$(::<$bits>)?($($argument),*) },
            #[cfg(target_arch = "aarch64")]
            // SAFETY: as above.
            Level::Neon => unsafe { neon::$function$(::<$bits>)?($($argument),*) },
        }
    };
}

impl InstructionSet {
    /// Returns the instruction sets of this CPU, from the fastest to the scalar reference.
    pub fn iterate_supported() -> impl Iterator<Item = Self> {
        let levels = [
            #[cfg(target_arch = "x86_64")]
            (Level::Avx512, avx512::is_supported()),
            #[cfg(target_arch = "x86_64")]
            (Level::Avx2, avx2::is_supported()),
            #[cfg(target_arch = "aarch64")]
            (Level::Neon, neon::is_supported()),
            (Level::Scalar, true),
        ];
        levels.into_iter().filter_map(|(level, is_supported)| is_supported.then_some(Self(level)))
    }

    /// Returns the fastest instruction set of this CPU, unless [`Self::set_as_default`] has chosen another.
    pub fn detect() -> Self {
        *DEFAULT_SET.get_or_init(|| Self::iterate_supported().next().unwrap_or(Self(Level::Scalar)))
    }

    /// Makes the whole process use this instruction set, so that a benchmark can stand for another CPU.
    ///
    /// # Panics
    /// If [`Self::detect`] has been called.
    pub fn set_as_default(self) {
        DEFAULT_SET.set(self).expect("no instruction set is in use yet");
    }

    /// Returns whether this is AVX-512, with the extensions BW, DQ, VL, VBMI, VNNI and VPOPCNTDQ.
    #[cfg(target_arch = "x86_64")]
    #[inline]
    pub fn has_avx512(self) -> bool {
        self.0 == Level::Avx512
    }

    /// Returns whether this includes AVX2, BMI2 and POPCNT.
    #[cfg(target_arch = "x86_64")]
    #[inline]
    pub fn has_avx2(self) -> bool {
        self.0 != Level::Scalar
    }

    /// Calls `function`, compiled for this instruction set as far as it is inlined.
    #[inline(always)]
    pub fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        dispatch!(self, vectorize(function))
    }

    /// Like [`Self::vectorize`], and passes this instruction set as a constant, so that the kernels that `function`
    /// calls through it are inlined without a branch.
    #[inline(always)]
    pub(crate) fn specialize<T>(self, function: impl FnOnce(Self) -> T) -> T {
        macro_rules! call_with {
            ($level:expr) => {
                Self($level).vectorize(
                    #[inline(always)]
                    || function(Self($level)),
                )
            };
        }
        match self.0 {
            Level::Scalar => call_with!(Level::Scalar),
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => call_with!(Level::Avx2),
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => call_with!(Level::Avx512),
            #[cfg(target_arch = "aarch64")]
            Level::Neon => call_with!(Level::Neon),
        }
    }

    /// Appends the rows of `scan` whose score reaches its threshold to `candidates`.
    pub(crate) fn scan_codes(self, scan: &CodeScan<'_>, candidates: &mut Candidates) {
        match scan.width {
            CodeWidth::OneBit => dispatch!(self, scan_codes::<1>(scan, candidates)),
            CodeWidth::TwoBits => dispatch!(self, scan_codes::<2>(scan, candidates)),
        }
    }

    /// Returns for each row of one slice of a block the sum of the entries of `tables` that its `signs` select.
    #[inline(always)]
    pub(crate) fn sum_entries(self, signs: &SignSlice, tables: &SignTables) -> LaneBytes {
        dispatch!(self, sum_entries(signs, tables))
    }

    /// Returns one bit for each of `levels` that is at least `minimum`.
    #[inline(always)]
    pub(crate) fn compare_levels(self, levels: &LaneBytes, minimum: u8) -> u32 {
        dispatch!(self, compare_levels(levels, minimum))
    }

    /// Returns the highest of `levels`.
    #[inline(always)]
    pub(crate) fn find_max_level(self, levels: &LaneBytes) -> u8 {
        dispatch!(self, find_max_level(levels))
    }

    /// Appends the mean scores and the positions of the selected blocks to `output`.
    pub(crate) fn select_blocks(self, selection: &BlockSelection<'_>, output: &mut Candidates) {
        dispatch!(self, select_blocks(selection, output))
    }

    /// Returns the dot products of each of `queries` with the codes of one `block` of centroids.
    #[inline(always)]
    pub(crate) fn multiply_centroids<const COUNT: usize>(
        self,
        block: &[Line],
        queries: [&[QuerySlice]; COUNT],
    ) -> [[i32; BLOCK_ROWS]; COUNT] {
        dispatch!(self, multiply_centroids(block.as_chunks().0, queries))
    }

    /// Returns the dot product of `byte_row` and `query`, which have equal lengths.
    #[inline(always)]
    pub(crate) fn multiply_bytes(self, byte_row: &[u8], query: &[QuerySlice]) -> i32 {
        dispatch!(self, multiply_bytes(byte_row.as_chunks().0, query))
    }

    /// Appends the candidates of `input` whose score is at least `minimum` and less than `limit` to `output`.
    pub(crate) fn select_candidates(self, input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
        dispatch!(self, select_candidates(input, minimum, limit, output))
    }
}

impl FromStr for InstructionSet {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let found = Self::iterate_supported().find(|set| name.eq_ignore_ascii_case(&set.to_string()));
        found.ok_or_else(|| format!("this CPU has no instruction set \"{name}\""))
    }
}

impl fmt::Display for InstructionSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.0)
    }
}
