//! Encodes a response in chunks, so that a large one is never in memory as a whole.

use std::{io, iter};

use serde::Serialize;

use super::parse::append;
use super::text::TextFormatter;

/// Appends the next part and returns the memory that it has freed, or `None` after the last part.
type AppendPart = Box<dyn FnMut(&mut Vec<u8>) -> Option<usize> + Send>;

/// JSON that has yet to be encoded.
pub struct JsonChunks {
    source_bytes: usize,
    append_part: Option<AppendPart>,
}

impl JsonChunks {
    /// Creates one chunk of `value`, which takes about `source_bytes` of memory.
    pub fn from_value(value: impl Serialize + Send + 'static, source_bytes: usize) -> Self {
        Self::from_part(source_bytes, move |output| append(&value, output))
    }

    pub(super) fn from_part(source_bytes: usize, append_json: impl Fn(&mut Vec<u8>) + Send + 'static) -> Self {
        let append_part = move |output: &mut Vec<u8>| {
            append_json(output);
            None
        };
        Self { source_bytes, append_part: Some(Box::new(append_part)) }
    }

    /// Inserts `items` into the empty array at the first `[` of an envelope, whose source takes `envelope_bytes`.
    pub(super) fn from_list<T: Send + 'static>(
        items: Vec<T>,
        count_bytes: fn(&T) -> usize,
        append_item: fn(T, &mut Vec<u8>),
        envelope_bytes: usize,
        encode_envelope: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Self {
        let source_bytes = envelope_bytes + items.iter().map(count_bytes).sum::<usize>();
        let (mut envelope, mut suffix) = (iter::once_with(encode_envelope), Vec::new());
        let mut items = items.into_iter().enumerate();
        let append_part = move |output: &mut Vec<u8>| {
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
            append_item(item, output);
            Some(item_bytes)
        };
        Self { source_bytes, append_part: Some(Box::new(append_part)) }
    }

    /// Returns about how much memory the source of the remaining chunks takes.
    pub fn get_source_bytes(&self) -> usize {
        self.source_bytes
    }

    /// Returns whether the last chunk has been encoded.
    pub fn is_finished(&self) -> bool {
        self.append_part.is_none()
    }

    /// Encodes the next chunk, which has at least `min_bytes` unless it is the last.
    pub fn encode_chunk(&mut self, min_bytes: usize) -> Vec<u8> {
        let mut output = Vec::with_capacity(min_bytes.min(self.source_bytes));
        while output.len() < min_bytes
            && let Some(append_part) = &mut self.append_part
        {
            match append_part(&mut output) {
                Some(freed_bytes) => self.source_bytes -= freed_bytes,
                None => *self = Self { source_bytes: 0, append_part: None },
            }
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
