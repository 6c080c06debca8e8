//! Finds the words that punctuation connects, and tells which of them are identifiers.
//!
//! Connected words form a tree by the precedence of their connectors, as operators do. `dana.reyes@northwind.example`
//! has the children `dana.reyes` and `northwind.example`. Each node is a span, so n words have fewer than n nodes.

use std::cmp::Reverse;
use std::ops::Range;

use crate::Token;

/// The fewest digits of a number that identifies something, unlike a year or a quantity.
const MIN_IDENTIFIER_DIGITS: usize = 5;
/// The fewest digits of a number whose separators only group its digits, unlike those of 10:30 or 1-2.
pub(super) const MIN_GROUPED_DIGITS: usize = 7;
const IP_ADDRESS_WORDS: usize = 4;
pub(super) const HYPHENS: [char; 5] = ['-', '\u{2010}', '\u{2012}', '\u{2013}', '\u{2212}'];

/// The punctuation between two words, in ascending order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Connector {
    Parameter,
    Assignment,
    Scheme,
    Slash,
    Colon,
    At,
    Plus,
    Dot,
    Underscore,
    Hyphen,
    /// A dot between digits, as in a version.
    NumericDot,
}

impl Connector {
    fn parse(gap: &str) -> Option<Self> {
        Some(match gap {
            "?" | "&" | "/?" => Self::Parameter,
            "=" | "#" | "/#" => Self::Assignment,
            "://" | ":///" => Self::Scheme,
            ":" => Self::Colon,
            "@" | "_@" | "-@" => Self::At,
            "+" | "%" => Self::Plus,
            "." | "::" | "._" => Self::Dot,
            "_" | "__" | "_-_" => Self::Underscore,
            _ if gap.strip_prefix(HYPHENS) == Some("") => Self::Hyphen,
            _ if gap.contains(['/', '\\']) && gap.bytes().all(|byte| b"/\\:._-~#@$".contains(&byte)) => Self::Slash,
            _ => return None,
        })
    }
}

#[derive(Debug)]
pub(super) struct Word {
    pub range: Range<usize>,
    /// What connects the word with the previous one.
    pub connector: Option<Connector>,
    /// Whether the word follows a slash, `?`, `=` or `@` within its connected words.
    is_past_local_part: bool,
}

impl Word {
    pub fn new(text: &str, range: Range<usize>, previous: Option<&Self>, version: u8) -> Self {
        let mut connector = previous.and_then(|previous| Connector::parse(&text[previous.range.end..range.start]));
        if connector == Some(Connector::Dot)
            && matches!(text.as_bytes()[range.start - 2..], [b'0'..=b'9', b'.', b'0'..=b'9', ..])
        {
            connector = Some(Connector::NumericDot);
        }
        let follows_local_part = previous.is_some_and(|previous| previous.is_past_local_part);
        // `sales&service@shop.example` is one address.
        if version >= 3 && connector.is_some() && !follows_local_part && text[..range.start].ends_with('&') {
            connector = Some(Connector::Plus);
        }
        Self {
            range,
            connector,
            is_past_local_part: connector.is_some_and(|connector| {
                follows_local_part || connector <= Connector::Slash || connector == Connector::At
            }),
        }
    }
}

/// One spelling of consecutive words.
#[derive(Debug)]
pub(super) struct Span {
    /// The indexes of the words.
    pub words: Range<usize>,
    pub text: String,
    pub role: SpanRole,
}

/// What a query does with one of its own spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SpanRole {
    /// It looks for the span, which a document has exactly if it has the identifier.
    Identifier,
    /// It looks for the span.
    Searched,
    /// Nothing. Another query may need the span.
    Indexed,
}

impl SpanRole {
    pub fn select_searched(is_identifier: bool) -> Self {
        if is_identifier { Self::Identifier } else { Self::Searched }
    }
}

/// Consecutive words of `text`.
#[derive(Clone, Copy)]
pub(super) struct Group<'a> {
    pub text: &'a str,
    pub words: &'a [Word],
    pub version: u8,
}

impl<'a> Group<'a> {
    /// Replaces `spans` with the group's distinct spans, by ascending start and descending length.
    pub fn list_spans(self, spans: &mut Vec<Span>) {
        spans.clear();
        self.add_tree(0..self.words.len(), spans);
        self.add_grouped_numbers(spans);
        if self.version >= 4 {
            self.add_address_readings(spans);
        }
        // A query cannot tell `Error:timeout` from a field and a word, so it looks for this pair too.
        for index in (0..self.words.len()).filter(|&index| self.words[index].connector == Some(Connector::Colon)) {
            let words = index - 1..index + 1;
            spans.push(Span { text: self.get_text(words.clone()).into(), words, role: SpanRole::Indexed });
        }
        fn get_key(span: &Span) -> impl Ord {
            (span.words.start, Reverse(span.words.end), Reverse(span.text.len()), &span.text, span.role)
        }
        spans.sort_unstable_by(|left, right| get_key(left).cmp(&get_key(right)));
        spans.dedup_by(|later, earlier| later.words == earlier.words && later.text == earlier.text);
    }

    pub fn get_text(self, words: Range<usize>) -> &'a str {
        &self.text[self.words[words.start].range.start..self.words[words.end - 1].range.end]
    }

    pub fn get_word(self, index: usize) -> &'a str {
        self.get_text(index..index + 1)
    }

    /// Returns the text between the word at `index` and the previous word or the start of the text.
    pub fn get_gap(self, index: usize) -> &'a str {
        &self.text[self.words[..index].last().map_or(0, |word| word.range.end)..self.words[index].range.start]
    }

    pub fn join_words(self, words: Range<usize>) -> String {
        words.flat_map(|index| self.get_word(index).split(['.', ','])).collect()
    }

    fn add_tree(self, words: Range<usize>, spans: &mut Vec<Span>) {
        let inner = words.start + 1..words.end;
        let Some(weakest) = inner.clone().map(|index| self.words[index].connector).min() else { return };
        if let Some(connector) = weakest {
            self.add_node(words.clone(), connector, spans);
        }
        let mut start = words.start;
        for end in inner.filter(|&index| self.words[index].connector == weakest).chain([words.end]) {
            self.add_tree(start..end, spans);
            start = end;
        }
    }

    /// Adds the spans of `words`, whose weakest connector is `connector`. From version 4, `SUP-7's` also has those of
    /// `SUP-7`, and a query looks for these.
    fn add_node(self, words: Range<usize>, connector: Connector, spans: &mut Vec<Span>) {
        let (text, first_index) = (self.get_text(words.clone()), spans.len());
        self.add_spellings(words.clone(), connector, 0, spans);
        if self.version >= 4
            && let Some(key) = text.strip_suffix(['s', 'S']).and_then(|text| text.strip_suffix(['\'', '’']))
            && count_digits(key) > 0
            && text.len() - key.len() < self.get_word(words.end - 1).len()
        {
            spans[first_index..].iter_mut().for_each(|span| span.role = SpanRole::Indexed);
            self.add_spellings(words, connector, text.len() - key.len(), spans);
        }
    }

    /// Adds the punctuated and the unpunctuated spelling of `words`, without their last `suffix_length` bytes.
    fn add_spellings(self, words: Range<usize>, connector: Connector, suffix_length: usize, spans: &mut Vec<Span>) {
        let (punctuated, mut joined) = (self.get_text(words.clone()), self.join_words(words.clone()));
        let punctuated = &punctuated[..punctuated.len() - suffix_length];
        joined.truncate(joined.len() - suffix_length);
        let digit_count = count_digits(&joined);
        let is_identifier = self.is_identifier(words.clone(), connector, &joined);
        let is_joined_exact = self.is_punctuation_redundant(words.clone(), connector, &joined);
        if connector != Connector::Hyphen || digit_count > 0 {
            let text = punctuated.replace(HYPHENS, "-").replace('\\', "/");
            let role = if is_identifier {
                SpanRole::select_searched(!is_joined_exact)
            } else if self.version >= 4 && digit_count > 0 && !is_joined_exact {
                // It is an identifier if it is rare, which only a search for it can tell.
                SpanRole::Searched
            } else {
                SpanRole::Indexed
            };
            // An ending as in `kim@shop.example's` is no part of the identifier.
            if let Some((identifier, ending)) = text.rsplit_once(['\'', '’']).filter(|_| self.version >= 3)
                && ending.len() < self.get_word(words.end - 1).len()
                && (connector == Connector::At || ending.eq_ignore_ascii_case("s"))
            {
                spans.push(Span { words: words.clone(), text: identifier.into(), role: SpanRole::Indexed });
            }
            spans.push(Span { words: words.clone(), text, role });
        }
        if digit_count < joined.len() || digit_count >= MIN_GROUPED_DIGITS {
            spans.push(Span { words, text: joined, role: SpanRole::select_searched(is_identifier && is_joined_exact) });
        }
    }

    fn is_identifier(self, words: Range<usize>, connector: Connector, joined: &str) -> bool {
        let (first, text) = (self.get_word(words.start), self.get_text(words.clone()));
        let digit_count = count_digits(joined);
        let iterate_lengths = || words.clone().map(|index| self.get_word(index).len());
        let is_number = digit_count == joined.len();
        let is_date =
            matches!((words.len(), digit_count, iterate_lengths().max()), (3, ..=8, Some(4)) | (2, 8, Some(4)));
        // In `order#12345`, the identifier is what follows the label.
        let has_label = count_digits(first) == 0 && self.words[words.start + 1].connector == Some(connector);
        match connector {
            Connector::Scheme | Connector::At | Connector::Underscore | Connector::NumericDot => true,
            _ if is_number => digit_count >= MIN_GROUPED_DIGITS && !is_date,
            Connector::Assignment | Connector::Colon if has_label && text.matches(':').count() <= 1 => false,
            Connector::Dot | Connector::Parameter
                if self.version < 3 && self.is_sentence_boundary(words.clone(), connector) =>
            {
                false
            }
            _ if is_code(joined, self.version) => true,
            // Unlike `e.g.` and `Ph.D.`
            Connector::Dot => iterate_lengths().any(|length| length >= 3) && self.get_word(words.end - 1).len() >= 2,
            // Unlike `and/or` and `R&D`.
            Connector::Slash | Connector::Parameter | Connector::Assignment => {
                text.contains(['\\', '.', '_']) || self.get_gap(words.start).ends_with('/')
            }
            // An issue key such as PROJ-42. Version 2 tells it from `top-10` by its letter case.
            Connector::Hyphen => {
                first.bytes().all(|byte| byte.is_ascii_uppercase() || (self.version >= 3 && byte.is_ascii_lowercase()))
                    && matches!((first.len(), digit_count), (3.., 1..) | (2, 2..))
            }
            Connector::Colon | Connector::Plus => false,
        }
    }

    /// Returns whether a space is missing after a sentence, as in "has not arrived.Please check".
    fn is_sentence_boundary(self, words: Range<usize>, connector: Connector) -> bool {
        let mut boundaries = words.skip(1).filter(|&index| self.words[index].connector == Some(connector));
        let (Some(index), None) = (boundaries.next(), boundaries.next()) else { return false };
        let is_capitalized = |word: &str| word.bytes().rposition(|byte| byte.is_ascii_uppercase()) == Some(0);
        is_capitalized(self.get_word(index)) && !is_capitalized(self.get_word(index - 1))
    }

    /// Returns whether `joined` means the same as `words`, as for ORD-12345 and 202-555-0143, but not for 10.1.11.1.
    fn is_punctuation_redundant(self, words: Range<usize>, connector: Connector, joined: &str) -> bool {
        if count_digits(joined) == joined.len() {
            let is_dotted_phone = joined.len() >= 10 && words.len() != IP_ADDRESS_WORDS;
            return if self.get_text(words).contains('.') {
                is_dotted_phone
            } else {
                joined.len() >= MIN_GROUPED_DIGITS
            };
        }
        let is_digit = |character: char| character.is_ascii_digit();
        connector == Connector::Hyphen
            && !self.get_text(words.clone()).contains(['.', ','])
            && (words.start + 1..words.end)
                .all(|index| self.get_word(index - 1).ends_with(is_digit) != self.get_word(index).starts_with(is_digit))
    }
}

pub(super) fn count_digits(text: &str) -> usize {
    text.bytes().filter(u8::is_ascii_digit).count()
}

/// Returns whether the identifier `token` of `text` is an address, a URL, a path, a long number or code, or an issue key.
pub(crate) fn is_specific_identifier(token: &Token<'_>, text: &str) -> bool {
    let digit_count = count_digits(token.term);
    digit_count >= MIN_IDENTIFIER_DIGITS
        || token.term.contains(['@', '/'])
        || (digit_count > 0 && text[token.range.clone()].contains(HYPHENS))
}

/// Returns whether the unpunctuated `word` is a long number or a code, unlike 2024, `mp3`, `256gb` and `1hr20min`.
pub(super) fn is_code(word: &str, version: u8) -> bool {
    let digit_count = count_digits(word);
    let run_count = word.as_bytes().chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit()).count();
    let is_duration = || {
        let word = if version >= 3 { &word.to_ascii_lowercase() } else { word };
        let mut units = word.split(|character: char| character.is_ascii_digit());
        units.all(|unit| matches!(unit, "" | "h" | "hr" | "hrs" | "m" | "min" | "mins" | "s" | "sec"))
    };
    !word.contains(['.', ','])
        && (run_count < 3 || !is_duration())
        && (digit_count >= MIN_IDENTIFIER_DIGITS
            || (digit_count >= 3 && (run_count >= 3 || !word.as_bytes()[0].is_ascii_digit()))
            || (run_count >= 4 && word.len() >= 6))
}
