//! Extracts the text that a reader of HTML sees, and remembers where each byte came from.
//!
//! No field says whether a text is HTML, and `<dana@x.example>`, `List<Object>` and `a<b and c>d` are valid tags. So only
//! the tags of HTML's own elements are markup, and only in a text with one that prose does not have.

mod prose;

use std::ops::Range;
use std::sync::LazyLock;

use html5gum::emitters::callback::{CallbackEmitter, CallbackEvent};
use html5gum::{Span, State, Token, Tokenizer};
use raftsearch_runtime::{HashMap, should_stop};

use crate::Analyzer;

/// The elements that do not separate words.
const INLINE_ELEMENTS: &str = "abbr b big code del em font i ins mark s small span strike strong tt u wbr";
const OTHER_ELEMENTS: &str = "a address area article aside base blockquote body br button caption center cite col \
    colgroup dd details div dl dt figcaption figure footer form h1 h2 h3 h4 h5 h6 head header hr html iframe img input \
    kbd label li link main map meta nav noscript ol option p path picture pre q script section select source style sub \
    summary sup svg table tbody td textarea tfoot th thead time title tr ul xml";
/// The elements that version 3 adds.
const LATER_INLINE_ELEMENTS: &str = "acronym bdi bdo data dfn nobr samp var";
const LATER_OTHER_ELEMENTS: &str = "audio basefont canvas circle clippath datalist defs dialog dir ellipse embed fieldset \
    frame frameset g hgroup legend line lineargradient marquee math menu noembed noframes object optgroup output param \
    polygon polyline progress meter rect rp rt ruby search slot stop template track use video";
/// Those of them whose attributes do not make a text HTML, because pasted XML often has their names.
const XML_ELEMENTS: &str = "data dir line menu object output param search slot stop template track use var";
/// The length of `&CounterClockwiseContourIntegral;`.
const MAX_REFERENCE_BYTES: usize = 33;
const CDATA_START: &str = "<![CDATA[";
const CDATA_END: &str = "]]>";

/// The text of an HTML document, with the source of each byte.
#[derive(Default)]
pub struct VisibleText {
    /// The text without markup and character references.
    pub text: String,
    pieces: Vec<Piece>,
}

struct Piece {
    /// The offset in [`VisibleText::text`].
    start: u32,
    source: Range<u32>,
    /// Whether the piece is a copy of its source.
    is_verbatim: bool,
}

/// Returns the text of `source` without markup and character references, or `None` if it can have neither. The targets of
/// its links follow it. With `appends_prose`, so does each ambiguous tag, as prose with the text around it.
pub(super) fn extract_text(source: &str, version: u8, appends_prose: bool) -> Option<VisibleText> {
    let markup = find_html_markup(source, version);
    if markup.is_none() && !(source.contains('&') && source.contains(';')) {
        return None;
    }
    let markup = markup.unwrap_or_default();
    let prose_ranges = if appends_prose { markup.list_prose_ranges(source) } else { Vec::new() };
    let Markup { ranges, link_targets, .. } = markup;
    let (mut visible_text, mut offset) = (VisibleText::default(), 0);
    for (range, is_inline) in ranges {
        visible_text.append_decoded(source, offset..range.start);
        offset = range.end;
        visible_text.append_piece(if is_inline { "" } else { "\n" }, range, false);
    }
    visible_text.append_decoded(source, offset..source.len());
    for range in link_targets.into_iter().chain(prose_ranges) {
        visible_text.append_piece("\n", range.clone(), false);
        visible_text.append_decoded(source, range);
    }
    Some(visible_text)
}

/// Returns `source` with its markup, but without character references.
pub(super) fn decode_references(source: &str) -> String {
    let mut decoded = VisibleText::default();
    decoded.append_decoded(source, 0..source.len());
    decoded.text
}

/// Returns whether the current analyzer version reads `source` as HTML.
pub fn has_markup(source: &str) -> bool {
    find_html_markup(source, Analyzer::CURRENT_VERSION as u8).is_some()
}

fn find_html_markup(source: &str, version: u8) -> Option<Markup> {
    source.contains('<').then(|| find_markup(source, version)).filter(|markup| markup.is_html)
}

impl VisibleText {
    /// Returns the range of the source that produced the non-empty `range` of the text.
    pub fn map_to_source(&self, range: Range<usize>) -> Range<usize> {
        let map_byte = |offset: u32| {
            let piece = &self.pieces[self.pieces.partition_point(|piece| piece.start <= offset) - 1];
            let source_offset = piece.source.start + offset - piece.start;
            if piece.is_verbatim { source_offset..source_offset + 1 } else { piece.source.clone() }
        };
        map_byte(range.start as u32).start as usize..map_byte(range.end as u32 - 1).end as usize
    }

    fn append_piece(&mut self, text: &str, source: Range<usize>, is_verbatim: bool) {
        if !text.is_empty() {
            let source = source.start as u32..source.end as u32;
            self.pieces.push(Piece { start: self.text.len() as u32, source, is_verbatim });
            self.text.push_str(text);
        }
    }

    /// Appends `range` of `source`, with its character references decoded.
    fn append_decoded(&mut self, source: &str, range: Range<usize>) {
        let Some(text) = source.get(range.clone()) else { return };
        let mut offset = range.start;
        for start in text.match_indices('&').map(|(index, _)| range.start + index) {
            if let Some((length, decoded)) = decode_reference(&source[start..range.end]) {
                self.append_piece(&source[offset..start], offset..start, true);
                offset = start + length;
                self.append_piece(&decoded, start..offset, false);
            }
        }
        self.append_piece(&source[offset..range.end], offset..range.end, true);
    }
}

/// Returns the byte length and the value of the character reference at the start of `text`. It must end with a
/// semicolon, because `&copy=1` in a URL is none.
fn decode_reference(text: &str) -> Option<(usize, String)> {
    let name = text.bytes().take(MAX_REFERENCE_BYTES).skip(1);
    let name_length = name.take_while(|&byte| byte.is_ascii_alphanumeric() || byte == b'#').count();
    let reference = text.get(..name_length + 2).filter(|reference| reference.ends_with(';'))?;
    let Ok(Token::String(value)) = Tokenizer::new(reference).next()? else { return None };
    let value = String::from_utf8_lossy(&value);
    (value == ";" || !value.ends_with(';')).then(|| (reference.len(), value.into_owned()))
}

#[derive(Default)]
struct Markup {
    /// Whether the text has an end tag, a line break, a paragraph, a tag that starts with an attribute value or a document type.
    is_html: bool,
    /// The ascending ranges that a reader does not see, and whether a word continues across each.
    ranges: Vec<(Range<usize>, bool)>,
    /// The ascending ranges of the tags among `ranges` that may also be prose, as in `if a<b and c>d`.
    ambiguous_tags: Vec<Range<usize>>,
    link_targets: Vec<Range<usize>>,
    tag: Tag,
    /// The offset of the last tag, if it starts a script or a style sheet.
    hidden_start: Option<usize>,
}

/// The tag that is being read.
#[derive(Default)]
struct Tag {
    start: usize,
    is_element: bool,
    is_inline: bool,
    /// Whether prose has no such tag, as it may have `<b then y=2 and c>`.
    proves_html: bool,
    is_common_in_xml: bool,
    hides_content: bool,
    /// Whether the tokenizer would read the markup inside the element as text.
    has_fallback_content: bool,
    attribute_count: usize,
    has_value: bool,
    /// Whether an attribute may be a word of prose.
    has_bare_word: bool,
    is_link: bool,
    is_in_link_target: bool,
    link_target: Option<Range<usize>>,
}

impl Tag {
    fn new(name: &[u8], start: usize, version: u8) -> Self {
        /// Whether each element is inline, and the first version that has it.
        static ELEMENTS: LazyLock<HashMap<&[u8], (bool, u8)>> = LazyLock::new(|| {
            let lists = [
                (INLINE_ELEMENTS, (true, 2)),
                (OTHER_ELEMENTS, (false, 2)),
                (LATER_INLINE_ELEMENTS, (true, 3)),
                (LATER_OTHER_ELEMENTS, (false, 3)),
            ];
            lists
                .into_iter()
                .flat_map(|(names, element)| names.split(' ').map(move |name| (name.as_bytes(), element)))
                .collect()
        });
        // Microsoft Office writes elements such as `o:p` and `st1:city`.
        let is_office_element = match name {
            [b'o' | b'v' | b'w', b':', rest @ ..] => rest.iter().all(u8::is_ascii_lowercase),
            [b'm' | b'x', b':', rest @ ..] | [b's', b't', b'1'..=b'9', b':', rest @ ..] => {
                version >= 3 && rest.iter().all(u8::is_ascii_lowercase)
            }
            _ => false,
        };
        let element =
            ELEMENTS.get(name).filter(|&&(_, first_version)| first_version <= version).map(|&(is_inline, _)| is_inline);
        Self {
            start,
            is_element: element.is_some() || is_office_element,
            is_inline: element == Some(true),
            proves_html: matches!(name, b"br" | b"hr" | b"p"),
            is_common_in_xml: XML_ELEMENTS.split(' ').any(|element| element.as_bytes() == name),
            hides_content: matches!(name, b"script" | b"style"),
            has_fallback_content: version >= 3 && matches!(name, b"noscript" | b"iframe" | b"noembed" | b"noframes"),
            is_link: name == b"a",
            ..Self::default()
        }
    }
}

fn find_markup(source: &str, version: u8) -> Markup {
    let mut markup = Markup::default();
    let mut emitter = CallbackEmitter::new(|event: CallbackEvent<'_>, span: Span<usize>| {
        markup.handle_event(&event, span.start..span.end, source, version);
        let starts_fallback = matches!(event, CallbackEvent::CloseStartTag { .. }) && markup.tag.has_fallback_content;
        (starts_fallback || should_stop(200)).then_some(())
    });
    emitter.naively_switch_states(true);
    let mut tokenizer = Tokenizer::new_with_emitter(source, emitter);
    while tokenizer.next().is_some() && !should_stop(0) {
        tokenizer.set_state(State::Data);
    }
    drop(tokenizer);
    markup
}

impl Markup {
    /// The tokenizer reports a CDATA section up to its first `>` as the comment `range`. Only its start is markup, and
    /// a tag that ends at that `>`.
    fn add_cdata_markup(&mut self, range: Range<usize>, source: &str, version: u8) {
        let content_start = range.start + CDATA_START.len();
        self.ranges.push((range.start..content_start, false));
        let Some(tag_start) = source[content_start..range.end].rfind('<').map(|offset| content_start + offset) else {
            return;
        };
        let markup = find_markup(&source[tag_start..range.end], version);
        let shift_range = |range: Range<usize>| tag_start + range.start..tag_start + range.end;
        self.ranges.extend(markup.ranges.into_iter().map(|(range, is_inline)| (shift_range(range), is_inline)));
        self.link_targets.extend(markup.link_targets.into_iter().map(shift_range));
    }

    fn handle_event(&mut self, event: &CallbackEvent<'_>, range: Range<usize>, source: &str, version: u8) {
        let tag = &mut self.tag;
        match *event {
            CallbackEvent::OpenStartTag { name } => *tag = Tag::new(name, range.start, version),
            CallbackEvent::AttributeName { name } => {
                tag.attribute_count += 1;
                tag.has_bare_word |= prose::is_bare_word(name, source.get(range.end..).unwrap_or_default());
                tag.is_in_link_target = tag.is_link && name == b"href";
            }
            CallbackEvent::AttributeValue { .. } => {
                tag.has_value = true;
                tag.proves_html |= tag.attribute_count == 1 && !tag.is_common_in_xml;
                if tag.is_in_link_target {
                    tag.link_target = Some(range);
                }
            }
            // The end of a CDATA section closes no tag, as in `<![CDATA[a<b and c]]>`.
            CallbackEvent::CloseStartTag { .. }
                if version >= 3 && source.get(..range.end).is_some_and(|text| text.ends_with(CDATA_END)) => {}
            CallbackEvent::CloseStartTag { .. }
                if tag.is_element && (version >= 3 || (tag.attribute_count > 0) == tag.has_value) =>
            {
                // The tokenizer reports no empty value.
                self.is_html |= tag.proves_html
                    && (tag.attribute_count == 0 || source.as_bytes()[tag.start..range.end].contains(&b'='));
                self.hidden_start = tag.hides_content.then_some(tag.start);
                self.link_targets.extend(tag.link_target.take());
                self.ranges.push((tag.start..range.end, tag.is_inline));
                if tag.has_bare_word || prose::find_inner_tag(source, tag.start..range.end).is_some() {
                    self.ambiguous_tags.push(tag.start..range.end);
                }
            }
            CallbackEvent::EndTag { name } => {
                *tag = Tag::new(name, range.start, version);
                // The later elements are also common in XML.
                self.is_html |= Tag::new(name, range.start, 2).is_element;
                if tag.is_element {
                    let rest = source.get(range.start + "</".len() + name.len()..range.end).unwrap_or_default();
                    self.ambiguous_tags.extend((rest.trim_ascii_start() != ">").then(|| range.clone()));
                }
                match (self.hidden_start.take(), self.ranges.last_mut()) {
                    (Some(start), Some((last, _))) if tag.hides_content && last.start == start => last.end = range.end,
                    _ => self.ranges.extend(tag.is_element.then_some((range, tag.is_inline))),
                }
            }
            // An unclosed comment would hide all text that is appended later.
            CallbackEvent::Comment { .. }
                if version >= 3
                    && range.end >= source.len()
                    && !source.ends_with("-->")
                    && source.get(range.start..).is_some_and(|rest| rest.starts_with("<!--")) => {}
            CallbackEvent::Comment { .. }
                if version >= 3 && source.get(range.clone()).is_some_and(|text| text.starts_with(CDATA_START)) =>
            {
                self.add_cdata_markup(range, source, version);
            }
            CallbackEvent::Comment { .. } => {
                if !source.get(range.clone()).is_none_or(prose::is_intended_comment) {
                    self.ambiguous_tags.push(range.clone());
                }
                self.ranges.push((range, false));
            }
            CallbackEvent::Doctype { name: b"html", .. } => {
                self.is_html = true;
                self.ranges.push((range, false));
            }
            _ => {}
        }
    }
}
