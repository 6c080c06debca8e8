//! Free-form JSON objects from untrusted input: metadata and filters.

use super::parse::{check_object, describe_error};
use crate::json_tree::{DuplicateKeys, iterate_structure, parse_object};
use crate::limits::{MAX_JSON_VALUES, MAX_NESTING_DEPTH, check_limit};
use crate::{JsonObject, Result};

/// Decodes the object `json`, the value of `field`. Its size and depth are checked before a tree is built.
pub(super) fn decode_bounded_object(
    field: &str,
    json: &str,
    max_bytes: usize,
    duplicate_keys: DuplicateKeys,
) -> Result<JsonObject> {
    check_limit(format_args!("the byte length of `{field}`"), json.len(), max_bytes)?;
    check_limit(format_args!("the nesting depth of `{field}`"), measure_depth(json), MAX_NESTING_DEPTH)?;
    check_object(field, json)?;
    parse_object(json, duplicate_keys).map_err(|error| match error.is_data() {
        // `Value` must not read a reserved key, which is such an error.
        true => describe_error::<serde::de::IgnoredAny>(field, json, &error),
        false => describe_error::<serde_json::Value>(field, json, &error),
    })
}

/// Refuses a request whose parsed form would be many times larger than its text.
pub fn check_value_count(json: &[u8]) -> Result<()> {
    limit_value_count(json, MAX_JSON_VALUES)
}

pub(super) fn limit_value_count(json: &[u8], limit: usize) -> Result<()> {
    if json.len() <= limit {
        return Ok(());
    }
    let value_count = iterate_structure(json).filter(|(_, byte)| b",[{".contains(byte)).count();
    check_limit("the number of values in the JSON", value_count, limit)
}

/// Returns the greatest nesting depth of arrays and objects in `json`.
fn measure_depth(json: &str) -> usize {
    let depths = iterate_structure(json.as_bytes()).scan(0_usize, |depth, (_, byte)| {
        match byte {
            b'[' | b'{' => *depth += 1,
            b']' | b'}' => *depth = depth.saturating_sub(1),
            _ => {}
        }
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}
