//! Splits a text in the `simple` syntax into items.

use raftsearch_analyzer::Analyzer;
use raftsearch_model::limits::MAX_FIELD_NAME_BYTES;
use raftsearch_model::{Operator, Syntax};
use raftsearch_runtime::should_stop;

use crate::Role;

pub(crate) const QUOTES: [char; 12] = ['"', '“', '”', '„', '‟', '«', '»', '＂', '「', '」', '『', '』'];
/// The opening marks that others close too. Languages differ in these, and any mark closes itself.
const QUOTE_PAIRS: [(char, char); 8] =
    [('“', '”'), ('„', '“'), ('„', '”'), ('‟', '”'), ('«', '»'), ('»', '«'), ('「', '」'), ('『', '』')];
/// The marks among which the `simple` syntax looks for the partner of an opening one. It keeps parsing linear.
const MAX_INNER_QUOTES: usize = 16;
/// More than any phone or card number has, with its spaces.
pub(crate) const MAX_NUMBER_BYTES: usize = 40;

/// A word or a quoted phrase, with its modifiers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Item<'a> {
    /// The item as it is written.
    pub(crate) source: &'a str,
    pub(crate) text: &'a str,
    pub(crate) field: Option<&'a str>,
    /// All of an unquoted `field:word`.
    pub(crate) text_with_field: Option<&'a str>,
    pub(crate) is_quoted: bool,
    /// Whether the item is a quotation that lacks its closing mark.
    pub(crate) is_unclosed: bool,
    /// Whether the next item follows without whitespace.
    pub(crate) is_attached: bool,
    pub(crate) is_excluded: bool,
    /// Whether a single `*` follows the item. Several are emphasis or a mask.
    pub(crate) has_wildcard: bool,
    /// Whether the input ends inside the item, so that the user may still be typing it.
    pub(crate) is_unfinished: bool,
}

impl Item<'_> {
    pub(crate) fn get_role(&self, operator: Operator) -> Role {
        match operator {
            _ if self.is_excluded => Role::Excluded,
            _ if self.is_quoted || self.field.is_some() => Role::Mandatory,
            Operator::And | Operator::Whole => Role::Required,
            Operator::Or => Role::Optional,
        }
    }
}

/// Returns the items of `input`, which is one item in the `plain` syntax. A quotation that is not closed extends to the end.
pub(crate) fn iterate_items(
    analyzer: Analyzer,
    mut input: &str,
    syntax: Syntax,
) -> impl Iterator<Item = Item<'_>> + Clone {
    std::iter::from_fn(move || {
        input = input.trim_start();
        (!input.is_empty() && !should_stop(1000)).then(|| match syntax {
            Syntax::Simple => take_item(analyzer, &mut input, syntax),
            // `status:open` must not find a closed ticket that quotes it.
            Syntax::Query => Item { text_with_field: None, ..take_item(analyzer, &mut input, syntax) },
            Syntax::Plain => {
                let is_unfinished = !input.ends_with(char::is_whitespace);
                Item { source: input, text: std::mem::take(&mut input), is_unfinished, ..Item::default() }
            }
        })
    })
}

fn take_item<'a>(analyzer: Analyzer, input: &mut &'a str, syntax: Syntax) -> Item<'a> {
    let (start, mut item) = (*input, Item::default());
    if let Some(rest) = input.strip_prefix('-').filter(|rest| starts_operand(rest)) {
        (item.is_excluded, *input) = (true, rest);
    }
    let operand = *input;
    if let Some((name, rest)) = split_field_name(input)
        && starts_operand(rest)
        && (rest.starts_with(QUOTES) || has_word(analyzer, rest))
    {
        (item.field, *input) = (Some(name), rest);
    }
    if let Some((quoted, rest)) = split_quotation(input, syntax) {
        (item.text, *input) = (quoted, rest.unwrap_or_default());
        (item.is_quoted, item.is_unclosed) = (true, rest.is_none());
        item.has_wildcard = input.starts_with('*') && !input.starts_with("**");
        *input = input.strip_prefix('*').filter(|rest| get_first_word(rest).is_empty()).unwrap_or(input);
        item.is_unfinished = item.is_unclosed && !quoted.ends_with(char::is_whitespace);
    } else {
        // The punctuation after a number with spaces belongs to its item, as that after a word does.
        let number_end = find_number_end(analyzer, input).unwrap_or(0);
        (item.text, *input) = input.split_at(number_end + get_first_word(&input[number_end..]).len());
        item.text_with_field = item.field.map(|_| &operand[..operand.len() - input.len()]);
        item.has_wildcard = ends_with_wildcard(item.text);
        item.is_unfinished = input.is_empty();
    }
    item.source = &start[..start.len() - input.len()];
    item.is_attached = input.starts_with(|next: char| !next.is_whitespace());
    item
}

/// Returns the inside of the quotation at the start of `input`, and if it is closed, the input after it. It ends at the
/// partner of its mark, but not at `\"`. Without a partner, any mark ends it in the `simple` syntax, which has no errors.
pub(crate) fn split_quotation(input: &str, syntax: Syntax) -> Option<(&str, Option<&str>)> {
    let (opening, inside) = (input.chars().next()?, input.strip_prefix(QUOTES)?);
    let is_partner = |&(offset, mark): &(usize, &str)| {
        let is_escaped = mark == "\"" && inside[..offset].ends_with('\\');
        !is_escaped && mark.starts_with(|mark| mark == opening || QUOTE_PAIRS.contains(&(opening, mark)))
    };
    let mut marks = inside.match_indices(QUOTES);
    let end = match syntax {
        Syntax::Query => marks.find(is_partner),
        _ => marks.clone().take(MAX_INNER_QUOTES).find(is_partner).or_else(|| marks.next()),
    };
    Some(end.map_or((inside, None), |(offset, mark)| (&inside[..offset], Some(&inside[offset + mark.len()..]))))
}

/// Returns the text for which the inside of a quotation stands.
pub(crate) fn unescape_quotation(quoted: &str) -> String {
    quoted.replace("\\\"", "\"")
}

/// Returns the `name` and the `rest` of an `input` that starts with `name:rest`, unlike a path with a drive letter.
pub(crate) fn split_field_name(input: &str) -> Option<(&str, &str)> {
    let (name, rest) = input.split_at(input.find(|next: char| !(next.is_alphanumeric() || "_-.".contains(next)))?);
    let rest = rest.strip_prefix(':')?;
    let is_name = name.starts_with(|first: char| first.is_alphabetic() || first == '_')
        && name.len() <= MAX_FIELD_NAME_BYTES
        && !continues_resource_name(rest)
        && !is_drive_path(name, rest);
    is_name.then_some((name, rest))
}

/// Returns whether `name:rest` is a path with a drive letter.
pub(crate) fn is_drive_path(name: &str, rest: &str) -> bool {
    name.len() == 1 && rest.starts_with(['/', '\\'])
}

pub(crate) fn ends_with_wildcard(text: &str) -> bool {
    text.ends_with('*') && !text.ends_with("**")
}

fn get_first_word(input: &str) -> &str {
    input.split(|next: char| next.is_whitespace() || QUOTES.contains(&next)).next().unwrap_or_default()
}

/// Returns whether `input` has a term before its first space, unlike the rest of `thanks:)`.
fn has_word(analyzer: Analyzer, input: &str) -> bool {
    input.starts_with(char::is_alphanumeric) || !analyzer.analyze_query(get_first_word(input)).is_empty()
}

/// Returns whether `rest`, which follows `name:`, makes that the start of an ARN or an IPv6 address, as in
/// `arn:aws:s3:::bucket`. No term covers such a text, so it could not match as both a field's word and a whole.
fn continues_resource_name(rest: &str) -> bool {
    get_first_word(rest).split_once("::").is_some_and(|(start, _)| start.contains(':'))
}

/// Returns the end of a phone or card number with spaces at the start of `input`.
pub(crate) fn find_number_end(analyzer: Analyzer, input: &str) -> Option<usize> {
    let is_in_number = |byte: &u8| byte.is_ascii_digit() || b" +()-./".contains(byte);
    let length = input.bytes().take(MAX_NUMBER_BYTES).take_while(is_in_number).count();
    let ending = input[length..].trim_start_matches([',', ';', '?', '!']);
    let ends_word = ending.is_empty() || ending.starts_with(' ');
    let words = if ends_word { &input[..length] } else { input[..length].rsplit_once(' ')?.0 };
    let number = words.split(" -").next().map(str::trim_end).filter(|number| number.contains(' '))?;
    let mut is_one_number = false;
    analyzer.tokenize(number, &mut Default::default(), |token| {
        is_one_number |= token.is_identifier && token.position == 0 && !number[token.range.end..].contains(' ');
    });
    is_one_number.then_some(number.len())
}

/// Returns whether `input` starts with something that `-` or `field:` can apply to, unlike `--help`, `->`, `http://` or
/// `std::vec`.
pub(crate) fn starts_operand(input: &str) -> bool {
    input.starts_with(|first: char| !first.is_whitespace() && !"->:".contains(first)) && !input.starts_with("//")
}
