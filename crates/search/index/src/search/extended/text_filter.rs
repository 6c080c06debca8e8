//! Evaluates a filter's condition on the text with the posting lists.

use raftsearch_runtime::should_stop;
use raftsearch_textquery::{TermPattern, TextQuery};

use super::absent_fields::is_field_absent;
use super::matching::ClauseMatcher;
use super::patterns::PatternReader;
use crate::bitmap::{create_mask, iterate_bits};
use crate::hashing::hash_term;
use crate::search::lists::TermLists;
use crate::search::scope::Scopes;
use crate::{IndexError, Result};

/// Clears the rows that do not match `encoded_query` in `masks`, which has some live rows of each scope. Only those rows'
/// positions and fields are read, because no statistics are needed.
pub(in crate::search) fn retain_text_matches(
    scopes: &Scopes<'_>,
    encoded_query: &[u8],
    masks: &mut [Vec<u64>],
) -> Result<()> {
    let create_error = || IndexError::InvalidArgument("a text condition of `filter` is not analyzed".into());
    let text = TextQuery::decode(encoded_query).ok_or_else(create_error)?;
    if let Some(pattern) = text.get_presence_pattern() {
        return retain_rows_with_field(scopes, &text, pattern, masks);
    }
    let has_rows = |mask: &[u64]| mask.iter().any(|&word| word != 0);
    let may_match = !text.clauses.is_empty() && masks.iter().any(|mask| has_rows(mask));
    let Some(analyzer) = scopes.analyzer.filter(|_| may_match) else {
        masks.iter_mut().for_each(|mask| mask.fill(0));
        return Ok(());
    };
    let term_hashes = Vec::from_iter(text.patterns.iter().map(|pattern| hash_term(&pattern.term)));
    let lists = &TermLists::find(scopes, &term_hashes)?;
    let patterns = &mut PatternReader::new(scopes, &text, analyzer);
    for ((scope, range), mask) in scopes.scopes.iter().zip(lists.group_by_scope(scopes)).zip(masks) {
        if should_stop(200 + mask.len() * 4 + (range.len() + term_hashes.len()) * 20) || !has_rows(mask) {
            continue;
        }
        let mut scope_lists = Vec::from_iter(&lists.lists[range]);
        scope_lists.sort_by_key(|list| list.term);
        let mut matcher = ClauseMatcher { scope, live_mask: Some(mask), patterns, lists, scope_lists: &scope_lists };
        *mask = matcher.find_matches(&mut mask.clone())?;
        patterns.derived[scope.index as usize].clear();
    }
    Ok(())
}

/// Clears the rows of `masks` that lack the field of `pattern`. A field that `text` does not search counts as absent.
fn retain_rows_with_field(
    scopes: &Scopes<'_>,
    text: &TextQuery,
    pattern: &TermPattern,
    masks: &mut [Vec<u64>],
) -> Result<()> {
    for (scope, mask) in scopes.scopes.iter().zip(masks).filter(|(_, mask)| mask.iter().any(|&word| word != 0)) {
        let mut rows = Vec::new();
        if !is_field_absent(scope, pattern, |all_rows| all_rows.fill(u64::MAX))? {
            for row in iterate_bits(mask).take_while(|_| !should_stop(1000)) {
                let layout = scope.snapshot.read_layout(scope.rows.start + row)?;
                rows.extend(layout.has_text_field(|name| text.get_occurrence_weight(pattern, name) > 0).then_some(row));
            }
        }
        *mask = create_mask(scope.rows.len(), rows.into_iter());
    }
    Ok(())
}
