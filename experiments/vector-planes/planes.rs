//! Bit planes: the 2-bit codes of a large range of unit vectors, transposed so that a scan can read single bits.
//!
//! Plane `2i` holds the high bit of dimension `i` of every row, which is its sign, and plane `2i + 1` the low bit. A
//! plane is a contiguous array of tiles.

use crate::kernels::BYTE_BIAS;

/// The fewest rows that get planes. Shorter planes are read at the cost of random reads.
pub(crate) const MIN_PLANE_ROWS: usize = 4096;

pub(crate) const TILE_WORDS: usize = 16;
pub(crate) const TILE_ROWS: usize = TILE_WORDS * 64;

/// One bit of each of [`TILE_ROWS`] rows.
pub(crate) type Tile = [u64; TILE_WORDS];

/// A component's code is the number of these values that its byte reaches. They are one standard deviation apart.
pub(crate) const PLANE_BOUNDARIES: [u8; 3] = [BYTE_BIAS - 27, BYTE_BIAS, BYTE_BIAS + 28];

/// Returns the number of tiles in each plane. It is no multiple of 8, which would map all planes to few cache sets.
#[inline(always)]
pub(crate) fn get_plane_stride(row_count: usize) -> usize {
    let tile_count = row_count.div_ceil(TILE_ROWS);
    tile_count + usize::from(tile_count.is_multiple_of(8))
}

/// Collects the bits of consecutive rows.
#[derive(Default)]
pub(crate) struct PlaneBuilder {
    row_count: usize,
    /// For each 8 rows, a byte with the high bits of each dimension, then a byte with the low bits of each.
    octets: Vec<u8>,
}

impl PlaneBuilder {
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn clear(&mut self) {
        self.row_count = 0;
        self.octets.clear();
    }

    #[inline(always)]
    pub fn push_row(&mut self, byte_row: &[u8]) {
        let (start, bit) = (self.row_count / 8 * 2 * byte_row.len(), 1 << (self.row_count % 8));
        self.octets.resize(start + 2 * byte_row.len(), 0);
        let (high_bits, low_bits) = self.octets[start..].split_at_mut(byte_row.len());
        for ((&byte, high), low) in byte_row.iter().zip(high_bits).zip(low_bits) {
            let [lower, middle, upper] = PLANE_BOUNDARIES;
            *high |= if byte >= middle { bit } else { 0 };
            *low |= if (byte >= lower) ^ (byte >= middle) ^ (byte >= upper) { bit } else { 0 };
        }
        self.row_count += 1;
    }

    /// Appends the planes of the pushed rows, which have `padded_dimensions` bytes each, to `output`.
    pub fn append_planes(&self, padded_dimensions: usize, output: &mut Vec<u8>) {
        let (start, plane_count) = (output.len(), 2 * padded_dimensions);
        let plane_bytes = get_plane_stride(self.row_count) * size_of::<Tile>();
        output.resize(start + plane_count * plane_bytes, 0);
        for (tile_index, octets) in self.octets.chunks(size_of::<Tile>() * plane_count).enumerate() {
            for (plane, bytes) in output[start..].chunks_exact_mut(plane_bytes).enumerate() {
                let column = octets[plane % 2 * padded_dimensions + plane / 2..].iter().step_by(plane_count);
                bytes[tile_index * size_of::<Tile>()..].iter_mut().zip(column).for_each(|(byte, octet)| *byte = *octet);
            }
        }
    }
}
