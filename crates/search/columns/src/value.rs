//! Column keys, and an encoding of values whose bytewise order is the order of the values.

use raftsearch_model::{FormatVersion, Scalar, Timestamp};
use ring::digest;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Adjacent floats below 2^127 are at most 2^74 apart.
const MAX_REMAINDER_BYTES: usize = 10;

/// The hashes of a dotted path. Storing hashes keeps the size linear even if many keys share a long path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ColumnKey {
    /// Resists preimages, so that no other path can be made to name the column of a hidden key.
    pub(crate) hash: u64,
    /// What sections of versions 1 and 2 store instead.
    legacy_hash: u64,
}

impl ColumnKey {
    /// The path of the metadata object itself.
    pub(crate) const ROOT: Self = Self { hash: 0, legacy_hash: 0 };

    /// Appends the dotted `path`, so that `{"a.b": 1}` and `{"a": {"b": 1}}` fill the same column.
    pub(crate) fn join_path(self, path: &str) -> Self {
        path.as_bytes().split(|&byte| byte == b'.').fold(self, Self::join_name)
    }

    fn join_name(self, name: &[u8]) -> Self {
        let mut context = digest::Context::new(&digest::SHA256);
        context.update(&self.hash.to_le_bytes());
        context.update(name);
        let hash = u64::from_le_bytes(*context.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes"));
        Self { hash, legacy_hash: xxh3_64_with_seed(name, self.legacy_hash) }
    }

    /// Returns the hash that identifies the column in a section of `version`.
    pub(crate) fn get_stored_hash(self, version: FormatVersion) -> u64 {
        if version >= FormatVersion::V3 { self.hash } else { self.legacy_hash }
    }

    /// Returns the column that holds the instants of this column's RFC 3339 timestamps, or that of its other
    /// timestamps, which a section of version 1 lacks. No path has a component with a `.`.
    pub(crate) fn to_instant_column(self, is_rfc3339: bool) -> Self {
        self.join_name(if is_rfc3339 { b"." } else { b".." })
    }

    /// Returns both instant columns, that of RFC 3339 first.
    pub(crate) fn to_instant_columns(self) -> [Self; 2] {
        [true, false].map(|is_rfc3339| self.to_instant_column(is_rfc3339))
    }
}

/// The first byte of an encoded value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Tag {
    /// An object or an empty list, which only `$exists` matches.
    Container,
    Null,
    Boolean,
    Number,
    /// The instant of a timestamp. It occurs only in an instant column.
    Instant,
    /// The text of an RFC 3339 timestamp.
    Rfc3339Text,
    /// Any other string, including the text of a timestamp in another spelling.
    String,
}

/// Appends `tag` and `payload`.
pub(crate) fn encode_value(tag: Tag, payload: &[u8], output: &mut Vec<u8>) {
    output.push(tag as u8);
    output.extend_from_slice(payload);
}

/// Appends `tag` and a fixed-length `payload` without its trailing zeros, which do not affect the order.
fn encode_trimmed(tag: Tag, payload: &[u8], output: &mut Vec<u8>) {
    encode_value(tag, &payload[..payload.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)], output);
}

/// Appends a finite float.
pub(crate) fn encode_float(number: f64, output: &mut Vec<u8>) {
    encode_number(number, 0, output);
}

/// Appends an integer as the largest float that does not exceed it, and the remainder.
#[inline]
pub(crate) fn encode_integer(number: i128, output: &mut Vec<u8>) {
    let nearest = number as f64;
    let floor = if nearest as i128 > number || nearest == i128::MAX as f64 { nearest.next_down() } else { nearest };
    encode_number(floor, number.abs_diff(floor as i128), output);
}

/// Returns the bytes of the remainder that follows `floor`. They hold the distance to the next float.
fn get_remainder_width(floor: f64) -> usize {
    if (i64::MIN as f64..u64::MAX as f64).contains(&floor) { 2 } else { MAX_REMAINDER_BYTES }
}

fn encode_number(floor: f64, remainder: u128, output: &mut Vec<u8>) {
    // Adding zero turns -0.0 into 0.0.
    let bits = (floor + 0.0).to_bits();
    let ordered_bytes = if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }.to_be_bytes();
    if remainder == 0 {
        return encode_trimmed(Tag::Number, &ordered_bytes, output);
    }
    let remainder_bytes = &remainder.to_be_bytes()[size_of::<u128>() - get_remainder_width(floor)..];
    encode_trimmed(Tag::Number, &[&ordered_bytes, remainder_bytes].concat(), output);
}

/// Appends an instant that is given in nanoseconds since the Unix epoch.
pub(crate) fn encode_instant(instant: i128, output: &mut Vec<u8>) {
    const NANOSECONDS_PER_SECOND: u128 = 1_000_000_000;
    // The years 0 to 9999 lie within 2^39 seconds of the epoch.
    let shifted = (NANOSECONDS_PER_SECOND << 39).wrapping_add_signed(instant);
    let (seconds, nanoseconds) = (shifted / NANOSECONDS_PER_SECOND, shifted % NANOSECONDS_PER_SECOND);
    encode_trimmed(Tag::Instant, &(seconds << 88 | nanoseconds << 56).to_be_bytes(), output);
}

/// Returns the first 16 bytes after `tag` as a big-endian number, with the zeros that [`encode_trimmed`] has removed.
#[inline]
fn decode_trimmed(tag: Tag, value: &[u8]) -> Option<u128> {
    let payload = value.strip_prefix(&[tag as u8])?;
    let bytes = payload.iter().take(size_of::<u128>()).enumerate();
    Some(bytes.fold(0, |bits, (index, &byte)| bits | u128::from(byte) << (120 - 8 * index)))
}

/// Returns an encoded instant in milliseconds since the Unix epoch, rounded down.
#[inline]
pub(crate) fn decode_instant_ms(value: &[u8]) -> Option<i64> {
    let bits = decode_trimmed(Tag::Instant, value)?;
    Some(((bits >> 88) as i64 - (1 << 39)) * 1000 + i64::from((bits >> 56) as u32 / 1_000_000))
}

/// Returns the largest float that does not exceed an encoded number.
#[inline]
pub(crate) fn decode_float(value: &[u8]) -> Option<f64> {
    let ordered_bits = (decode_trimmed(Tag::Number, value)? >> 64) as u64;
    Some(f64::from_bits(if ordered_bits >> 63 == 0 { !ordered_bits } else { ordered_bits ^ 1 << 63 }))
}

/// Returns the encoded instant of `value` if it is a timestamp under [`Tag::String`].
pub(crate) fn convert_to_instant(value: &[u8]) -> Option<Vec<u8>> {
    let timestamp = Timestamp::parse(str::from_utf8(value.strip_prefix(&[Tag::String as u8])?).ok()?)?;
    Some(encode_to_vec(|output| encode_instant(timestamp.get_instant(), output)))
}

pub(crate) fn encode_scalar(scalar: &Scalar) -> Vec<u8> {
    encode_to_vec(|output| match scalar {
        Scalar::Null => encode_value(Tag::Null, &[], output),
        Scalar::Boolean(value) => encode_value(Tag::Boolean, &[(*value).into()], output),
        Scalar::Integer(value) => encode_integer(*value, output),
        Scalar::Float(value) => encode_float(*value, output),
        Scalar::String(text) => encode_value(choose_text_tag(Timestamp::parse(text)), text.as_bytes(), output),
    })
}

/// Returns the tag of a string that parses as `timestamp`.
pub(crate) fn choose_text_tag(timestamp: Option<Timestamp>) -> Tag {
    if timestamp.is_some_and(Timestamp::is_rfc3339) { Tag::Rfc3339Text } else { Tag::String }
}

pub(crate) fn encode_text(tag: Tag, text: &str) -> Vec<u8> {
    [&[tag as u8], text.as_bytes()].concat()
}

pub(crate) fn encode_to_vec(encode: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut output = Vec::with_capacity(16);
    encode(&mut output);
    output
}

/// Returns the scalar that `value` encodes. A whole number that fits `i128` is an integer.
pub(crate) fn decode_scalar(value: &[u8]) -> Option<Scalar> {
    let (&tag, payload) = value.split_first()?;
    if tag == Tag::Number as u8 {
        let mut bytes = [0; size_of::<u64>() + MAX_REMAINDER_BYTES];
        bytes.get_mut(..payload.len())?.copy_from_slice(payload);
        let floor = decode_float(value)?;
        let remainder_bytes = &bytes[size_of::<u64>()..][..get_remainder_width(floor)];
        let remainder = remainder_bytes.iter().fold(0, |remainder, &byte| remainder << 8 | i128::from(byte));
        let is_integer = floor.fract() == 0.0 && (i128::MIN as f64..i128::MAX as f64).contains(&floor);
        Some(if is_integer { Scalar::Integer((floor as i128).checked_add(remainder)?) } else { Scalar::Float(floor) })
    } else if tag == Tag::String as u8 || tag == Tag::Rfc3339Text as u8 {
        Some(Scalar::String(String::from_utf8_lossy(payload).into_owned()))
    } else if tag == Tag::Boolean as u8 {
        Some(Scalar::Boolean(payload == [1]))
    } else {
        (tag == Tag::Null as u8).then_some(Scalar::Null)
    }
}
