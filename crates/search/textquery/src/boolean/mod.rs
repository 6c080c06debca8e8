//! Parses the `query` syntax into a filter.
//!
//! ```text
//! disjunction = conjunction { "OR" conjunction }
//! conjunction = clause { [ "AND" ] clause }
//! clause      = ( "NOT" | "-" | "!" ) clause | [ name ":" ] "(" disjunction ")" | name ":" value | item { item }
//! ```
//!
//! An item is a word or a phrase of the `simple` syntax. Adjacent items stay one text, so that their synonyms are those
//! of that syntax.
//!
//! Invariant: the filter of a negation is `Not` of the filter that its operand has as a query of its own, apart from
//! synonyms, fuzziness and `prefix`.

mod lexing;
mod operands;
mod values;

use raftsearch_analyzer::Analyzer;
use raftsearch_model::limits::{MAX_FILTER_CONDITIONS, MAX_QUERY_DEPTH, MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{Error, FieldWeights, Filter, Fuzziness, Operator, Result, Syntax, TextCondition, TextOptions};

use self::lexing::{
    AND, CLOSING_PARENTHESES, NEGATION, NOT, OPENING_PARENTHESES, OR, ends_conjunction, find_spaced_value_problem,
    find_word_problem, get_word, split_field, split_spaced_field, starts_negation, starts_with_lookalike_sign,
    strip_negation_sign, strip_operator,
};
use self::operands::{Operand, combine_filters};
use crate::TextQuery;
use crate::parse::needs_stop_words;
use crate::syntax::{MAX_NUMBER_BYTES, QUOTES, find_number_end, iterate_items, split_quotation};

/// Returns the filter that the non-blank `text` stands for. Its times are not resolved.
pub fn parse_boolean_query(analyzer: Analyzer, text: &str, options: &TextOptions) -> Result<Filter> {
    let mut parser = Parser { analyzer, options, text, rest: text, clause_count: 0 };
    let filter = parser.parse_disjunction(Nesting::default())?.filter;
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
    fn parse_disjunction(&mut self, nesting: Nesting<'a>) -> Result<Operand> {
        let mut operands = vec![self.parse_conjunction(nesting)?];
        while self.take_operator(&OR) {
            operands.push(self.parse_conjunction(nesting)?);
        }
        Ok(Operand::combine(operands, Filter::Or))
    }

    fn parse_conjunction(&mut self, nesting: Nesting<'a>) -> Result<Operand> {
        let mut operands = vec![self.parse_clause(nesting, MAX_QUERY_TERMS + 1)?];
        while self.take_operator(&AND) || !ends_conjunction(self.rest) {
            operands.push(self.parse_clause(nesting, MAX_QUERY_TERMS + 1)?);
        }
        Ok(Operand::from_conjunction(operands))
    }

    /// Parses a clause that has at most `max_item_count` adjacent items.
    fn parse_clause(&mut self, nesting: Nesting<'a>, max_item_count: usize) -> Result<Operand> {
        self.expect_clause()?;
        let start = self.rest;
        if let Some(rest) = strip_operator(start, &NOT).or(strip_negation_sign(start, nesting.field.is_some())) {
            self.rest = rest;
            let nesting = Nesting { is_negated: !nesting.is_negated, ..self.nest(nesting, start)? };
            self.parse_clause(nesting, 1).map(Operand::negate)
        } else if let Some(name) = nesting.field {
            self.parse_values(name, nesting)
        } else if self.starts_group(start) {
            self.parse_group(nesting)
        } else if let Some((name, rest)) = split_field(start) {
            self.rest = rest;
            self.parse_values(name, nesting)
        } else if let Some((name, rest)) = self.find_spaced_field(start) {
            self.parse_spaced_field(name, rest, nesting)
        } else {
            self.parse_items(nesting, max_item_count)
        }
    }

    fn parse_group(&mut self, nesting: Nesting<'a>) -> Result<Operand> {
        let start = self.rest;
        self.rest = start.strip_prefix(OPENING_PARENTHESES).unwrap_or(start);
        let operand = self.parse_disjunction(self.nest(nesting, start)?)?;
        let rest = self.rest.strip_prefix(CLOSING_PARENTHESES);
        self.rest = rest.ok_or_else(|| self.create_error(start, "`(` has no matching `)`"))?;
        Ok(operand)
    }

    /// Parses a value of `name`, or a group of them.
    fn parse_values(&mut self, name: &'a str, nesting: Nesting<'a>) -> Result<Operand> {
        if self.rest.starts_with(OPENING_PARENTHESES) {
            return self.parse_group(Nesting { field: Some(name), ..nesting });
        }
        self.count_clause()?;
        self.parse_value(name, !nesting.is_negated).map(Operand::from_value)
    }

    /// Parses `name: value`, whose `value` starts `rest`. It is a test like `status: open`, or words like `Re: refund`.
    fn parse_spaced_field(&mut self, name: &str, rest: &'a str, nesting: Nesting<'a>) -> Result<Operand> {
        let start = self.rest;
        if self.starts_group(rest) {
            let reason = format!("`{name:.64}:` has a space before `(`; remove the space, or the colon of a word");
            return Err(self.create_error(start, &reason));
        }
        self.rest = rest;
        if starts_negation(rest, true) {
            let reason = format!("`{name:.64}:` is followed by {NEGATION}, or quote it if it is text");
            return Err(self.create_error(start, &reason));
        } else if starts_negation(rest, false) {
            // The sign of `balance: -5` excludes nothing.
            self.count_clause()?;
            let value = self.parse_value(name, false)?;
            let words = self.create_text(format!("\"{}\"", self.get_parsed_text(start)), !nesting.is_negated)?;
            return Ok(Operand::from_words(combine_filters(words.into_iter().chain([value]).collect(), Filter::Or)));
        }
        self.refuse_operand(rest, get_word(rest), find_spaced_value_problem)?;
        let (value, value_end) = (self.parse_value(name, false).ok(), self.rest.len());
        self.refuse_range(self.get_parsed_text(rest))?;
        self.rest = start;
        let words = self.parse_items(nesting, 2)?.filter;
        let value = value.filter(|_| value_end == self.rest.len());
        Ok(Operand::from_words(combine_filters([words].into_iter().chain(value).collect(), Filter::Or)))
    }

    fn parse_items(&mut self, nesting: Nesting<'a>, max_item_count: usize) -> Result<Operand> {
        self.count_clause()?;
        let (start, is_scored) = (self.rest, !nesting.is_negated);
        for item_count in 1..=max_item_count {
            check_limit("the term count of `text`", item_count, MAX_QUERY_TERMS)?;
            self.rest = self.rest.trim_start();
            self.take_item()?;
            let next = self.rest.trim_start();
            if !self.starts_item(next) || self.find_spaced_field(next).is_some() {
                break;
            }
        }
        let text = self.get_parsed_text(start);
        let Some(filter) = self.create_text(text.into(), is_scored)? else {
            return Err(self.create_error(start, &format!("\"{text:.64}\" has no searchable word")));
        };
        let (analyzer, options) = (self.analyzer, self.create_options(is_scored));
        let items = iterate_items(analyzer, text, Syntax::Query);
        if !needs_stop_words(analyzer, items.clone(), &options)? {
            return Ok(Operand::from_words(filter));
        }
        let prefixes = items.filter(|item| item.has_wildcard || (options.prefix && item.is_unfinished));
        let prefixes = self.create_text(Vec::from_iter(prefixes.map(|item| item.source)).join(" "), is_scored)?;
        Ok(Operand::from_stop_words(text, filter, prefixes))
    }

    /// Returns the options of the text that was parsed last.
    fn create_options(&self, is_scored: bool) -> TextOptions {
        TextOptions {
            syntax: Syntax::Query,
            operator: Operator::And,
            prefix: self.options.prefix && is_scored && self.rest.is_empty(),
            fuzziness: if is_scored { self.options.fuzziness } else { Fuzziness::default() },
            field_weights: None,
        }
    }

    /// Returns the condition on the `text` that was parsed last, unless it has no searchable word.
    fn create_text(&self, text: String, is_scored: bool) -> Result<Option<Filter>> {
        let options = self.create_options(is_scored);
        let has_word = !TextQuery::parse(self.analyzer, &text, &options, &FieldWeights::new())?.clauses.is_empty();
        let condition = TextCondition { text, options, is_scored, encoded_query: Vec::new() };
        Ok(has_word.then(|| Filter::Text(Box::new(condition))))
    }

    /// Skips whitespace, and then one of `spellings`. Returns whether it was there.
    fn take_operator(&mut self, spellings: &[&str]) -> bool {
        self.rest = self.rest.trim_start();
        strip_operator(self.rest, spellings).map(|rest| self.rest = rest).is_some()
    }

    /// Takes a word, a phrase or a phone number.
    fn take_item(&mut self) -> Result<()> {
        if let Some(length) = self.find_number_length(self.rest) {
            self.rest = &self.rest[length..];
            return Ok(());
        }
        let start = self.rest;
        if starts_with_lookalike_sign(start) {
            return Err(self.create_error(start, &format!("the clause has {NEGATION}, or quote it if it is text")));
        }
        let operand = self.take_operand()?;
        self.refuse_operand(start, operand, find_word_problem)
    }

    /// Takes a word, or a quotation with its `*`. With `prefix`, the user may still be typing the quotation.
    fn take_operand(&mut self) -> Result<&'a str> {
        let start = self.rest;
        self.rest = match split_quotation(start, Syntax::Query) {
            Some((_, Some(rest))) => rest.strip_prefix('*').unwrap_or(rest),
            Some((_, None)) if self.options.prefix => "",
            Some((_, None)) => return Err(self.create_error(start, "the quotation is not closed")),
            None => &start[get_word(start).len()..],
        };
        Ok(self.get_parsed_text(start))
    }

    /// Fails if the `operand` at `start` is not quoted, and `find_problem` describes what it may mean.
    fn refuse_operand(&self, start: &str, operand: &str, find_problem: fn(&str) -> Option<&str>) -> Result<()> {
        let problem = if operand.starts_with(QUOTES) { None } else { find_problem(operand) };
        problem.map_or(Ok(()), |problem| {
            Err(self.create_error(start, &format!("`{operand:.64}` has {problem}, or quote it if it is text")))
        })
    }

    /// Returns the length of a number such as `(202) 555-0143` at the start of `input`. Its parentheses are no group.
    fn find_number_length(&self, input: &str) -> Option<usize> {
        let (mut end, mut opening) = (input.len(), None);
        for (offset, byte) in input.bytes().enumerate().take(MAX_NUMBER_BYTES) {
            match (byte, opening) {
                (b'(', None) => opening = Some(offset),
                (b')', Some(_)) => opening = None,
                (b'0'..=b'9' | b'+', _) => {}
                (b')' | b'|' | b'&', None) | (_, Some(_)) => {
                    end = offset;
                    break;
                }
                _ => {}
            }
        }
        find_number_end(self.analyzer, &input[..opening.unwrap_or(end)])
    }

    /// Returns the name and the input from the value on, if `input` starts with `name: value` or `name: (`.
    fn find_spaced_field<'b>(&self, input: &'b str) -> Option<(&'b str, &'b str)> {
        let starts_value =
            |rest| starts_negation(rest, false) || self.starts_item(rest) && split_spaced_field(rest).is_none();
        split_spaced_field(input).filter(|&(_, rest)| self.starts_group(rest) || starts_value(rest))
    }

    fn starts_group(&self, input: &str) -> bool {
        input.starts_with(OPENING_PARENTHESES) && self.find_number_length(input).is_none()
    }

    fn starts_item(&self, input: &str) -> bool {
        let starts_operator = strip_operator(input, &AND).is_some() || starts_negation(input, false);
        !ends_conjunction(input) && !starts_operator && !self.starts_group(input) && split_field(input).is_none()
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
