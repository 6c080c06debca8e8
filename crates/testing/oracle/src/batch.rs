//! Evaluates many searches in two passes over the documents: one for the statistics and one for the rankings.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use foldhash::HashMap;
use raftsearch_analyzer::{Analyzer, Identifier, Scratch};
use raftsearch_model::{CollectionSettings, Document, FormatVersion, Hit, Metric, Result, SearchRequest, Text};

use crate::check::{Evaluation, ExpectedHit, Mismatch, ScoredDocument, is_in_cursor};
use crate::matches_filter;
use crate::scoring::{Statistics, are_close, compute_vector_score, hash_values, hash_vector_inputs};

/// A search and the hits that it returned.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    /// The search.
    pub request: &'a SearchRequest,
    /// The hits to check.
    pub hits: &'a [Hit],
}

/// A repeatable stream of document versions.
pub trait DocumentSource {
    /// Calls `visit(state, document, is_visible)` for each version, where `is_visible(i)` tells whether case `i` saw
    /// it. A case sees at most one version of a document. Returns the states, of which each thread may create its own.
    fn scan<S: Send>(
        &self,
        create_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, &Document, &dyn Fn(usize) -> bool) + Sync,
    ) -> Vec<S>;
}

impl DocumentSource for Vec<&Document> {
    fn scan<S: Send>(
        &self,
        create_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, &Document, &dyn Fn(usize) -> bool) + Sync,
    ) -> Vec<S> {
        let mut state = create_state();
        self.iter().for_each(|document| visit(&mut state, document, &|_| true));
        vec![state]
    }
}

/// The reference implementation of one collection's search.
#[derive(Clone, Copy, Debug)]
pub struct Oracle {
    analyzer: Analyzer,
    metric: Metric,
    version: FormatVersion,
}

impl Oracle {
    /// Creates the oracle of a collection. Fails if the analyzer is unknown.
    pub fn new(settings: &CollectionSettings) -> Result<Self> {
        Ok(Self {
            analyzer: Analyzer::new(&settings.analyzer, settings.analyzer_version)?,
            metric: settings.metric,
            version: FormatVersion::LATEST,
        })
    }

    /// Returns the oracle that ranks as a cluster at `version` does, instead of one at the latest.
    pub fn with_version(self, version: FormatVersion) -> Self {
        Self { version, ..self }
    }

    /// Returns the exact answer to `request` over the live `documents`, which may be of any tenants.
    pub fn rank<'a>(
        &self,
        request: &SearchRequest,
        documents: impl IntoIterator<Item = &'a Document>,
    ) -> Vec<ExpectedHit> {
        self.evaluate_batch(&[Case { request, hits: &[] }], &Vec::from_iter(documents))[0].list_expected_hits()
    }

    /// Checks `hits` against the live `documents` as [`Evaluation::check`] does, and returns their recall.
    pub fn check<'a>(
        &self,
        request: &SearchRequest,
        documents: impl IntoIterator<Item = &'a Document>,
        hits: &[Hit],
    ) -> Result<f64, Mismatch> {
        self.evaluate_batch(&[Case { request, hits }], &Vec::from_iter(documents))[0].check()
    }

    /// Evaluates all `cases` in two scans of `source`. Memory does not grow with the number of documents.
    pub fn evaluate_batch<'a>(&self, cases: &[Case<'a>], source: &impl DocumentSource) -> Vec<Evaluation<'a>> {
        let batch = Batch::new(*self, cases);
        batch.rank_documents(&batch.collect_statistics(source), source)
    }
}

struct Batch<'a, 'b> {
    oracle: Oracle,
    cases: &'b [Case<'a>],
    /// The number of each distinct query term of the batch.
    term_numbers: HashMap<String, usize>,
    /// For each case, the numbers of its terms.
    case_terms: Vec<Vec<usize>>,
    /// For each case, the identifiers among its terms, if it is hybrid.
    case_identifiers: Vec<Vec<Identifier<usize>>>,
}

/// The frequencies of the batch's query terms in one document.
#[derive(Default)]
struct TermCounter {
    scratch: Scratch,
    frequencies: Vec<u32>,
    length: u32,
}

impl TermCounter {
    fn count_terms(&mut self, batch: &Batch, document: &Document) {
        self.frequencies.clear();
        self.frequencies.resize(batch.term_numbers.len(), 0);
        self.length = 0;
        let mut count_text = |text: &str| {
            self.length += batch.oracle.analyzer.analyze(text, &mut self.scratch, |term, _, _| {
                if let Some(&number) = batch.term_numbers.get(term) {
                    self.frequencies[number] += 1;
                }
            });
        };
        document.content.chunks.iter().flat_map(|chunk| &chunk.text).for_each(|text| count_text(text));
        match &document.content.text {
            Some(Text::Plain(text)) => count_text(text),
            Some(Text::Fields(fields)) => fields.iter().for_each(|(_, text)| count_text(text)),
            None => {}
        }
    }

    fn select_frequencies(&self, term_numbers: &[usize]) -> impl Iterator<Item = u32> + Clone {
        term_numbers.iter().map(|&number| self.frequencies[number])
    }
}

impl<'a, 'b> Batch<'a, 'b> {
    fn new(oracle: Oracle, cases: &'b [Case<'a>]) -> Self {
        let mut term_numbers = HashMap::default();
        let mut number_term = |term| {
            let next_number = term_numbers.len();
            *term_numbers.entry(term).or_insert(next_number)
        };
        let case_terms = cases
            .iter()
            .map(|case| oracle.analyzer.analyze_query(case.request.text.as_deref().unwrap_or_default()))
            .map(|terms| terms.into_iter().map(&mut number_term).collect())
            .collect();
        let case_identifiers = cases
            .iter()
            .map(|case| case.request.text.as_deref().filter(|_| case.request.is_hybrid()).unwrap_or_default())
            .map(|text| oracle.analyzer.list_identifiers(text).into_iter())
            .map(|identifiers| identifiers.map(|it| it.with_term(number_term(it.term.clone()))).collect())
            .collect();
        Self { oracle, cases, term_numbers, case_terms, case_identifiers }
    }

    /// Returns the indexes of the cases that cover `document`.
    fn select_cases(&self, document: &Document, is_visible: &dyn Fn(usize) -> bool) -> impl Iterator<Item = usize> {
        (0..self.cases.len())
            .filter(move |&index| is_visible(index) && self.cases[index].request.tenant == document.key.tenant)
    }

    fn collect_statistics(&self, source: &impl DocumentSource) -> Vec<Statistics> {
        let mut totals: Vec<_> = self.case_terms.iter().map(|terms| Statistics::new(terms.len())).collect();
        let states = source.scan(
            || (TermCounter::default(), totals.clone()),
            |(counter, statistics), document, is_visible| {
                counter.count_terms(self, document);
                let is_counted = counter.length > 0 || self.oracle.version < FormatVersion::V4;
                for index in self.select_cases(document, is_visible) {
                    statistics[index].add_document(
                        counter.select_frequencies(&self.case_terms[index]),
                        counter.length,
                        is_counted,
                    );
                }
            },
        );
        for (_, statistics) in states {
            totals.iter_mut().zip(&statistics).for_each(|(total, part)| total.merge(part));
        }
        totals
    }

    fn rank_documents(&self, statistics: &[Statistics], source: &impl DocumentSource) -> Vec<Evaluation<'a>> {
        let mut totals: Vec<_> =
            self.cases.iter().map(|&case| Evaluation::new(case, self.oracle.version >= FormatVersion::V4)).collect();
        let states = source.scan(
            || (TermCounter::default(), totals.clone()),
            |(counter, evaluations), document, is_visible| {
                counter.count_terms(self, document);
                let metadata = LazyCell::new(|| document.content.metadata.to_tree());
                for index in self.select_cases(document, is_visible) {
                    let (request, id) = (self.cases[index].request, &document.key.id);
                    if request.filter.as_ref().is_none_or(|filter| matches_filter(filter, id, &metadata))
                        && (request.is_hybrid() || !is_in_cursor(request, id))
                    {
                        self.score_document(index, document, counter, &statistics[index], &mut evaluations[index]);
                    }
                }
            },
        );
        for (_, evaluations) in states {
            totals.iter_mut().zip(evaluations).for_each(|(total, part)| total.merge(part));
        }
        totals
    }

    fn score_document(
        &self,
        index: usize,
        document: &Document,
        counter: &TermCounter,
        statistics: &Statistics,
        evaluation: &mut Evaluation,
    ) {
        let (Case { request, hits }, id) = (self.cases[index], &document.key.id);
        let frequencies = counter.select_frequencies(&self.case_terms[index]);
        let keyword_score = statistics.compute_score(frequencies.clone(), counter.length);
        if let Some(score) = keyword_score {
            evaluation.keyword.offer(id, score, || hash_values(frequencies.chain([counter.length])));
        }
        for (number, &frequency) in self.case_terms[index].iter().zip(&statistics.document_frequencies) {
            if let Some(&Identifier { weight, requires_rarity, .. }) =
                self.case_identifiers[index].iter().find(|it| it.term == *number)
                && (!requires_rarity || frequency as usize <= request.rank_window)
                && counter.frequencies[*number] > 0
            {
                evaluation.identifier_frequencies.entry(id.to_string()).or_default().push((frequency as usize, weight));
            }
        }
        let vector_score = request.vector.as_ref().and_then(|query| {
            let (query, metric) = (&*query.to_f32(), self.oracle.metric);
            let iterate_vectors = || document.content.iterate_vectors().map(|vector| vector.to_f32());
            let compute_score = |vector: &[f32]| compute_vector_score(metric, query, vector);
            let score = iterate_vectors().map(|vector| compute_score(&vector)).max_by(f64::total_cmp)?;
            // Rounding decides which of several equally near vectors gives the score, so all of them are its inputs.
            evaluation.vector.offer(id, score, || {
                let nearest_vectors = iterate_vectors().filter(|vector| are_close(compute_score(vector), score));
                let hashes = nearest_vectors.map(|vector| hash_vector_inputs(metric, query, &vector));
                hash_values(BTreeSet::from_iter(hashes))
            });
            Some(score)
        });
        if hits.iter().any(|hit| hit.document.key.id == *id) {
            evaluation.hit_documents.push(ScoredDocument { document: document.clone(), keyword_score, vector_score });
        }
    }
}
