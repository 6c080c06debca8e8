//! Marks a query's matches in a document's text, as HTML.

use std::collections::BTreeMap;
use std::ops::Range;

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::{HighlightOptions, Highlights, PLAIN_TEXT_FIELD, Text};
use unicode_segmentation::UnicodeSegmentation;

use crate::{Role, TermMatcher, TextQuery};

/// Highlights the hits of one search.
pub struct Highlighter<'a> {
    analyzer: Analyzer,
    query: &'a TextQuery,
    options: &'a HighlightOptions,
    /// The indexes of the patterns that are not expanded, by term.
    exact_patterns: BTreeMap<&'a str, Vec<usize>>,
    expanded_patterns: Vec<(usize, TermMatcher<'a>)>,
    scratch: Scratch,
}

/// A range of a field and the matches that it contains.
struct Fragment<'a> {
    range: Range<usize>,
    matches: &'a [Range<usize>],
}

impl<'a> Highlighter<'a> {
    /// Creates a highlighter for `query`, which was parsed with `analyzer`.
    pub fn new(analyzer: Analyzer, query: &'a TextQuery, options: &'a HighlightOptions) -> Self {
        let (mut exact_patterns, mut expanded_patterns) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (index, pattern) in query.patterns.iter().enumerate() {
            if pattern.is_expanded() {
                expanded_patterns.push((index, TermMatcher::new(pattern)));
            } else {
                exact_patterns.entry(pattern.term.as_str()).or_default().push(index);
            }
        }
        Self { analyzer, query, options, exact_patterns, expanded_patterns, scratch: Scratch::default() }
    }

    /// Returns the fragments of each field of `text` that has a match. All of the document's text in them is escaped.
    pub fn highlight_text(&mut self, text: &Text) -> Highlights {
        let mut highlight_field = |name: &str, text: &str| {
            let matches = self.find_matches(name, text);
            let fragments = select_fragments(text, &matches, self.options);
            let fragments: Vec<_> =
                fragments.iter().map(|fragment| render_fragment(text, fragment, self.options)).collect();
            (!fragments.is_empty()).then(|| (name.to_owned(), fragments))
        };
        match text {
            Text::Plain(text) => highlight_field(PLAIN_TEXT_FIELD, text).into_iter().collect(),
            Text::Fields(fields) => fields.iter().filter_map(|(name, text)| highlight_field(name, text)).collect(),
        }
    }

    /// Returns the ascending, disjoint byte ranges of the words and phrases that match in `field`.
    fn find_matches(&mut self, field: &str, text: &str) -> Vec<Range<usize>> {
        let query = self.query;
        let mut positions = vec![Vec::new(); query.patterns.len()];
        let mut token_ranges = BTreeMap::new();
        self.analyzer.analyze(text, &mut self.scratch, |term, position, range| {
            let exact = self.exact_patterns.get(term).into_iter().flatten().copied();
            let expanded = self
                .expanded_patterns
                .iter_mut()
                .filter_map(|(index, matcher)| matcher.matches(term).then_some(*index));
            for index in
                exact.chain(expanded).filter(|&index| query.get_occurrence_weight(&query.patterns[index], field) > 0)
            {
                positions[index].push(u64::from(position));
                token_ranges.insert(u64::from(position), range.clone());
            }
        });
        let mut matches = Vec::new();
        for clause in query.clauses.iter().filter(|clause| clause.role != Role::Excluded) {
            let last_offset = clause.words.last().map_or(0, |&(_, offset)| u64::from(offset));
            let locate_match = |start| token_ranges[&start].start..token_ranges[&(start + last_offset)].end;
            matches.extend(clause.find_starts(&positions).map(locate_match));
        }
        matches.sort_unstable_by_key(|range| range.start);
        matches.dedup_by(|later, earlier| {
            let overlaps = later.start <= earlier.end;
            if overlaps {
                earlier.end = earlier.end.max(later.end);
            }
            overlaps
        });
        matches
    }
}

/// Covers `matches` with disjoint fragments, and returns those with the most matches, in the order of the text.
fn select_fragments<'a>(text: &str, mut matches: &'a [Range<usize>], options: &HighlightOptions) -> Vec<Fragment<'a>> {
    let mut fragments: Vec<Fragment<'_>> = Vec::new();
    while let Some(first) = matches.first() {
        let previous_end = fragments.last().map_or(0, |fragment| fragment.range.end);
        let mut range = match options.fragment_size {
            0 => 0..text.len(),
            size => find_context(text, previous_end, first, size),
        };
        let (inside, later) = matches.split_at(matches.partition_point(|found| found.start < range.end));
        range.end = range.end.max(inside[inside.len() - 1].end);
        fragments.push(Fragment { range, matches: inside });
        matches = later;
    }
    fragments.sort_by_key(|fragment| std::cmp::Reverse(fragment.matches.len()));
    fragments.truncate(options.max_fragments);
    fragments.sort_unstable_by_key(|fragment| fragment.range.start);
    fragments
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
    let mut after = &text[found.end..];
    let remaining_size = size.saturating_sub(text[start..found.end].graphemes(true).count());
    if let Some((offset, _)) = after.grapheme_indices(true).nth(remaining_size) {
        after = &after[..offset];
        after = after.rsplit_once(char::is_whitespace).map_or(after, |(words, _)| words);
    }
    start..found.end + after.trim_end().len()
}

fn render_fragment(text: &str, fragment: &Fragment<'_>, options: &HighlightOptions) -> String {
    let mut html = String::new();
    let mut offset = fragment.range.start;
    for found in fragment.matches {
        append_escaped(&text[offset..found.start], &mut html);
        html.push_str(&options.pre_tag);
        append_escaped(&text[found.clone()], &mut html);
        html.push_str(&options.post_tag);
        offset = found.end;
    }
    append_escaped(&text[offset..fragment.range.end], &mut html);
    html
}

fn append_escaped(text: &str, html: &mut String) {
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
}
