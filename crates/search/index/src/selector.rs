//! Decides from a stored document whether the text and the filter of a deletion select it.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use raftsearch_analyzer::Analyzer;
use raftsearch_columns::DocumentFilter;
use raftsearch_model::{Document, Filter, FormatVersion, Result, TextCondition};
use raftsearch_textquery::{FieldProbe, StoredDocument, TextSelection, Verdict};
use serde::{Deserialize, Serialize};

/// The version whose rules compile a selector's filters. A scan's call names none, so both releases of a mixed cluster must
/// use the same one. A later version that changes a filter's rule has to add its number to that call.
pub(crate) const FILTER_VERSION: FormatVersion = FormatVersion::V5;

/// A filter in the three-valued logic of [`Verdict`]. Its negations are in the leaves, because a text spares more
/// documents than it would select.
#[derive(Clone, Serialize, Deserialize)]
pub enum Selector {
    /// A filter without text conditions and with resolved times, and its compiled form.
    Filter(Filter, #[serde(skip)] OnceLock<Box<DocumentFilter>>),
    /// A text or its negation.
    Text(Box<TextSelection>),
    /// The minimum of the verdicts.
    And(Vec<Selector>),
    /// The maximum of the verdicts.
    Or(Vec<Selector>),
    /// The documents that show a field name to be in use.
    Field(FieldProbe),
}

impl Selector {
    /// Converts `filter`, or with `is_negated` its negation. `parse` does the same for a text condition.
    pub fn from_filter(
        filter: &Filter,
        is_negated: bool,
        parse: &impl Fn(&TextCondition, bool) -> Result<TextSelection>,
    ) -> Result<Self> {
        Ok(match filter {
            Filter::Text(condition) => Self::Text(Box::new(parse(condition, is_negated)?)),
            Filter::Not(operand) => Self::from_filter(operand, !is_negated, parse)?,
            Filter::And(operands) | Filter::Or(operands) if filter.has_text() => {
                let operands = operands.iter().map(|operand| Self::from_filter(operand, is_negated, parse));
                let mut operands = operands.collect::<Result<Vec<_>>>()?;
                operands.sort_by_key(|operand| !matches!(operand, Self::Filter(..)));
                if matches!(filter, Filter::And(_)) == is_negated { Self::Or(operands) } else { Self::And(operands) }
            }
            _ if is_negated => Self::Filter(Filter::Not(Box::new(filter.clone())), OnceLock::new()),
            _ => Self::Filter(filter.clone(), OnceLock::new()),
        })
    }

    /// Adds the probes of all texts, as [`TextSelection::collect_field_probes`] does.
    pub fn collect_field_probes(&self, probes: &mut BTreeMap<String, FieldProbe>) {
        match self {
            Self::Text(text) => text.collect_field_probes(probes),
            Self::And(operands) | Self::Or(operands) => operands.iter().for_each(|it| it.collect_field_probes(probes)),
            Self::Filter(..) | Self::Field(_) => {}
        }
    }

    /// Returns the sum of [`TextSelection::count_terms`] over all texts.
    pub fn count_terms(&self) -> usize {
        match self {
            Self::Text(text) => text.count_terms(),
            Self::And(operands) | Self::Or(operands) => operands.iter().map(Self::count_terms).sum(),
            Self::Filter(..) | Self::Field(_) => 0,
        }
    }

    /// Returns the verdict on `document` in a collection with `analyzer`. A text needs all of it but its vectors.
    pub fn classify_document(&self, analyzer: Analyzer, document: &Document) -> Verdict {
        self.classify_texts(analyzer, document, &StoredDocument::new(&document.key.id, &document.content))
    }

    fn classify_texts(&self, analyzer: Analyzer, document: &Document, texts: &StoredDocument<'_>) -> Verdict {
        let combine_verdicts = |operands: &[Self], mut result, decisive| {
            for operand in operands {
                match operand.classify_texts(analyzer, document, texts) {
                    verdict if verdict == decisive => return verdict,
                    Verdict::Undecided => result = Verdict::Undecided,
                    _ => {}
                }
            }
            result
        };
        match self {
            Self::Filter(filter, compiled) => {
                let filter = compiled.get_or_init(|| Box::new(DocumentFilter::new(filter, FILTER_VERSION)));
                if filter.matches(&document.key.id, &document.content.metadata) {
                    Verdict::Selected
                } else {
                    Verdict::Spared
                }
            }
            Self::Text(text) => text.classify_document(analyzer, texts),
            Self::Field(probe) if probe.matches_document(texts) => Verdict::Selected,
            Self::Field(_) => Verdict::Spared,
            Self::And(operands) => combine_verdicts(operands, Verdict::Selected, Verdict::Spared),
            Self::Or(operands) => combine_verdicts(operands, Verdict::Spared, Verdict::Selected),
        }
    }
}
