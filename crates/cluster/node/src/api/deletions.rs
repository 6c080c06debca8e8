//! Deletions of many documents. All steps of one act on the same collection, whatever happens to its name or alias.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_context::CollectionEntry;
use raftsearch_coordinator::{CollectionRoutes, DeletionProgress, DeletionRecords, is_fenced};
use raftsearch_metadata::{ClusterState, RequestId};
use raftsearch_model::{
    CollectionId, Consistency, Deletion, DeletionRequest, Document, Error, ErrorCode, Filter, Requester, Result,
    SearchRequest, Token,
};
use xxhash_rust::xxh3::xxh3_128;

use super::requests::create_committed_error;
use super::synonyms::plan_synonyms;
use super::{Access, Context, RequestScope, create_not_found_error};
use crate::Node;
use crate::text_settings::RequiredShards;

impl Node {
    /// Deletes the documents that match the tenant, text and filter of `request`.
    pub async fn delete_by_query(&self, collection: &str, request: DeletionRequest) -> Result<Deletion> {
        self.run_deletion(collection, request, false).await
    }

    /// Deletes all documents of `tenant`, and then its synonyms.
    pub async fn delete_tenant(&self, collection: &str, tenant: String, timeout: Duration) -> Result<Deletion> {
        let selection =
            SearchRequest { tenant, filter: Some(Filter::And(Vec::new())), timeout, ..SearchRequest::default() };
        self.run_deletion(collection, DeletionRequest { selection, is_dry_run: false }, true).await
    }

    async fn run_deletion(
        &self,
        collection: &str,
        request: DeletionRequest,
        removes_synonyms: bool,
    ) -> Result<Deletion> {
        let mut context = self.begin_request(Access::Write, request.selection.timeout).await?;
        let scope = RequestScope { request_id: self.1.request_id.filter(|_| !request.is_dry_run), ..self.1.clone() };
        let caller = scope.format_caller("mass deletions");
        (context.scope, context.admitted_caller) = (&scope, Some(caller.as_str()));
        if !request.is_dry_run && context.find_request_result().is_none() {
            context.check_share(&caller)?;
        }
        context.wait_for_text_settings(&request.selection).await?;
        context.confirm_text_settings(collection, &request.selection).await?;
        let _permit = context.member.admission.admit_bulk_request()?;
        let progress = DeletionProgress::default();
        let requester = if removes_synonyms { Requester::TenantDeletion } else { Requester::Client };
        let run_steps = async {
            let tenant = &request.selection.tenant;
            let result = context.delete_documents(collection, &request, requester, &progress).await;
            if let (Err(_), Some(deleted_count)) = (&result, context.find_request_result()) {
                let tokens = context.read_tokens(collection, tenant).await.map_err(create_committed_error)?;
                // The record of the finished attempt has only its count.
                let mut undecided = None;
                if request.selection.matches_text() && !tokens.is_empty() {
                    let dry_run = DeletionRequest { is_dry_run: true, ..request.clone() };
                    let result = Box::pin(context.delete_documents(collection, &dry_run, requester, &progress)).await;
                    undecided = result.map_err(create_committed_error)?.1.undecided;
                }
                return Ok(Deletion { deleted_count: deleted_count?, preview: None, undecided, tokens });
            }
            let (id, mut deletion) = result?;
            if removes_synonyms || scope.request_id.is_some() {
                let plan = |state: &ClusterState| {
                    Ok(plan_synonyms(state, id, tenant, &Arc::default()).filter(|_| removes_synonyms))
                };
                deletion.deleted_count = context.finish_request(deletion.deleted_count, None, plan).await?;
            }
            if removes_synonyms {
                let index = context.member.catalog.get_state().get_synonyms_index(tenant);
                context.wait_until_text_settings_hold(collection, index, RequiredShards::One).await?;
            }
            Ok(deletion)
        };
        let result = run_steps.await.map_err(|error| progress.describe_failure(error));
        if let Some(deleted_count) = progress.get_deleted_count() {
            let kind = if removes_synonyms { "a tenant deletion" } else { "a deletion by query" };
            let (api_key_id, is_finished) = (scope.api_key_id.as_deref().unwrap_or("none"), result.is_ok());
            let tenant = request.selection.tenant.as_str();
            tracing::info!(collection, tenant, api_key_id, deleted_count, is_finished, "{kind} has deleted documents");
        }
        result
    }
}

impl Context<'_> {
    /// Returns tokens that cover every earlier write to the collection `name`, or none if it was dropped.
    async fn read_tokens(&self, name: &str, tenant: &str) -> Result<Vec<Token>> {
        let request = &SearchRequest {
            tenant: tenant.to_owned(),
            filter: Some(Filter::Or(Vec::new())),
            consistency: Consistency::Linearizable,
            include_positions: true,
            ..SearchRequest::default()
        };
        let read_positions = |entry: Arc<CollectionEntry>| async move {
            let positions = self.member.coordinator.search(&entry.routes, request, self.deadline).await?.positions;
            self.member.coordinator.issue_tokens(&entry.routes, positions.unwrap_or_default(), self.deadline).await
        };
        match self.run_on_collection(name, |_| false, read_positions).await {
            result if is_fenced(&result) => Ok(Vec::new()),
            result => result,
        }
    }

    /// Returns the id of the record of the collection in which a keyed request through the alias `name` has first written.
    fn compute_pin_id(&self, name: &str, routes: &CollectionRoutes) -> Option<RequestId> {
        let needs_record = name != routes.name;
        self.scope.request_id.filter(|_| needs_record).map(|request_id| xxh3_128(&request_id).to_le_bytes())
    }

    /// Deletes from the collection that `name` stands for at the first write, across its reindexes. Returns a
    /// generation of that collection.
    async fn delete_documents(
        &self,
        name: &str,
        request: &DeletionRequest,
        requester: Requester,
        progress: &DeletionProgress,
    ) -> Result<(CollectionId, Deletion)> {
        let Self { member, deadline, .. } = *self;
        loop {
            let current = self.run_on_collection(name, |_| false, async |entry| Ok(entry)).await?;
            let pin_id = self.compute_pin_id(name, &current.routes);
            let snapshot = member.catalog.snapshot.load_full();
            let id = pin_id.and_then(|id| snapshot.state.find_request_result(&id)).unwrap_or(Ok(current.routes.id))?;
            let target = match snapshot.state.find_successor(id).and_then(|it| snapshot.find_entry(&it.name)) {
                Some(entry) => entry.routes.clone(),
                None if id == current.routes.id => current.routes.clone(),
                // The drop has deleted what an earlier attempt left.
                None => return Ok((id, Deletion::default())),
            };
            drop(snapshot);
            let is_dropped = || member.catalog.get_state().find_successor(target.id).is_none();
            let delete = |entry: Arc<CollectionEntry>| async move {
                if is_dropped() {
                    return Ok(None);
                }
                entry.routes.settings.check_search(&request.selection)?;
                let routes = &*entry.routes.derive_requester_routes(requester)?;
                routes.check_role(Some(&request.selection.tenant))?;
                let records = MetadataRecords { context: *self, routes, selection: &request.selection, pin_id };
                let weighted =
                    routes.settings.add_default_weights(&request.selection, member.catalog.get_cluster_version());
                let weighted = weighted.map(|selection| DeletionRequest { selection: *selection, ..*request });
                let request = weighted.as_ref().unwrap_or(request);
                let deletion =
                    member.coordinator.delete_by_query(routes, request, progress, &records, deadline).await?;
                // An attempt without a match has confirmed no page.
                records.pin_collection().await.map(|()| Some(deletion))
            };
            match self.run_on_collection(&target.name, |_| false, delete).await {
                Ok(Some(deletion)) => return Ok((target.id, deletion)),
                result if is_fenced(&result) && is_dropped() => {}
                result => drop(result?),
            }
            // The drop has deleted the rest. After an error, a client would repeat the request in another collection.
            if let Some(deleted_count) = progress.get_deleted_count() {
                return Ok((target.id, Deletion { deleted_count, ..Deletion::default() }));
            }
            self.sync_catalog().await?;
            let next = member.catalog.find_by_name_or_alias(name).filter(|entry| entry.routes.id != target.id);
            next.ok_or_else(|| create_not_found_error(name))?;
        }
    }
}

/// Stores each witness as the result of a request whose id is a hash of the collection, the selection and the witness.
struct MetadataRecords<'a> {
    context: Context<'a>,
    routes: &'a CollectionRoutes,
    selection: &'a SearchRequest,
    /// See [`Context::compute_pin_id`].
    pin_id: Option<RequestId>,
}

impl MetadataRecords<'_> {
    /// Records the collection of `routes` under `pin_id`. Fails if a concurrent attempt has recorded another.
    async fn pin_collection(&self) -> Result<()> {
        if self.pin_id.is_none() {
            return Ok(());
        }
        let scope = &RequestScope { request_id: self.pin_id, api_key_id: None };
        let id = Context { scope, ..self.context }.finish_request(self.routes.id, None, |_| Ok(None)).await?;
        let state = self.context.member.catalog.get_state();
        let find_successor_id = |id| state.find_successor(id).map(|collection| collection.id);
        let message = "another attempt has begun in another collection of the alias, and a retry continues it";
        match find_successor_id(id) == find_successor_id(self.routes.id) {
            true => Ok(()),
            false => Err(Error::new(ErrorCode::OutcomeUnknown, message)),
        }
    }

    fn compute_record_id(&self, witness: &Document) -> RequestId {
        let first_generation = self.routes.generation.lineage.ancestors.first().map_or(self.routes.id, |it| it.id);
        let fields = (first_generation, &self.selection.text, &self.selection.filter, &witness.key, witness.version);
        xxh3_128(&postcard::to_stdvec(&fields).expect("a selection has a known length")).to_le_bytes()
    }
}

impl DeletionRecords for MetadataRecords<'_> {
    async fn confirm_page(&self) -> Result<()> {
        self.pin_collection().await?;
        self.context.confirm_request().await
    }

    async fn record_witness(&self, witness: &Document) -> Result<()> {
        let scope = &RequestScope { request_id: Some(self.compute_record_id(witness)), api_key_id: None };
        Context { scope, ..self.context }.commit_request(|_| Ok(None)).await
    }

    async fn has_recorded_witness(&self, documents: &[Document]) -> Result<bool> {
        self.context.sync_catalog().await?;
        let state = self.context.member.catalog.get_state();
        Ok(documents.iter().any(|document| state.find_request_result(&self.compute_record_id(document)).is_some()))
    }
}
