//! Compression with FSST symbol tables that are trained per segment, so that each record is decoded alone.

use bytemuck::{Pod, Zeroable};
use fsst::{Compressor, ESCAPE_CODE};

const MAX_SYMBOL_BYTES: usize = 8;
/// Text is decoded in pieces of about this size, which most documents do not exceed.
const BUFFER_BYTES: usize = 1024;

/// The parts of a record, which have separate symbol tables.
#[derive(Clone, Copy)]
pub(crate) enum RecordPart {
    Metadata = 0,
    Text = 1,
}

/// The bytes that each code stands for.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct SymbolTable {
    symbols: [[u8; MAX_SYMBOL_BYTES]; 256],
    lengths: [u8; 256],
}

impl SymbolTable {
    /// Decodes `codes`. Malformed codes or a malformed table give arbitrary bytes.
    pub fn decompress(&self, codes: &[u8]) -> Vec<u8> {
        let mut output = Vec::new();
        // Each symbol is written whole, and the next one overwrites its padding.
        let mut buffer = [0; BUFFER_BYTES + MAX_SYMBOL_BYTES];
        let mut codes = codes.iter();
        while !codes.as_slice().is_empty() {
            let mut length = 0;
            while length < BUFFER_BYTES
                && let Some(&code) = codes.next()
            {
                if code == ESCAPE_CODE {
                    buffer[length] = codes.next().copied().unwrap_or_default();
                    length += 1;
                } else {
                    buffer[length..length + MAX_SYMBOL_BYTES].copy_from_slice(&self.symbols[usize::from(code)]);
                    length += usize::from(self.lengths[usize::from(code)]).min(MAX_SYMBOL_BYTES);
                }
            }
            output.extend_from_slice(&buffer[..length]);
        }
        output
    }
}

/// The result of [`PartCompressor::compress_values`].
pub(crate) struct CompressedValues {
    codes: Vec<u8>,
    /// The start of each value's codes, and the end of the last.
    offsets: Vec<u64>,
}

impl CompressedValues {
    pub fn get_codes(&self, index: usize) -> &[u8] {
        &self.codes[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

/// Compresses one part of a segment's records.
pub(crate) struct PartCompressor(Compressor);

impl PartCompressor {
    /// Learns a symbol table that depends only on `samples`.
    pub fn train(samples: &[Vec<u8>]) -> Self {
        Self(Compressor::train(&samples.iter().map(Vec::as_slice).collect()))
    }

    /// Compresses each of `values` alone. The compressor interleaves several, which hides the latency of its lookups.
    pub fn compress_values(&self, values: &[&[u8]]) -> CompressedValues {
        let mut output = CompressedValues { codes: Vec::new(), offsets: vec![0] };
        self.0.compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(values, &mut output.codes, &mut output.offsets);
        output
    }

    pub fn get_symbol_table(&self) -> SymbolTable {
        let mut table = SymbolTable::zeroed();
        for (code, (symbol, &length)) in self.0.symbol_table().iter().zip(self.0.symbol_lengths()).enumerate() {
            (table.symbols[code], table.lengths[code]) = (symbol.to_u64().to_le_bytes(), length);
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        /// Earlier releases compressed one value at a time, and replicas must write equal files.
        #[test]
        fn codes_do_not_depend_on_the_other_values(texts in prop::collection::vec("(the |ab|\\x00|[a-z]|.){0,60}", 0..40)) {
            let values = Vec::from_iter(texts.iter().map(String::as_bytes));
            let compressor = PartCompressor::train(&Vec::from_iter(values.iter().step_by(2).map(|value| value.to_vec())));
            let compressed = compressor.compress_values(&values);
            for (index, value) in values.iter().enumerate() {
                prop_assert_eq!(compressed.get_codes(index), compressor.0.compress(value));
                prop_assert_eq!(&compressor.get_symbol_table().decompress(compressed.get_codes(index)), value);
            }
        }
    }
}
