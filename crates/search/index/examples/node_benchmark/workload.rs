//! The documents and queries of the benchmark.

use std::path::Path;

use anyhow::Context;
use raftsearch_analyzer::Analyzer;
use raftsearch_index::{Extension, KeywordQuery, Query, VectorQuery};
use raftsearch_model::{Content, FieldWeights, Fuzziness, Operator, PLAIN_TEXT_FIELD, Syntax, Text, TextOptions};
use raftsearch_textquery::TextQuery;
use raftsearch_workload::Corpus;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::SearchKind;

/// A generated corpus whose text may be replaced by that of a data set.
pub struct Workload {
    pub corpus: Corpus,
    /// The documents and the queries of the data set.
    real_text: Option<(Vec<String>, Vec<String>)>,
    analyzer: Analyzer,
    /// Whether texts are divided into a subject, a body and a note.
    pub has_fields: bool,
}

impl Workload {
    pub fn new(corpus: Corpus, text_directory: Option<&Path>, analyzer: Analyzer) -> anyhow::Result<Self> {
        let read_data_set = |directory: &Path| {
            anyhow::Ok((read_texts(&directory.join("documents.jsonl"))?, read_texts(&directory.join("queries.jsonl"))?))
        };
        let real_text = text_directory.map(read_data_set).transpose()?;
        Ok(Self { corpus, real_text, analyzer, has_fields: false })
    }

    /// With a data set, replaces the text by the start of one of its documents and the end of another.
    pub fn adapt_content(&self, mut content: Content, seed: u64) -> Content {
        if let Some((documents, _)) = &self.real_text {
            let mut random = SmallRng::seed_from_u64(seed);
            let fraction = random.random::<f64>();
            let [start, end] = [0, 1].map(|_| {
                let text = &documents[random.random_range(0..documents.len())];
                let middle = text.floor_char_boundary((text.len() as f64 * fraction) as usize);
                text.split_at(text[..middle].rfind(' ').unwrap_or(0))
            });
            content.text = Some(Text::Plain(format!("{} {}", start.0, end.1)));
        }
        if let Some(Text::Plain(text)) = content.text.as_ref().filter(|_| self.has_fields) {
            content.text = Some(divide_text(text, seed.is_multiple_of(3)));
        }
        content
    }

    /// Returns the query of `kind` at `index`. Its text is that of `search_count` searches together.
    pub fn generate_query(&self, kind: SearchKind, index: u64, search_count: u64, limit: usize) -> Query {
        let generate_text = |index| match &self.real_text {
            Some((_, queries)) => queries.choose(&mut SmallRng::seed_from_u64(index)).cloned(),
            None => self.corpus.generate_search(index).request.text,
        };
        let texts: Vec<_> = (index * search_count..(index + 1) * search_count).filter_map(generate_text).collect();
        let request = self.corpus.generate_search(index * search_count).request;
        let extension = self.create_extension(kind, &texts.join(" "));
        let terms = match extension.as_ref().and_then(|extension| extension.text.as_ref()) {
            Some(text) => text.patterns.iter().map(|pattern| pattern.term.clone()).collect(),
            None => self.analyzer.analyze_query(&texts.join(" ")),
        };
        let vector = request.vector.filter(|_| matches!(kind, SearchKind::Hybrid | SearchKind::Vector));
        Query {
            options: None,
            language_term: None,
            extension: extension.map(Box::new),
            version: raftsearch_model::FormatVersion::LATEST,
            tenant: request.tenant,
            keyword: (kind != SearchKind::Vector).then_some(KeywordQuery { terms, limit, statistics: None }),
            vector: vector.map(|vector| VectorQuery {
                vector: vector.to_f32().into(),
                limit,
                window: request.rank_window,
                exact: false,
                hidden_fields: Vec::new(),
            }),
            filter: request.filter,
        }
    }

    fn create_extension(&self, kind: SearchKind, text: &str) -> Option<Extension> {
        let (mut extension, mut options, mut text) = (Extension::default(), TextOptions::default(), text.to_owned());
        match kind {
            SearchKind::Hybrid | SearchKind::Keyword | SearchKind::Vector => return None,
            SearchKind::Total => {}
            SearchKind::Facet => extension.facet_keys.push("status".into()),
            SearchKind::And => options.operator = Operator::And,
            SearchKind::Phrase => (options.syntax, text) = (Syntax::Simple, format!("\"{text}\"")),
            SearchKind::Prefix => options.prefix = true,
            SearchKind::Fuzzy => options.fuzziness = Fuzziness::Auto,
            SearchKind::Hidden => {}
            SearchKind::Subject => (options.syntax, text) = (Syntax::Simple, format!("subject:{text}")),
            SearchKind::Weighted => {
                options.field_weights = Some([("subject".into(), 3.0), (PLAIN_TEXT_FIELD.into(), 1.0)].into());
            }
        }
        extension.text = TextQuery::parse(self.analyzer, &text, &options, &FieldWeights::default()).ok();
        let hiding_text = extension.text.iter_mut().filter(|_| kind == SearchKind::Hidden);
        hiding_text.for_each(|text| text.hide_fields(["note"].into_iter()));
        Some(extension)
    }
}

/// The subject is the first tenth of the words of `text`, and the note is the last third.
fn divide_text(text: &str, has_note: bool) -> Text {
    let words: Vec<_> = text.split(' ').collect();
    let (subject, rest) = words.split_at(words.len().div_ceil(10));
    let (body, note) = rest.split_at(if has_note { rest.len() * 2 / 3 } else { rest.len() });
    let fields = [("subject", subject), ("body", body), ("note", note)].into_iter().filter(|field| !field.1.is_empty());
    Text::Fields(fields.map(|(name, words)| (name.into(), words.join(" "))).collect())
}

fn read_texts(path: &Path) -> anyhow::Result<Vec<String>> {
    let lines = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse_line = |line| {
        let object: serde_json::Value = serde_json::from_str(line)?;
        Ok(object["text"].as_str().context("a line has no string `text`")?.to_owned())
    };
    lines.lines().map(parse_line).collect()
}
