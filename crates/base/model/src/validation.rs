//! Checks that a request fits the limits and its collection. A request that fails them never reaches a log.

use std::borrow::Cow;

use crate::chunk::{ChunkedSize, check_chunks};
use crate::limits::*;
use crate::reindex::check_positive_counts;
use crate::restore::{MAX_BACKUP_ID_BYTES, MAX_EXCLUSIONS};
use crate::validation_options::{check_field_weights, check_search_options};
use crate::{
    Change, CollectionRequest, CollectionSettings, Content, DocumentKey, Error, FormatVersion, Fusion, Metric,
    Operation, Result, SearchRequest, Text, Vector, VectorType,
};

/// Checks that `name` can name a collection: ASCII letters, digits, `_`, `-` and `.`, not starting with `-` or `.`.
pub fn check_collection_name(name: &str) -> Result<()> {
    check_limit("the byte length of the collection name", name.len(), MAX_COLLECTION_NAME_BYTES)?;
    let has_valid_characters = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
    if name.is_empty() || name.starts_with(['-', '.']) || !has_valid_characters {
        return Err(Error::invalid_request(format!(
            "the collection name is {name:?}, but it must consist of ASCII letters, digits, `_`, `-` and `.`, and \
             must not start with `-` or `.`"
        )));
    }
    Ok(())
}

impl DocumentKey {
    /// Returns the name and the value of a part that has the path segment `.` or `..`. Browsers also split at `\`.
    pub fn find_dot_segment(&self) -> Option<(&'static str, &str)> {
        let has_dot_segment = |value: &str| {
            value.as_bytes().split(|byte| matches!(byte, b'/' | b'\\')).any(|segment| matches!(segment, b"." | b".."))
        };
        [("id", self.id.as_str()), ("tenant", self.tenant.as_str())]
            .into_iter()
            .find(|(_, value)| has_dot_segment(value))
    }
}

impl CollectionRequest {
    /// Checks the settings that depend on neither the cluster's size nor the available analyzers.
    pub fn check(&self) -> Result<()> {
        let counts = [
            ("dimensions", Some(self.dimensions)),
            ("shards", self.shards),
            ("replicas", self.replicas),
            ("max_shard_documents", self.max_shard_documents),
        ];
        check_positive_counts(&counts)?;
        check_field_weights(&self.field_weights)?;
        if let Some(restore) = &self.restore {
            let tenant_length = restore.tenant.as_ref().map_or(0, String::len);
            check_limit("the byte length of `restore.tenant`", tenant_length, MAX_TENANT_BYTES)?;
            let backup_length = restore.backup.as_ref().map_or(0, String::len);
            check_limit("the byte length of `restore.backup`", backup_length, MAX_BACKUP_ID_BYTES)?;
            check_limit("the length of `restore.excluded_digests`", restore.excluded_digests.len(), MAX_EXCLUSIONS)?;
        }
        check_limit("`first_epoch`", self.first_epoch as usize, crate::MAX_FIRST_EPOCH as usize)?;
        check_limit("`dimensions`", self.dimensions as usize, MAX_DIMENSIONS)?;
        check_limit("`shards`", self.get_shard_count().unwrap_or(1) as usize, MAX_SHARDS)?;
        self.check_ranges()
    }

    fn check_ranges(&self) -> Result<()> {
        let Self { routing, tenant_sizes, boundaries, .. } = self;
        routing.check(self.multi_tenant, crate::FormatVersion::LATEST)?;
        let (has_sizes, boundary_count) = (!tenant_sizes.is_empty(), boundaries.len());
        let message = match self.shards {
            _ if routing.is_hash() && (has_sizes || boundary_count > 0) => {
                "`tenant_sizes` and `boundaries` need `routing` \"tenant\"".to_owned()
            }
            _ if boundary_count == 0 => return Ok(()),
            _ if has_sizes => "`tenant_sizes` and `boundaries` exclude each other".to_owned(),
            _ if boundaries[0].0 == 0 || !boundaries.is_sorted_by(|left, right| left < right) => {
                "`boundaries` must be distinct, above zero and in ascending order".to_owned()
            }
            Some(shards) if shards as usize != boundary_count + 1 => {
                format!("`shards` is {shards}, but {boundary_count} `boundaries` make {} shards", boundary_count + 1)
            }
            _ => return Ok(()),
        };
        Err(Error::invalid_request(message))
    }
}

impl CollectionSettings {
    /// Checks that a cluster at `cluster_version` can store the collection's vectors.
    pub fn check_vector_type(&self, cluster_version: FormatVersion) -> Result<()> {
        let required = if self.vector_type.is_f32() { FormatVersion::V1 } else { FormatVersion::V4 };
        cluster_version.check_feature(required, format_args!("`vector_type` {}", self.vector_type))
    }

    /// Checks that `tenant` is given exactly if the collection is multi-tenant.
    pub fn check_tenant(&self, tenant: &str) -> Result<()> {
        match (self.multi_tenant, tenant.is_empty()) {
            (true, true) => Err(Error::invalid_request("`tenant` is missing, but the collection is multi-tenant")),
            (false, false) => Err(Error::invalid_request(format!(
                "`tenant` is \"{tenant:.64}\", but the collection is not multi-tenant"
            ))),
            _ => check_limit("the byte length of `tenant`", tenant.len(), MAX_TENANT_BYTES),
        }
    }

    /// Checks that `key` can identify a document of the collection.
    pub fn check_key(&self, key: &DocumentKey) -> Result<()> {
        self.check_tenant(&key.tenant)?;
        if key.id.is_empty() {
            return Err(Error::invalid_request("`id` is \"\", but it must not be empty"));
        }
        check_limit("the byte length of `id`", key.id.len(), MAX_ID_BYTES)
    }

    /// Checks everything about `operation` that does not depend on the stored document.
    pub fn check_operation(&self, operation: &Operation) -> Result<()> {
        self.check_key(&operation.key)?;
        if let Change::Edit(edit) = &operation.change {
            edit.appended_text.as_ref().map_or(Ok(()), check_text)?;
            edit.check()?;
        }
        if let Some(content) = operation.change.get_content().filter(|_| operation.change.has_chunks()) {
            let parameter = if operation.change.is_patch() { "put_chunks" } else { "chunks" };
            check_chunks(self, parameter, &content.chunks, operation.change.get_removed_chunks())?;
            ChunkedSize::measure(
                content.text.as_ref().map_or(0, Text::get_byte_count),
                &content.chunks,
                self.dimensions,
            )
            .check()?;
        }
        operation.change.get_content().map_or(Ok(()), |content| self.check_content(content))
    }

    /// Checks `request`, except for its term count and for whether its tokens belong to the collection.
    pub fn check_search(&self, request: &SearchRequest) -> Result<()> {
        self.check_tenant(&request.tenant)?;
        if let Some(tenant) = &request.shared_tenant {
            let rename =
                |error: Error| Error::new(error.code, error.message.replacen("`tenant`", "`shared_tenant`", 1));
            self.check_tenant(tenant).map_err(rename)?;
        }
        check_search_options(request)?;
        if let Some(id) = &request.similar_to {
            check_limit("the byte length of `similar_to`", id.len(), MAX_ID_BYTES)?;
        }
        if let Some(text) = &request.text {
            check_limit("the byte length of `text`", text.len(), MAX_TEXT_BYTES)?;
        }
        if let Some(vector) = &request.vector {
            self.convert_vector(vector, VectorType::F32)?;
        }
        check_limit("the length of `tokens`", request.tokens.len(), MAX_TOKENS)?;
        check_fusion(request.fusion)?;
        check_page(request)
    }

    fn check_content(&self, content: &Content) -> Result<()> {
        if let Some(text) = &content.text {
            check_text(text)?;
        }
        if let Some(vector) = &content.vector {
            self.convert_vector(vector, self.vector_type)?;
        }
        check_limit("the byte length of `metadata`", content.metadata.as_json().len(), MAX_METADATA_BYTES)
    }

    /// Returns `operation` with its vectors in the collection's type, as a log entry must have it.
    pub fn convert_operation<'a>(&self, operation: &'a Operation) -> Result<Cow<'a, Operation>> {
        let has_type =
            |vector: &Vector| !matches!(vector, Vector::Untyped(_)) && vector.as_slice().get_type() == self.vector_type;
        if operation.change.get_content().is_none_or(|content| content.iterate_vectors().all(has_type)) {
            return Ok(Cow::Borrowed(operation));
        }
        let mut converted = operation.clone();
        for vector in converted.change.get_content_mut().into_iter().flat_map(Content::iterate_vectors_mut) {
            *vector = vector.convert_type(self.vector_type)?.into_owned();
        }
        Ok(Cow::Owned(converted))
    }

    /// Returns `request` with its vector as 32-bit floats, or `None` if that changes nothing. A query is never rounded to the collection's type.
    pub fn convert_search(&self, request: &SearchRequest) -> Result<Option<Box<SearchRequest>>> {
        let Some(vector) = request.vector.as_ref().filter(|it| !matches!(it, Vector::F32(_))) else { return Ok(None) };
        let vector = Some(self.convert_vector(vector, VectorType::F32)?.into_owned());
        Ok(Some(Box::new(SearchRequest { vector, ..request.clone() })))
    }

    /// Returns `request` with the collection's weight for each field that its `field_weights` do not name, unless that
    /// changes nothing. Below cluster `version` 6, they replace all of the collection's weights.
    pub fn add_default_weights(
        &self,
        request: &SearchRequest,
        version: crate::FormatVersion,
    ) -> Option<Box<SearchRequest>> {
        let weights = request.text_options.field_weights.as_ref().filter(|_| version >= crate::FormatVersion::V6)?;
        let mut completed =
            self.field_weights.keys().any(|name| !weights.contains_key(name)).then(|| request.clone())?;
        completed.text_options.field_weights =
            Some(self.field_weights.clone().into_iter().chain(weights.clone()).collect());
        Some(Box::new(completed))
    }

    /// Returns `vector` in `target_type`, or fails if it does not fit that type and the collection.
    pub fn convert_vector<'a>(&self, vector: &'a Vector, target_type: VectorType) -> Result<Cow<'a, Vector>> {
        let Self { dimensions, vector_type, .. } = *self;
        let expected_bytes = dimensions as usize * vector_type.get_component_bytes();
        if let Vector::Untyped(bytes) = vector
            && bytes.len() != expected_bytes
        {
            return Err(Error::invalid_request(format!(
                "the base64 `vector` has {} bytes, but the collection's {dimensions} dimensions of {vector_type} take \
                 {expected_bytes}",
                bytes.len()
            )));
        }
        let converted = match vector.resolve_type(vector_type)? {
            Cow::Borrowed(vector) => vector.convert_type(target_type)?,
            Cow::Owned(vector) => Cow::Owned(vector.convert_type(target_type)?.into_owned()),
        };
        let actual_dimensions = converted.as_slice().get_dimensions();
        if actual_dimensions != dimensions as usize {
            let message = format!("`vector` has {actual_dimensions} dimensions, but the collection has {dimensions}");
            return Err(Error::invalid_request(message));
        }
        if self.metric == Metric::Cosine && converted.as_slice().is_zero() {
            let condition = if target_type == VectorType::F16 { " in f16" } else { "" };
            let message = format!("`vector` is the zero vector{condition}, which has no cosine similarity");
            return Err(Error::invalid_request(message));
        }
        Ok(converted)
    }
}

fn check_text(text: &Text) -> Result<()> {
    if let Text::Fields(fields) = text {
        check_limit("the field count of `text`", fields.len(), MAX_TEXT_FIELDS)?;
        for (name, _) in fields {
            if name.is_empty() {
                return Err(Error::invalid_request("`text` has a field named \"\", but a name must not be empty"));
            }
            check_limit("the byte length of a field name of `text`", name.len(), MAX_FIELD_NAME_BYTES)?;
        }
    }
    check_limit("the byte length of `text`", text.get_byte_count(), MAX_TEXT_BYTES)
}

fn check_fusion(fusion: Fusion) -> Result<()> {
    match fusion {
        Fusion::NormalizedScore => Ok(()),
        Fusion::ReciprocalRank { k } if k.is_finite() && k >= 0.0 => Ok(()),
        Fusion::ReciprocalRank { k } => {
            Err(Error::invalid_request(format!("`fusion.k` is {k}, but it must be finite and at least 0")))
        }
    }
}

fn check_page(request: &SearchRequest) -> Result<()> {
    let SearchRequest { limit, rank_window, .. } = *request;
    check_limit("`limit`", limit, MAX_RESULT_WINDOW)?;
    check_limit("`rank_window`", rank_window, MAX_RESULT_WINDOW)?;
    if rank_window == 0 {
        return Err(Error::invalid_request("`rank_window` is 0, but it must be at least 1"));
    }
    let start = if request.get_returned_hits().is_empty() { "`offset`" } else { "the hit count of `search_after`" };
    check_limit(format_args!("{start} + `limit`"), request.get_page_end(), MAX_RESULT_WINDOW)
}
