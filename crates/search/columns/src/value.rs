//! Column keys, and an encoding of values whose bytewise order is the order of the values.

use raftsearch_model::Scalar;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The hash of a dotted path. Storing hashes keeps the size linear even if many keys share a long path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ColumnKey(pub(crate) u64);

impl ColumnKey {
    /// The path of the metadata object itself.
    pub(crate) const ROOT: Self = Self(0);

    /// Appends the dotted `path`, so that `{"a.b": 1}` and `{"a": {"b": 1}}` fill the same column.
    pub(crate) fn join_path(self, path: &str) -> Self {
        Self(path.as_bytes().split(|&byte| byte == b'.').fold(self.0, |seed, name| xxh3_64_with_seed(name, seed)))
    }

    /// Returns the column that holds the instants of this column's timestamps. No path has a component `.`.
    pub(crate) fn to_instant_column(self) -> Self {
        Self(xxh3_64_with_seed(b".", self.0))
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
    TimestampText,
    /// Any other string.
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

/// Appends an integer of at most 64 bits as the largest float that does not exceed it, and the remainder.
pub(crate) fn encode_integer(number: i128, output: &mut Vec<u8>) {
    let nearest = number as f64;
    let floor = if nearest as i128 > number { nearest.next_down() } else { nearest };
    encode_number(floor, number.wrapping_sub(floor as i128) as u16, output);
}

fn encode_number(floor: f64, remainder: u16, output: &mut Vec<u8>) {
    // Adding zero turns -0.0 into 0.0.
    let bits = (floor + 0.0).to_bits();
    let ordered_bits = if bits >> 63 == 0 { bits | 1 << 63 } else { !bits };
    let payload = u128::from(ordered_bits) << 64 | u128::from(remainder) << 48;
    encode_trimmed(Tag::Number, &payload.to_be_bytes(), output);
}

/// Appends an instant.
pub(crate) fn encode_instant(instant: OffsetDateTime, output: &mut Vec<u8>) {
    // The years 0 to 9999 lie within 2^39 seconds of the epoch.
    let seconds = (instant.unix_timestamp() + (1 << 39)) as u128;
    encode_trimmed(Tag::Instant, &(seconds << 88 | u128::from(instant.nanosecond()) << 56).to_be_bytes(), output);
}

/// Returns the instant that `text` names if it is an RFC 3339 timestamp.
pub(crate) fn parse_timestamp(text: &str) -> Option<OffsetDateTime> {
    matches!(text.as_bytes().get(10), Some(b'T' | b't' | b' ')).then(|| OffsetDateTime::parse(text, &Rfc3339).ok())?
}

/// Returns the scalar that `value` encodes. A whole number that fits 64 bits is an integer.
pub(crate) fn decode_scalar(value: &[u8]) -> Option<Scalar> {
    let (&tag, payload) = value.split_first()?;
    if tag == Tag::Number as u8 {
        let mut bytes = [0; 16];
        bytes.get_mut(..payload.len())?.copy_from_slice(payload);
        let payload = u128::from_be_bytes(bytes);
        let (ordered_bits, remainder) = ((payload >> 64) as u64, (payload >> 48) as u16);
        let floor = f64::from_bits(if ordered_bits >> 63 == 0 { !ordered_bits } else { ordered_bits ^ 1 << 63 });
        let is_integer = floor.fract() == 0.0 && (i64::MIN as f64..u64::MAX as f64).contains(&floor);
        Some(if is_integer { Scalar::Integer(floor as i128 + i128::from(remainder)) } else { Scalar::Float(floor) })
    } else if tag == Tag::String as u8 || tag == Tag::TimestampText as u8 {
        Some(Scalar::String(String::from_utf8_lossy(payload).into_owned()))
    } else if tag == Tag::Boolean as u8 {
        Some(Scalar::Boolean(payload == [1]))
    } else {
        (tag == Tag::Null as u8).then_some(Scalar::Null)
    }
}
