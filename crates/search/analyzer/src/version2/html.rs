//! Extracts the text that a reader of HTML sees, and remembers where each byte came from.
//!
//! No field says whether a text is HTML, and `<dana@x.example>`, `List<Object>` and `a<b and c>d` are valid tags. So only
//! the tags of HTML's own elements are markup, and only in a text with one that prose does not have.

use std::ops::Range;
use std::sync::LazyLock;

use html5gum::emitters::callback::{CallbackEmitter, CallbackEvent};
use html5gum::{Span, Token, Tokenizer};
use raftsearch_runtime::{HashMap, should_stop};

/// The elements that do not separate words.
const INLINE_ELEMENTS: &str = "abbr b big code del em font i ins mark s small span strike strong tt u wbr";
const OTHER_ELEMENTS: &str = "a address area article aside base blockquote body br button caption center cite col \
    colgroup dd details div dl dt figcaption figure footer form h1 h2 h3 h4 h5 h6 head header hr html iframe img input \
    kbd label li link main map meta nav noscript ol option p path picture pre q script section select source style sub \
    summary sup svg table tbody td textarea tfoot th thead time title tr ul xml";
/// The length of `&CounterClockwiseContourIntegral;`.
const MAX_REFERENCE_BYTES: usize = 33;

/// The text of an HTML document, followed by the targets of its links.
#[derive(Default)]
pub(super) struct VisibleText {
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

/// Returns the text of `source` without markup and character references, or `None` if it can have neither.
pub(super) fn extract_text(source: &str) -> Option<VisibleText> {
    let markup = source.contains('<').then(|| find_markup(source)).filter(|markup| markup.is_html);
    if markup.is_none() && !(source.contains('&') && source.contains(';')) {
        return None;
    }
    let Markup { ranges, link_targets, .. } = markup.unwrap_or_default();
    let (mut visible_text, mut offset) = (VisibleText::default(), 0);
    for (range, is_inline) in ranges {
        visible_text.append_decoded(source, offset..range.start);
        offset = range.end;
        visible_text.append_piece(if is_inline { "" } else { "\n" }, range, false);
    }
    visible_text.append_decoded(source, offset..source.len());
    for range in link_targets {
        visible_text.append_piece("\n", range.clone(), false);
        visible_text.append_decoded(source, range);
    }
    Some(visible_text)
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
    hides_content: bool,
    attribute_count: usize,
    has_value: bool,
    is_link: bool,
    is_in_link_target: bool,
    link_target: Option<Range<usize>>,
}

impl Tag {
    fn new(name: &[u8], start: usize) -> Self {
        /// Whether each element is inline.
        static ELEMENTS: LazyLock<HashMap<&[u8], bool>> = LazyLock::new(|| {
            let list_elements =
                |names: &'static str, is_inline| names.split(' ').map(move |name| (name.as_bytes(), is_inline));
            list_elements(INLINE_ELEMENTS, true).chain(list_elements(OTHER_ELEMENTS, false)).collect()
        });
        // Microsoft Office writes elements such as `o:p`.
        let is_office_element =
            matches!(name, [b'o' | b'v' | b'w', b':', rest @ ..] if rest.iter().all(u8::is_ascii_lowercase));
        let element = ELEMENTS.get(name).copied();
        Self {
            start,
            is_element: element.is_some() || is_office_element,
            is_inline: element == Some(true),
            proves_html: matches!(name, b"br" | b"hr" | b"p"),
            hides_content: matches!(name, b"script" | b"style"),
            is_link: name == b"a",
            ..Self::default()
        }
    }
}

fn find_markup(source: &str) -> Markup {
    let mut markup = Markup::default();
    let mut emitter = CallbackEmitter::new(|event: CallbackEvent<'_>, span: Span<usize>| {
        markup.handle_event(&event, span.start..span.end);
        should_stop(200).then_some(())
    });
    emitter.naively_switch_states(true);
    // The callback yields an item only to stop early.
    Tokenizer::new_with_emitter(source, emitter).next();
    markup
}

impl Markup {
    fn handle_event(&mut self, event: &CallbackEvent<'_>, range: Range<usize>) {
        let tag = &mut self.tag;
        match *event {
            CallbackEvent::OpenStartTag { name } => *tag = Tag::new(name, range.start),
            CallbackEvent::AttributeName { name } => {
                tag.attribute_count += 1;
                tag.is_in_link_target = tag.is_link && name == b"href";
            }
            CallbackEvent::AttributeValue { .. } => {
                tag.has_value = true;
                tag.proves_html |= tag.attribute_count == 1;
                if tag.is_in_link_target {
                    tag.link_target = Some(range);
                }
            }
            CallbackEvent::CloseStartTag { .. } if tag.is_element && (tag.attribute_count > 0) == tag.has_value => {
                self.is_html |= tag.proves_html;
                self.hidden_start = tag.hides_content.then_some(tag.start);
                self.link_targets.extend(tag.link_target.take());
                self.ranges.push((tag.start..range.end, tag.is_inline));
            }
            CallbackEvent::EndTag { name } => {
                *tag = Tag::new(name, range.start);
                self.is_html |= tag.is_element;
                match (self.hidden_start.take(), self.ranges.last_mut()) {
                    (Some(start), Some((last, _))) if tag.hides_content && last.start == start => last.end = range.end,
                    _ => self.ranges.extend(tag.is_element.then_some((range, tag.is_inline))),
                }
            }
            CallbackEvent::Comment { .. } => self.ranges.push((range, false)),
            CallbackEvent::Doctype { name: b"html", .. } => {
                self.is_html = true;
                self.ranges.push((range, false));
            }
            _ => {}
        }
    }
}
