//! Decides where a number that is written in groups, such as a phone or card number, begins and ends.

use std::ops::{Range, RangeInclusive};

use raftsearch_runtime::should_stop;

/// The digits of a number whose punctuation only groups them.
pub(super) const PHONE_DIGITS: RangeInclusive<usize> = 7..=15;
const MIN_DIGITS: usize = *PHONE_DIGITS.start();
/// The fewest digits of a phone number with its area code.
pub(super) const MIN_NATIONAL_DIGITS: usize = 9;
/// More digits than the longest account number has.
const MAX_DIGITS: usize = 34;
const MAX_GAP_BYTES: usize = 4;

pub(super) fn count_digits(text: &str) -> usize {
    text.bytes().filter(u8::is_ascii_digit).count()
}

pub(super) fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

pub(super) fn is_group_separator(character: char) -> bool {
    " ()-./".contains(character)
}

/// Returns whether `text` is digit groups whose punctuation has no meaning, unlike that of a date, a decimal fraction,
/// a version or an IP address.
pub(super) fn is_grouped_number(text: &str) -> bool {
    let is_international = text.starts_with('+');
    let is_plain_chunk = |chunk: &str| {
        let groups: Vec<_> = chunk.split(['-', '.', '/']).take(MAX_DIGITS).collect();
        let is_year = |group: &str| group.len() == 4 && (group.starts_with("19") || group.starts_with("20"));
        let is_day = |group: &str| group.len() <= 2 && group.parse().is_ok_and(|day: u8| (1..=31).contains(&day));
        match groups[..] {
            [first, month, last]
                if is_day(month) && ((is_year(first) && is_day(last)) || (is_day(first) && is_year(last))) =>
            {
                false
            }
            [_, _, ..] if chunk.contains('/') && groups.iter().all(|group| (1..=2).contains(&group.len())) => {
                groups.len() > 3
            }
            _ if groups.len() == 1 || chunk.contains(['-', '/', ')']) || is_international => true,
            [first, last] => (first.len(), last.len()) == (3, 4),
            _ if chunk.starts_with('0') => count_digits(chunk) >= MIN_NATIONAL_DIGITS,
            [_, _, _, last] => count_digits(chunk) >= 10 && last.len() == 4,
            _ => count_digits(chunk) >= 10,
        }
    };
    let groups = text.strip_prefix('+').unwrap_or(text);
    groups.starts_with(is_digit)
        && groups.split(is_digit).all(|gap| {
            gap == "." || (gap.len() <= MAX_GAP_BYTES && !gap.contains('.') && gap.chars().all(is_group_separator))
        })
        && groups.split(' ').all(is_plain_chunk)
}

/// Digit groups that belong together.
pub(super) struct Number {
    /// From the first to the last digit.
    pub range: Range<usize>,
    pub digit_count: usize,
    /// Whether it begins as only a phone or account number does: with `+`, `(`, `0`, or the country of an IBAN.
    pub has_prefix: bool,
    /// Whether no other group can belong to it, as for a date or the end of a code.
    is_closed: bool,
}

/// Returns the numbers of the case-folded `text` that have at least [`MIN_DIGITS`], in order.
pub(super) fn list_numbers(text: &str) -> Vec<Number> {
    let (mut numbers, mut offset) = (Vec::<Number>::new(), 0);
    while let Some(chunk) = find_chunk(text, offset).filter(|_| !should_stop(300)) {
        offset = chunk.range.end;
        match numbers.last_mut() {
            Some(number) if continues_number(text, number, &chunk) => {
                (number.range.end, number.digit_count) = (offset, number.digit_count + chunk.digit_count);
            }
            Some(number) if number.digit_count < MIN_DIGITS => *number = chunk,
            _ => numbers.push(chunk),
        }
    }
    numbers.pop_if(|number| number.digit_count < MIN_DIGITS);
    numbers
}

/// Returns whether the slash at `offset` is between two phone numbers of one format, as in `98765 43210/98765 43211`.
pub(super) fn separates_equal_formats(text: &str, offset: usize) -> bool {
    let (before, after) = (&text[..offset], &text[offset + 1..]);
    (MIN_NATIONAL_DIGITS..=MAX_DIGITS.min(offset)).any(|length| {
        before.get(offset - length..).zip(after.get(..length)).is_some_and(|(left, right)| {
            left.split(is_digit).eq(right.split(is_digit))
                && count_digits(left) >= MIN_NATIONAL_DIGITS
                && !left.contains('/')
                && is_grouped_number(left)
        })
    })
}

/// Returns the one of `numbers` that has digits on both sides of `offset`.
pub(super) fn find_enclosing_number(numbers: &[Number], offset: usize) -> Option<&Number> {
    let number = numbers.get(numbers.partition_point(|number| number.range.end <= offset));
    number.filter(|number| number.range.start < offset)
}

/// Returns the first digit groups from `offset` on that have no space between them.
fn find_chunk(text: &str, offset: usize) -> Option<Number> {
    let start = offset + text[offset..].find(is_digit)?;
    let (mut end, mut digit_count) = (start, 0);
    loop {
        match text.as_bytes()[end..] {
            [b'0'..=b'9', ..] => digit_count += 1,
            [b'-' | b'.' | b')', b'0'..=b'9', ..] => {}
            [b'/', ..] if text.get(end.saturating_sub(12)..end).is_some_and(is_american_number) => break,
            [b'/', ..] if separates_equal_formats(text, end) => break,
            [b'/' | b'(', b'0'..=b'9', ..] if digit_count < MIN_DIGITS => {}
            _ => break,
        }
        end += 1;
    }
    let (before, after) = (&text.as_bytes()[..start], &text.as_bytes()[end..]);
    let letter_count = before.iter().rev().take(3).take_while(|byte| byte.is_ascii_alphabetic()).count();
    let starts_iban = letter_count == 2
        && end - start == 2
        && text[end..].strip_prefix(' ').is_some_and(|rest| rest.find(|next| !is_digit(next)) == Some(4));
    let is_attached =
        matches!(before, [.., b'a'..=b'z' | b'#' | b'$'] | [.., b'a'..=b'z', b'-' | b'_'] | [.., b'0'..=b'9', b':'])
            || matches!(after, [b'%', ..] | [b':', b'0'..=b'9', ..])
            || (after.first().is_some_and(u8::is_ascii_alphabetic) && !starts_extension(&text[end..]));
    let is_grouped = is_grouped_number(&text[start - usize::from(before.ends_with(b"+"))..end]);
    Some(Number {
        range: start..end,
        digit_count,
        has_prefix: starts_iban || matches!(before, [.., b'+' | b'(']) || text[start..].starts_with('0'),
        is_closed: !starts_iban && (is_attached || !is_grouped),
    })
}

/// Returns whether `text` starts with the extension of a phone number, as in `555-0143x12`.
pub(super) fn starts_extension(text: &str) -> bool {
    text.starts_with("ext") || text.strip_prefix('x').is_some_and(|rest| rest.starts_with(is_digit))
}

/// Returns whether `chunk` belongs to the `number` before it. In doubt it does, which spares the document.
fn continues_number(text: &str, number: &Number, chunk: &Number) -> bool {
    let gap = &text[number.range.end..chunk.range.start];
    let is_separated = gap.len() > MAX_GAP_BYTES || gap.contains(|next| next == '.' || !is_group_separator(next));
    if is_separated || number.is_closed || chunk.is_closed || number.digit_count > MAX_DIGITS {
        return false;
    }
    let written = &text[number.range.clone()];
    if number.digit_count < MIN_DIGITS {
        // Without a prefix, only an area code precedes a long group, unlike a year, a quantity or another id.
        let last_group_length = written.bytes().rev().take_while(u8::is_ascii_digit).count();
        let has_area_code = matches!(number.digit_count, 2 | 3) || last_group_length == 3;
        let max_digit_count = if has_area_code { MIN_NATIONAL_DIGITS } else { MIN_DIGITS };
        let is_id = number.digit_count >= 5 && number.digit_count == written.len();
        // `MA 02134 (202) 555-0143`
        let is_postcode =
            is_id && written.starts_with('0') && (gap.contains('(') || is_american_number(&text[chunk.range.clone()]));
        return (number.has_prefix && !is_postcode)
            || (!is_id && chunk.digit_count < max_digit_count && !gap.contains('('));
    }
    let lengths: Vec<_> = written.split(' ').map(count_digits).filter(|&length| length > 0).collect();
    let is_international = text[..number.range.start].ends_with('+');
    let has_same_shape = |(left, right): (u8, u8)| left == right || (left.is_ascii_digit() && right.is_ascii_digit());
    let following = &text[chunk.range.start..];
    let is_repeated = number.digit_count >= MIN_NATIONAL_DIGITS
        && following.len() >= written.len()
        && lengths[1..].iter().any(|&length| length != 4)
        && written.bytes().zip(following.bytes()).all(has_same_shape);
    // A card number with a fifth group usually has 19 digits.
    let is_card = lengths == [4; 4] && !number.has_prefix && chunk.digit_count < 3;
    let is_complete = lengths == [3, 3, 4] || is_card || lengths.last() >= Some(&MIN_DIGITS) || is_repeated;
    let is_short = number.digit_count < MIN_NATIONAL_DIGITS && is_international;
    is_short || (gap == " " && !is_complete && chunk.digit_count < MIN_DIGITS)
}

fn is_american_number(text: &str) -> bool {
    text.chars().all(|next| is_digit(next) || is_group_separator(next))
        && text.split(['-', '.', ' ']).map(str::len).eq([3, 3, 4])
}
