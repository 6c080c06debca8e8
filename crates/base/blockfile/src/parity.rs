//! Parity blocks, from which a file that has no replica repairs itself. See `journal/design/few-replicas.md`.
//!
//! They are the last section, which starts at a block boundary. Each is the XOR of one stripe of the earlier blocks. A
//! reconstructed block counts only if it has the stored checksum.

use std::ops::Range;

use crate::format::BLOCK_BYTES;

pub(crate) const PARITY_SECTION: &str = "parity";
/// The consecutive blocks that one parity block covers. One block of each stripe may be damaged.
const STRIPE_BLOCKS: usize = 128;

pub(crate) fn xor_block(target: &mut [u8], block: &[u8]) {
    target.iter_mut().zip(block).for_each(|(target, byte)| *target ^= byte);
}

/// Adds the block at `index` to the parity blocks of the blocks before it.
pub(crate) fn add_to_parity(parity: &mut Vec<u8>, index: usize, block: &[u8]) {
    let start = index / STRIPE_BLOCKS * BLOCK_BYTES;
    parity.resize(start + BLOCK_BYTES, 0);
    xor_block(&mut parity[start..], block);
}

/// Returns the blocks whose XOR is the block at `index`, in a file whose parity section has the bytes `section`.
pub(crate) fn list_sibling_blocks(section: &Range<usize>, index: usize) -> impl Iterator<Item = usize> {
    let first_parity = section.start / BLOCK_BYTES;
    let stripe = index.checked_sub(first_parity).unwrap_or(index / STRIPE_BLOCKS);
    let data_blocks = stripe * STRIPE_BLOCKS..first_parity.min((stripe + 1) * STRIPE_BLOCKS);
    data_blocks.chain([first_parity + stripe]).filter(move |&sibling| sibling != index)
}
