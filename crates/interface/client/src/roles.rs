//! Calls about the roles of collections and tenants, and the API keys that a standby copies.

use hyper::Method;
use raftsearch_model::json::{self, KeyExportJson, KeyExportRequestJson, KeyImportJson, SuccessJson};
use raftsearch_model::{FollowerProgress, RoleRequest, RoleStatus};

use crate::client::{escape, format_collection_path};
use crate::{Client, Result};

impl Client {
    /// Returns the role of the collection `name`, or of its `tenant`.
    pub async fn get_role(&self, name: &str, tenant: Option<&str>) -> Result<RoleStatus> {
        self.get(format_role_target(name, tenant)).await
    }

    /// Sets the role of the collection `name`, or of its `tenant`. It returns once no write that the role rules out can be applied.
    pub async fn set_role(&self, name: &str, tenant: Option<&str>, request: &RoleRequest) -> Result<RoleStatus> {
        self.call(Method::PUT, format_role_target(name, tenant), json::encode(request)).await
    }

    /// Stores the report of a follower of the collection `name`. It fails with `version_conflict` if that has been replaced.
    pub async fn report_progress(&self, name: &str, progress: &FollowerProgress) -> Result<()> {
        let target = format!("{}/role/progress", format_collection_path(name));
        self.call::<SuccessJson>(Method::PUT, target, json::encode(progress)).await.map(drop)
    }

    /// Returns all API keys that `request` selects, with the hashes of their secrets.
    pub async fn export_keys(&self, mut request: KeyExportRequestJson) -> Result<KeyExportJson> {
        let mut export = KeyExportJson::default();
        loop {
            let page: KeyExportJson =
                self.call(Method::POST, "/v1/export_keys".to_owned(), json::encode(&request)).await?;
            export.keys.extend(page.keys);
            export.omitted.extend(page.omitted);
            let Some(next) = page.next else { return Ok(export) };
            request.after = Some(next);
        }
    }

    /// Stores and then confirms any number of exported API keys.
    pub async fn import_keys(&self, KeyImportJson { keys, confirm }: KeyImportJson) -> Result<()> {
        let imports =
            keys.chunks(json::MAX_COPIED_KEYS).map(|keys| KeyImportJson { keys: keys.to_vec(), confirm: Vec::new() });
        let confirmations =
            confirm.chunks(json::MAX_COPIED_KEYS).map(|ids| KeyImportJson { keys: Vec::new(), confirm: ids.to_vec() });
        for import in Vec::from_iter(imports.chain(confirmations)) {
            self.call::<SuccessJson>(Method::POST, "/v1/import_keys".to_owned(), json::encode(&import)).await?;
        }
        Ok(())
    }
}

fn format_role_target(name: &str, tenant: Option<&str>) -> String {
    let query = tenant.map(|tenant| format!("?tenant={}", escape(tenant))).unwrap_or_default();
    format!("{}/role{query}", format_collection_path(name))
}
