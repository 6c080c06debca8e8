//! Holds encoded JSON with one byte for each escape, so that it takes no more memory than its source until it is sent.

/// The characters after the backslash of the short escapes.
const SHORT_ESCAPES: &[u8; 7] = b"\"\\bfnrt";
/// The bytes from this one on occur in no UTF-8 text, and stand for [`SHORT_ESCAPES`].
const FIRST_MARKER: u8 = 0xf8;
const HEX_DIGITS: &[u8; 16] = b"0123456789abcdef";

/// Returns whether JSON has `byte` only in the form `\u00XX`. Such a byte stands for that escape.
fn is_control_byte(byte: u8) -> bool {
    byte < b' ' && !matches!(byte, b'\t' | b'\n' | b'\r')
}

/// Returns the byte that stands for the escape at the start of `json`, and the escape's length.
fn pack_escape(json: &[u8]) -> Option<(u8, usize)> {
    let find_index = |table: &[u8], byte| table.iter().position(|it| it == byte).map(|index| index as u8);
    match json {
        [b'\\', b'u', b'0', b'0', high @ (b'0' | b'1'), low, ..] => {
            let byte = (high - b'0') << 4 | find_index(HEX_DIGITS, low)?;
            is_control_byte(byte).then_some((byte, 6))
        }
        [b'\\', character, ..] => Some((FIRST_MARKER + find_index(SHORT_ESCAPES, character)?, 2)),
        _ => None,
    }
}

/// A part of a JSON text, which may begin and end at any byte.
#[derive(Default)]
pub(super) struct PackedJson {
    bytes: Box<[u8]>,
    /// The number of `bytes` that are unpacked.
    offset: usize,
}

impl PackedJson {
    pub fn new(mut json: &[u8]) -> Self {
        let mut bytes = Vec::new();
        while let Some(&first_byte) = json.first() {
            let (byte, length) = pack_escape(json).unwrap_or((first_byte, 1));
            bytes.push(byte);
            json = &json[length..];
        }
        Self { bytes: bytes.into(), offset: 0 }
    }

    /// Returns the memory that it holds, which is 0 once everything is unpacked.
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the next `min_bytes` or up to five more, or the rest.
    pub fn unpack_chunk(&mut self, min_bytes: usize) -> Vec<u8> {
        let mut json = Vec::new();
        while json.len() < min_bytes
            && let Some(&byte) = self.bytes.get(self.offset)
        {
            self.offset += 1;
            match byte {
                FIRST_MARKER.. => json.extend([b'\\', SHORT_ESCAPES[usize::from(byte - FIRST_MARKER)]]),
                _ if is_control_byte(byte) => {
                    json.extend([b'\\', b'u', b'0', b'0', b'0' + (byte >> 4), HEX_DIGITS[usize::from(byte & 15)]])
                }
                _ => json.push(byte),
            }
        }
        if self.offset == self.bytes.len() {
            *self = Self::default();
        }
        json.shrink_to_fit();
        json
    }
}
