//! A document's text as one string and a layout, and its tokens.

use std::borrow::Cow;

use compact_str::CompactString;
use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::{Chunk, Metadata, PLAIN_TEXT_FIELD, Text, Vector};
use serde::{Deserialize, Serialize};

/// The unused positions between two fields or chunks, so that no phrase spans them.
const FIELD_POSITION_GAP: u32 = 100;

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
    /// It needs format version 4.
    Chunked(Box<ChunkedLayout>),
}

/// The layout of a document with chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkedLayout {
    text_kind: TextKind,
    /// Those of the document's own text, and then one for each chunk. Names may repeat.
    fields: Vec<Field>,
    chunks: Vec<ChunkHeader>,
}

/// The variant of a document's own text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum TextKind {
    Absent,
    Plain,
    Fields,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ChunkHeader {
    id: CompactString,
    has_text: bool,
    has_vector: bool,
}

/// Returns the layout and the concatenation of the `(name, text)` pairs `fields`.
fn concatenate_fields(fields: Vec<(String, String)>) -> (Vec<Field>, String) {
    let mut text = String::with_capacity(fields.iter().map(|(_, text)| text.len()).sum());
    let append_field = |(name, part): (String, String)| {
        text.push_str(&part);
        Field { name, byte_length: part.len() as u32, token_count: 0, first_position: 0 }
    };
    (fields.into_iter().map(append_field).collect(), text)
}

impl TextLayout {
    /// Concatenates `text` and the texts of `chunks`. The fields' token counts and positions are 0 until [`TextLayout::analyze`].
    pub fn split_text(text: Option<Text>, chunks: Vec<Chunk>) -> (Self, String) {
        match text {
            _ if !chunks.is_empty() => Self::split_chunks(text, chunks),
            None => (Self::Absent, String::new()),
            Some(Text::Plain(text)) => (Self::Plain, text),
            Some(Text::Fields(fields)) => {
                let (fields, text) = concatenate_fields(fields);
                (Self::Fields(fields), text)
            }
        }
    }

    fn split_chunks(text: Option<Text>, chunks: Vec<Chunk>) -> (Self, String) {
        let (text_kind, mut fields) = match text {
            None => (TextKind::Absent, Vec::new()),
            Some(Text::Plain(text)) => (TextKind::Plain, vec![(PLAIN_TEXT_FIELD.to_owned(), text)]),
            Some(Text::Fields(fields)) => (TextKind::Fields, fields),
        };
        let mut headers = Vec::with_capacity(chunks.len());
        fields.reserve_exact(chunks.len());
        for Chunk { id, field, text, vector } in chunks {
            headers.push(ChunkHeader { id: id.into(), has_text: text.is_some(), has_vector: vector.is_some() });
            fields.push((field, text.unwrap_or_default()));
        }
        let (fields, text) = concatenate_fields(fields);
        (Self::Chunked(Box::new(ChunkedLayout { text_kind, fields, chunks: headers })), text)
    }

    /// Returns the fields and the chunks in order of position, or `None` if the whole text is one unnamed field.
    #[inline]
    pub fn get_fields(&self) -> Option<&[Field]> {
        match self {
            Self::Absent | Self::Plain => None,
            Self::Fields(fields) => Some(fields),
            Self::Chunked(layout) => Some(&layout.fields),
        }
    }

    #[inline]
    fn get_fields_mut(&mut self) -> Option<&mut [Field]> {
        match self {
            Self::Absent | Self::Plain => None,
            Self::Fields(fields) => Some(fields),
            Self::Chunked(layout) => Some(&mut layout.fields),
        }
    }

    /// Returns whether a field, or a chunk with a text, has a name that satisfies `is_match`.
    pub fn has_text_field(&self, is_match: impl Fn(&str) -> bool) -> bool {
        let Some(fields) = self.get_fields() else { return *self == Self::Plain && is_match(PLAIN_TEXT_FIELD) };
        let (own_fields, chunk_fields) = fields.split_at(fields.len() - self.get_chunks().len());
        let chunk_fields = chunk_fields.iter().zip(self.get_chunks()).filter(|(_, chunk)| chunk.has_text);
        own_fields.iter().chain(chunk_fields.map(|(field, _)| field)).any(|field| is_match(&field.name))
    }

    fn get_chunks(&self) -> &[ChunkHeader] {
        if let Self::Chunked(layout) = self { &layout.chunks } else { &[] }
    }

    /// Returns the memory of the fields, the chunks and their names.
    pub fn count_heap_bytes(&self) -> usize {
        let Some(fields) = self.get_fields() else { return 0 };
        let chunk_sizes = self.get_chunks().iter().map(|chunk| size_of::<ChunkHeader>() + chunk.id.len());
        fields.iter().map(|field| size_of::<Field>() + field.name.len()).chain(chunk_sizes).sum()
    }

    /// Makes the layout fit an empty text. The fields keep their positions, which searches need.
    pub fn remove_text(&mut self) {
        self.get_fields_mut().into_iter().flatten().for_each(|field| field.byte_length = 0);
    }

    /// Returns whether the fields divide `text` at character boundaries.
    pub fn fits_text(&self, text: &str) -> bool {
        let Some(fields) = self.get_fields() else { return true };
        fields.iter().try_fold(text, |rest, field| rest.get(field.byte_length as usize..)).is_some()
    }

    /// Returns the part of each field in a `text` that fits.
    pub fn split_fields<'a>(&self, mut text: &'a str) -> Vec<&'a str> {
        let Some(fields) = self.get_fields() else { return vec![text] };
        let take_field = |field: &Field| {
            let part;
            (part, text) = text.split_at(field.byte_length as usize);
            part
        };
        fields.iter().map(take_field).collect()
    }

    /// Reverses [`TextLayout::split_text`] for a `text` that fits. `vectors` has those of the chunks, or is empty.
    /// With `None`, no chunk is returned.
    pub fn join_text(&self, text: Cow<'_, str>, vectors: Option<Vec<Vector>>) -> (Option<Text>, Vec<Chunk>) {
        let Some(fields) = self.get_fields() else {
            return (matches!(self, Self::Plain).then(|| Text::Plain(text.into_owned())), Vec::new());
        };
        let own_count = fields.len().saturating_sub(self.get_chunks().len());
        let fields = if vectors.is_some() { fields } else { &fields[..own_count] };
        let parts = fields.iter().zip(self.split_fields(&text));
        let mut parts = Vec::from_iter(parts.map(|(field, part)| (field.name.clone(), part.to_owned())));
        let Self::Chunked(layout) = self else { return (Some(Text::Fields(parts)), Vec::new()) };
        let mut vectors = vectors.into_iter().flatten();
        let create_chunk = |((field, text), header): (_, &ChunkHeader)| Chunk {
            id: header.id.as_str().into(),
            field,
            text: header.has_text.then_some(text),
            vector: if header.has_vector { vectors.next() } else { None },
        };
        let chunks = parts.drain(own_count..).zip(&layout.chunks).map(create_chunk).collect();
        let text = match layout.text_kind {
            TextKind::Absent => None,
            TextKind::Plain => parts.pop().map(|(_, text)| Text::Plain(text)),
            TextKind::Fields => Some(Text::Fields(parts)),
        };
        (text, chunks)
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
        let fields = self.get_fields_mut().unwrap_or(&mut plain);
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
