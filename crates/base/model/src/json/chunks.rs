//! Encodes a response in chunks, so that a large one is never in memory as a whole.

use std::{io, iter};

use serde::Serialize;

use super::packed::PackedJson;
use super::parse::append;
use super::text::TextFormatter;
use crate::VectorEncoding;

/// Appends the next part and returns the memory that it has freed, or `None` after the last part.
type AppendPart = Box<dyn FnMut(VectorEncoding, &mut Vec<u8>) -> Option<usize> + Send>;

/// JSON that has yet to be encoded.
#[derive(Default)]
pub struct JsonChunks {
    vector_encoding: VectorEncoding,
    source_bytes: usize,
    append_part: Option<AppendPart>,
    /// The rest of a part that escapes have made much larger than its source.
    packed_rest: PackedJson,
}

impl JsonChunks {
    /// Creates one chunk of `value`, which takes about `source_bytes` of memory.
    pub fn from_value(value: impl Serialize + Send + 'static, source_bytes: usize) -> Self {
        Self::from_part(source_bytes, move |_, output| append(&value, output))
    }

    pub(super) fn from_part(
        source_bytes: usize,
        append_json: impl Fn(VectorEncoding, &mut Vec<u8>) + Send + 'static,
    ) -> Self {
        let append_part = move |encoding, output: &mut Vec<u8>| {
            append_json(encoding, output);
            None
        };
        Self { source_bytes, append_part: Some(Box::new(append_part)), ..Self::default() }
    }

    /// Inserts `items` into the empty array at the first `[` of an envelope, whose source takes `envelope_bytes`.
    pub(super) fn from_list<T: Send + 'static>(
        items: Vec<T>,
        count_bytes: fn(&T) -> usize,
        append_item: fn(T, VectorEncoding, &mut Vec<u8>),
        envelope_bytes: usize,
        encode_envelope: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Self {
        let source_bytes = envelope_bytes + items.iter().map(count_bytes).sum::<usize>();
        let (mut envelope, mut suffix) = (iter::once_with(encode_envelope), Vec::new());
        let mut items = items.into_iter().enumerate();
        let append_part = move |encoding, output: &mut Vec<u8>| {
            if let Some(json) = envelope.next() {
                suffix = json;
                let bracket_index = memchr::memchr(b'[', &suffix).expect("the envelope has an array");
                output.extend(suffix.drain(..=bracket_index));
            }
            let Some((index, item)) = items.next() else {
                output.append(&mut suffix);
                return None;
            };
            output.extend((index > 0).then_some(b','));
            // The list's own buffer is freed only at the end.
            let item_bytes = count_bytes(&item).saturating_sub(size_of::<T>());
            append_item(item, encoding, output);
            Some(item_bytes)
        };
        Self { source_bytes, append_part: Some(Box::new(append_part)), ..Self::default() }
    }

    /// Selects the form of the documents' vectors.
    pub fn with_vector_encoding(self, vector_encoding: VectorEncoding) -> Self {
        Self { vector_encoding, ..self }
    }

    /// Returns about how much memory the source of the remaining chunks takes.
    pub fn get_source_bytes(&self) -> usize {
        self.source_bytes + self.packed_rest.get_byte_count()
    }

    /// Returns whether the last chunk has been encoded.
    pub fn is_finished(&self) -> bool {
        self.append_part.is_none() && self.packed_rest.get_byte_count() == 0
    }

    /// Encodes the next chunk, which has at least `min_bytes` unless it is the last.
    pub fn encode_chunk(&mut self, min_bytes: usize) -> Vec<u8> {
        if self.packed_rest.get_byte_count() > 0 {
            return self.packed_rest.unpack_chunk(min_bytes);
        }
        let earlier_source_bytes = self.source_bytes;
        let mut output = Vec::with_capacity(min_bytes.min(self.source_bytes));
        while output.len() < min_bytes
            && let Some(append_part) = &mut self.append_part
        {
            match append_part(self.vector_encoding, &mut output) {
                Some(freed_bytes) => self.source_bytes -= freed_bytes,
                None => (self.source_bytes, self.append_part) = (0, None),
            }
        }
        // Escapes make a text up to six times as large. Ordinary texts, and many small items, stay below this bound.
        let freed_bytes = earlier_source_bytes - self.source_bytes;
        if output.len().saturating_sub(min_bytes) > freed_bytes {
            self.packed_rest = PackedJson::new(&output[min_bytes..]);
            return output[..min_bytes].to_vec();
        }
        output
    }
}

/// Encodes `value`, or returns `None` as soon as that exceeds `max_bytes`.
pub fn encode_within(value: &impl Serialize, max_bytes: usize) -> Option<Vec<u8>> {
    let mut writer = BoundedWriter { output: Vec::with_capacity(256), max_bytes };
    value.serialize(&mut serde_json::Serializer::with_formatter(&mut writer, TextFormatter)).ok()?;
    Some(writer.output)
}

struct BoundedWriter {
    output: Vec<u8>,
    max_bytes: usize,
}

impl io::Write for BoundedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write(&bytes[..bytes.len().min(self.max_bytes - self.output.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_of_escapes_are_small_and_join_to_the_same_json() {
        let text = String::from_iter(('\0'..='\u{80}').chain("é\u{10ffff}\\u0001\\\\n\\\"\\".chars())).repeat(3);
        let expected = serde_json::to_vec(&text).unwrap();
        for min_bytes in 1..expected.len() - text.len() {
            let (mut chunks, mut json) = (JsonChunks::from_value(text.clone(), text.len()), Vec::new());
            while !chunks.is_finished() {
                let chunk = chunks.encode_chunk(min_bytes);
                assert!(chunk.len() < min_bytes + 6 && chunks.get_source_bytes() < text.len() + 8);
                json.extend(chunk);
            }
            assert_eq!((json, chunks.get_source_bytes()), (expected.clone(), 0));
        }
    }
}
