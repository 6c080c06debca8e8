//! Parses the value of `name:value`. Documents have no schema, so `name` may be a metadata key or a text field.

use std::collections::BTreeSet;

use raftsearch_model::{Filter, Period, Predicate, Result, Scalar, Syntax, TextCondition, Timestamp};

use super::Parser;
use super::lexing::{
    AND, CLOSING_PARENTHESES, NEGATION, NOT, RANGE, ends_conjunction, ends_value, find_value_problem, get_word,
    strip_operator,
};
use super::operands::{combine_filters, negate_filter};
use crate::syntax::{ends_with_wildcard, iterate_items, split_quotation, starts_operand, unescape_quotation};

type CreatePredicate = fn(Scalar) -> Predicate;

const COMPARISONS: [(&str, CreatePredicate); 4] = [
    (">=", Predicate::GreaterOrEqual),
    ("<=", Predicate::LessOrEqual),
    (">", Predicate::Greater),
    ("<", Predicate::Less),
];

impl Parser<'_> {
    /// Parses a value of `name`, with the sign of its comparison.
    pub(super) fn parse_value(&mut self, name: &str, is_scored: bool) -> Result<Filter> {
        let start = self.rest;
        let comparison = COMPARISONS.into_iter().find(|(sign, _)| start.starts_with(sign));
        self.rest = &start[comparison.map_or(0, |(sign, _)| sign.len())..];
        let value = self.take_operand()?;
        self.check_value(name, value, start)?;
        let filters = match comparison {
            Some((_, create_predicate)) => create_comparisons(name, create_predicate, value),
            None => self.create_equalities(name, value, is_scored)?,
        };
        // Any instant shows whether a time is well-formed.
        let mut resolved = filters[0].clone();
        if let Err(error) = resolved.resolve_times(0) {
            return Err(self.create_error(start, error.message.trim_start_matches("in `filter`, ")));
        }
        let is_string = resolved == filters[0] && parse_number(value).is_none() && Timestamp::parse(value).is_none();
        if comparison.is_some() && is_string && split_quotation(value, Syntax::Query).is_none() {
            let reason = format!(
                "`{value:.64}` is neither a number nor a time such as 2024-03-15 or now-1d; quote it to compare strings"
            );
            return Err(self.create_error(start, &reason));
        }
        Ok(combine_filters(filters, Filter::Or))
    }

    /// Fails if `value`, which was parsed last, may be syntax or only the first part of a value.
    fn check_value(&self, name: &str, value: &str, start: &str) -> Result<()> {
        if value.is_empty() || value.starts_with(['[', '{', '=', '<', '>']) || value.starts_with("!=") {
            let reason = format!("expected a value of `{name:.64}`, or `>`, `>=`, `<` or `<=` directly before one");
            return Err(self.create_error(start, &reason));
        }
        self.refuse_operand(start, value, find_value_problem)?;
        let next = self.rest.trim_start();
        if NOT.contains(&value) && !ends_conjunction(next) && strip_operator(next, &AND).is_none() {
            return Err(self.create_error(start, &format!("the value is {NEGATION}, or quote it if it is text")));
        }
        self.refuse_range(value)?;
        let is_date = Timestamp::parse(value).is_some_and(Timestamp::is_date);
        let continues_date = || Timestamp::parse(&format!("{value} {}", get_word(self.rest.trim_start())));
        if !ends_value(self.rest) || (is_date && continues_date().is_some_and(|time| !time.is_date())) {
            let reason =
                format!("the value of `{name:.64}` seems to continue; quote all of it, with `\\\"` for a `\"`");
            return Err(self.create_error(start, &reason));
        }
        Ok(())
    }

    /// Fails if `TO` or `..` follows `value`, which was parsed last, and that is a number or a time, or the range ends a
    /// group or has brackets.
    pub(super) fn refuse_range(&self, value: &str) -> Result<()> {
        let next = self.rest.trim_start();
        let Some(end) = strip_operator(next, &["TO", "ＴＯ", ".. "]).map(str::trim_start) else { return Ok(()) };
        let after_quotation = split_quotation(end, Syntax::Query).and_then(|(_, rest)| rest);
        let after_end = after_quotation.unwrap_or_else(|| &end[get_word(end).len()..]);
        let ends_group = after_end.len() < end.len() && after_end.trim_start().starts_with(CLOSING_PARENTHESES);
        let is_bound = value == "*" || value.starts_with(['[', '{']) || value.contains(|it: char| it.is_ascii_digit());
        if ends_group || is_bound {
            return Err(self.create_error(next, &format!("`{}` is {RANGE}, or quote it if it is text", get_word(next))));
        }
        Ok(())
    }

    /// Returns the alternatives of `name:value`.
    fn create_equalities(&self, name: &str, value: &str, is_scored: bool) -> Result<Vec<Filter>> {
        let test_key = |predicate| Filter::Condition { key: name.into(), predicate };
        let test_field_presence = || {
            let (text, options) = (format!("{name}:*"), self.create_options(false));
            Filter::Text(Box::new(TextCondition { text, options, is_scored: false, encoded_query: Vec::new() }))
        };
        if value == "*" {
            return Ok(vec![test_key(Predicate::Exists), test_field_presence()]);
        }
        let (string, is_prefix) = read_string(value);
        let on_string = if is_prefix { Predicate::Prefix(string) } else { Predicate::In(vec![Scalar::String(string)]) };
        let mut filters = vec![test_key(match on_string.clone() {
            Predicate::In(strings) => Predicate::In(list_typed_values(value).into_iter().chain(strings).collect()),
            prefix => prefix,
        })];
        if value == "null" {
            let is_null = test_key(Predicate::In(vec![Scalar::Null]));
            filters.push(Filter::And(vec![is_null, negate_filter(test_field_presence())]));
        }
        filters.extend(create_id_condition(name, on_string));
        if starts_operand(value) {
            let text = format!("{name}:{value}");
            let names_field = iterate_items(self.analyzer, &text, Syntax::Query).all(|it| it.field.is_some());
            filters.extend(self.create_text(text, is_scored)?.filter(|_| names_field));
        }
        Ok(filters)
    }
}

/// Returns the test of the document's id if `name` means it. As in `sort`, a metadata key of that name precedes the id.
fn create_id_condition(name: &str, predicate: Predicate) -> Option<Filter> {
    let has_key = Filter::Condition { key: name.into(), predicate: Predicate::Exists };
    matches!(name, "id" | "_id").then(|| Filter::And(vec![negate_filter(has_key), Filter::Id(predicate)]))
}

/// Returns `value` without its quotation marks and its wildcard, and whether it has a wildcard.
fn read_string(value: &str) -> (String, bool) {
    match split_quotation(value, Syntax::Query) {
        Some((quoted, rest)) => (unescape_quotation(quoted), rest == Some("*")),
        None if ends_with_wildcard(value) => (value[..value.len() - 1].into(), true),
        None => (value.into(), false),
    }
}

/// Returns what the unquoted `value` spells besides a string: a number, a Boolean, or the dates of a month or a year.
fn list_typed_values(value: &str) -> Vec<Scalar> {
    let mut values = Vec::from_iter(parse_number(value).or_else(|| value.parse().ok().map(Scalar::Boolean)));
    let months = match Period::parse(value) {
        Some(period) if period.is_usual_month() => vec![value.replace('/', "-")],
        Some(_) if Period::parse(&format!("{value}-01")).is_some_and(Period::is_usual_month) => {
            (1..=12).map(|month| format!("{value}-{month}")).collect()
        }
        _ => Vec::new(),
    };
    // A date equals each time of its day. Two bounds would also match a list with a time on each side of them.
    let dates = months.iter().flat_map(|month| (1..=31).map(move |day| format!("{month}-{day}")));
    values.extend(dates.filter(|date| Timestamp::parse(date).is_some()).map(Scalar::String));
    values
}

/// Returns the alternatives of comparing `key` with `value`. A number such as 2024 is also a year.
fn create_comparisons(key: &str, create_predicate: CreatePredicate, value: &str) -> Vec<Filter> {
    let create_condition = |bound| Filter::Condition { key: key.into(), predicate: create_predicate(bound) };
    let mut on_strings = create_condition(Scalar::String(read_string(value).0));
    let Some(number) = parse_number(value) else {
        let on_id = create_id_condition(key, create_predicate(Scalar::String(read_string(value).0)));
        return [on_strings]
            .into_iter()
            .chain(on_id.filter(|_| split_quotation(value, Syntax::Query).is_some()))
            .collect();
    };
    let mut year_keys = BTreeSet::new();
    on_strings.read_bounds_as_years(&mut year_keys);
    let on_id = create_id_condition(key, create_predicate(number.clone()));
    [create_condition(number)].into_iter().chain((!year_keys.is_empty()).then_some(on_strings)).chain(on_id).collect()
}

fn parse_number(value: &str) -> Option<Scalar> {
    let parse_float = || value.parse().ok().filter(|number: &f64| number.is_finite()).map(Scalar::Float);
    value.parse().ok().map(Scalar::Integer).or_else(parse_float)
}
