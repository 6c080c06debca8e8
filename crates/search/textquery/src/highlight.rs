//! Marks a query's matches in a document's text, as HTML.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use raftsearch_analyzer::{Analyzer, VisibleText};
use raftsearch_model::limits::MAX_RESPONSE_BYTES;
use raftsearch_model::{Content, Error, ErrorCode, HighlightOptions, Highlights, Result, Text};
use raftsearch_runtime::should_stop;
use unicode_segmentation::UnicodeSegmentation;

use crate::matcher::{FieldMatcher, FieldMatches, list_fields, list_texts};
use crate::{Clause, Role, TextQuery};

/// A fragment cuts graphemes that are longer on average, because each match in one would otherwise scan all of its rest.
const MAX_GRAPHEME_BYTES: usize = 64;

/// Highlights the hits of one search.
pub struct Highlighter<'a> {
    query: &'a TextQuery,
    options: &'a HighlightOptions,
    matcher: FieldMatcher<'a>,
    remaining_bytes: usize,
}

/// The matches of one clause in a field.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ClauseMatches<'a> {
    count: usize,
    first_length: Reverse<usize>,
    clause: &'a Clause,
}

/// A field's own text or one of its chunks, with at least one match.
struct FieldPart<'a> {
    text: &'a str,
    /// It is present if `text` is HTML.
    rendered: Option<VisibleText>,
    matches: FieldMatches,
    /// The ascending, disjoint matches in the visible text.
    ranges: Vec<Range<usize>>,
}

impl FieldPart<'_> {
    fn get_visible_text(&self) -> &str {
        self.rendered.as_ref().map_or(self.text, |rendered| &rendered.text)
    }

    /// Converts a `range` of `text` to one of the visible text.
    fn map_range(&self, range: Range<usize>) -> Range<usize> {
        self.rendered.as_ref().map_or(range.clone(), |rendered| rendered.map_from_source(range))
    }
}

/// A range of `text` and the matches that it contains.
struct Fragment<'a> {
    text: &'a str,
    range: Range<usize>,
    matches: &'a [Range<usize>],
}

impl<'a> Highlighter<'a> {
    /// Creates a highlighter for `query`, which was parsed with `analyzer`. All of its fragments together may have
    /// `max_bytes`.
    pub fn new(analyzer: Analyzer, query: &'a TextQuery, options: &'a HighlightOptions, max_bytes: usize) -> Self {
        Self { query, options, matcher: FieldMatcher::new(analyzer, query), remaining_bytes: max_bytes }
    }

    /// Sets the analyzer of the next texts, which in a `multilingual` collection is that of their document.
    pub fn set_analyzer(&mut self, analyzer: Analyzer) {
        self.matcher.analyzer = analyzer;
    }

    /// Returns the fragments of each field of `text` that has a match. All of the document's text in them is escaped,
    /// and the markup of HTML is left out. It fails as soon as the output exceeds `max_bytes`.
    pub fn highlight_text(&mut self, text: &Text) -> Result<Highlights> {
        self.highlight_texts(list_fields(text))
    }

    /// Like [`Self::highlight_text`], for the text and the chunks of `content`. No fragment spans two of them.
    pub fn highlight_content(&mut self, content: &Content) -> Result<Highlights> {
        self.highlight_texts(list_texts(content))
    }

    fn highlight_texts(&mut self, mut texts: Vec<(&str, &str)>) -> Result<Highlights> {
        texts.sort_by_key(|&(name, _)| name);
        let mut highlights = Highlights::new();
        for field in texts.chunk_by(|left, right| left.0 == right.0) {
            let fragments = self.highlight_field(field)?;
            if !fragments.is_empty() {
                highlights.insert(field[0].0.to_owned(), fragments);
            }
        }
        Ok(highlights)
    }

    /// Selects among the fragments of all `texts`, which have the same field name.
    fn highlight_field(&mut self, texts: &[(&str, &str)]) -> Result<Vec<String>> {
        let clauses = self.query.iterate_all_clauses().filter(|clause| clause.role != Role::Excluded);
        let mut clauses =
            Vec::from_iter(clauses.map(|clause| ClauseMatches { count: 0, first_length: Reverse(0), clause }));
        let texts = texts.iter().take_while(|_| !should_stop(200));
        let parts = Vec::from_iter(texts.filter_map(|&(name, text)| self.match_part(name, text, &mut clauses)));
        let (mut fragments, mut part_ranges) = (Vec::new(), Vec::new());
        for part in &parts {
            let start = fragments.len();
            fragments.extend(create_fragments(part.get_visible_text(), &part.ranges, self.options.fragment_size));
            part_ranges.push(start..fragments.len());
        }
        // The clause with the fewest and longest matches says most about the field.
        clauses.retain(|clause| clause.count > 0);
        clauses.sort_unstable();
        let list_fragments = |ClauseMatches { clause, .. }| {
            let mut indexes = Vec::new();
            for (part, range) in parts.iter().zip(&part_ranges).filter(|(_, range)| !range.is_empty()) {
                let later_fragments = &fragments[range.start + 1..range.end];
                let starts = part.matches.find_ranges(clause).map(|found| part.map_range(found).start);
                indexes.extend(
                    starts.map(|start| range.start + later_fragments.partition_point(|next| next.range.start <= start)),
                );
            }
            indexes
        };
        let indexes = select_fragments(&fragments, clauses.into_iter().map(list_fragments), self.options.max_fragments);
        indexes.into_iter().map(|index| self.render_fragment(&fragments[index])).collect()
    }

    /// Returns `None` if `text` has no match. Adds its matches to `clauses`.
    fn match_part<'t>(
        &mut self,
        name: &str,
        text: &'t str,
        clauses: &mut [ClauseMatches<'_>],
    ) -> Option<FieldPart<'t>> {
        let matches = self.matcher.match_field(name, text);
        let (mut ranges, mut merged_count) = (Vec::new(), 0);
        for ClauseMatches { count, first_length, clause } in clauses {
            let start = ranges.len();
            ranges.extend(matches.find_ranges(clause));
            if let Some(first) = ranges.get(start).filter(|_| *count == 0) {
                *first_length = Reverse(first.len());
            }
            *count += ranges.len() - start;
            if ranges.len() > 2 * merged_count {
                merge_ranges(&mut ranges);
                merged_count = ranges.len();
            }
        }
        merge_ranges(&mut ranges);
        if ranges.is_empty() {
            return None;
        }
        let rendered = VisibleText::render_html(self.matcher.analyzer, text, &ranges);
        let mut part = FieldPart { text, rendered, matches, ranges: Vec::new() };
        part.ranges = ranges.into_iter().map(|range| part.map_range(range)).filter(|range| !range.is_empty()).collect();
        Some(part)
    }

    fn render_fragment(&mut self, fragment: &Fragment<'_>) -> Result<String> {
        self.reserve_bytes(size_of::<String>())?;
        let (mut html, options, text) = (String::new(), self.options, fragment.text);
        let mut offset = fragment.range.start;
        for found in fragment.matches {
            self.reserve_bytes(options.pre_tag.len() + options.post_tag.len())?;
            self.append_escaped(&text[offset..found.start], &mut html)?;
            html.push_str(&options.pre_tag);
            self.append_escaped(&text[found.clone()], &mut html)?;
            html.push_str(&options.post_tag);
            offset = found.end;
        }
        self.append_escaped(&text[offset..fragment.range.end], &mut html)?;
        Ok(html)
    }

    fn append_escaped(&mut self, text: &str, html: &mut String) -> Result<()> {
        let start = html.len();
        for character in text.chars() {
            match character {
                '&' => html.push_str("&amp;"),
                '<' => html.push_str("&lt;"),
                '>' => html.push_str("&gt;"),
                '"' => html.push_str("&quot;"),
                '\'' => html.push_str("&#39;"),
                _ => html.push(character),
            }
        }
        self.reserve_bytes(html.len() - start)
    }

    fn reserve_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(byte_count).ok_or_else(|| {
            let message = format!(
                "the documents and their highlights exceed the limit of {MAX_RESPONSE_BYTES} bytes; use a smaller \
                 `limit`, `highlight.fragment_size` or `highlight.max_fragments`"
            );
            Error::new(ErrorCode::TooLarge, message)
        })?;
        Ok(())
    }
}

/// Sorts `ranges`, and joins those that overlap or touch.
fn merge_ranges(ranges: &mut Vec<Range<usize>>) {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| {
        let overlaps = later.start <= earlier.end;
        if overlaps {
            earlier.end = earlier.end.max(later.end);
        }
        overlaps
    });
}

/// Covers the ascending, disjoint `matches` with disjoint fragments.
fn create_fragments<'a>(text: &'a str, mut matches: &'a [Range<usize>], fragment_size: usize) -> Vec<Fragment<'a>> {
    let mut fragments: Vec<Fragment<'_>> = Vec::new();
    while let Some(first) = matches.first().filter(|_| !should_stop(2000)) {
        let previous_end = fragments.last().map_or(0, |fragment| fragment.range.end);
        let mut range = match fragment_size {
            0 => 0..text.len(),
            size => find_context(text, previous_end, first, size),
        };
        let (inside, later) = matches.split_at(matches.partition_point(|found| found.start < range.end));
        range.end = range.end.max(inside[inside.len() - 1].end);
        fragments.push(Fragment { text, range, matches: inside });
        matches = later;
    }
    fragments
}

/// Returns the indexes of at most `limit` fragments: first one for each of `clauses` that the earlier ones do not show,
/// then those with the most matches. A clause is given as the indexes of the fragments of its matches.
fn select_fragments(
    fragments: &[Fragment<'_>],
    clauses: impl Iterator<Item = Vec<usize>>,
    limit: usize,
) -> BTreeSet<usize> {
    if fragments.len() <= limit {
        return (0..fragments.len()).collect();
    }
    let get_rank = |&index: &usize| (Reverse(fragments[index].matches.len()), index);
    let mut selected = BTreeSet::new();
    for indexes in clauses {
        if selected.len() == limit {
            break;
        }
        if !indexes.iter().any(|index| selected.contains(index)) {
            selected.extend(indexes.into_iter().min_by_key(get_rank));
        }
    }
    let mut others: Vec<_> = (0..fragments.len()).filter(|index| !selected.contains(index)).collect();
    others.sort_unstable_by_key(get_rank);
    selected.extend(&others[..limit - selected.len()]);
    selected
}

/// Returns a range of about `size` graphemes around `found` that starts at or after `minimum_start`. Where it cuts the
/// text, it prefers to do so at whitespace.
fn find_context(text: &str, minimum_start: usize, found: &Range<usize>, size: usize) -> Range<usize> {
    let mut before = &text[minimum_start..found.start];
    if let Some((offset, grapheme)) = before.grapheme_indices(true).nth_back(size / 4) {
        before = &before[offset + grapheme.len()..];
        before = before.split_once(char::is_whitespace).map_or(before, |(_, words)| words);
    }
    let start = found.start - before.trim_start().len();
    let remaining_size = size.saturating_sub(text[start..found.end].graphemes(true).count());
    let max_end = found.end.saturating_add(remaining_size.saturating_add(1).saturating_mul(MAX_GRAPHEME_BYTES));
    let mut after = &text[found.end..text.floor_char_boundary(max_end)];
    if let Some((offset, _)) = after.grapheme_indices(true).nth(remaining_size) {
        after = &after[..offset];
        after = after.rsplit_once(char::is_whitespace).map_or(after, |(words, _)| words);
    }
    start..found.end + after.trim_end().len()
}
