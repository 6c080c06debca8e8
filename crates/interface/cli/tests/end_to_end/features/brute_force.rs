//! Text matching, scoring and sorting, written from their documentation. It shares no code with the product.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde_json::{Value, json};

#[derive(Clone)]
pub struct Ticket {
    /// The words of each field. The field `text` stands for a text that is one string.
    pub fields: Vec<(&'static str, Vec<&'static str>)>,
    pub vector: Option<[i32; 2]>,
    pub metadata: Value,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Word {
    pub text: &'static str,
    pub field: Option<&'static str>,
    pub is_prefix: bool,
    pub max_edits: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Bare,
    /// A quoted phrase or a `field:word`.
    Mandatory,
    Excluded,
}

pub struct TextSearch {
    pub clauses: Vec<(Kind, Vec<Word>)>,
    pub requires_all: bool,
    pub weights: BTreeMap<&'static str, f64>,
}

impl Ticket {
    pub fn format_line(&self, tenant: &str, id: &str) -> Value {
        let texts: BTreeMap<_, _> = self.fields.iter().map(|(name, words)| (*name, words.join(" "))).collect();
        let text = texts.get("text").map_or(json!(texts), |text| json!(text));
        json!({"tenant": tenant, "id": id, "text": text, "vector": self.vector, "metadata": self.metadata})
    }

    fn count_words(&self) -> f64 {
        self.fields.iter().map(|(_, words)| words.len() as f64).sum()
    }

    /// Returns the distinct values of `key`.
    pub fn list_values(&self, key: &str) -> Vec<Value> {
        let mut values = match self.metadata.get(key) {
            Some(Value::Array(elements)) => elements.clone(),
            value => value.into_iter().cloned().collect(),
        };
        values.sort_by(compare_values);
        values.dedup();
        values
    }

    pub fn compare_by(&self, other: &Self, key: &str, is_descending: bool) -> Ordering {
        let (left, right) = (self.list_values(key), other.list_values(key));
        match (left.is_empty(), right.is_empty()) {
            (false, false) if is_descending => compare_values(&right[right.len() - 1], &left[left.len() - 1]),
            (false, false) => compare_values(&left[0], &right[0]),
            (is_left_missing, is_right_missing) => is_left_missing.cmp(&is_right_missing),
        }
    }
}

/// Orders numbers before strings.
pub fn compare_values(left: &Value, right: &Value) -> Ordering {
    (left.as_str(), left.as_f64()).partial_cmp(&(right.as_str(), right.as_f64())).unwrap()
}

impl Word {
    fn matches(&self, field: &str, token: &str) -> bool {
        let is_near = || token[..1] == self.text[..1] && strsim::osa_distance(token, self.text) <= self.max_edits;
        let is_near_start =
            |end| strsim::osa_distance(&token[..end], self.text) <= self.max_edits.min(self.text.len() / 3);
        self.field.is_none_or(|name| name == field)
            && (token == self.text
                || (self.is_prefix && token[..1] == self.text[..1] && (1..=token.len()).any(is_near_start))
                || (self.max_edits > 0 && is_near()))
    }
}

impl TextSearch {
    fn get_weight(&self, field: &str) -> f64 {
        self.weights.get(field).copied().unwrap_or(1.0)
    }

    fn contains_phrase(&self, ticket: &Ticket, words: &[Word]) -> bool {
        ticket.fields.iter().filter(|(name, _)| self.get_weight(name) > 0.0).any(|(name, tokens)| {
            tokens
                .windows(words.len())
                .any(|window| words.iter().zip(window).all(|(word, token)| word.matches(name, token)))
        })
    }

    fn test_clauses(&self, ticket: &Ticket, kind: Kind) -> Vec<bool> {
        self.clauses
            .iter()
            .filter(|clause| clause.0 == kind)
            .map(|(_, words)| self.contains_phrase(ticket, words))
            .collect()
    }

    /// Returns whether `ticket` may be in either ranking.
    pub fn allows(&self, ticket: &Ticket) -> bool {
        !self.test_clauses(ticket, Kind::Mandatory).contains(&false)
            && !self.test_clauses(ticket, Kind::Excluded).contains(&true)
    }

    pub fn matches(&self, ticket: &Ticket, is_hybrid: bool) -> bool {
        let bare = self.test_clauses(ticket, Kind::Bare);
        let has_mandatory = self.clauses.iter().any(|clause| clause.0 == Kind::Mandatory);
        self.allows(ticket)
            && match (bare.is_empty(), self.requires_all) {
                (true, _) => has_mandatory || !is_hybrid,
                (false, true) => !bare.contains(&false),
                (false, false) => has_mandatory || bare.contains(&true),
            }
    }

    /// Returns the BM25 score of each of `tickets`, which are all of a tenant's.
    pub fn compute_scores(&self, tickets: &[&Ticket]) -> Vec<f64> {
        let mut terms = Vec::new();
        for &word in self.clauses.iter().filter(|clause| clause.0 != Kind::Excluded).flat_map(|clause| &clause.1) {
            let typed_prefix = if word.is_prefix { Word { max_edits: 0, ..word } } else { word };
            for term in [Word { is_prefix: false, max_edits: 0, ..word }, typed_prefix, word] {
                if !terms.contains(&term) {
                    terms.push(term);
                }
            }
        }
        let count = tickets.iter().filter(|ticket| ticket.count_words() > 0.0).count() as f64;
        let average_length = tickets.iter().map(|ticket| ticket.count_words()).sum::<f64>() / count;
        let mut scores = vec![0.0; tickets.len()];
        for term in terms {
            let weigh_field = |(name, tokens): &(&str, Vec<&str>)| {
                tokens.iter().filter(|token| term.matches(name, token)).count() as f64 * self.get_weight(name)
            };
            let frequencies: Vec<f64> =
                tickets.iter().map(|ticket| ticket.fields.iter().map(weigh_field).sum()).collect();
            let document_frequency = frequencies.iter().filter(|&&frequency| frequency > 0.0).count() as f64;
            let idf = (1.0 + (count - document_frequency + 0.5) / (document_frequency + 0.5)).ln();
            for ((score, frequency), ticket) in scores.iter_mut().zip(frequencies).zip(tickets) {
                let is_fuzzy_prefix = term.is_prefix && term.max_edits > 0;
                let exact_term = Word { is_prefix: is_fuzzy_prefix, max_edits: 0, ..term };
                let is_exact_match = exact_term != term && self.contains_phrase(ticket, &[exact_term]);
                let frequency = if is_exact_match { f64::from(u32::MAX) } else { frequency };
                *score += idf * frequency / (frequency + 1.2 * (0.25 + 0.75 * ticket.count_words() / average_length));
            }
        }
        scores
    }
}
