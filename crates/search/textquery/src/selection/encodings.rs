//! Decodes the encodings in which tickets hold addresses and names: those of links, e-mails and logs.
//!
//! No text says which of them it uses, so a match in a decoded text is at most undecided.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use percent_encoding::percent_decode_str;
use raftsearch_runtime::should_stop;

/// A link in the parameter of a redirect is encoded once more for each redirect.
const MAX_PERCENT_DEPTH: usize = 4;
/// The Base64 length of the shortest addresses. Shorter runs are ordinary words.
const MIN_BASE64_LENGTH: usize = 12;
/// The fewest bytes of a decoded run that are text, and not chance.
const MIN_DECODED_BYTES: usize = 7;

/// Returns `text` as it reads under each encoding that changes it.
pub(super) fn list_decodings(text: &str) -> Vec<String> {
    let first_decoding = decode_percent(text);
    let decodings = std::iter::successors(first_decoding, |text| decode_percent(text));
    let mut decodings = Vec::from_iter(decodings.take(MAX_PERCENT_DEPTH));
    if text.contains('=') {
        // Quoted-printable, whose `=` at the end of a line joins it to the next.
        decodings.extend(decode_percent(&text.replace("=\r\n", "").replace("=\n", "").replace('=', "%")));
    }
    if text.contains('\\') {
        decodings.extend(decode_percent(&text.replace("\\x", "%")));
        decodings.extend(decode_unicode_escapes(text));
    }
    decodings.extend(decode_base64(text));
    decodings
}

/// Returns `text` with each `%40` decoded, if it has any. A byte that is no part of UTF-8 is Latin-1.
fn decode_percent(text: &str) -> Option<String> {
    if !text.contains('%') || should_stop(text.len() * 5) {
        return None;
    }
    let bytes = Vec::from_iter(percent_decode_str(text));
    let chunks = bytes.utf8_chunks();
    let characters = chunks.flat_map(|it| it.valid().chars().chain(it.invalid().iter().copied().map(char::from)));
    (bytes.len() < text.len()).then(|| characters.collect())
}

/// Returns `text` with each `\u0040` of JSON decoded, if it has any.
fn decode_unicode_escapes(text: &str) -> Option<String> {
    let (start, rest) = text.split_once("\\u").filter(|_| !should_stop(text.len() * 5))?;
    let mut units = Vec::from_iter(start.encode_utf16());
    for piece in rest.split("\\u") {
        match piece.get(..4).and_then(|digits| u16::from_str_radix(digits, 16).ok()) {
            Some(unit) => units.extend([unit].into_iter().chain(piece[4..].encode_utf16())),
            None => units.extend("\\u".encode_utf16().chain(piece.encode_utf16())),
        }
    }
    Some(String::from_utf16_lossy(&units))
}

/// Returns the texts in the Base64 runs of `text`, if it has any. A run may continue on the next line, and it may begin
/// with a word or a path that is not encoded.
fn decode_base64(text: &str) -> Option<String> {
    let is_in_run = |byte: &u8| byte.is_ascii_alphanumeric() || b"+/-_\r\n".contains(byte);
    let runs = text.as_bytes().split(|byte| !is_in_run(byte)).filter(|run| run.len() >= MIN_BASE64_LENGTH);
    let mut decoded = String::new();
    for run in runs.take_while(|run| !should_stop(run.len() * 20)) {
        let digits = Vec::from_iter(run.iter().filter_map(|&byte| match byte {
            b'\r' | b'\n' => None,
            b'-' => Some(b'+'),
            b'_' => Some(b'/'),
            _ => Some(byte),
        }));
        for offset in 0..digits.len().min(4) {
            // `A` is the digit 0, so it completes the last group with bytes that are no letters.
            let mut groups = digits[offset..].to_vec();
            groups.resize(groups.len().next_multiple_of(4), b'A');
            let bytes = STANDARD_NO_PAD.decode(groups).expect("the digits form whole groups");
            decoded.extend(bytes.utf8_chunks().map(|it| it.valid()).filter(|it| it.len() >= MIN_DECODED_BYTES));
        }
    }
    (!decoded.is_empty()).then_some(decoded)
}
