//! Checks the optional parts of a search.

use crate::limits::*;
use crate::{
    Cursor, Direction, Error, FieldWeights, FusionWeights, ID_KEY, Result, SearchRequest, SortField, SortSource,
};

pub(crate) fn check_field_weights(weights: &FieldWeights) -> Result<()> {
    check_limit("the field count of `field_weights`", weights.len(), MAX_TEXT_FIELDS)?;
    for (name, weight) in weights {
        check_limit("the byte length of a field name of `field_weights`", name.len(), MAX_FIELD_NAME_BYTES)?;
        if !(0.0..=MAX_FIELD_WEIGHT).contains(weight) {
            return Err(Error::invalid_request(format!(
                "`field_weights.{name}` is {weight}, but it must be between 0 and {MAX_FIELD_WEIGHT}"
            )));
        }
    }
    Ok(())
}

pub(crate) fn check_search_options(request: &SearchRequest) -> Result<()> {
    check_combinations(request)?;
    request.text_options.field_weights.iter().try_for_each(check_field_weights)?;
    let FusionWeights { keyword, vector } = request.fusion_weights;
    for (name, weight) in [("keyword", keyword), ("vector", vector)] {
        if !(0.0..=MAX_FUSION_WEIGHT).contains(&weight) {
            return Err(Error::invalid_request(format!(
                "`fusion.weights.{name}` is {weight}, but it must be between 0 and {MAX_FUSION_WEIGHT}"
            )));
        }
    }
    check_limit("the length of `sort`", request.sort.as_ref().map_or(0, Vec::len), MAX_SORT_FIELDS)?;
    check_limit("the length of `facets`", request.facets.len(), MAX_FACETS)?;
    for (index, facet) in request.facets.iter().enumerate() {
        if request.facets[..index].iter().any(|earlier| earlier.get_name() == facet.get_name()) {
            let message = format!("`facets` has the key \"{:.64}\" twice; give one of them a `name`", facet.get_name());
            return Err(Error::invalid_request(message));
        }
        facet.buckets.iter().try_for_each(crate::Buckets::check)?;
    }
    crate::check_boosts(&request.boosts)?;
    if let crate::IncludedChunks::Best(count) = request.include_chunks {
        check_limit("`include_chunks`", count, crate::limits::MAX_CHUNKS)?;
    }
    let included_count = request.include_fields.as_ref().map_or(0, Vec::len);
    check_limit("the length of `include_fields`", included_count, MAX_INCLUDED_FIELDS)?;
    for path in request.include_fields.iter().flatten() {
        if !matches!(path.split('.').next(), Some("text" | "metadata")) {
            return Err(Error::invalid_request(format!(
                "`include_fields` has \"{path:.64}\", but each must be `text`, `text.NAME`, `metadata` or `metadata.KEY`"
            )));
        }
    }
    if let Some(highlight) = &request.highlight {
        check_limit("the byte length of `highlight.pre_tag`", highlight.pre_tag.len(), MAX_HIGHLIGHT_TAG_BYTES)?;
        check_limit("the byte length of `highlight.post_tag`", highlight.post_tag.len(), MAX_HIGHLIGHT_TAG_BYTES)?;
    }
    Ok(())
}

/// Refuses an option that would have no effect, or that contradicts another.
fn check_combinations(request: &SearchRequest) -> Result<()> {
    let message = if request.vector.is_some() && request.similar_to.is_some() {
        "`vector` and `similar_to` are both given, but a search takes only one of them"
    } else if request.min_vector_score.is_some() && !request.has_vector_ranking() {
        "`min_vector_score` is given, but `vector` and `similar_to` are missing"
    } else if !request.is_sorted() && request.search_after.as_ref().is_some_and(|cursor| !cursor.is_ranked()) {
        "`search_after` is the `cursor` of a sorted search, but `sort` is missing"
    } else if !request.is_sorted() && request.search_after.is_some() && request.offset > 0 {
        "`search_after` and `offset` are both given, but a search by relevance takes only one of them"
    } else if request.is_hybrid() && request.sorts_by_score() {
        "`sort` has `_score`, which a hybrid search takes only as [{\"_score\": \"desc\"}] and without a hit's `cursor`"
    } else if !request.boosts.is_empty() && request.is_sorted() {
        "`boosts` change the order by relevance, so they need `text` or a vector, and no `sort`"
    } else if request.group_by.is_some() && request.is_sorted() {
        "`group_by` keeps the most relevant document of each group, so it needs `text` or a vector, and no `sort`"
    } else if request.group_by.as_ref().is_some_and(|key| !crate::is_metadata_key(key)) {
        "`group_by` must be a metadata key"
    } else if request.shared_tenant.as_ref() == Some(&request.tenant) {
        "`shared_tenant` equals `tenant`, but it must be another tenant"
    } else if request.facets.iter().any(|facet| facet.key == ID_KEY) {
        "`facets` has the key \"$id\", but only metadata keys are counted"
    } else if request.text.is_none() && !request.has_vector_ranking() && !request.has_unranked_purpose() {
        "`text` and `vector` are both missing, but a search needs one of them, or `similar_to`, `filter`, `sort`, \
         `facets` or `track_total_hits`"
    } else {
        return Ok(());
    };
    Err(Error::invalid_request(message))
}

impl SearchRequest {
    /// Returns whether a field of `sort` is `_score`.
    pub fn sorts_by_score(&self) -> bool {
        self.sort.iter().flatten().any(|field| field.get_source() == SortSource::Score)
    }

    /// Removes a blank `text`, as an empty search box sends it, unless the search has nothing else to select by.
    pub(crate) fn remove_blank_text(mut self) -> Self {
        if self.has_unranked_purpose() && !self.has_vector_ranking() {
            self.text.take_if(|text| text.trim().is_empty());
        }
        self
    }

    /// Removes a `sort` that names the order which a search with a vector has anyway.
    pub(crate) fn remove_default_sort(mut self) -> Self {
        let is_default = |fields: &mut Vec<SortField>| {
            let fields: Vec<_> = fields.iter().map(|field| (field.get_source(), field.direction)).collect();
            let default_fields = [(SortSource::Score, Direction::Descending), (SortSource::Id, Direction::Ascending)];
            !fields.is_empty() && default_fields.starts_with(&fields)
        };
        if self.has_vector_ranking() && self.search_after.as_ref().is_none_or(Cursor::is_ranked) {
            self.sort.take_if(is_default);
        }
        self
    }

    fn has_unranked_purpose(&self) -> bool {
        self.filter.is_some() || self.sort.is_some() || self.has_aggregations()
    }
}
