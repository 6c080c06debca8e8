//! Rewrites the vectors of bulk lines as base64, which a cluster receives and parses several times faster.

use memchr::{memchr, memchr_iter, memmem};
use raftsearch_model::{EncodedVector, Vector, VectorEncoding, json};

use super::cell::is_json;

/// Every line of [`super::mapping::Mapping::append_line`] has this after its text.
const VECTOR_KEY: &str = r#","vector":"#;

/// Returns `lines` with their vectors in `encoding`. An invalid vector stays as it is, so that the cluster reports it.
pub fn encode_vectors(lines: &[u8], encoding: VectorEncoding) -> Vec<u8> {
    let (mut output, mut start) = (Vec::with_capacity(lines.len()), 0);
    for end in memchr_iter(b'\n', lines) {
        let mut rest = &lines[start..=end];
        if let Some((prefix, vector, suffix)) = split_line(rest) {
            output.extend_from_slice(prefix);
            output.extend(json::encode(&EncodedVector(&vector, encoding)));
            rest = suffix;
        }
        output.extend_from_slice(rest);
        start = end + 1;
    }
    output
}

/// Returns the array of numbers in `line`, and the bytes around it. The line is valid JSON, so the array is only split.
fn split_line(line: &[u8]) -> Option<(&[u8], Vector, &[u8])> {
    let key_offset = memmem::find(line, VECTOR_KEY.as_bytes())?;
    let (prefix, value) = line.split_at(key_offset + VECTOR_KEY.len());
    let length = memchr(b']', value.strip_prefix(b"[")?)?;
    // Otherwise the key is that of a text field.
    if !is_json(&format!("{}}}", str::from_utf8(&line[..key_offset]).ok()?)) {
        return None;
    }
    let numbers = str::from_utf8(&value[1..=length]).ok()?.split(',');
    let vector: Vector =
        numbers.map(|text| text.trim_ascii().parse().ok().map(json::round_component)).collect::<Option<_>>()?;
    vector.as_slice().is_finite().then_some((prefix, vector, &value[length + 2..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoded_lines_decode_to_the_same_operations_or_errors() {
        for (fields, is_encoded) in [
            (r#""text":"a,\"vector\":[1]","vector":[0.1, -0, 16777217,1E-40 ],"metadata":{"a":[1]}"#, true),
            (r#""text":{"a":"b"},"vector":[7.038531e-26]"#, true),
            (r#""text":{"a":"b","vector":[1]},"vector":[2]"#, false),
            (r#""vector":null,"metadata":{"a":1,"vector":[1]}"#, false),
            (r#""vector":[[1],2]"#, false),
            (r#""vector":["1"]"#, false),
            (r#""vector":[1e39]"#, false),
            (r#""vector":[]"#, false),
        ] {
            let line = format!("{{\"id\":\"1\",{fields}}}\n").into_bytes();
            let encoded = encode_vectors(&line, VectorEncoding::TypedBase64);
            assert_eq!(encoded != line, is_encoded, "{fields}");
            assert_eq!(json::decode_bulk_line(&encoded), json::decode_bulk_line(&line));
        }
    }
}
