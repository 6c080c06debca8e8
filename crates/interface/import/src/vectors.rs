//! Rewrites the vectors of bulk lines as base64, which a cluster receives and parses several times faster.

use raftsearch_model::{EncodedVector, Vector, VectorEncoding, json};
use serde::Deserialize;
use serde_json::value::RawValue;

#[derive(Deserialize)]
struct Line<'a> {
    #[serde(borrow)]
    vector: &'a RawValue,
}

/// Returns `lines` with their vectors in `encoding`. An invalid vector stays as it is, so that the cluster reports it.
pub fn encode_vectors(lines: &[u8], encoding: VectorEncoding) -> Vec<u8> {
    let (mut output, mut copied_count) = (Vec::with_capacity(lines.len()), 0);
    let mut start = 0;
    for end in memchr::memchr_iter(b'\n', lines) {
        if let Ok(Line { vector: array }) = serde_json::from_slice(&lines[start..end])
            && array.get().starts_with('[')
            && let Ok(vector) = serde_json::from_str::<Vector>(array.get())
        {
            let offset = array.get().as_ptr().addr() - lines.as_ptr().addr();
            output.extend_from_slice(&lines[copied_count..offset]);
            output.extend(json::encode(&EncodedVector(&vector, encoding)));
            copied_count = offset + array.get().len();
        }
        start = end + 1;
    }
    output.extend_from_slice(&lines[copied_count..]);
    output
}
