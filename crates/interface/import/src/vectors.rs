//! Rewrites the vectors of bulk lines as base64, which a cluster receives and parses several times faster. It also counts
//! as one JSON value, of which a line may have a limited number.

use anyhow::Result;
use raftsearch_model::{EncodedVector, Vector, VectorEncoding, json};
use serde_json::value::{RawValue, to_raw_value};

use super::object::Object;

/// Returns `lines` with their vectors in `encoding`. An invalid vector stays as it is, so that the cluster reports it.
pub fn encode_vectors(lines: &[u8], encoding: VectorEncoding) -> Vec<u8> {
    let mut output = Vec::with_capacity(lines.len());
    for line in lines.split_inclusive(|&byte| byte == b'\n') {
        match encode_line(line, encoding) {
            Ok(encoded_line) => output.extend(encoded_line),
            Err(_) => output.extend_from_slice(line),
        }
    }
    output
}

fn encode_line(line: &[u8], encoding: VectorEncoding) -> Result<Vec<u8>> {
    let mut fields = Object::parse(str::from_utf8(line)?)?;
    // A cluster that stores chunks accepts base64.
    let base64 = VectorEncoding::TypedBase64;
    for (path, encoding) in [("vector", encoding), ("chunks.vector", base64), ("put_chunks.vector", base64)] {
        fields.edit_values(path, &mut |value| {
            let vector = (encoding != VectorEncoding::Array).then(|| parse_vector(value)).flatten();
            Ok(Some(vector.map_or_else(|| Ok(value.to_owned()), |it| to_raw_value(&EncodedVector(&it, encoding)))?))
        })?;
    }
    let mut encoded_line = serde_json::to_vec(&fields)?;
    encoded_line.push(b'\n');
    Ok(encoded_line)
}

/// `value` is valid JSON, so an array of numbers is only split.
fn parse_vector(value: &RawValue) -> Option<Vector> {
    let numbers = value.get().strip_prefix('[')?.strip_suffix(']')?.split(',');
    let vector: Vector =
        numbers.map(|text| text.trim_ascii().parse().ok().map(json::round_component)).collect::<Option<_>>()?;
    vector.as_slice().is_finite().then_some(vector)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoded_lines_decode_to_the_same_operations_or_errors() {
        for (fields, is_encoded) in [
            (r#""text":"a,\"vector\":[1]","vector":[0.1, -0, 16777217,1E-40 ],"metadata":{"a":[1]}"#, true),
            (r#""text":{"a":"b"},"vector":[7.038531e-26]"#, true),
            (r#""text":{"a":"b","vector":[1]},"vector":[2]"#, true),
            (r#""chunks":[{"id":"1","text":"a"},{"id":"2","vector":[2]}]"#, true),
            (r#""op":"patch","put_chunks":[{"id":"1","vector":[2]}]"#, true),
            (r#""vector":null,"metadata":{"a":1,"vector":[1]}"#, false),
            (r#""vector":[[1],2]"#, false),
            (r#""vector":["1"]"#, false),
            (r#""vector":[1e39]"#, false),
            (r#""vector":[]"#, false),
        ] {
            let line = format!("{{\"id\":\"1\",{fields}}}\n").into_bytes();
            let encoded = encode_vectors(&line, VectorEncoding::TypedBase64);
            assert_eq!(String::from_utf8_lossy(&encoded).contains("f32:"), is_encoded, "{fields}");
            assert_eq!(json::decode_bulk_line(&encoded), json::decode_bulk_line(&line));
        }
    }
}
