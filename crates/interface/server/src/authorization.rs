//! Decides what a caller may do.

use std::sync::Arc;

use raftsearch_model::{
    Action, ApiKey, ChangesRequest, Document, Error, ErrorCode, Filter, FormatVersion, Grant, Result, SearchRequest,
    WriteOptions, parse_write_name,
};
use raftsearch_node::Node;

/// The actions that may read the state of nodes and collections.
pub(crate) const INSPECTION: &[Action] = &[Action::Monitor, Action::Admin];
/// The actions that may read what a backup stores besides documents: settings and aliases.
pub(crate) const DESCRIPTION: &[Action] = &[Action::Monitor, Action::Admin, Action::Backup];

/// The authenticated sender of a request. Every handler of `/v1` extracts it first, before the body is read.
pub(crate) enum Caller {
    /// Anyone, if the node has no credentials.
    Unrestricted,
    /// The holder of an admin key.
    Admin {
        secret_hash: [u8; 32],
    },
    Key(Arc<ApiKey>),
}

fn check_permission(is_allowed: bool, subject: std::fmt::Arguments<'_>) -> Result<()> {
    is_allowed
        .then_some(())
        .ok_or_else(|| Error::new(ErrorCode::Forbidden, format!("the API key does not allow {subject}")))
}

fn is_in_scope(scope: Option<&Vec<String>>, name: &str) -> bool {
    scope.is_none_or(|names| names.iter().any(|allowed| allowed == name))
}

impl Caller {
    fn get_grant(&self) -> Option<&Grant> {
        match self {
            Self::Unrestricted | Self::Admin { .. } => None,
            Self::Key(key) => Some(&key.grant),
        }
    }

    pub fn get_key_id(&self) -> Option<&str> {
        if let Self::Key(key) = self { Some(&key.id) } else { None }
    }

    pub fn get_collections(&self) -> Option<&Vec<String>> {
        self.get_grant()?.collections.as_ref()
    }

    fn get_tenants(&self) -> Option<&Vec<String>> {
        self.get_grant()?.tenants.as_ref()
    }

    fn has_filter(&self) -> bool {
        self.get_grant().is_some_and(|grant| grant.filter.is_some())
    }

    /// Returns whether the caller may see sizes, which would describe what a filter or hidden fields conceal.
    pub fn may_read_sizes(&self) -> bool {
        !self.has_filter() && self.get_grant().is_none_or(|grant| grant.extension.hidden_fields.is_empty())
    }

    fn get_filter(&self, node: &Node) -> Option<Filter> {
        let Self::Key(key) = self else { return None };
        let filter = key.grant.filter.clone()?;
        Some(match node.get_key_version(key) {
            version if version < FormatVersion::V3 => Filter::Versioned(version, Box::new(filter)),
            _ => filter,
        })
    }

    fn may_access_collection(&self, collection: &str) -> bool {
        is_in_scope(self.get_collections(), collection)
    }

    /// Returns whether the caller may learn of `collection`. A key with `collections` knows these names already.
    pub fn may_list_collection(&self, collection: &str) -> bool {
        let can_read_all =
            |grant: &Grant| grant.tenants.is_none() && grant.actions.iter().any(|it| *it != Action::Write);
        self.may_access_collection(collection)
            && self.get_grant().is_none_or(|grant| grant.collections.is_some() || can_read_all(grant))
    }

    /// Checks for one of `actions`, on any collection.
    pub fn check_actions(&self, actions: &[Action]) -> Result<()> {
        let is_allowed =
            self.get_grant().is_none_or(|grant| actions.iter().any(|action| grant.actions.contains(action)));
        check_permission(is_allowed, format_args!("the action `{}`", actions[0]))
    }

    /// Checks for one of `actions` on the whole cluster.
    pub fn authorize_cluster(&self, actions: &[Action]) -> Result<()> {
        self.check_actions(actions)?;
        check_permission(self.get_collections().is_none(), format_args!("requests about the whole cluster"))
    }

    /// Checks for one of `actions` on `collection`. A request for documents must also check each tenant.
    pub fn authorize_collection(&self, actions: &[Action], collection: &str) -> Result<()> {
        self.authorize_restore_request(actions, collection)?;
        if parse_write_name(collection).is_some() {
            let message = format!(
                "collection \"{collection:.128}\" does not exist; a name with `@` is valid only in the requests of a restore"
            );
            return Err(Error::new(ErrorCode::CollectionNotFound, message));
        }
        Ok(())
    }

    /// Like [`Caller::authorize_collection`], for the routes that `restore` uses. With `admin`, `collection` may be the
    /// name that a restore job writes to.
    pub fn authorize_restore_request(&self, actions: &[Action], collection: &str) -> Result<()> {
        self.check_actions(actions)?;
        let job_target = parse_write_name(collection).map(|(name, _)| name);
        let is_allowed = self.may_access_collection(job_target.unwrap_or(collection));
        check_permission(is_allowed, format_args!("the collection \"{collection:.128}\""))?;
        job_target.map_or(Ok(()), |_| self.check_actions(&[Action::Admin]))
    }

    pub fn authorize_tenant(&self, tenant: &str) -> Result<()> {
        check_permission(is_in_scope(self.get_tenants(), tenant), format_args!("`tenant` \"{tenant:.64}\""))
    }

    /// Checks for access to all documents, because hashes do not prove which one a deleted version belongs to.
    pub fn authorize_deleted_versions(&self) -> Result<()> {
        check_permission(
            self.get_tenants().is_none() && !self.has_filter(),
            format_args!("the external versions of deleted documents, because it has `tenants` or a `filter`"),
        )
    }

    /// Like [`Caller::authorize_deleted_versions`], for reading them.
    pub fn authorize_version_export(&self) -> Result<()> {
        self.authorize_deleted_versions()?;
        self.get_grant().map_or(Ok(()), |grant| grant.extension.hidden_fields.check_version_export())
    }

    /// Like [`Caller::authorize_tenant`], for a search or a read of documents, which a shared tenant allows too.
    pub fn authorize_read(&self, tenant: &str) -> Result<()> {
        let is_shared =
            self.get_grant().is_some_and(|grant| grant.extension.shared_tenants.iter().any(|name| name == tenant));
        if is_shared { Ok(()) } else { self.authorize_tenant(tenant) }
    }

    /// Checks that the tenants of `request` may be read, and adds the key's filter and hidden fields to it.
    pub fn restrict_search(&self, mut request: SearchRequest, node: &Node) -> Result<SearchRequest> {
        self.authorize_read(&request.tenant)?;
        request.shared_tenant.iter().try_for_each(|tenant| self.authorize_read(tenant))?;
        // Log positions advance with the writes of all tenants.
        check_permission(
            !request.include_positions || self.get_tenants().is_none(),
            format_args!("`include_positions`"),
        )?;
        // Run times grow with the documents that the key hides.
        check_permission(
            !request.profile || self.may_read_sizes(),
            format_args!("`profile`, because it has a filter or hidden fields"),
        )?;
        if let Some(grant) = self.get_grant() {
            grant.extension.hidden_fields.check_search(&request)?;
            request.hidden_fields = grant.extension.hidden_fields.clone();
        }
        if let Some(filter) = self.get_filter(node) {
            // The scores would describe a document that the filter may hide.
            check_permission(request.similar_to.is_none(), format_args!("`similar_to`, because it has a filter"))?;
            request.filter =
                Some(Filter::And([Filter::Restriction(Box::new(filter))].into_iter().chain(request.filter).collect()));
        }
        Ok(request)
    }

    /// Returns a function that removes the key's hidden fields from a document, and tells whether it matched its filter.
    pub fn compile_read_restriction(&self, node: &Node) -> Result<impl Fn(&mut Document) -> bool + use<>> {
        let filter = self.get_filter(node).map(|filter| node.compile_filter(&filter)).transpose()?;
        let hidden_fields = self.get_grant().map(|grant| grant.extension.hidden_fields.clone()).unwrap_or_default();
        Ok(move |Document { key, content, .. }: &mut Document| {
            let is_match = filter.as_ref().is_none_or(|filter| filter.matches(&key.id, &content.metadata));
            hidden_fields.remove_from(content);
            is_match
        })
    }

    /// Checks the tenant of `request`, and adds the key's filter. That could not hide a deletion, which has no metadata.
    pub fn restrict_changes(&self, request: ChangesRequest, node: &Node) -> Result<ChangesRequest> {
        self.authorize_tenant(request.tenant.as_deref().unwrap_or_default())?;
        check_permission(
            !request.include_deletions || !self.has_filter(),
            format_args!("deletions in the change feed, because it has a filter; pass `include_deletions=false`"),
        )?;
        let hidden_fields = self.get_grant().map(|grant| grant.extension.hidden_fields.clone()).unwrap_or_default();
        Ok(ChangesRequest { filter: self.get_filter(node), hidden_fields, ..request })
    }

    /// Makes the idempotency key of a tenant's bulk request private to a tenant, because it spans a whole shard.
    /// Releases before version 3 make it private to the API key, so their keys keep that.
    pub fn isolate_bulk_options(&self, mut options: WriteOptions, node: &Node) -> WriteOptions {
        if let (Self::Key(key), Some(_), Some(text)) = (self, self.get_tenants(), &mut options.idempotency_key) {
            *text = match node.get_key_version(key) >= FormatVersion::V3 {
                true => format!("{}{text}", WriteOptions::TENANT_SCOPE_PREFIX),
                false => format!("{}\n{text}", key.id),
            };
        }
        options
    }
}
