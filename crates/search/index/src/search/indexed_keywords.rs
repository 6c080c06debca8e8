//! The keyword ranking of the scopes that a tenant's index has.

use compact_str::CompactString;
use raftsearch_blockfile::{Corruption, load_in_batches};
use raftsearch_runtime::should_stop;
use smallvec::SmallVec;

use super::candidate_rows::CandidateRows;
use super::indexed_rows::{IndexedRows, map_parts};
use super::scope::Scopes;
use super::ties::Ranking;
use super::{Bm25, Candidate, INSTRUCTION_SET, KeywordCandidate, Query};
use crate::tenant_index::TenantIndex;
use crate::tenant_index::keyword::{KeywordReader, MAX_TERMS, QueryLists, RankedRow, RowSelection};

/// The least number of hits that are sorted together.
const MIN_BATCH_HITS: usize = 256;

/// Returns the reader of `tenant_index`, if it can rank the keywords of `query`.
#[inline(always)]
pub(super) fn open_reader<'a>(
    tenant_index: Option<&'a TenantIndex>,
    query: &Query,
) -> Result<Option<KeywordReader<'a>>, Corruption> {
    let is_supported = query.keyword.as_ref().is_some_and(|keyword| keyword.terms.len() <= MAX_TERMS)
        && query.extension.is_none()
        && query.options.as_ref().is_none_or(|options| options.boosts.is_empty())
        // The index counts the live rows of a term by deletions alone.
        && query.language_term.is_none()
        && query.get_statistics_filter().is_none();
    tenant_index
        .filter(|_| is_supported)
        .and_then(|index| index.keyword.as_ref())
        .map(|it| it.open_reader())
        .transpose()
}

/// A query's terms in the scopes that are parts of the tenant's index.
pub(super) struct IndexedKeywords<'a> {
    lists: QueryLists<'a>,
    /// The live rows that match the filter.
    rows: IndexedRows<'a>,
    has_filter: bool,
    /// For each term, the live rows that have it.
    pub document_frequencies: Vec<u64>,
}

impl<'a> IndexedKeywords<'a> {
    /// Returns `None` if searching the scopes directly is faster.
    #[inline(always)]
    pub fn find(
        scopes: &'a Scopes<'a>,
        query: &Query,
        reader: KeywordReader<'a>,
        references: &[Option<u32>],
    ) -> Option<Self> {
        let rows = IndexedRows::find(CandidateRows { scopes, exact_masks: None })?;
        let snapshots = map_parts(rows.tenant_index, &scopes.scopes, |scope| scope.snapshot);
        let lists = reader.read_lists(references);
        let document_frequencies = lists.count_documents(*INSTRUCTION_SET, &rows.tenant_index.parts, &snapshots)?;
        Some(Self { lists, rows, has_filter: query.filter.is_some(), document_frequencies })
    }

    /// Returns the best `limit` of those `rows` that the index has, by descending score and ascending id.
    pub fn rank_documents(
        &self,
        rows: CandidateRows<'_>,
        bm25: &Bm25,
        limit: usize,
    ) -> Result<Ranking<KeywordCandidate>, Corruption> {
        match rows.exact_masks.and_then(|_| IndexedRows::find(rows)) {
            Some(exact_rows) => self.rank_rows(rows, &exact_rows, bm25, limit),
            None => self.rank_rows(rows, &self.rows, bm25, limit),
        }
    }

    fn rank_rows(
        &self,
        rows: CandidateRows<'_>,
        indexed_rows: &IndexedRows<'_>,
        bm25: &Bm25,
        limit: usize,
    ) -> Result<Ranking<KeywordCandidate>, Corruption> {
        let test_offsets = |offsets: &[u32]| rows.test_rows(offsets.iter().map(|&it| indexed_rows.find_origin(it)));
        let selection = RowSelection {
            mask: indexed_rows.mask.as_deref(),
            ranked_mask: rows.scopes.get_stored_candidates().map_or(&[], |stored| &stored.ranked_words),
            is_restricted: rows.is_restricted() || self.has_filter,
            test_offsets: rows.scopes.has_filter().then_some(&test_offsets),
        };
        let best_rows = self.lists.rank_rows(*INSTRUCTION_SET, bm25, selection, limit);
        let read_id = |row: &RankedRow| match row.id.get_inline().map(CompactString::from_utf8) {
            Some(Ok(id)) => Ok(id),
            _ => {
                let (scope, row) = indexed_rows.find_origin(row.offset);
                Ok::<_, Corruption>(scope.snapshot.read_id_and_length(row)?.0.into())
            }
        };
        load_in_batches(|| best_rows.iterate_rows().for_each(|(_, row, _)| _ = read_id(row)));
        let (mut scored_rows, batch_length) = (best_rows.iterate_rows(), limit.max(MIN_BATCH_HITS));
        let mut ranking = Ranking::new(Vec::with_capacity(scored_rows.len().min(batch_length)));
        while scored_rows.len() > 0 && !should_stop(scored_rows.len().min(batch_length) * 50) {
            for (score, ranked_row, frequencies) in scored_rows.by_ref().take(batch_length) {
                let (id, (scope, row)) = (read_id(ranked_row)?, indexed_rows.find_origin(ranked_row.offset));
                let candidate = Candidate { view: scope.view, row: scope.get_address(row), id, score, details: None };
                let term_frequencies = SmallVec::from_slice(frequencies);
                ranking.hits.push(KeywordCandidate { candidate, length: ranked_row.length, term_frequencies });
            }
            ranking.sort_ties();
            ranking.truncate(limit);
        }
        Ok(ranking)
    }
}
