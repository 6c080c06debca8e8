//! Exports and imports the external versions of deleted documents.

use std::sync::Arc;

use raftsearch_context::CollectionEntry;
use raftsearch_model::limits::check_limit;
use raftsearch_model::{
    ChangesRequest, CopyResponse, ExportedVersion, FeedStart, MAX_IMPORTED_VERSIONS, Result, Token,
    VersionExportRequest, VersionPage,
};
use raftsearch_shard::WriteOrigin;

use super::{ADMINISTRATION_TIMEOUT, Access, Context};
use crate::Node;

impl Node {
    /// Returns the next page of the external versions of a collection's deleted documents.
    pub async fn export_deleted_versions(
        &self,
        collection: &str,
        request: VersionExportRequest,
    ) -> Result<VersionPage> {
        let start = request.cursor.map_or(Ok(FeedStart::Beginning), |cursor| cursor.parse().map(FeedStart::Cursor))?;
        let request = &ChangesRequest { start, tenant: request.tenant, ..ChangesRequest::default() };
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        let _permit = member.admission.admit_bulk_request()?;
        let export = |entry: Arc<CollectionEntry>| async move {
            member.coordinator.export_deleted_versions(&entry.routes, request, deadline).await
        };
        context.run_on_collection(collection, |_| false, export).await
    }

    /// Makes a collection keep `versions` like those of its own deletions, and returns the tokens of that write.
    pub async fn import_deleted_versions(&self, collection: &str, versions: &[ExportedVersion]) -> Result<Vec<Token>> {
        check_limit("the length of `versions`", versions.len(), MAX_IMPORTED_VERSIONS)?;
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let _permit = member.admission.admit_bulk_request()?;
        let import = |entry: Arc<CollectionEntry>| async move {
            let origin = context.resolve_restore_origin(collection, &WriteOrigin::default())?;
            let routes = super::roles::select_writer_routes(collection, &entry.routes)?;
            member.coordinator.import_deleted_versions(&routes, versions, origin.as_ref(), deadline).await
        };
        context.run_on_collection(collection, |_| false, import).await
    }

    /// Returns the generation of a new copy into `tenant`, or into all tenants if that is empty.
    pub async fn begin_copy(&self, collection: &str, tenant: &str) -> Result<CopyResponse> {
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let _permit = member.admission.admit_bulk_request()?;
        let begin_copy = |entry: Arc<CollectionEntry>| async move {
            // A metadata index also exceeds the generations of the other collections that the name has stood for.
            let generation = context.advance_metadata_index().await?;
            let token = member.coordinator.begin_copy(&entry.routes, tenant, generation, deadline).await?;
            Ok(CopyResponse { copy_generation: generation, copy_token: Some(token.to_string()) })
        };
        context.run_on_collection(collection, |_| false, begin_copy).await
    }
}
