//! The form in which two spellings of an identifier are compared. No index stores it.

use unicode_normalization::UnicodeNormalization;

use super::html;
use super::spans::HYPHENS;
use crate::folding::is_invisible;

/// Returns the visible text of a token's `source` in NFKC and lowercase, with its accents and punctuation.
pub fn normalize_spelling(source: &str) -> String {
    // A token's source can have a start tag without its end tag, which alone does not show that the text is HTML.
    let visible_text = html::extract_text(&format!("{source}</b>"));
    let text = visible_text.as_ref().map_or(source, |visible_text| &visible_text.text);
    let text: String = text.nfkc().filter(|&character| !is_invisible(character)).collect();
    text.to_lowercase().replace(HYPHENS, "-").replace(['‘', '’'], "'")
}
