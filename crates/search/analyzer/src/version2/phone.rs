//! Joins the digit groups of phone, card and account numbers.

use std::ops::{Range, RangeInclusive};

use super::spans::{Group, HYPHENS, MIN_GROUPED_DIGITS, Span, SpanRole, count_digits};

/// A sequence of more numbers is a list or a table.
const MAX_DIGIT_GROUPS: usize = 8;
/// The digits of an international phone number (ITU-T E.164), with its country code.
const INTERNATIONAL_DIGITS: RangeInclusive<usize> = 8..=15;

impl Group<'_> {
    /// Adds the spans of each sequence of numbers.
    pub fn add_grouped_numbers(self, spans: &mut Vec<Span>) {
        let mut start = 0;
        while start < self.words.len() {
            let mut end = start + 1;
            if self.is_number(start) || self.starts_iban(start) {
                end += (end..self.words.len()).take_while(|&index| self.continues_number(index)).count();
                if end - start <= MAX_DIGIT_GROUPS {
                    self.add_sequence(start..end, spans);
                }
            }
            start = end;
        }
    }

    fn is_number(self, index: usize) -> bool {
        self.get_word(index).bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
    }

    fn starts_iban(self, index: usize) -> bool {
        matches!(self.get_word(index).as_bytes(), [first, second, b'0'..=b'9', b'0'..=b'9']
            if first.is_ascii_alphabetic() && second.is_ascii_alphabetic())
    }

    fn continues_number(self, index: usize) -> bool {
        let gap = self.get_gap(index);
        let is_separator = |character| " ()/".contains(character) || HYPHENS.contains(&character);
        self.is_number(index) && (gap == "." || (gap.chars().count() <= 3 && gap.chars().all(is_separator)))
    }

    /// A space may also separate a phone number from another number, so each range between two spaces is a span.
    fn add_sequence(self, sequence: Range<usize>, spans: &mut Vec<Span>) {
        let is_boundary =
            |&index: &usize| index == sequence.start || index == sequence.end || self.words[index].connector.is_none();
        for start in sequence.clone().filter(is_boundary) {
            for (space_count, end) in (start + 1..=sequence.end).filter(is_boundary).enumerate() {
                let single_digit_count = (start..end).filter(|&index| self.get_word(index).len() == 1).count();
                if count_digits(self.get_text(start..end)) < MIN_GROUPED_DIGITS || single_digit_count > 2 {
                    continue;
                }
                let mut add_span = |text, is_identifier| {
                    spans.push(Span { words: start..end, text, role: SpanRole::select_searched(is_identifier) })
                };
                let mut digits = self.join_words(start..end);
                if let Some(code_length) = self.find_country_code(start..end, &digits) {
                    let national = digits[code_length..].trim_start_matches('0').to_owned();
                    if self.get_text(start..end).contains("(0)") {
                        digits.replace_range(code_length.., &national);
                    }
                    add_span(format!("0{national}"), false);
                    add_span(national, false);
                }
                if space_count > 0 {
                    add_span(digits, (start..end) == sequence && self.is_one_number(start..end));
                }
            }
        }
    }

    /// Returns the length of the country code at the start of the `digits` of `words`, with the 00 before it.
    fn find_country_code(self, words: Range<usize>, digits: &str) -> Option<usize> {
        let is_north_american = self.get_word(words.start) == "1" && digits.len() == 11;
        let exit_code_length = if digits.starts_with("00") && words.len() >= 3 { 2 } else { 0 };
        let has_code = is_north_american || exit_code_length > 0 || self.get_gap(words.start).ends_with('+');
        let digits = &digits[exit_code_length..];
        let first_digits = digits.get(..2).filter(|_| has_code && INTERNATIONAL_DIGITS.contains(&digits.len()))?;
        Some(
            exit_code_length
                + match first_digits.parse::<u8>().ok()? {
                    10..=19 | 70..=79 => 1,
                    20
                    | 27
                    | 30..=34
                    | 36
                    | 39..=41
                    | 43..=49
                    | 51..=58
                    | 60..=66
                    | 81
                    | 82
                    | 84
                    | 86
                    | 90..=95
                    | 98 => 2,
                    _ => 3,
                },
        )
    }

    /// Returns whether `words` look like one number, unlike "2023 2024", "2024-03-15 10" and "12345 67890 24680".
    fn is_one_number(self, words: Range<usize>) -> bool {
        let text = self.get_text(words.clone());
        let iterate_lengths = || text.split(' ').map(count_digits);
        let has_prefix = self.get_gap(words.start).ends_with(['+', '(']) || text.starts_with('0');
        let starts_with_date = self.words[words.clone()].iter().skip(1).take(2).all(|word| word.connector.is_some())
            && count_digits(self.get_text(words.start..words.start + 3)) <= 8;
        let continues_code = self.words[words.start].connector.is_some();
        !starts_with_date
            && !continues_code
            && ((has_prefix && count_digits(text) <= *INTERNATIONAL_DIGITS.end())
                || (words.len() >= 3 && iterate_lengths().max() < Some(8) && iterate_lengths().min() <= Some(4)))
    }
}
