//! Checks that a request fits the limits and its collection. A request that fails them never reaches a log.

use crate::limits::*;
use crate::reindex::check_positive_counts;
use crate::restore::{MAX_BACKUP_ID_BYTES, MAX_EXCLUSIONS};
use crate::validation_options::{check_field_weights, check_search_options};
use crate::{
    Change, CollectionRequest, CollectionSettings, Content, DocumentKey, Error, Fusion, Metric, Operation, Result,
    SearchRequest, Text,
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
        let counts = [("dimensions", Some(self.dimensions)), ("shards", self.shards), ("replicas", self.replicas)];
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
        check_limit("`shards`", self.shards.unwrap_or(1) as usize, MAX_SHARDS)
    }
}

impl CollectionSettings {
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
            self.check_vector(vector)?;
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
            self.check_vector(vector)?;
        }
        check_limit("the byte length of `metadata`", content.metadata.as_json().len(), MAX_METADATA_BYTES)
    }

    fn check_vector(&self, vector: &[f32]) -> Result<()> {
        if vector.len() != self.dimensions as usize {
            return Err(Error::invalid_request(format!(
                "`vector` has {} dimensions, but the collection has {}",
                vector.len(),
                self.dimensions
            )));
        }
        if let Some(index) = vector.iter().position(|component| !component.is_finite()) {
            return Err(Error::invalid_request(format!(
                "`vector[{index}]` is {}, but it must be finite",
                vector[index]
            )));
        }
        if self.metric == Metric::Cosine && vector.iter().all(|&component| component == 0.0) {
            return Err(Error::invalid_request("`vector` is the zero vector, which has no cosine similarity"));
        }
        Ok(())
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
