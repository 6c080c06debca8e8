//! Parses the `query` syntax into a filter.
//!
//! ```text
//! disjunction = conjunction { "OR" conjunction }
//! conjunction = clause { [ "AND" ] clause }
//! clause      = ( "NOT" | "-" ) clause | [ name ":" ] "(" disjunction ")" | name ":" value | item { item }
//! ```
//!
//! An item is a word or a phrase of the `simple` syntax. Adjacent items stay one text, so that their stop words and
//! synonyms are those of that syntax.

use std::collections::BTreeSet;

use raftsearch_analyzer::Analyzer;
use raftsearch_model::limits::{MAX_FILTER_CONDITIONS, MAX_QUERY_DEPTH, MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{
    Error, FieldWeights, Filter, Fuzziness, Operator, Predicate, Result, Scalar, Syntax, TextCondition, TextOptions,
};

use crate::TextQuery;
use crate::syntax::{
    MAX_NUMBER_BYTES, QUOTES, ends_with_wildcard, find_number_end, iterate_items, split_field_name, starts_operand,
};

const AND: [&str; 2] = ["AND", "&&"];
const OR: [&str; 2] = ["OR", "||"];
const NOT: [&str; 1] = ["NOT"];

type CreatePredicate = fn(Scalar) -> Predicate;

const COMPARISONS: [(&str, CreatePredicate); 4] = [
    (">=", Predicate::GreaterOrEqual),
    ("<=", Predicate::LessOrEqual),
    (">", Predicate::Greater),
    ("<", Predicate::Less),
];

/// Returns the filter that the non-blank `text` stands for. Its times are not resolved.
pub fn parse_boolean_query(analyzer: Analyzer, text: &str, options: &TextOptions) -> Result<Filter> {
    let mut parser = Parser { analyzer, options, text, rest: text, clause_count: 0 };
    let filter = parser.parse_disjunction(Nesting::default())?;
    if parser.rest.is_empty() { Ok(filter) } else { Err(parser.create_error(parser.rest, "`)` has no matching `(`")) }
}

/// What encloses a clause.
#[derive(Clone, Copy, Default)]
struct Nesting<'a> {
    depth: usize,
    /// Whether the number of negations is odd.
    is_negated: bool,
    /// The name of `name:(...)`.
    field: Option<&'a str>,
}

struct Parser<'a> {
    analyzer: Analyzer,
    options: &'a TextOptions,
    text: &'a str,
    /// The end of `text` that is not parsed yet.
    rest: &'a str,
    clause_count: usize,
}

impl<'a> Parser<'a> {
    fn parse_disjunction(&mut self, nesting: Nesting<'a>) -> Result<Filter> {
        let mut filters = vec![self.parse_conjunction(nesting)?];
        while self.take_operator(&OR) {
            filters.push(self.parse_conjunction(nesting)?);
        }
        Ok(combine_filters(filters, Filter::Or))
    }

    fn parse_conjunction(&mut self, nesting: Nesting<'a>) -> Result<Filter> {
        let mut filters = vec![self.parse_clause(nesting)?];
        while self.take_operator(&AND) || !ends_conjunction(self.rest) {
            filters.push(self.parse_clause(nesting)?);
        }
        Ok(combine_filters(filters, Filter::And))
    }

    fn parse_clause(&mut self, nesting: Nesting<'a>) -> Result<Filter> {
        self.expect_clause()?;
        let start = self.rest;
        if self.take_operator(&NOT) {
            self.parse_negation(self.nest(nesting, start)?)
        } else if let Some(rest) = start.strip_prefix('-').filter(|rest| self.is_negatable(rest, nesting)) {
            self.rest = rest;
            self.parse_negation(self.nest(nesting, start)?)
        } else if self.starts_group(start) {
            self.parse_group(nesting)
        } else if let Some((name, rest)) = split_field(start) {
            self.rest = rest;
            let nesting = Nesting { field: Some(name), ..nesting };
            if rest.starts_with('(') { self.parse_group(nesting) } else { self.parse_value(name, nesting) }
        } else if let Some(name) = nesting.field {
            if start.starts_with('(') { self.parse_group(nesting) } else { self.parse_value(name, nesting) }
        } else {
            self.parse_items(nesting)
        }
    }

    fn parse_group(&mut self, nesting: Nesting<'a>) -> Result<Filter> {
        let start = self.rest;
        self.rest = &start[1..];
        let filter = self.parse_disjunction(self.nest(nesting, start)?)?;
        self.rest = self.rest.strip_prefix(')').ok_or_else(|| self.create_error(start, "`(` has no matching `)`"))?;
        Ok(filter)
    }

    /// Parses what follows `NOT` or `-`. `NOT word` is the `-word` of the `simple` syntax.
    fn parse_negation(&mut self, nesting: Nesting<'a>) -> Result<Filter> {
        self.expect_clause()?;
        let (start, nesting) = (self.rest, Nesting { is_negated: !nesting.is_negated, ..nesting });
        if nesting.field.is_some() || !self.starts_item(start) {
            return self.parse_clause(nesting).map(negate_filter);
        }
        self.count_clause()?;
        let item = self.take_item()?;
        match starts_operand(item) && nesting.is_negated {
            true => self.require_text(format!("-{item}"), false, start),
            false => self.require_text(item.into(), !nesting.is_negated, start).map(negate_filter),
        }
    }

    fn parse_items(&mut self, nesting: Nesting<'a>) -> Result<Filter> {
        self.count_clause()?;
        let start = self.rest;
        for item_count in 1.. {
            check_limit("the term count of `text`", item_count, MAX_QUERY_TERMS)?;
            self.rest = self.rest.trim_start();
            self.take_item()?;
            if !self.starts_item(self.rest.trim_start()) {
                break;
            }
        }
        self.require_text(self.get_parsed_text(start).into(), !nesting.is_negated, start)
    }

    /// Parses the value of `name`, which may be a metadata key or a text field, because documents have no schema.
    fn parse_value(&mut self, name: &str, nesting: Nesting<'a>) -> Result<Filter> {
        self.count_clause()?;
        let start = self.rest;
        let comparison = COMPARISONS.into_iter().find(|(sign, _)| start.starts_with(sign));
        self.rest = &start[comparison.map_or(0, |(sign, _)| sign.len())..];
        let value = self.take_operand()?;
        if value.is_empty() || value.starts_with(['[', '{', '=', '<', '>']) || value.starts_with("!=") {
            let reason = format!("expected a value of `{name:.64}`, or `>`, `>=`, `<` or `<=` directly before one");
            return Err(self.create_error(start, &reason));
        }
        let mut filters = match comparison {
            Some((_, create_predicate)) => create_comparisons(name, create_predicate, value),
            None => vec![Filter::Condition { key: name.into(), predicate: create_equality(value) }],
        };
        // Any instant shows whether a time is well-formed.
        if let Err(error) = filters[0].clone().resolve_times(0) {
            return Err(self.create_error(start, error.message.trim_start_matches("in `filter`, ")));
        }
        if comparison.is_none() && starts_operand(value) {
            let text = format!("{name}:{value}");
            let names_field = iterate_items(self.analyzer, &text, Syntax::Query).all(|it| it.field.is_some());
            filters.extend(self.create_text(text, !nesting.is_negated)?.filter(|_| names_field));
        }
        Ok(combine_filters(filters, Filter::Or))
    }

    /// Returns the condition on the `text` that was parsed last, unless it has no searchable word.
    fn create_text(&self, text: String, is_scored: bool) -> Result<Option<Filter>> {
        let options = TextOptions {
            syntax: Syntax::Query,
            operator: Operator::And,
            prefix: self.options.prefix && is_scored && self.rest.is_empty(),
            fuzziness: if is_scored { self.options.fuzziness } else { Fuzziness::default() },
            field_weights: None,
        };
        let has_word = !TextQuery::parse(self.analyzer, &text, &options, &FieldWeights::new())?.clauses.is_empty();
        let condition = TextCondition { text, options, is_scored, encoded_query: Vec::new() };
        Ok(has_word.then(|| Filter::Text(Box::new(condition))))
    }

    fn require_text(&self, text: String, is_scored: bool, start: &str) -> Result<Filter> {
        let describe = || format!("\"{:.64}\" has no searchable word", self.get_parsed_text(start));
        self.create_text(text, is_scored)?.ok_or_else(|| self.create_error(start, &describe()))
    }

    /// Skips whitespace, and then one of `spellings`. Returns whether it was there.
    fn take_operator(&mut self, spellings: &[&str]) -> bool {
        self.rest = self.rest.trim_start();
        strip_operator(self.rest, spellings).map(|rest| self.rest = rest).is_some()
    }

    /// Takes a word, a phrase or a phone number, with its `-`.
    fn take_item(&mut self) -> Result<&'a str> {
        let start = self.rest;
        self.rest = start.strip_prefix('-').unwrap_or(start);
        match self.find_number_length(self.rest) {
            Some(length) => self.rest = &self.rest[length..],
            None => _ = self.take_operand()?,
        }
        Ok(self.get_parsed_text(start))
    }

    /// Takes a word, or a quotation with its `*`. With `prefix`, the user may still be typing the quotation.
    fn take_operand(&mut self) -> Result<&'a str> {
        let start = self.rest;
        self.rest = match start.strip_prefix(QUOTES).map(|quoted| quoted.split_once(QUOTES)) {
            Some(Some((_, rest))) => rest.strip_prefix('*').unwrap_or(rest),
            Some(None) if self.options.prefix => "",
            Some(None) => return Err(self.create_error(start, "the quotation is not closed")),
            None => start.trim_start_matches(|next| !ends_word(next)),
        };
        Ok(self.get_parsed_text(start))
    }

    /// Returns the length of a number such as `(202) 555-0143` at the start of `input`. Its parentheses are no group.
    fn find_number_length(&self, input: &str) -> Option<usize> {
        let (mut end, mut opening) = (input.len(), None);
        for (offset, byte) in input.bytes().enumerate().take(MAX_NUMBER_BYTES) {
            match (byte, opening) {
                (b'(', None) => opening = Some(offset),
                (b')', Some(_)) => opening = None,
                (b'0'..=b'9' | b'+', _) => {}
                (b')', None) | (_, Some(_)) => {
                    end = offset;
                    break;
                }
                _ => {}
            }
        }
        find_number_end(self.analyzer, &input[..opening.unwrap_or(end)])
    }

    fn starts_group(&self, input: &str) -> bool {
        input.starts_with('(') && self.find_number_length(input).is_none()
    }

    /// Returns whether a `-` before `input` negates a clause, and is no part of an item or a negative number.
    fn is_negatable(&self, input: &str, nesting: Nesting<'_>) -> bool {
        let is_value = nesting.field.is_some() && starts_operand(input) && !input.starts_with(char::is_numeric);
        is_value || self.starts_group(input) || split_field(input).is_some()
    }

    fn starts_item(&self, input: &str) -> bool {
        !ends_conjunction(input)
            && strip_operator(input, &AND).or(strip_operator(input, &NOT)).is_none()
            && !self.is_negatable(input.strip_prefix('-').unwrap_or(input), Nesting::default())
    }

    /// Skips whitespace, and fails unless a clause follows.
    fn expect_clause(&mut self) -> Result<()> {
        self.rest = self.rest.trim_start();
        if !ends_conjunction(self.rest) && strip_operator(self.rest, &AND).is_none() {
            return Ok(());
        }
        let found = self.rest.split_whitespace().next().map_or("the end".into(), |word| format!("`{word:.16}`"));
        Err(self.create_error(self.rest, &format!("expected a word, a phrase, a field or `(`, but found {found}")))
    }

    fn nest(&self, nesting: Nesting<'a>, start: &str) -> Result<Nesting<'a>> {
        if nesting.depth == MAX_QUERY_DEPTH {
            let reason =
                format!("the nesting depth of parentheses and negations exceeds the limit of {MAX_QUERY_DEPTH}");
            return Err(self.create_error(start, &reason));
        }
        Ok(Nesting { depth: nesting.depth + 1, ..nesting })
    }

    fn count_clause(&mut self) -> Result<()> {
        self.clause_count += 1;
        if self.clause_count > MAX_FILTER_CONDITIONS {
            return Err(
                self.create_error(self.rest, &format!("the clause count exceeds the limit of {MAX_FILTER_CONDITIONS}"))
            );
        }
        Ok(())
    }

    /// Returns the text from the earlier `start` of `rest` to its current one.
    fn get_parsed_text<'b>(&self, start: &'b str) -> &'b str {
        &start[..start.len() - self.rest.len()]
    }

    /// Describes an error at the start of `rest`. Positions count characters from 1.
    fn create_error(&self, rest: &str, reason: &str) -> Error {
        let position = self.text[..self.text.len() - rest.len()].chars().count() + 1;
        Error::invalid_request(format!("`text` is not a valid query at position {position}: {reason}"))
    }
}

fn ends_word(character: char) -> bool {
    character.is_whitespace() || "()".contains(character) || QUOTES.contains(&character)
}

fn strip_operator<'a>(input: &'a str, spellings: &[&str]) -> Option<&'a str> {
    let rest = spellings.iter().find_map(|spelling| input.strip_prefix(spelling))?;
    rest.chars().next().is_none_or(ends_word).then_some(rest)
}

fn ends_conjunction(input: &str) -> bool {
    input.is_empty() || input.starts_with(')') || strip_operator(input, &OR).is_some()
}

/// Returns the name of a field and the input from its value on, unlike for `Re: refund`, `http://` and `std::vec`.
fn split_field(input: &str) -> Option<(&str, &str)> {
    let starts_value = |first: char| !first.is_whitespace() && !":)".contains(first);
    // A parenthesis ends the word too. Looking past it would take time quadratic in the length of the text.
    let (name, _) = split_field_name(input.split(ends_word).next()?)?;
    let rest = &input[name.len() + 1..];
    (rest.starts_with(starts_value) && !rest.starts_with("//")).then_some((name, rest))
}

fn combine_filters(filters: Vec<Filter>, combine: fn(Vec<Filter>) -> Filter) -> Filter {
    <[Filter; 1]>::try_from(filters).map_or_else(combine, |[filter]| filter)
}

fn negate_filter(filter: Filter) -> Filter {
    Filter::Not(Box::new(filter))
}

/// Returns the test of metadata for `value` as it was written. Without quotes, it may be of any type that it spells.
fn create_equality(value: &str) -> Predicate {
    match value.strip_suffix('*').filter(|_| ends_with_wildcard(value)) {
        Some("") => Predicate::Exists,
        Some(prefix) => Predicate::Prefix(prefix.trim_matches(QUOTES).into()),
        None => {
            let typed = parse_number(value).or_else(|| value.parse().ok().map(Scalar::Boolean));
            Predicate::In(typed.into_iter().chain([Scalar::String(value.trim_matches(QUOTES).into())]).collect())
        }
    }
}

/// Returns the alternatives of comparing `key` with `value`. A number such as 2024 is also a year.
fn create_comparisons(key: &str, create_predicate: CreatePredicate, value: &str) -> Vec<Filter> {
    let create_condition = |bound| Filter::Condition { key: key.into(), predicate: create_predicate(bound) };
    let mut on_strings = create_condition(Scalar::String(value.trim_matches(QUOTES).into()));
    let Some(number) = parse_number(value) else { return vec![on_strings] };
    let mut year_keys = BTreeSet::new();
    on_strings.read_bounds_as_years(&mut year_keys);
    [create_condition(number)].into_iter().chain((!year_keys.is_empty()).then_some(on_strings)).collect()
}

fn parse_number(value: &str) -> Option<Scalar> {
    let parse_float = || value.parse().ok().filter(|number: &f64| number.is_finite()).map(Scalar::Float);
    value.parse().ok().map(Scalar::Integer).or_else(parse_float)
}
