//! Calls that read or delete many documents.
//!
//! A selection is a [`SearchRequest`] of which only `tenant`, `text`, `text_options`, `filter`, `tokens` and `timeout`
//! are set, and for a count or a scroll `language` and `use_synonyms`. Its reads are linearizable. A `timeout` below the server's default for the call is raised to that default.

use std::collections::BTreeMap;
use std::time::Duration;

use hyper::Method;
use raftsearch_model::json::{self, CountJson, DEFAULT_DELETION_TIMEOUT, DEFAULT_SCAN_TIMEOUT, TenantListJson};
use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_model::{
    ChangesPage, ChangesRequest, Deletion, DeletionPreview, Document, ExportedVersion, MAX_IMPORTED_VERSIONS,
    SearchRequest, ShardChangesRequest, ShardId, ShardPage, SynonymPage, SynonymSet, TenantSynonyms,
    VersionExportRequest, VersionImport, VersionPage,
};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use crate::client::escape;
use crate::path::is_path_safe;
use crate::retry::{generate_idempotency_key, send_idempotent, send_mutation};
use crate::transport::{DecodeBody, Request};
use crate::{Collection, Result};

/// One page of a scroll.
#[derive(Clone, Debug, PartialEq)]
pub struct ScrollPage {
    /// The documents, in ascending order of id.
    pub documents: Vec<Document>,
    /// Where the next page starts, or `None` after the last page.
    pub cursor: Option<String>,
}

impl Collection {
    /// Returns the document of each of `ids`, in order. `tenant` is empty unless the collection is multi-tenant.
    pub async fn get_many(&self, tenant: &str, ids: &[&str]) -> Result<Vec<Option<Document>>> {
        let mut body = json!({"tenant": (!tenant.is_empty()).then_some(tenant), "ids": ids});
        if let Some(encoding) = self.get_vector_encoding().to_request_field() {
            body["vector_encoding"] = json!(encoding);
        }
        let body = json::encode(&body);
        self.call(Method::POST, "mget", body, DEFAULT_SCAN_TIMEOUT, json::decode_multi_get_response).await
    }

    /// Counts the documents of `selection`. It needs every shard even with `allow_partial`, since a count cannot name one.
    pub async fn count(&self, mut selection: SearchRequest) -> Result<u64> {
        selection.allow_partial = false;
        let decode_count = |body: &[u8]| json::decode::<CountJson>(body);
        let response = self.post_selection("count", selection, DEFAULT_SCAN_TIMEOUT, &[], decode_count, |response| {
            Some(&response.unchecked_shards)
        });
        Ok(response.await?.count)
    }

    /// Returns up to `limit` documents of `selection` after `cursor`, with their vectors if it has `include_vector`.
    pub async fn scroll(&self, selection: SearchRequest, limit: usize, cursor: Option<&str>) -> Result<ScrollPage> {
        let selection = SearchRequest { vector_encoding: self.get_vector_encoding(), ..selection };
        let fields = [("limit", limit.into()), ("search_after", cursor.into())];
        let page =
            self.post_selection("scroll", selection, DEFAULT_SCAN_TIMEOUT, &fields, json::decode_scroll_page, |_| None);
        page.await.map(|(documents, cursor)| ScrollPage { documents, cursor })
    }

    /// Returns a page of the change feed. A cursor that cannot be continued gives `cursor_expired`.
    pub async fn read_changes(&self, request: &ChangesRequest) -> Result<ChangesPage> {
        let body = json::encode_changes_request(&ChangesRequest {
            vector_encoding: self.get_vector_encoding(),
            ..request.clone()
        });
        self.call(Method::POST, "changes", body, request.timeout, json::decode_changes_page).await
    }

    /// Returns a page for each read of `request`, or the cursors of its `start`. It needs the permissions of a backup.
    pub async fn read_shard_changes(&self, request: ShardChangesRequest) -> Result<Vec<ShardPage>> {
        let request = ShardChangesRequest { vector_encoding: self.get_vector_encoding(), ..request };
        let body = json::encode_shard_changes_request(&request);
        self.call(Method::POST, "shard_changes", body, request.timeout, json::decode_shard_pages).await
    }

    /// Returns what [`Collection::delete_by_query`] would delete, and deletes nothing.
    pub async fn preview_deletion(&self, selection: SearchRequest) -> Result<DeletionPreview> {
        let decode_preview = |body: &[u8]| Ok(json::decode_deletion(body)?.preview.unwrap_or_default());
        let fields = [("dry_run", true.into())];
        self.post_selection("delete_by_query", selection, DEFAULT_DELETION_TIMEOUT, &fields, decode_preview, |_| None)
            .await
    }

    /// Deletes the documents of `selection` that have its text in one piece, or with `Operator::And` or
    /// another `Syntax`, each of its words. [`Deletion::undecided`] lists those that may have it in another form.
    /// After a retry, the count is that of the last attempt.
    pub async fn delete_by_query(&self, selection: SearchRequest) -> Result<Deletion> {
        let deletion = self.post_selection(
            "delete_by_query",
            selection,
            DEFAULT_DELETION_TIMEOUT,
            &[],
            json::decode_deletion,
            |_| None,
        );
        deletion.await.inspect(|deletion| self.add_tokens(deletion.tokens.iter().copied()))
    }

    /// Deletes all documents and the synonyms of `tenant`.
    pub async fn delete_tenant(&self, tenant: &str) -> Result<Deletion> {
        let is_in_path = tenant.is_empty() || is_path_safe(tenant);
        let (method, route) = match is_in_path {
            true => (Method::DELETE, format!("tenants/{}", escape(tenant))),
            false => (Method::POST, format!("delete_tenant?tenant={}", escape(tenant))),
        };
        let request = Request::new(method, format!("{}/{route}", self.path), Vec::new(), DEFAULT_DELETION_TIMEOUT);
        let result = self.send_request(request, true, json::decode_deletion).await;
        result.inspect(|deletion| self.add_tokens(deletion.tokens.iter().copied()))
    }

    /// Returns each tenant that has documents, with their count, in ascending order of name.
    pub async fn list_tenants(&self) -> Result<Vec<(String, u64)>> {
        let (mut tenants, mut after) = (Vec::new(), Some(String::new()));
        while let Some(name) = after {
            let route = format!("tenants?limit={MAX_RESULT_WINDOW}&after={}", escape(&name));
            let page: TenantListJson =
                self.call(Method::GET, &route, Vec::new(), DEFAULT_SCAN_TIMEOUT, |body| json::decode(body)).await?;
            tenants.extend(page.tenants.into_iter().map(|tenant| (tenant.tenant, tenant.document_count)));
            after = page.next;
        }
        Ok(tenants)
    }

    /// Returns the synonyms of `tenant`, which is empty unless the collection is multi-tenant.
    pub async fn get_synonyms(&self, tenant: &str) -> Result<SynonymSet> {
        let route = format_synonym_route(tenant);
        self.call(Method::GET, &route, Vec::new(), DEFAULT_DELETION_TIMEOUT, |body| json::decode(body)).await
    }

    /// Returns the synonyms of all tenants. It needs the permissions of a backup.
    pub async fn export_synonyms(&self) -> Result<TenantSynonyms> {
        let (mut synonyms, mut query) = (TenantSynonyms::new(), Some(String::new()));
        while let Some(route) = query.map(|query| format!("synonyms/export{query}")) {
            let page: SynonymPage =
                self.call(Method::GET, &route, Vec::new(), DEFAULT_DELETION_TIMEOUT, |body| json::decode(body)).await?;
            synonyms.extend(page.tenants.into_iter().map(|(tenant, set)| (tenant, set.into())));
            query = page.next.map(|tenant| format!("?after={}", escape(&tenant)));
        }
        Ok(synonyms)
    }

    /// Returns the page after `cursor` of the external versions of all tenants' deleted documents.
    pub async fn export_deleted_versions(&self, cursor: Option<String>) -> Result<VersionPage> {
        let body = json::encode(&VersionExportRequest { cursor, tenant: None });
        self.call(Method::POST, "export_deleted_versions", body, DEFAULT_DELETION_TIMEOUT, |body| json::decode(body))
            .await
    }

    /// Makes the collection keep `versions` like those of its own deletions.
    pub async fn import_deleted_versions(&self, versions: &[ExportedVersion]) -> Result<()> {
        for batch in versions.chunks(MAX_IMPORTED_VERSIONS) {
            let body = json::encode(&VersionImport { versions: batch.to_vec() });
            self.call(Method::POST, "import_deleted_versions", body, DEFAULT_DELETION_TIMEOUT, |_| Ok(())).await?;
        }
        Ok(())
    }

    /// Replaces the synonyms of `tenant`.
    pub async fn set_synonyms(&self, tenant: &str, synonyms: &SynonymSet) -> Result<()> {
        let route = format_synonym_route(tenant);
        self.call(Method::PUT, &route, json::encode(synonyms), DEFAULT_DELETION_TIMEOUT, |_| Ok(())).await
    }

    /// Removes deleted and replaced documents from the disks of all nodes.
    pub async fn purge(&self) -> Result<()> {
        self.purge_within(DEFAULT_DELETION_TIMEOUT).await
    }

    /// Like [`Collection::purge`], with another `timeout` than a minute.
    pub async fn purge_within(&self, timeout: Duration) -> Result<()> {
        let route = format!("purge?timeout_ms={}", timeout.as_millis());
        self.call(Method::POST, &route, Vec::new(), timeout, |_| Ok(())).await
    }

    async fn post_selection<T>(
        &self,
        route: &str,
        mut selection: SearchRequest,
        default_timeout: Duration,
        fields: &[(&str, Value)],
        decode_body: DecodeBody<T>,
        get_unchecked_shards: fn(&T) -> Option<&[ShardId]>,
    ) -> Result<T> {
        let is_mutation = route == "delete_by_query" && fields.iter().all(|(name, _)| *name != "dry_run");
        let timeout = selection.timeout.max(default_timeout);
        selection.timeout = timeout;
        let send = |selection: &SearchRequest| {
            let encoded = json::encode_search_request(selection);
            async move {
                // The values stay unparsed, because a `Value` would round integers beyond 64 bits.
                let mut body: BTreeMap<String, Box<RawValue>> =
                    json::decode(&encoded).map_err(crate::ClientError::Api)?;
                // A deletion is always linearizable, and refuses the field.
                if route == "delete_by_query" {
                    body.remove("consistency");
                }
                body.extend(
                    fields
                        .iter()
                        .map(|(name, value)| (name.to_string(), to_raw_value(value).expect("a value serializes"))),
                );
                let request =
                    Request::new(Method::POST, format!("{}/{route}", self.path), json::encode(&body), timeout);
                self.send_request(request, is_mutation, decode_body).await
            }
        };
        self.send_with_tokens(selection, send, get_unchecked_shards).await
    }

    async fn call<T>(
        &self,
        method: Method,
        route: &str,
        body: Vec<u8>,
        timeout: Duration,
        decode_body: DecodeBody<T>,
    ) -> Result<T> {
        let request = Request::new(method, format!("{}/{route}", self.path), body, timeout);
        let is_mutation = matches!(request.method, Method::PUT | Method::DELETE);
        self.send_request(request, is_mutation, decode_body).await
    }

    async fn send_request<T>(&self, mut request: Request, is_mutation: bool, decode_body: DecodeBody<T>) -> Result<T> {
        request.pin = self.pin;
        request.idempotency_key = is_mutation.then(generate_idempotency_key);
        match is_mutation {
            true => send_mutation(&self.transport, &request, decode_body).await,
            false => send_idempotent(&self.transport, &request, decode_body).await,
        }
    }
}

fn format_synonym_route(tenant: &str) -> String {
    if tenant.is_empty() { "synonyms".to_owned() } else { format!("synonyms?tenant={}", escape(tenant)) }
}
