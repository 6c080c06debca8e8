//! Decodes the encodings in which tickets hold addresses and names: those of links, e-mails and logs.
//!
//! No text says which of them it uses, so each is applied both to the text and to the results of the others, and a match
//! in a decoded text is at most undecided.

use std::borrow::Cow;
use std::collections::HashSet;
use std::hash::{DefaultHasher, Hasher};

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use encoding_rs::{BIG5, EUC_KR, Encoding, GBK, ISO_2022_JP, SHIFT_JIS, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1252};
use raftsearch_analyzer::{CharacterClass, list_readings};
use raftsearch_runtime::should_stop;

/// A link in the parameter of a redirect is encoded once more for each redirect.
const MAX_PERCENT_DEPTH: usize = 4;
/// The Base64 length of the shortest addresses. A shorter run counts only if all of it is a name.
const MIN_BASE64_LENGTH: usize = 12;
/// A run of this length may be a whole line, which continues after any indentation or quotation mark.
const MIN_BASE64_LINE_LENGTH: usize = 40;
/// The fewest bytes of a decoded run that are text, and not chance.
const MIN_DECODED_BYTES: usize = 7;
/// The longest encoded word of a mail header that is decoded. RFC 2047 allows 75 bytes, but senders exceed that.
const MAX_ENCODED_WORD_BYTES: usize = 1000;
/// The 76 bytes of a line of quoted-printable, and the quotation marks of many replies.
const MAX_QUOTED_LINE_BYTES: usize = 128;
/// How often Base64 is nested, as in the attachment of a forwarded e-mail.
const MAX_BASE64_DEPTH: usize = 2;

/// In a long Base64 body, the fewest bytes between two control bytes that are text in another charset than UTF-8.
const MIN_LEGACY_TEXT_BYTES: usize = 64;
/// The most declared charsets of one text that are tried.
const MAX_CHARSET_COUNT: usize = 3;

/// Begins a switch of the character set in ISO-2022.
const ESCAPE: u8 = 0x1b;

/// The charset of the bytes that are no UTF-8.
type Charset = &'static Encoding;
/// A decoder of escapes, and how often its encoding may be nested.
type Decoder = (fn(&str, Charset) -> Option<String>, usize);
/// From the outside in, as in a log of a forwarded e-mail with a link that has JSON.
const DECODERS: [Decoder; 6] = [
    (decode_backslashes, 2),
    (decode_mail, 2),
    (decode_reply_in_brackets, 1),
    (decode_headers, 1),
    (decode_percent, MAX_PERCENT_DEPTH),
    (decode_unicode_escapes, 1),
];

/// Returns whether `is_match` holds for `text` under a combination of encodings that changes it. There may be dozens, so
/// only a few exist at a time.
pub(super) fn has_decoding(text: &str, is_match: &mut dyn FnMut(&str) -> bool) -> bool {
    let mut known_hashes = HashSet::new();
    let mut is_new_match = |form: &str| {
        let mut hasher = DefaultHasher::new();
        hasher.write(form.as_bytes());
        known_hashes.insert(hasher.finish()) && is_match(form)
    };
    has_decoding_in_any_charset(text, &mut is_new_match)
        || extract_pasted_source(text)
            .is_some_and(|source| is_new_match(&source) || has_decoding_in_any_charset(&source, &mut is_new_match))
}

/// Returns the visible text of HTML that may show the source of an e-mail: it has an escaped tag, or a tag or an escaped
/// quotation mark after the `=` that ends an encoded line.
fn extract_pasted_source(text: &str) -> Option<Cow<'_, str>> {
    let may_have_source =
        ["&lt;", "&#60;", "&#x3C;", "&#x3c;", "=<", "=\n&gt;", "=\r\n&gt;"].iter().any(|sign| text.contains(sign));
    may_have_source.then(|| list_readings(text).pop().filter(|reading| reading != text))?
}

fn has_decoding_in_any_charset(text: &str, is_match: &mut dyn FnMut(&str) -> bool) -> bool {
    let (mut charsets, mut index) = (vec![WINDOWS_1252], 0);
    while let Some(&charset) = charsets.get(index) {
        if has_decoding_in_charset(text, charset, &mut charsets, is_match) {
            return true;
        }
        index += 1;
    }
    false
}

/// Adds the charsets besides UTF-8 that `text` declares, as the parts of an e-mail do.
fn add_declared_charsets(text: &str, charsets: &mut Vec<Charset>) {
    // A parameter such as `filename*=koi8-r''%F0` begins with its own charset.
    let declarations = ["charset=", "Charset=", "CHARSET=", "*="].into_iter().flat_map(|name| text.split(name).skip(1));
    for rest in declarations.take_while(|_| !should_stop(100)) {
        let rest = rest.trim_start_matches("3D").trim_start_matches(['"', '\'', '\\']);
        let rest =
            ["&quot;", "&#34;", "&#39;", "&#x27;"].iter().find_map(|mark| rest.strip_prefix(mark)).unwrap_or(rest);
        let label = rest.split(|next: char| !next.is_ascii_alphanumeric() && !matches!(next, '-' | '_')).next();
        let charset = label.and_then(find_charset);
        charsets
            .extend(charset.filter(|it| *it != UTF_8 && !charsets.contains(it) && charsets.len() <= MAX_CHARSET_COUNT));
    }
}

/// Mail programs also use the numbers of the Windows code pages, which the WHATWG's labels lack.
fn find_charset(label: &str) -> Option<Charset> {
    match &*label.to_ascii_lowercase() {
        "cp932" => Some(SHIFT_JIS),
        "cp936" => Some(GBK),
        "cp949" => Some(EUC_KR),
        "cp950" => Some(BIG5),
        _ => Encoding::for_label_no_replacement(label.as_bytes()),
    }
}

/// Also extends `charsets` by those that `text` or its Base64 parts declare.
fn has_decoding_in_charset(
    text: &str,
    charset: Charset,
    charsets: &mut Vec<Charset>,
    is_match: &mut dyn FnMut(&str) -> bool,
) -> bool {
    let mut text = Cow::Borrowed(text);
    for _ in 0..MAX_BASE64_DEPTH {
        add_declared_charsets(&text, charsets);
        // This charset has only 7 bits, and so needs no further encoding.
        if charset == ISO_2022_JP && is_match(&decode_bytes(text.as_bytes().to_vec(), charset)) {
            return true;
        }
        let short_text = shorten_base64_blocks(&text);
        if has_unescaped_form(&short_text, charset, &DECODERS, is_match) {
            return true;
        }
        let mut runs = String::new();
        decode_base64(&text, charset, &mut runs);
        decode_short_base64(&short_text, charset, &mut runs);
        // Escapes and markup may interrupt a run.
        let unescaped = DECODERS.iter().fold(Cow::Borrowed(&*short_text), |form, &decoder| {
            decode_repeatedly(&form, charset, decoder).map_or(form, Cow::Owned)
        });
        if let Some(reading) = list_readings(&unescaped).pop().filter(|it| *it != short_text) {
            decode_base64(&reading, charset, &mut runs);
            decode_short_base64(&reading, charset, &mut runs);
        }
        if runs.is_empty() {
            return false;
        } else if is_match(&runs) {
            return true;
        }
        text = remove_binary_data(&runs).into();
    }
    has_unescaped_form(&text, charset, &DECODERS, is_match)
}

/// Removes the control bytes of `text`, and the short parts of words beside them, whose signs every decoder would change.
fn remove_binary_data(text: &str) -> String {
    let mut result = String::new();
    for word in text.split_inclusive(|next: char| next.is_ascii_whitespace()) {
        if word.as_bytes().iter().any(is_control) {
            let parts = word.split(|next| u8::try_from(next).is_ok_and(|byte| is_control(&byte)));
            result.extend(parts.filter(|part| part.trim_ascii().len() >= MIN_DECODED_BYTES).flat_map(|it| [it, " "]));
        } else {
            result.push_str(word);
        }
    }
    result
}

/// Removes the Base64 lines between two others. They have no escapes, so each form would only repeat an attachment.
fn shorten_base64_blocks(text: &str) -> Cow<'_, str> {
    let is_base64 = |line: &str| line.len() >= MIN_BASE64_LINE_LENGTH && line.bytes().all(is_in_run);
    if !text.lines().any(is_base64) {
        return text.into();
    }
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let blocks = lines.chunk_by(|earlier, later| is_base64(earlier) && is_base64(later));
    blocks.flat_map(|block| block.iter().step_by((block.len() - 1).max(1))).copied().collect()
}

/// Returns whether `is_match` holds for a result of a non-empty subset of `decoders`.
fn has_unescaped_form(
    text: &str,
    charset: Charset,
    decoders: &[Decoder],
    is_match: &mut dyn FnMut(&str) -> bool,
) -> bool {
    let Some((&(decode, max_depth), later_decoders)) = decoders.split_first() else { return false };
    if has_unescaped_form(text, charset, later_decoders, is_match) {
        return true;
    }
    let mut has_match = |form: &str| is_match(form) || has_unescaped_form(form, charset, later_decoders, is_match);
    decode(text, charset).is_some_and(|first| {
        has_match(&first)
            || decode_repeatedly(&first, charset, (decode, max_depth - 1)).is_some_and(|form| has_match(&form))
    })
}

fn decode_repeatedly(text: &str, charset: Charset, (decode, max_depth): Decoder) -> Option<String> {
    let mut form = None;
    for _ in 0..max_depth {
        let Some(next) = decode(form.as_deref().unwrap_or(text), charset) else { break };
        form = Some(next);
    }
    form
}

/// Returns whether `bytes` are read as UTF-8 instead of in `charset`. The bytes of many double-byte characters are valid
/// UTF-8 too, so a declared charset has all words that are no ASCII, and Latin-1 gives their other reading.
fn is_utf8(bytes: &[u8], charset: Charset) -> bool {
    match charset == WINDOWS_1252 {
        true => str::from_utf8(bytes).is_ok(),
        false => bytes.is_ascii() && !(charset == ISO_2022_JP && bytes.contains(&ESCAPE)),
    }
}

/// Reads the words of `bytes` in `charset`. Latin-1 applies only to the bytes that are no UTF-8, so that a link which is
/// cut inside a character keeps its other ones.
fn decode_bytes(bytes: Vec<u8>, charset: Charset) -> String {
    if is_utf8(&bytes, charset) {
        return String::from_utf8(bytes).expect("the bytes are UTF-8");
    }
    let decode = |bytes| charset.decode_without_bom_handling(bytes).0;
    if charset == WINDOWS_1252 {
        return bytes.utf8_chunks().flat_map(|chunk| [chunk.valid().into(), decode(chunk.invalid())]).collect();
    }
    let words = bytes.split_inclusive(u8::is_ascii_whitespace);
    words.map(|word| if is_utf8(word, charset) { String::from_utf8_lossy(word) } else { decode(word) }).collect()
}

/// Returns `text` with its escapes replaced, if it has any. `read_escape` gets the text after each `sign`. If that is an
/// escape, it appends its bytes and returns its length.
fn replace_escapes(
    text: &str,
    charset: Charset,
    sign: char,
    read_escape: impl Fn(&str, &mut Vec<u8>) -> Option<usize>,
) -> Option<String> {
    let (mut bytes, mut copied_length, mut has_escape) = (Vec::new(), 0, false);
    for (offset, _) in text.match_indices(sign).take_while(|_| !should_stop(50)) {
        if offset >= copied_length {
            bytes.extend_from_slice(&text.as_bytes()[copied_length..offset]);
            copied_length = offset + read_escape(&text[offset + 1..], &mut bytes).map_or(0, |length| length + 1);
            has_escape |= copied_length > offset;
        }
    }
    if !has_escape || should_stop(text.len()) {
        return None;
    }
    bytes.extend_from_slice(&text.as_bytes()[copied_length..]);
    Some(decode_bytes(bytes, charset))
}

fn parse_hexadecimal(text: &str, length: usize) -> Option<u16> {
    u16::from_str_radix(text.get(..length).filter(|digits| !digits.starts_with('+'))?, 16).ok()
}

fn read_hexadecimal_byte(rest: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    bytes.push(parse_hexadecimal(rest, 2)? as u8);
    Some(2)
}

/// Decodes each `%40`, also in a mail header's parameter that is divided into sections.
fn decode_percent(text: &str, charset: Charset) -> Option<String> {
    let joined = replace_escapes(text, WINDOWS_1252, ';', read_section_start);
    replace_escapes(joined.as_deref().unwrap_or(text), charset, '%', read_hexadecimal_byte).or(joined)
}

/// Reads the ` filename*1*=` of RFC 2231 that continues a parameter, and removes the quotation marks around it.
fn read_section_start(rest: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    let number = rest.trim_start().trim_start_matches(|next: char| next.is_ascii_alphabetic()).strip_prefix('*')?;
    let sign =
        number.strip_prefix(|next| matches!(next, '1'..='9'))?.trim_start_matches(|next: char| next.is_ascii_digit());
    let value = sign.trim_start_matches('*').strip_prefix('=')?;
    bytes.pop_if(|last| *last == b'"');
    Some(rest.len() - value.strip_prefix('"').unwrap_or(value).len())
}

/// Decodes the escapes of JSON and of string literals, such as `\u0040`, `\x40` and `\n`.
fn decode_backslashes(text: &str, charset: Charset) -> Option<String> {
    replace_escapes(text, charset, '\\', |rest, bytes| {
        let (character, length) = match rest.as_bytes().first()? {
            b'x' => return read_hexadecimal_byte(&rest[1..], bytes).map(|length| length + 1),
            b'u' => return read_unicode_escape(rest, bytes),
            b'n' | b'r' => ('\n', 1),
            b't' => ('\t', 1),
            &byte @ (b'/' | b'\\' | b'"') => (byte.into(), 1),
            _ => return None,
        };
        bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
        Some(length)
    })
}

/// Reads `u0040`, or a surrogate pair.
fn read_unicode_escape(rest: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    let first_unit = parse_hexadecimal(rest.strip_prefix('u')?, 4)?;
    let second_unit = rest[5..].strip_prefix("\\u").and_then(|digits| parse_hexadecimal(digits, 4));
    let character = char::decode_utf16([first_unit].into_iter().chain(second_unit)).next()?.ok()?;
    bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
    Some(6 * character.len_utf16() - 1)
}

/// Decodes each `\u0040`, as JSON inside another encoding has them.
fn decode_unicode_escapes(text: &str, charset: Charset) -> Option<String> {
    replace_escapes(text, charset, '\\', read_unicode_escape)
}

/// Decodes the encoded words of headers alone, as a forwarded e-mail has them inside quoted-printable.
fn decode_headers(text: &str, charset: Charset) -> Option<String> {
    replace_escapes(text, charset, '=', |rest, bytes| rest.starts_with('?').then(|| read_encoded_word(rest, bytes))?)
}

/// Decodes quoted-printable, whose `=` at the end of a line joins it to the next, and the encoded words of headers.
fn decode_mail(text: &str, charset: Charset) -> Option<String> {
    decode_quoted_printable(text, charset, ends_in_tag)
}

/// Like [`decode_mail`], if a `>` that it takes for the end of a tag may instead quote a line that continues `<a name>`.
fn decode_reply_in_brackets(text: &str, charset: Charset) -> Option<String> {
    let mut breaks = text.match_indices("\n>").map(|(offset, _)| text[..offset].trim_end_matches(['\r', '\n']));
    let is_ambiguous = breaks.any(|before| before.ends_with('=') && ends_in_tag(before.as_bytes()));
    is_ambiguous.then(|| decode_quoted_printable(text, charset, |_| false))?
}

/// `ends_in_tag` gets the text before a soft line break, and decides whether a `>` after that break stays.
fn decode_quoted_printable(text: &str, charset: Charset, ends_in_tag: fn(&[u8]) -> bool) -> Option<String> {
    replace_escapes(text, charset, '=', |rest, bytes| match rest.as_bytes().first()? {
        b'\r' | b'\n' => {
            let line = rest.trim_start_matches(['\r', '\n']);
            // A reply quotes each line.
            let is_quoted = line.starts_with('>') && !ends_in_tag(&text.as_bytes()[..text.len() - rest.len()]);
            Some(rest.len() - if is_quoted { line.trim_start_matches(['>', ' ', '\u{a0}']) } else { line }.len())
        }
        b'?' => read_encoded_word(rest, bytes),
        _ => read_hexadecimal_byte(rest, bytes),
    })
}

/// Returns whether the last line of `bytes` is not quoted, and ends inside a short tag such as `<b` or `</span`.
fn ends_in_tag(bytes: &[u8]) -> bool {
    let tail = &bytes[bytes.len().saturating_sub(MAX_QUOTED_LINE_BYTES)..];
    let line = tail.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    let last_sign = line.iter().rfind(|byte| matches!(byte, b'<' | b'>' | b'@' | b'.'));
    !line.trim_ascii_start().starts_with(b">") && last_sign == Some(&b'<')
}

/// Reads `?utf-8?B?am8=?=` or `?utf-8?Q?jo?=`, with the whitespace before another such word.
fn read_encoded_word(rest: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    let mut parts = rest[1..rest.floor_char_boundary(MAX_ENCODED_WORD_BYTES)].splitn(4, '?');
    let (charset, encoding, content) = (parts.next()?, parts.next()?, parts.next()?);
    parts.next()?.strip_prefix('=')?;
    let word = if encoding.eq_ignore_ascii_case("B") {
        STANDARD_NO_PAD.decode(content.trim_end_matches('=')).ok()?
    } else if encoding.eq_ignore_ascii_case("Q") {
        percent_encoding::percent_decode_str(&content.replace('_', " ").replace('%', "%25").replace('=', "%")).collect()
    } else {
        return None;
    };
    // A language may follow the charset. A character of UTF-8 may continue in the next word.
    match find_charset(charset.split('*').next()?).filter(|&it| it != UTF_8) {
        Some(charset) => bytes.extend(charset.decode_without_bom_handling(&word).0.bytes()),
        None => bytes.extend(word),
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
fn decode_base64(text: &str, charset: Charset, decoded: &mut String) {
    let mut rest = text.as_bytes();
    while let Some((run, following)) = find_run(rest).filter(|(run, _)| !should_stop(run.len() * 20)) {
        rest = following;
        // A long word has lower-case letters alone.
        if !run[1..].iter().any(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit()) {
            continue;
        }
        let digits = list_digits(run);
        for offset in 0..digits.len().min(4) {
            let bytes = decode_digits(&digits[offset..]);
            let texts = bytes.utf8_chunks().map(|chunk| chunk.valid().trim_end_matches('\0'));
            decoded.extend(texts.filter(|text| text.len() >= MIN_DECODED_BYTES).flat_map(|text| [text, " "]));
        }
        // The body of an e-mail follows an empty line, before which the run may have the last word of a header.
        let run = String::from_utf8_lossy(run);
        for body in run.split("\n\n").flat_map(|paragraph| paragraph.split("\n\r\n")) {
            decode_legacy_body(&decode_digits(&list_digits(body.as_bytes())), charset, decoded);
        }
    }
}

/// Appends the names in the words of `text` that are too short for [`decode_base64`]. Such a word is Base64 only if its
/// unused bits are 0 and it decodes to nothing but a name.
fn decode_short_base64(text: &str, charset: Charset, decoded: &mut String) {
    let words = text.as_bytes().split(|&byte| !is_in_run(byte) || byte.is_ascii_whitespace());
    for word in words.take_while(|_| !should_stop(20)).filter(|word| word.len() < MIN_BASE64_LINE_LENGTH) {
        // The word may be a path or a label with the Base64 at its end.
        let suffix = word.rsplit(|byte| !byte.is_ascii_alphanumeric()).next().filter(|it| it.len() < word.len());
        for run in [word].into_iter().chain(suffix).filter(|run| (3..MIN_BASE64_LENGTH).contains(&run.len())) {
            // An ordinary word counts only as ASCII, because other charsets read letters into most bytes.
            if run[1..].iter().all(u8::is_ascii_lowercase) && !decodes_to_ascii(run) {
                continue;
            }
            let Ok(bytes) = STANDARD_NO_PAD.decode(list_digits(run)) else { continue };
            let name = match charset == WINDOWS_1252 {
                true => decode_bytes(bytes, charset),
                false => charset.decode(&bytes).0.into_owned(),
            };
            if name.chars().all(may_be_in_name) {
                decoded.extend([&name, " "]);
            }
        }
    }
}

fn decodes_to_ascii(short_run: &[u8]) -> bool {
    let mut bytes = [0; MIN_BASE64_LENGTH];
    STANDARD_NO_PAD.decode_slice(short_run, &mut bytes).is_ok_and(|length| bytes[..length].is_ascii())
}

fn may_be_in_name(character: char) -> bool {
    CharacterClass::new(character).is_word() || character.is_ascii_whitespace() || ".,'’-_@!".contains(character)
}

/// Returns the digits of `run` in the standard alphabet.
fn list_digits(run: &[u8]) -> Vec<u8> {
    Vec::from_iter(run.iter().filter_map(|&byte| match byte {
        b'-' => Some(b'+'),
        b'_' => Some(b'/'),
        _ => (is_in_run(byte) && !byte.is_ascii_whitespace()).then_some(byte),
    }))
}

fn decode_digits(digits: &[u8]) -> Vec<u8> {
    // `A` is the digit 0, so it completes the last group with bytes that are no letters.
    let padding = &b"AAA"[..digits.len().next_multiple_of(4) - digits.len()];
    STANDARD_NO_PAD.decode([digits, padding].concat()).expect("the digits form whole groups")
}

fn is_control(&byte: &u8) -> bool {
    byte.is_ascii_control() && !byte.is_ascii_whitespace() && byte != ESCAPE
}

/// Appends the texts of `bytes` that are in `charset`, and no UTF-8.
fn decode_legacy_body(bytes: &[u8], charset: Charset, decoded: &mut String) {
    if [UTF_16LE, UTF_16BE].contains(&charset) {
        return decoded.extend([&*charset.decode(bytes).0, " "]);
    }
    // Any bytes are valid in most charsets, but only a text has few control bytes.
    let min_length = (bytes.len() / 2).clamp(MIN_DECODED_BYTES, MIN_LEGACY_TEXT_BYTES);
    for piece in bytes.split(is_control).filter(|piece| piece.len() >= min_length && !is_utf8(piece, charset)) {
        decoded.extend([&*charset.decode_without_bom_handling(piece).0, " "]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_forms_of_an_attachment_are_smaller_than_the_attachment() {
        let hash = |index: u64| {
            let mut hasher = DefaultHasher::new();
            hasher.write_u64(index);
            hasher.finish().to_le_bytes()
        };
        let attachment = Vec::from_iter((0..60_000).flat_map(hash));
        let lines = Vec::from_iter(attachment.chunks(57).map(|line| STANDARD_NO_PAD.encode(line)));
        let mail = format!("M=C3=BCller ?u=a%40b.example C:\\temp\n\n{}\n", lines.join("\n"));
        let mut form_bytes = 0;
        has_decoding(&mail, &mut |form| {
            form_bytes += form.len();
            false
        });
        assert!(form_bytes < mail.len(), "{form_bytes} bytes for an e-mail of {}", mail.len());
    }
}
