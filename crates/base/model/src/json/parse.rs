//! JSON parsing with error messages that name the field and the value.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::strict::{Strict, deserialize_strictly};
use super::text::TextFormatter;
use crate::limits::{MAX_TIMEOUT_MS, check_limit};
use crate::{Error, Result};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// How many bytes an error message quotes on each side of the position of a syntax error.
const EXCERPT_RADIUS: usize = 20;

/// Decodes a JSON object, which may follow a byte order mark.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    let text = std::str::from_utf8(strip_byte_order_mark(bytes))
        .map_err(|error| Error::invalid_request(format!("the JSON is not UTF-8: {error}")))?;
    decode_field("", text)
}

/// Encodes `value` as compact JSON.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::with_capacity(256);
    append(value, &mut output);
    output
}

/// Converts a `timeout_ms` field or parameter.
pub fn parse_timeout(timeout_ms: u64) -> Result<Duration> {
    if timeout_ms == 0 {
        return Err(Error::invalid_request("`timeout_ms` is 0, but it must be at least 1"));
    }
    check_limit("`timeout_ms`", timeout_ms as usize, MAX_TIMEOUT_MS)?;
    Ok(Duration::from_millis(timeout_ms))
}

/// Converts a `tenant` field or parameter to the form of [`crate::DocumentKey::tenant`].
pub fn parse_tenant(tenant: Option<impl Into<String>>) -> Result<String> {
    match tenant.map(Into::into) {
        Some(tenant) if tenant.is_empty() => Err(Error::invalid_request("`tenant` is \"\", but it must not be empty")),
        tenant => Ok(tenant.unwrap_or_default()),
    }
}

pub(super) fn format_tenant(tenant: &str) -> Option<Cow<'_, str>> {
    (!tenant.is_empty()).then_some(tenant.into())
}

pub(super) fn append(value: &impl Serialize, output: &mut Vec<u8>) {
    let mut serializer = serde_json::Serializer::with_formatter(output, TextFormatter);
    value.serialize(&mut serializer).expect("the JSON forms have only string and integer keys");
}

pub(super) fn strip_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes)
}

/// Decodes the object `json`, which is the value of `field`, or a whole body if `field` is empty.
pub(super) fn decode_field<'a, T: Deserialize<'a>>(field: &str, json: &'a str) -> Result<T> {
    check_object(field, json)?;
    deserialize_strictly(json).map_err(|error| describe_error::<T>(field, json, &error))
}

pub(super) fn check_object(field: &str, json: &str) -> Result<()> {
    if !json.trim_ascii_start().starts_with('{') {
        let subject = if field.is_empty() { "the input".to_owned() } else { format!("`{field}`") };
        return Err(Error::invalid_request(format!("{subject} is `{json:.40}`, but it must be a JSON object")));
    }
    Ok(())
}

/// Parses `json` a second time to find the path of `error`, so that valid input does not pay for path tracking.
#[cold]
pub(super) fn describe_error<'a, T: Deserialize<'a>>(field: &str, json: &'a str, error: &serde_json::Error) -> Error {
    let tracked = serde_path_to_error::deserialize::<_, T>(Strict(&mut serde_json::Deserializer::from_str(json)));
    let inner_path = tracked.err().map(|error| error.path().to_string()).unwrap_or_default();
    let path = format!("{field}.{inner_path}");
    let location = match path.trim_matches(['.', '?']) {
        "" => String::new(),
        path => format!(" in `{path:.100}`"),
    };
    let reason = error.to_string();
    Error::invalid_request(if error.is_data() {
        format!("invalid value{location}: {reason:.500}")
    } else {
        format!("malformed JSON{location}: {reason}, near `{}`", quote_excerpt(json, error))
    })
}

fn quote_excerpt<'a>(json: &'a str, error: &serde_json::Error) -> &'a str {
    let line = json.split('\n').nth(error.line().saturating_sub(1)).unwrap_or_default();
    let start = line.floor_char_boundary(error.column().saturating_sub(EXCERPT_RADIUS));
    &line[start..line.floor_char_boundary(error.column() + EXCERPT_RADIUS)]
}
