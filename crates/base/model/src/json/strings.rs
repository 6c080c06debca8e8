//! Strings as applications really send them: ids that are integers, and text that was cut within an emoji.

use std::borrow::Cow;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// U+FFFD, in a letter case that no encoder writes, so that an identifier can tell it from the client's own.
const REPLACEMENT_ESCAPE: &str = r"\uFfFd";
const ESCAPE_BYTES: usize = REPLACEMENT_ESCAPE.len();

/// Replaces each escape of half a surrogate pair in `json` by that of U+FFFD. JavaScript, Java and Python write such
/// escapes for truncated text.
pub fn replace_lone_surrogates(json: &[u8]) -> Cow<'_, [u8]> {
    let read_escape = |start: usize| {
        let digits = json.get(start..start + ESCAPE_BYTES)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut output, mut position) = (Cow::Borrowed(json), 0);
    while let Some(offset) = json.get(position..).and_then(|rest| memchr::memchr(b'\\', rest)) {
        position += offset;
        position += match read_escape(position) {
            Some(0xd800..0xdc00) if matches!(read_escape(position + ESCAPE_BYTES), Some(0xdc00..0xe000)) => {
                2 * ESCAPE_BYTES
            }
            Some(0xd800..0xe000) => {
                output.to_mut()[position..][..ESCAPE_BYTES].copy_from_slice(REPLACEMENT_ESCAPE.as_bytes());
                ESCAPE_BYTES
            }
            _ => 2,
        };
    }
    output
}

/// An id or a tenant: a string, or an integer of any size, which stands for its digits.
struct Identifier(String);

impl<'de> Deserialize<'de> for Identifier {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = <&RawValue>::deserialize(deserializer)?.get();
        if json.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit()) {
            return Ok(Self(json.to_owned()));
        }
        if !json.starts_with('"') {
            return Err(D::Error::custom(format_args!("it is `{json:.40}`, expected a string or an integer")));
        }
        // Replacing a character could make two identifiers equal.
        let has_replacement = json.contains('\\') && json.split(r"\\").any(|part| part.contains(REPLACEMENT_ESCAPE));
        let text = serde_json::from_str(json).ok().filter(|_| !has_replacement);
        text.map(Self).ok_or_else(|| D::Error::custom("an identifier must not contain half of a surrogate pair"))
    }
}

pub(super) fn deserialize_identifier<'de, D: Deserializer<'de>, T: From<String>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(Identifier::deserialize(deserializer)?.0.into())
}

pub(super) fn deserialize_optional_identifier<'de, D: Deserializer<'de>, T: From<String>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(deserializer)?.map(|Identifier(text)| text.into()))
}

pub(super) fn deserialize_identifiers<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    deserialize_optional_identifiers(deserializer)?.ok_or_else(|| D::Error::custom("it is null, expected an array"))
}

pub(super) fn deserialize_optional_identifiers<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Vec<String>>, D::Error> {
    let identifiers = Option::<Vec<Identifier>>::deserialize(deserializer)?;
    Ok(identifiers.map(|identifiers| identifiers.into_iter().map(|Identifier(text)| text).collect()))
}
