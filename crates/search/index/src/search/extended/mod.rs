//! Searches with an [`Extension`]: phrases, exclusions, prefixes, typing errors, field weights, sorting and facets.
//!
//! They are evaluated exhaustively, one source at a time, as bit masks over the tenant's rows. Totals and facets need
//! every match anyway, and the pruning of plain searches stays free of these cases.

mod expansion;
mod matching;
mod metadata;
mod occurrences;
mod query;
mod ranking;
mod selection;
mod tenants;

use raftsearch_textquery::{Role, TextQuery};

pub use query::{Extension, Neighbor, SortQuery, Summary, TenantQuery};

use super::scope::{Scope, Scopes};
use super::{Candidate, Candidates, Query, nearest};
use crate::bitmap::{count_bits, get_bit};
use crate::hashing::HashedKey;
use crate::source::Lookup;
use crate::{IndexError, Result, View};
use expansion::Expander;
use matching::ScopeMatches;
use metadata::MetadataReader;

/// Answers `query`, whose filter is already applied to `scopes`.
pub(super) fn execute_query(
    views: &[&View],
    mut scopes: Scopes<'_>,
    query: &Query,
    extension: &Extension,
) -> Result<Candidates> {
    let Some(&&View { space, analyzer, .. }) = views.first() else { return Ok(Candidates::default()) };
    if let Some(tenant_query) = &extension.tenants {
        let summary = Summary { tenants: tenants::list_tenants(views, tenant_query)?, ..Summary::default() };
        return Ok(Candidates { summary: Some(Box::new(summary)), ..Candidates::default() });
    }
    check_text(query, extension)?;
    let mut expander = Expander::new(extension.text.as_ref().map_or(&[], |text| &text.patterns), analyzer, &scopes);
    let mut all_matches = Vec::with_capacity(scopes.scopes.len());
    for index in 0..scopes.scopes.len() {
        let scope = &scopes.scopes[index];
        let mut matches = ScopeMatches::new(metadata::compute_filter_mask(&scopes, scope));
        if let Some(id) = &extension.excluded_id
            && let Lookup::Live(row) = scope.snapshot.find_key(HashedKey::new(scopes.tenant, id))?
        {
            matches.exclude_row(row.wrapping_sub(scope.rows.start));
        }
        if let Some(text) = &extension.text {
            matches.apply_text(&scopes, scope, text, &mut expander)?;
        }
        if !selects_rows(query, extension.text.as_ref()) {
            matches.mask.fill(0);
        }
        if query.vector.is_some() {
            scopes.replace_candidates(index, &matches.eligible_mask);
        }
        all_matches.push(matches);
    }

    let mut candidates = Candidates::default();
    if let (Some(keyword), Some(text)) = (&query.keyword, &extension.text) {
        candidates.statistics = ranking::compute_statistics(&scopes, &all_matches, text);
        let statistics = keyword.statistics.as_ref().unwrap_or(&candidates.statistics);
        candidates.keyword =
            ranking::rank_documents(&scopes, &mut all_matches, text, &mut expander, statistics, keyword.limit)?;
    }
    if let Some(vector_query) = &query.vector {
        candidates.vector = nearest::rank_documents(&scopes, space, vector_query)?;
    }
    candidates.summary = Some(Box::new(summarize_matches(&scopes, &all_matches, extension, &candidates.vector)?));
    Ok(candidates)
}

/// Returns whether any row can be a match. A query that only excludes selects all other rows, unless it has a vector
/// ranking to select them.
fn selects_rows(query: &Query, text: Option<&TextQuery>) -> bool {
    let has_words = text.is_some_and(|text| text.clauses.iter().any(|clause| clause.role != Role::Excluded));
    has_words || (query.vector.is_none() && text.is_none_or(|text| text.has_role(Role::Excluded)))
}

fn check_text(query: &Query, extension: &Extension) -> Result<()> {
    let pattern_count = extension.text.as_ref().map(|text| text.patterns.len());
    if extension.text.as_ref().is_some_and(|text| !text.is_consistent())
        || query.keyword.as_ref().is_some_and(|keyword| Some(keyword.terms.len()) != pattern_count)
    {
        return Err(IndexError::InvalidArgument("the patterns of `text` do not match its clauses or terms".into()));
    }
    Ok(())
}

fn summarize_matches(
    scopes: &Scopes<'_>,
    all_matches: &[ScopeMatches],
    extension: &Extension,
    vector_candidates: &[Candidate],
) -> Result<Summary> {
    let reader = MetadataReader::new(extension);
    let masks = || scopes.scopes.iter().zip(all_matches.iter().map(|matches| matches.mask.as_slice()));
    let mut summary = Summary {
        match_count: masks().map(|(_, mask)| u64::from(count_bits(mask))).sum(),
        facets: reader.count_facets(masks())?,
        ..Summary::default()
    };
    if let Some(sort) = &extension.sort {
        summary.sorted = reader.select_first_rows(masks(), sort)?;
    }
    for candidate in vector_candidates {
        let locate = |scope: &Scope<'_>| (scope.view, scope.source);
        let index = scopes.scopes.partition_point(|scope| locate(scope) < (candidate.view, candidate.row.source));
        let scope = &scopes.scopes[index];
        if !get_bit(&all_matches[index].mask, candidate.row.row - scope.rows.start) {
            summary.neighbors.insert(candidate.id.clone(), reader.describe_neighbor(scope, candidate.row.row)?);
        }
    }
    Ok(summary)
}
