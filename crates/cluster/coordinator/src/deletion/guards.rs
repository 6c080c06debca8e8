//! Finds the mistakes in a deletion's filter and text that only the stored documents reveal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_index::Selector;
use raftsearch_model::{Document, Error, Filter, Metadata, Predicate, Result, Scalar};
use raftsearch_textquery::{FieldProbe, Verdict};

use super::scan::{Parts, Selection};

impl Selection<'_> {
    /// Returns the ids of a few documents that must be deleted last for `field_probes` and the probes of the filter to
    /// stay satisfied, or the refusal of a probe that no document satisfies or that names a metadata key.
    pub async fn find_witnesses(self, field_probes: Vec<FieldProbe>) -> Result<Result<BTreeSet<String>>> {
        let mut ids = BTreeSet::new();
        for probe in field_probes {
            if self.find_id(probe.create_key_filter()).await?.is_some() {
                return Ok(Err(probe.create_key_error()));
            }
            let error = probe.create_error();
            let mut page = self.scan_texts(None, Selector::Field(probe))?.read_page().await?;
            let Some(document) = page.pop() else { return Ok(Err(error)) };
            ids.insert(document.key.id);
        }
        Ok(self.find_filter_witnesses().await?.map(|filter_ids| &filter_ids | &ids))
    }

    /// Returns the ids of a few documents that satisfy those probes of the filter which no spared document satisfies, or
    /// the refusal of a probe that no document satisfies.
    async fn find_filter_witnesses(self) -> Result<Result<BTreeSet<String>>> {
        let mut ids = BTreeSet::new();
        let Some(filter) = &self.request.filter else { return Ok(Ok(ids)) };
        let probes = filter.plan_negation_probes()?;
        let find_id = |filters| self.find_id(Filter::And(filters));
        let spared = Filter::Not(Box::new(self.resolver.resolve_filter(filter)?));
        let mut unsatisfied_filters = Vec::new();
        for probe in probes {
            if find_id(vec![probe.filter.clone(), spared.clone()]).await?.is_none() {
                let Some(id) = find_id(vec![probe.filter.clone()]).await? else { return Ok(Err(probe.error)) };
                ids.insert(id);
                unsatisfied_filters.push(probe.filter);
            }
        }
        if ids.len() > 1
            && let Some(id) = find_id(unsatisfied_filters).await?
        {
            ids = [id].into();
        }
        Ok(Ok(ids))
    }

    /// Returns the id of a document that matches `filter`.
    async fn find_id(self, filter: Filter) -> Result<Option<String>> {
        let mut scan = self.scan_filter(Some(filter), Parts::Key);
        scan.request.limit = 1;
        Ok(scan.read_page().await?.pop().map(|document| document.key.id))
    }

    /// Fails if a document matches only if a bound such as "2024" is a year, or only if it is a string.
    pub async fn check_year_bounds(self) -> Result<()> {
        let Some(filter) = &self.request.filter else { return Ok(()) };
        let as_strings = self.resolver.resolve_filter(filter)?;
        let (mut as_years, mut keys) = (as_strings.clone(), BTreeSet::new());
        as_years.read_bounds_as_years(&mut keys);
        let Some(first_key) = keys.first() else { return Ok(()) };
        let select_strings = |key: &String| Filter::Condition {
            key: key.clone(),
            predicate: Predicate::GreaterOrEqual(Scalar::String(String::new())),
        };
        let candidates = keys.iter().map(select_strings).collect();
        self.find_ambiguous_document(candidates, |_| true, &[as_strings, as_years]).await?.map_or(Ok(()), |document| {
            Err(Error::invalid_request(format!(
                "in `filter`, a bound of four digits, as on `{first_key:.64}`, may be a year or a string, and the document \
                 \"{:.64}\" matches only one reading; write a year as a month or a date, such as 2024-01, and compare \
                 other strings with `$prefix`, `$in` or a bound of another length",
                document.key.id
            )))
        })
    }

    /// Fails if it depends on the digits that release 0.1.0 has rounded off an integer whether a document matches.
    pub async fn check_wide_integers(self) -> Result<()> {
        let Some(filter) = &self.request.filter else { return Ok(()) };
        let exact = self.resolver.resolve_filter(filter)?;
        let round_filter = |is_inclusive| {
            let (mut rounded, mut floats) = (exact.clone(), BTreeMap::new());
            rounded.round_wide_integers(is_inclusive, &mut floats);
            (rounded, floats)
        };
        let (rounded, floats) = round_filter(None);
        let Some(first_key) = floats.keys().next().cloned() else { return Ok(()) };
        // The nearest float of a bound stands for integers on both sides of it.
        let filters = [round_filter(Some(true)).0, round_filter(Some(false)).0, rounded, exact];
        let select_floats = |(key, floats)| Filter::Condition { key, predicate: Predicate::In(floats) };
        let candidates = floats.into_iter().map(select_floats).collect();
        let document = self.find_ambiguous_document(candidates, Metadata::has_large_float, &filters).await?;
        document.map_or(Ok(()), |document| {
            Err(Error::invalid_request(format!(
                "`filter` has an integer beyond 64 bits, as on `{first_key:.64}`, and the document \"{:.64}\" has its \
                 nearest float, to which release 0.1.0 rounded such integers; write that document again, add its \
                 float to `$in` or `$nin`, or make that the bound",
                document.key.id
            )))
        })
    }

    /// Returns a document that matches one of `candidates`, `is_affected`, and some but not all of `filters`.
    async fn find_ambiguous_document(
        self,
        candidates: Vec<Filter>,
        is_affected: fn(&Metadata) -> bool,
        filters: &[Filter],
    ) -> Result<Option<Document>> {
        let parts = if filters.iter().any(Filter::has_text) { Parts::Whole } else { Parts::Metadata };
        let mut scan = self.scan_filter(Some(Filter::Or(candidates)), parts);
        let (analyzer, mut selectors) = (self.routes.analyzer, Vec::new());
        for filter in filters {
            selectors.push(self.compile_filter(filter.clone()).await?);
        }
        scan.verifier = Arc::new(move |document| {
            let matches = selectors.iter().filter(|it| it.classify_document(analyzer, document) == Verdict::Selected);
            let is_ambiguous =
                is_affected(&document.content.metadata) && (1..selectors.len()).contains(&matches.count());
            if is_ambiguous { Verdict::Selected } else { Verdict::Spared }
        });
        Ok(scan.read_page().await?.into_iter().next())
    }
}
