//! UAX #29 word boundaries for ASCII text.
//!
//! A word is a run of letters, digits and underscores. It continues over one `.`, `'` or `:` between letters, and over
//! one `.`, `'`, `,` or `;` between digits. Boundaries are found 64 bytes at a time as bit masks, so the cost per word
//! has no branch that depends on the word's length.

use std::ops::Range;

const BLOCK_BYTES: usize = 64;

/// Calls `emit(word, byte_range)` for each word of the ASCII `text`, in lower case.
#[inline]
pub(crate) fn split_words(text: &str, lowercase_text: &mut String, mut emit: impl FnMut(&str, Range<usize>)) {
    // One space before and enough after give every byte of every block both neighbors, and end the last word.
    let block_count = text.len() / BLOCK_BYTES + 1;
    lowercase_text.clear();
    lowercase_text.push(' ');
    lowercase_text.push_str(text);
    lowercase_text.push_str(&PADDING[..block_count * BLOCK_BYTES + 1 - text.len()]);
    lowercase_text.make_ascii_lowercase();

    let mut word_start = 0;
    let mut is_in_word = false;
    for block_start in (0..block_count).map(|block| block * BLOCK_BYTES) {
        let window = lowercase_text.as_bytes()[block_start..].first_chunk().expect("the text is padded");
        let word_bytes = compute_word_mask(window);
        let mut boundaries = word_bytes ^ (word_bytes << 1 | u64::from(is_in_word));
        while boundaries != 0 {
            let offset = block_start + boundaries.trailing_zeros() as usize;
            boundaries &= boundaries - 1;
            if is_in_word {
                let word = &lowercase_text[word_start + 1..offset + 1];
                if word.bytes().any(|byte| byte != b'_') {
                    emit(word, word_start..offset);
                }
            }
            word_start = offset;
            is_in_word = !is_in_word;
        }
    }
}

const PADDING: &str = match str::from_utf8(&[b' '; BLOCK_BYTES + 1]) {
    Ok(spaces) => spaces,
    Err(_) => unreachable!(),
};

/// Returns a mask whose bit `i` tells whether `window[i + 1]` belongs to a word. The first loop is vectorized.
fn compute_word_mask(window: &[u8; BLOCK_BYTES + 2]) -> u64 {
    let mut flags = [0u8; BLOCK_BYTES];
    for (index, flag) in flags.iter_mut().enumerate() {
        let (before, byte, after) = (window[index], window[index + 1], window[index + 2]);
        let joins_both = (byte == b'.') | (byte == b'\'');
        let joins_letters = (joins_both | (byte == b':')) & before.is_ascii_lowercase() & after.is_ascii_lowercase();
        let joins_digits =
            (joins_both | (byte == b',') | (byte == b';')) & before.is_ascii_digit() & after.is_ascii_digit();
        *flag =
            u8::from(byte.is_ascii_lowercase() | byte.is_ascii_digit() | (byte == b'_') | joins_letters | joins_digits);
    }
    // The multiplication gathers the lowest bit of each of eight bytes in the top byte.
    let gather_bits = |bytes: &[u8; 8]| u64::from_le_bytes(*bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().rev().fold(0, |mask, bytes| mask << 8 | gather_bits(bytes))
}
