//! Numbers as tables spell them.

use std::borrow::Cow;

use serde_json::Number;

pub const CURRENCY_SYMBOLS: [char; 4] = ['$', '€', '£', '¥'];

/// Returns whether `text` is a JSON number that a 64-bit integer or float holds with all its digits.
pub fn is_exact_number(text: &str) -> bool {
    let Ok(number) = text.parse::<Number>() else { return false };
    let Some(value) = number.as_f64().filter(|_| number.is_f64()) else { return true };
    if !text.contains(['.', 'e', 'E']) {
        return value == 0.0;
    }
    if text.len() <= f64::DIGITS as usize && value.is_normal() {
        return true;
    }
    let digits = extract_significant_digits(text);
    digits == extract_significant_digits(&format!("{value:.*e}", digits.len().clamp(1, 100) - 1))
}

fn extract_significant_digits(text: &str) -> String {
    let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
    mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
}

/// Returns `cell` as a JSON number, or `None` if it is no number or would be rounded. The other one of a point and a
/// comma, apostrophes and spaces may group its digits in threes.
pub fn parse_number(cell: &str, decimal_separator: char) -> Option<Cow<'_, str>> {
    if (decimal_separator == '.' || !cell.contains('.')) && is_exact_number(cell) {
        return Some(cell.into());
    }
    let group_separator = if decimal_separator == '.' { ',' } else { '.' };
    if cell.split(CURRENCY_SYMBOLS).filter(|part| part.bytes().any(|byte| byte.is_ascii_digit())).count() > 1 {
        return None;
    }
    let cell = cell.replacen(CURRENCY_SYMBOLS, "", 1);
    let (sign, magnitude) = match cell.trim().strip_prefix(['-', '−']) {
        Some(magnitude) => ("-", magnitude),
        None => ("", cell.trim().trim_start_matches('+')),
    };
    let (whole, fraction) = magnitude.split_once(decimal_separator).unwrap_or((magnitude, ""));
    let groups = Vec::from_iter(whole.split(|c: char| c == group_separator || "'’".contains(c) || c.is_whitespace()));
    let has_valid_groups = match &groups[..] {
        [first, rest @ ..] if !rest.is_empty() => {
            (1..=3).contains(&first.len()) && !first.starts_with('0') && rest.iter().all(|group| group.len() == 3)
        }
        _ => !whole.is_empty() || !fraction.is_empty(),
    };
    let point = if fraction.is_empty() { "" } else { "." };
    let text = format!("{sign}{:0>1}{point}{fraction}", groups.concat().trim_start_matches('0'));
    (has_valid_groups && is_exact_number(&text)).then(|| text.into())
}
