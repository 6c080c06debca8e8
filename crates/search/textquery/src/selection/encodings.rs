//! Decodes the encodings in which tickets hold addresses and names: those of links, e-mails and logs.
//!
//! No text says which of them it uses, so each is applied both to the text and to the results of the others, and a match
//! in a decoded text is at most undecided.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use raftsearch_analyzer::list_readings;
use raftsearch_runtime::should_stop;

/// A link in the parameter of a redirect is encoded once more for each redirect.
const MAX_PERCENT_DEPTH: usize = 4;
/// The Base64 length of the shortest addresses. Shorter runs are ordinary words.
const MIN_BASE64_LENGTH: usize = 12;
/// A run of this length may be a whole line, which continues after any indentation or quotation mark.
const MIN_BASE64_LINE_LENGTH: usize = 40;
/// The fewest bytes of a decoded run that are text, and not chance.
const MIN_DECODED_BYTES: usize = 7;
/// The longest encoded word of a mail header that is decoded. RFC 2047 allows 75 bytes, but senders exceed that.
const MAX_ENCODED_WORD_BYTES: usize = 1000;

/// Returns `text` as it reads under each combination of encodings that changes it.
pub(super) fn list_decodings(text: &str) -> Vec<String> {
    let mut decodings = list_unescaped_forms(text);
    let mut runs = String::new();
    decode_base64(text, &mut runs);
    // Escapes and markup may interrupt a run.
    if let Some(reading) = list_readings(decodings.last().map_or(text, String::as_str)).pop().filter(|it| it != text) {
        decode_base64(&reading, &mut runs);
    }
    if !runs.is_empty() {
        decodings.extend(list_unescaped_forms(&runs));
        decodings.push(runs);
    }
    decodings
}

/// Returns the results of each subset of the decoders of escapes. The last is that of all.
fn list_unescaped_forms(text: &str) -> Vec<String> {
    let mut forms = Vec::<String>::new();
    for (decode, max_depth) in
        [(decode_backslashes as fn(&str) -> Option<String>, 2), (decode_mail, 1), (decode_percent, MAX_PERCENT_DEPTH)]
    {
        for index in 0..=forms.len() {
            let Some(first) = decode(index.checked_sub(1).map_or(text, |index| &forms[index])) else { continue };
            let deeper_forms = std::iter::successors(Some(Cow::Borrowed(&*first)), |form| decode(form).map(Cow::Owned));
            let deepest = deeper_forms.take(max_depth).skip(1).last().map(Cow::into_owned);
            forms.extend([first].into_iter().chain(deepest));
        }
    }
    forms
}

/// Returns `text` with its escapes replaced, if it has any. `read_escape` gets the text after each `sign`. If that is an
/// escape, it appends its bytes and returns its length. A byte that is no part of UTF-8 is Latin-1.
fn replace_escapes(
    text: &str,
    sign: char,
    read_escape: impl Fn(&str, &mut Vec<u8>) -> Option<usize>,
) -> Option<String> {
    let (mut bytes, mut copied_length) = (Vec::new(), 0);
    for (offset, _) in text.match_indices(sign).take_while(|_| !should_stop(50)) {
        if offset >= copied_length {
            bytes.extend_from_slice(&text.as_bytes()[copied_length..offset]);
            copied_length = offset + read_escape(&text[offset + 1..], &mut bytes).map_or(0, |length| length + 1);
        }
    }
    // Every escape is longer than its bytes.
    if bytes.len() == copied_length || should_stop(text.len()) {
        return None;
    }
    bytes.extend_from_slice(&text.as_bytes()[copied_length..]);
    Some(String::from_utf8(bytes).unwrap_or_else(|error| {
        let chunks = error.as_bytes().utf8_chunks();
        chunks.flat_map(|it| it.valid().chars().chain(it.invalid().iter().copied().map(char::from))).collect()
    }))
}

fn parse_hexadecimal(text: &str, length: usize) -> Option<u16> {
    u16::from_str_radix(text.get(..length).filter(|digits| !digits.starts_with('+'))?, 16).ok()
}

fn read_hexadecimal_byte(rest: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    bytes.push(parse_hexadecimal(rest, 2)? as u8);
    Some(2)
}

/// Decodes each `%40`.
fn decode_percent(text: &str) -> Option<String> {
    replace_escapes(text, '%', read_hexadecimal_byte)
}

/// Decodes the escapes of JSON and of string literals, such as `\u0040`, `\x40` and `\n`.
fn decode_backslashes(text: &str) -> Option<String> {
    replace_escapes(text, '\\', |rest, bytes| {
        let (character, length) = match rest.as_bytes().first()? {
            b'x' => return read_hexadecimal_byte(&rest[1..], bytes).map(|length| length + 1),
            b'u' => {
                let first_unit = parse_hexadecimal(&rest[1..], 4)?;
                let second_unit = rest[5..].strip_prefix("\\u").and_then(|digits| parse_hexadecimal(digits, 4));
                let character = char::decode_utf16([first_unit].into_iter().chain(second_unit)).next()?.ok()?;
                (character, 6 * character.len_utf16() - 1)
            }
            b'n' | b'r' => ('\n', 1),
            b't' => ('\t', 1),
            &byte @ (b'/' | b'\\' | b'"') => (byte.into(), 1),
            _ => return None,
        };
        bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
        Some(length)
    })
}

/// Decodes quoted-printable, whose `=` at the end of a line joins it to the next, and the encoded words of headers.
fn decode_mail(text: &str) -> Option<String> {
    replace_escapes(text, '=', |rest, bytes| match rest.as_bytes().first()? {
        b'\r' | b'\n' => {
            let line = rest.trim_start_matches(['\r', '\n']);
            // A reply quotes each line.
            Some(rest.len() - if line.starts_with('>') { line.trim_start_matches(['>', ' ']) } else { line }.len())
        }
        b'?' => read_encoded_word(rest, bytes),
        _ => read_hexadecimal_byte(rest, bytes),
    })
}

/// Reads `?utf-8?B?am8=?=` or `?utf-8?Q?jo?=`, with the whitespace before another such word.
fn read_encoded_word(rest: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    let mut parts = rest[1..rest.floor_char_boundary(MAX_ENCODED_WORD_BYTES)].splitn(4, '?');
    let (charset, encoding, content) = (parts.next()?, parts.next()?, parts.next()?);
    parts.next()?.strip_prefix('=')?;
    if encoding.eq_ignore_ascii_case("B") {
        bytes.extend(STANDARD_NO_PAD.decode(content.trim_end_matches('=')).ok()?);
    } else if encoding.eq_ignore_ascii_case("Q") {
        bytes.extend(percent_encoding::percent_decode_str(
            &content.replace('_', " ").replace('%', "%25").replace('=', "%"),
        ));
    } else {
        return None;
    }
    let length = charset.len() + encoding.len() + content.len() + "????=".len();
    let following = rest[length..].trim_start();
    Some(if following.starts_with("=?") { rest.len() - following.len() } else { length })
}

fn is_in_run(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() | matches!(byte, b'+' | b'/' | b'-' | b'_' | b'\r' | b'\n')
}

/// Returns the first run of `bytes` that may be Base64, with the gaps between its lines, and the bytes after it.
fn find_run(mut bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    while let Some(index) = bytes.get(..MIN_BASE64_LENGTH)?.iter().rposition(|&byte| !is_in_run(byte)) {
        bytes = &bytes[index + 1..];
    }
    let count_bytes = |start: usize, is_run| bytes[start..].iter().take_while(|&&it| is_in_run(it) == is_run).count();
    let mut line_start = 0;
    loop {
        let end = line_start + count_bytes(line_start, true);
        if end - line_start < MIN_BASE64_LINE_LENGTH || bytes.get(end).is_none_or(|&byte| byte == b'=') {
            return Some(bytes.split_at(end));
        }
        line_start = end + count_bytes(end, false);
    }
}

/// Appends the texts in the Base64 runs of `text` to `decoded`. A run may begin with a word or a path that is not encoded.
fn decode_base64(text: &str, decoded: &mut String) {
    let mut rest = text.as_bytes();
    while let Some((run, following)) = find_run(rest).filter(|(run, _)| !should_stop(run.len() * 20)) {
        rest = following;
        // A long word has lower-case letters alone.
        if !run[1..].iter().any(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit()) {
            continue;
        }
        let mut digits = Vec::from_iter(run.iter().filter_map(|&byte| match byte {
            b'-' => Some(b'+'),
            b'_' => Some(b'/'),
            _ => (is_in_run(byte) && !byte.is_ascii_whitespace()).then_some(byte),
        }));
        // `A` is the digit 0, so it completes the last group with bytes that are no letters.
        let digit_count = digits.len();
        digits.extend(b"AAA");
        for offset in 0..digit_count.min(4) {
            let groups = &digits[offset..][..(digit_count - offset).next_multiple_of(4)];
            let bytes = STANDARD_NO_PAD.decode(groups).expect("the digits form whole groups");
            let texts = bytes.utf8_chunks().map(|chunk| chunk.valid().trim_end_matches('\0'));
            decoded.extend(texts.filter(|text| text.len() >= MIN_DECODED_BYTES).flat_map(|text| [text, " "]));
        }
    }
}
