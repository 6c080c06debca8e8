//! NFKC that remembers where each normalized byte came from.

use std::iter::once;
use std::ops::Range;

use raftsearch_runtime::should_stop;
use unicode_normalization::char::{canonical_combining_class, decompose_compatible};
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};

/// The NFKC form of a text.
#[derive(Debug, Default)]
pub(crate) struct NormalizedText {
    text: String,
    /// `(normalized offset, source offset)` of each independently normalized piece, then of the end. Empty if the
    /// source was already normalized.
    pieces: Vec<(u32, u32)>,
}

impl NormalizedText {
    /// Replaces the content with the NFKC form of `source`, or with nothing if [`should_stop`] interrupts it.
    pub(crate) fn normalize(&mut self, source: &str) {
        self.text.clear();
        self.pieces.clear();
        if source.is_ascii() || is_nfkc_quick(source.chars()) == IsNormalized::Yes {
            self.text.push_str(source);
            return;
        }
        let piece_ends = source.char_indices().skip(1).filter(|&(_, character)| starts_piece(character));
        let mut start = 0;
        for end in piece_ends.map(|(offset, _)| offset).chain(once(source.len())) {
            self.pieces.push((self.text.len() as u32, start as u32));
            self.text.extend(source[start..end].chars().take_while(|_| !should_stop(100)).nfkc());
            if should_stop(0) {
                return self.normalize("");
            }
            start = end;
        }
        self.pieces.push((self.text.len() as u32, source.len() as u32));
    }

    /// Returns the normalized text.
    pub(crate) fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns the smallest range of whole pieces of the source that produced `range` of the normalized text.
    pub(crate) fn map_to_source(&self, range: Range<usize>) -> Range<usize> {
        if self.pieces.is_empty() {
            return range;
        }
        let first = self.pieces.partition_point(|&(offset, _)| offset as usize <= range.start) - 1;
        let end = self.pieces.partition_point(|&(offset, _)| (offset as usize) < range.end);
        self.pieces[first].1 as usize..self.pieces[end].1 as usize
    }
}

/// Returns whether NFKC may turn `character` into other Chinese, Japanese or Korean characters, or compose it with one.
pub fn may_normalize_to_cjk(character: char) -> bool {
    !matches!(character, ..'\u{1100}' | '\u{4e00}'..='\u{9fff}')
        && is_nfkc_quick(once(character)) != IsNormalized::Yes
        && !once(character).nfkd().all(|part| part.is_ascii())
}

/// Returns whether `character` neither reorders nor composes with any text before it.
fn starts_piece(character: char) -> bool {
    let mut first = None;
    decompose_compatible(character, |part| first = first.or(Some(part)));
    first.is_some_and(|first| canonical_combining_class(first) == 0 && is_nfkc_quick(once(first)) == IsNormalized::Yes)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_concatenate_to_the_nfkc_form(
            text in "\\PC{0,40}|[aeｶﾞか\u{3099}\u{301}\u{323}\u{1100}\u{1161}\u{11a8}ㄱㅏำก\u{9c7}\u{9be}ﬁ]{0,40}"
        ) {
            let mut normalized = NormalizedText::default();
            normalized.normalize(&text);
            prop_assert_eq!(normalized.as_str(), text.nfkc().collect::<String>());
        }
    }
}
