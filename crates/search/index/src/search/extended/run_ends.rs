//! Corrects the phrases of analyzer version 2, in which the last two characters of a run without spaces share a position.
//! The positions of `3月` therefore also occur in `3个月`, and only the stored text tells them apart.

use raftsearch_analyzer::{Analyzer, CharacterClass, Scratch, is_mark, may_normalize_to_cjk};
use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;
use raftsearch_textquery::{Clause, TextQuery};

use super::occurrences::unpack_position;
use super::patterns::PatternReader;
use crate::Query;
use crate::hashing::hash_term;
use crate::search::scope::Scope;

/// Returns whether `query` reads stored texts, which a combined index lacks.
pub(crate) fn needs_stored_text(analyzer: Analyzer, query: &Query) -> bool {
    let has_unigram =
        |text: &TextQuery| text.iterate_all_clauses().any(|clause| !list_unigrams(analyzer, text, clause).is_empty());
    let mut conditions = query.iterate_text_conditions().filter_map(|it| TextQuery::decode(&it.encoded_query));
    analyzer.get_version() == 2
        && (query.extension.iter().flat_map(|extension| &extension.text).any(has_unigram)
            || conditions.any(|text| has_unigram(&text)))
}

/// Returns the term and the offset of each word of `phrase` that may share its position with another character.
fn list_unigrams<'a>(analyzer: Analyzer, text: &'a TextQuery, phrase: &Clause) -> Vec<(&'a str, u32)> {
    if analyzer.get_version() != 2 || phrase.words.len() < 2 {
        return Vec::new();
    }
    let words = phrase.words.iter().map(|&(pattern, offset)| (text.patterns[pattern].get_exact_term(), offset));
    words.filter(|(term, _)| is_unigram(term)).collect()
}

/// Returns the ascending packed `starts` of `phrase` without those at which it skips a character of the document.
pub(super) fn remove_skipping_starts(
    patterns: &PatternReader<'_>,
    scope: &Scope<'_>,
    phrase: &Clause,
    starts: Vec<u64>,
) -> Result<Vec<u64>, Corruption> {
    let (analyzer, last_offset) = (patterns.analyzer, phrase.words.last().map_or(0, |&(_, offset)| offset));
    let unigrams = list_unigrams(analyzer, patterns.text, phrase);
    if unigrams.is_empty() {
        return Ok(starts);
    }
    let (mut verified_starts, mut scratch) = (Vec::new(), Scratch::default());
    let rows = starts.chunk_by(|&left, &right| unpack_position(left).0 == unpack_position(right).0);
    for row_starts in rows.take_while(|_| !should_stop(1000)) {
        let stored = scope.snapshot.read_row(scope.rows.start + unpack_position(row_starts[0]).0)?;
        let fields = stored.layout.split_fields(&stored.text);
        if !unigrams.iter().any(|&(term, offset)| may_skip(&fields, term, offset > 0, offset < last_offset)) {
            verified_starts.extend(row_starts);
            continue;
        }
        let mut characters = Vec::new();
        stored.layout.into_owned().analyze(analyzer, &stored.text, &stored.metadata, &mut scratch, |term, position| {
            characters.extend(is_unigram(term).then(|| (position, hash_term(term))));
        });
        let skips_character = |start: u64, &(term, offset): &(&str, u32)| {
            let (hash, position) = (hash_term(term), unpack_position(start).1 + offset);
            match characters[characters.partition_point(|&(other, _)| other < position)..] {
                [(_, first), (other, last), ..] if other == position => {
                    if offset == 0 {
                        hash != last
                    } else if hash == last && hash_preceding_character(patterns.text, phrase, offset) == Some(first) {
                        // The pair before it has the other character, as in `山田 花`.
                        false
                    } else {
                        hash != first || offset < last_offset
                    }
                }
                _ => false,
            }
        };
        let is_match = |&&start: &&u64| !unigrams.iter().any(|unigram| skips_character(start, unigram));
        verified_starts.extend(row_starts.iter().take_while(|_| !should_stop(20 * unigrams.len())).filter(is_match));
    }
    Ok(verified_starts)
}

/// Returns the hash of the second character of the pair before `offset` in `phrase`, if there is one.
fn hash_preceding_character(text: &TextQuery, phrase: &Clause, offset: u32) -> Option<u64> {
    let &(pattern, _) = phrase.words.iter().find(|&&(_, other)| other + 1 == offset)?;
    let term = text.patterns[pattern].get_exact_term();
    let (start, _) = term.char_indices().filter(|&(_, character)| !is_mark(character)).nth(1)?;
    Some(hash_term(&term[start..]))
}

/// Returns whether `term` is one character of a script without spaces.
fn is_unigram(term: &str) -> bool {
    let mut characters = term.chars();
    characters.next().is_some_and(|first| CharacterClass::new(first) == CharacterClass::Unspaced)
        && characters.all(is_mark)
}

/// Returns whether `unigram` may be the last character of a longer run in `fields` if it `has_predecessor` in its phrase, or
/// the second last if it `has_successor`. This is much faster than their analysis.
fn may_skip(fields: &[&str], unigram: &str, has_predecessor: bool, has_successor: bool) -> bool {
    let is_boundary = |neighbor: Option<char>| neighbor.is_none_or(|it| it.is_ascii() && !"<>&;".contains(it));
    // Kana, the common ideographs and Hangul syllables. Thai, for example, begins another run.
    let continues_run = |next| matches!(next, Some('ぁ'..='ゖ' | 'ァ'..='ヺ' | '\u{4e00}'..='\u{9fff}' | '가'..='힣'));
    let mut starts =
        fields.iter().flat_map(|text| text.match_indices(unigram).map(move |(start, _)| (text, start))).peekable();
    should_stop(fields.iter().map(|text| text.len()).sum())
        || starts.peek().is_none()
        || fields.iter().any(|text| text.contains("&#") || text.contains(may_normalize_to_cjk))
        || starts.any(|(text, start)| {
            let mut after = text[start + unigram.len()..].chars();
            let (previous, next) = (text[..start].chars().next_back(), after.next());
            (has_predecessor && !is_boundary(previous) && !continues_run(next))
                || (has_successor && !is_boundary(next) && !(continues_run(next) && continues_run(after.next())))
        })
}
