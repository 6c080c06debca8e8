//! The second reading of HTML, in which only well-formed tags are markup.
//!
//! To an HTML parser, `<p>if a<b please reorder</p>` has a `b` tag with three attributes. Its author meant prose.

use std::ops::Range;

use raftsearch_runtime::should_stop;

use super::{Markup, VisibleText, find_html_markup, find_markup};
use crate::Analyzer;

/// The attributes that HTML documents commonly have without a value.
const VALUELESS_ATTRIBUTES: &str = "allowfullscreen alt async autofocus autoplay border checked class compact controls \
    crossorigin default defer disabled download hidden href inert ismap itemscope loop multiple muted nomodule noresize \
    noshade novalidate nowrap open playsinline readonly required reversed selected style";

/// Returns whether the attribute `name`, which `rest` of the source follows, may be a word of prose.
pub(super) fn is_bare_word(name: &[u8], rest: &str) -> bool {
    !rest.trim_ascii_start().starts_with('=')
        && !name.starts_with(b"data-")
        && !VALUELESS_ATTRIBUTES.split(' ').any(|attribute| attribute.as_bytes() == name)
}

/// Returns whether `comment` is one on purpose. A parser also reads `</3 …>` and `<?php …>` as comments.
pub(super) fn is_intended_comment(comment: &str) -> bool {
    ["<!--", "<![", "<?xml"].iter().any(|start| comment.starts_with(start))
}

/// Returns the offset of the last `<` inside the range `tag` of `source`, unless it is in a quoted value.
pub(super) fn find_inner_tag(source: &str, tag: Range<usize>) -> Option<usize> {
    let content = source.get(tag.start + 1..tag.end)?;
    let offset = content.rfind('<')?;
    let are_quotes_paired = ['"', '\''].iter().all(|&quote| content[offset..].matches(quote).count().is_multiple_of(2));
    are_quotes_paired.then_some(tag.start + 1 + offset)
}

impl Markup {
    /// Returns `ranges` without the ambiguous tags. A well-formed tag at the end of one, such as `</p>`, stays markup.
    fn list_certain_ranges(&self, source: &str) -> Vec<(Range<usize>, bool)> {
        let remove_prose = |(range, is_inline): (Range<usize>, bool)| {
            let Ok(index) = self.ambiguous_tags.binary_search_by_key(&range.start, |tag| tag.start) else {
                return Some((range, is_inline));
            };
            let tag = &self.ambiguous_tags[index];
            let inner_start = find_inner_tag(source, tag.clone()).filter(|&start| {
                let inner = find_markup(&source[start..tag.end], 4);
                !inner.ranges.is_empty() && inner.ambiguous_tags.is_empty() && inner.link_targets.is_empty()
            });
            Some((inner_start.unwrap_or(tag.end)..range.end, false)).filter(|(rest, _)| !rest.is_empty())
        };
        self.ranges.iter().cloned().filter_map(remove_prose).collect()
    }

    /// Returns each range between two well-formed tags that has an ambiguous one.
    pub(super) fn list_prose_ranges(&self, source: &str) -> Vec<Range<usize>> {
        if self.ambiguous_tags.is_empty() {
            return Vec::new();
        }
        let certain_ranges = self.list_certain_ranges(source);
        let extend_tag = |tag: &Range<usize>| {
            let (before, after) =
                certain_ranges.split_at(certain_ranges.partition_point(|(range, _)| range.end <= tag.start));
            before.last().map_or(0, |(range, _)| range.end)
                ..after.first().map_or(source.len(), |(range, _)| range.start)
        };
        let mut ranges = Vec::from_iter(self.ambiguous_tags.iter().map(extend_tag));
        ranges.dedup();
        ranges
    }
}

impl VisibleText {
    /// Returns `source` as a result list shows it, or `None` unless `analyzer` reads it as HTML. An ambiguous tag is text,
    /// and so is the target of a link if one of the ascending ranges `matches` starts in it.
    pub fn render_html(analyzer: Analyzer, source: &str, matches: &[Range<usize>]) -> Option<Self> {
        let markup = (analyzer.version > 1).then(|| find_html_markup(source, analyzer.version))??;
        let has_match = |target: &&Range<usize>| {
            let next_match = matches.get(matches.partition_point(|found| found.start < target.start));
            next_match.is_some_and(|found| found.start < target.end)
        };
        let mut link_targets = markup.link_targets.iter().filter(has_match).peekable();
        let (mut rendered, mut offset) = (Self::default(), 0);
        for (range, is_inline) in markup.list_certain_ranges(source) {
            rendered.append_words(source, offset..range.start);
            if !is_inline {
                rendered.append_line_break(range.start);
            }
            while let Some(target) = link_targets.next_if(|target| target.start < range.end) {
                // The part before `range` belongs to an ambiguous tag, and is in the text already.
                if target.end > range.start {
                    rendered.append_words(source, target.start.max(range.start)..target.end);
                    rendered.append_line_break(target.end);
                }
            }
            offset = range.end;
        }
        rendered.append_words(source, offset..source.len());
        rendered.text = rendered.text.trim_ascii_end().replace('\r', "\n");
        Some(rendered)
    }

    /// Returns the range of a rendered text that `range` of its source has produced.
    pub fn map_from_source(&self, range: Range<usize>) -> Range<usize> {
        let map_offset = |offset: usize| {
            let piece = self.pieces.get(self.pieces.partition_point(|piece| (piece.source.end as usize) < offset));
            let Some(piece) = piece else { return self.text.len() };
            let source_bytes = offset.saturating_sub(piece.source.start as usize);
            if piece.is_verbatim || source_bytes == 0 {
                return self.text.len().min(piece.start as usize + source_bytes);
            }
            let next = self.pieces.get(self.pieces.partition_point(|next| next.start <= piece.start));
            next.map_or(usize::MAX, |next| next.start as usize).min(self.text.len())
        };
        let (start, end) = (map_offset(range.start), map_offset(range.end));
        end - self.text[start..end].trim_ascii_start().len()..end
    }

    /// Appends `range` of `source`, with only the first character of each run of whitespace.
    fn append_words(&mut self, source: &str, range: Range<usize>) {
        let text = source.get(range.clone()).unwrap_or_default();
        let mut offset = range.start;
        for word in text.split_inclusive(|next: char| next.is_ascii_whitespace()).take_while(|_| !should_stop(50)) {
            if self.ends_with_word() || !word.trim_ascii().is_empty() {
                self.append_decoded(source, offset..offset + word.len());
            }
            offset += word.len();
        }
    }

    fn append_line_break(&mut self, source_offset: usize) {
        if self.ends_with_word() {
            self.append_piece("\n", source_offset..source_offset, false);
        }
    }

    fn ends_with_word(&self) -> bool {
        self.text.ends_with(|last: char| !last.is_ascii_whitespace())
    }
}
