//! Calls about the roles of collections and tenants.

use hyper::Method;
use raftsearch_model::json::{self, SuccessJson};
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
}

fn format_role_target(name: &str, tenant: Option<&str>) -> String {
    let query = tenant.map(|tenant| format!("?tenant={}", escape(tenant))).unwrap_or_default();
    format!("{}/role{query}", format_collection_path(name))
}
