//! A document's text as one string and a layout, and its tokens.

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::{Metadata, Text};
use serde::{Deserialize, Serialize};

/// The unused positions between two fields, so that no phrase spans them.
const FIELD_POSITION_GAP: u32 = 100;

/// Returns the bytes of all fields of `text`.
pub(crate) fn count_text_bytes(text: Option<&Text>) -> usize {
    match text {
        None => 0,
        Some(Text::Plain(text)) => text.len(),
        Some(Text::Fields(fields)) => fields.iter().map(|(_, text)| text.len()).sum(),
    }
}

/// A named part of a document's text. A term's frequency in it is the number of its positions from `first_position` up
/// to that of the next field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Field {
    pub name: String,
    pub byte_length: u32,
    pub token_count: u32,
    pub first_position: u32,
}

/// How a document's concatenated text is divided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TextLayout {
    Absent,
    Plain,
    Fields(Vec<Field>),
}

impl TextLayout {
    /// Concatenates `text`. The fields' token counts and positions are 0 until [`TextLayout::analyze`].
    pub fn split_text(text: Option<Text>) -> (Self, String) {
        match text {
            None => (Self::Absent, String::new()),
            Some(Text::Plain(text)) => (Self::Plain, text),
            Some(Text::Fields(fields)) => {
                let text = fields.iter().map(|(_, text)| text.as_str()).collect();
                let create_field = |(name, text): (String, String)| Field {
                    name,
                    byte_length: text.len() as u32,
                    token_count: 0,
                    first_position: 0,
                };
                (Self::Fields(fields.into_iter().map(create_field).collect()), text)
            }
        }
    }

    /// Returns the memory of the fields and their names.
    pub fn count_heap_bytes(&self) -> usize {
        let Self::Fields(fields) = self else { return 0 };
        fields.iter().map(|field| size_of::<Field>() + field.name.len()).sum()
    }

    /// Makes the layout fit an empty text. The fields keep their positions, which searches need.
    pub fn remove_text(&mut self) {
        if let Self::Fields(fields) = self {
            fields.iter_mut().for_each(|field| field.byte_length = 0);
        }
    }

    /// Returns whether the fields divide `text` at character boundaries.
    pub fn fits_text(&self, text: &str) -> bool {
        let Self::Fields(fields) = self else { return true };
        fields.iter().try_fold(text, |rest, field| rest.get(field.byte_length as usize..)).is_some()
    }

    /// Returns the part of each field in a `text` that fits.
    pub fn split_fields<'a>(&self, mut text: &'a str) -> Vec<&'a str> {
        let Self::Fields(fields) = self else { return vec![text] };
        let take_field = |field: &Field| {
            let part;
            (part, text) = text.split_at(field.byte_length as usize);
            part
        };
        fields.iter().map(take_field).collect()
    }

    /// Reverses [`TextLayout::split_text`] for a `text` that fits.
    pub fn join_text(&self, text: String) -> Option<Text> {
        match self {
            Self::Absent => None,
            Self::Plain => Some(Text::Plain(text)),
            Self::Fields(fields) => {
                let parts = fields.iter().zip(self.split_fields(&text));
                Some(Text::Fields(parts.map(|(field, part)| (field.name.clone(), part.to_owned())).collect()))
            }
        }
    }

    /// Calls `emit(term, position)` for each token of a `text` that fits, in order of position, and sets the
    /// fields' token counts and first positions. Returns the text's length for BM25. `metadata` may name its language.
    #[inline]
    pub fn analyze(
        &mut self,
        analyzer: Analyzer,
        text: &str,
        metadata: &Metadata,
        scratch: &mut Scratch,
        mut emit: impl FnMut(&str, u32),
    ) -> u32 {
        let analyzer = analyzer.find_document_language(metadata).map_or(analyzer, |language| {
            emit(&language.term, 0);
            language.analyzer
        });
        let mut plain =
            [Field { name: String::new(), byte_length: text.len() as u32, token_count: 0, first_position: 0 }];
        let fields = if let Self::Fields(fields) = self { fields.as_mut_slice() } else { &mut plain };
        let (mut rest, mut first_position) = (text, 0);
        for field in &mut *fields {
            let (field_text, later) = rest.split_at(field.byte_length as usize);
            let mut last_position = first_position;
            let token_count = analyzer.analyze(field_text, scratch, |term, position, _| {
                last_position = first_position + position;
                emit(term, last_position);
            });
            (field.token_count, field.first_position) = (token_count, first_position);
            (rest, first_position) = (later, last_position + 1 + FIELD_POSITION_GAP);
        }
        fields.iter().map(|field| field.token_count).sum()
    }
}
