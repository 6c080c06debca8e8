//! The terms of a word of lowercase ASCII letters in a language without compounds: its stem and its written form.
//!
//! They equal those of [`super::terms`], but a cached word takes one cache line and is not copied.

use std::cell::RefCell;

use compact_str::CompactString;

use super::terms::{MAX_STEMMED_BYTES, needs_written_form};
use crate::cache_size::{create_cache, select_slot};
use crate::folding::fold_spelling;
use crate::language::Language;
use crate::{STEM_SEPARATOR, TokenKind};

const SLOT_BITS: u32 = 16;

thread_local! {
    /// A direct-mapped cache, allocated at a thread's first use of a stemmer.
    static CACHE: RefCell<Vec<Slot>> = RefCell::new(create_cache(1 << SLOT_BITS));
}

#[derive(Clone, Default)]
#[repr(align(32))]
struct Slot {
    /// The word, [`STEM_SEPARATOR`], and the stem unless it is a stop word.
    written_form: CompactString,
    word_length: u8,
    language: Option<Language>,
    has_written_form: bool,
}

impl Slot {
    #[cold]
    fn new(language: Language, word: &str) -> Self {
        let mut written_form = CompactString::new(word);
        written_form.push_str(STEM_SEPARATOR);
        match (!language.is_stop_word(word)).then(|| language.stem_word(word)) {
            Some(stem) if stem.is_ascii() => written_form.push_str(&stem),
            Some(stem) => {
                let mut folded = String::new();
                fold_spelling(&stem, &mut folded);
                written_form.push_str(&folded);
            }
            None => {}
        }
        let has_written_form = needs_written_form(language, word, &written_form[word.len() + 1..]);
        Self { written_form, word_length: word.len() as u8, language: Some(language), has_written_form }
    }
}

/// Calls `visit` for each term of `word`. Returns false, without a call, if the word needs the general path.
#[inline(always)]
pub(super) fn visit_terms(language: Language, word: &str, mut visit: impl FnMut(TokenKind, &str)) -> bool {
    if word.len() > MAX_STEMMED_BYTES || language.has_compounds() {
        return false;
    }
    CACHE.with_borrow_mut(|cache| {
        let slot = select_slot(cache, hash_word(word.as_bytes()) >> (u64::BITS - SLOT_BITS));
        if slot.language != Some(language)
            || slot.written_form.as_bytes()[..slot.word_length.into()] != *word.as_bytes()
        {
            *slot = Slot::new(language, word);
        }
        let written_form = slot.written_form.as_str();
        let stem = &written_form[word.len() + 1..];
        if stem.is_empty() {
            return visit(TokenKind::StopWord, written_form);
        }
        visit(TokenKind::Word, stem);
        if slot.has_written_form {
            visit(TokenKind::Written, written_form);
        }
    });
    true
}

/// Mixes the length and up to eight bytes of each end into the high bits.
#[inline(always)]
fn hash_word(word: &[u8]) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let ends = match (word.first_chunk().zip(word.last_chunk()), word.first_chunk().zip(word.last_chunk())) {
        (Some((&first, &last)), _) => {
            u64::from_le_bytes(first).wrapping_mul(MULTIPLIER).rotate_left(32) ^ u64::from_le_bytes(last)
        }
        (_, Some((&first, &last))) => u64::from(u32::from_le_bytes(first)) << 32 | u64::from(u32::from_le_bytes(last)),
        _ => word.iter().fold(0, |ends, &byte| ends << 8 | u64::from(byte)),
    };
    ((ends ^ ends >> 29).wrapping_add(word.len() as u64)).wrapping_mul(MULTIPLIER)
}
