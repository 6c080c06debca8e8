//! API keys and what they allow.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_KEY_BYTES, check_limit};
use crate::{Error, Filter, HiddenFields, Result, check_collection_name};

/// A kind of request. Only `admin` implies another action: `monitor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Search and read documents.
    Search,
    /// Write and delete documents.
    Write,
    /// Read the state of nodes, collections and shards, and the metrics.
    Monitor,
    /// Create, describe and drop collections. Without a list of collections, also manage nodes, aliases and keys.
    Admin,
    /// Export shards, and read the settings of collections. Without a list of collections, also list aliases.
    Backup,
}

impl fmt::Display for Action {
    /// Writes the action as it appears in JSON.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What an API key allows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// A description for people.
    pub name: String,
    /// The allowed actions.
    pub actions: Vec<Action>,
    /// The names that requests may use for their collection, or `None` for all.
    pub collections: Option<Vec<String>>,
    /// The tenants, or `None` for all.
    pub tenants: Option<Vec<String>>,
    /// A filter that every document which the key reads must match.
    pub filter: Option<Filter>,
    /// The Unix time, in seconds, from which the key is refused.
    pub expires_at: Option<u64>,
    /// The settings that version 1 lacks. They are encoded separately.
    #[serde(skip)]
    pub extension: GrantExtension,
    /// The cluster version that the key had before the upgrade to version 3, whose rules it keeps.
    #[serde(skip)]
    pub earlier_version: Option<crate::FormatVersion>,
}

/// The parts of a [`Grant`] that need version 2.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantExtension {
    /// The parts of documents that do not exist for the key.
    pub hidden_fields: HiddenFields,
    /// The tenants beside [`Grant::tenants`] whose documents the key may search and read, but not write.
    pub shared_tenants: Vec<String>,
}

impl GrantExtension {
    /// Returns the name of a field that is set.
    pub fn find_used_field(&self) -> Option<&'static str> {
        let fields =
            [("`hidden_fields`", self.hidden_fields.is_empty()), ("`shared_tenants`", self.shared_tenants.is_empty())];
        fields.into_iter().find(|&(_, is_empty)| !is_empty).map(|(name, _)| name)
    }
}

impl Grant {
    /// Checks that every restriction can be enforced on every action.
    pub fn check(&self) -> Result<()> {
        let size = postcard::to_stdvec(&(self, &self.extension)).expect("a grant has a known length").len();
        check_limit("the byte size of the key's settings", size, MAX_KEY_BYTES)?;
        let lists = [
            ("actions", self.actions.is_empty()),
            ("collections", self.collections.as_ref().is_some_and(Vec::is_empty)),
            ("tenants", self.tenants.as_ref().is_some_and(Vec::is_empty)),
        ];
        if let Some((field, _)) = lists.iter().find(|(_, is_empty)| *is_empty) {
            return Err(Error::invalid_request(format!("`{field}` is [], so the key would allow nothing")));
        }
        self.collections.iter().flatten().try_for_each(|name| check_collection_name(name))?;
        if self.tenants.iter().flatten().any(String::is_empty) {
            return Err(Error::invalid_request("`tenants` contains \"\", but a tenant must not be empty"));
        }
        if self.filter.is_some() && self.actions.iter().any(|&action| action != Action::Search) {
            return Err(Error::invalid_request("a key with `filter` may have only the action `search`"));
        }
        if self.filter.as_ref().is_some_and(Filter::has_text) {
            return Err(Error::invalid_request(
                "`filter` has `$text`, but that of a key may test only metadata and ids",
            ));
        }
        let GrantExtension { hidden_fields, shared_tenants } = &self.extension;
        if !shared_tenants.is_empty() && (self.tenants.is_none() || !self.actions.contains(&Action::Search)) {
            return Err(Error::invalid_request("a key with `shared_tenants` needs `tenants` and the action `search`"));
        }
        let is_invalid =
            |tenant: &&String| tenant.is_empty() || self.tenants.iter().flatten().any(|own| own == *tenant);
        if let Some(tenant) = shared_tenants.iter().find(is_invalid) {
            let message = format!("`shared_tenants` contains \"{tenant:.64}\", which is empty or also in `tenants`");
            return Err(Error::invalid_request(message));
        }
        hidden_fields.check()?;
        if !hidden_fields.is_empty() && self.actions.iter().any(|&action| action != Action::Search) {
            return Err(Error::invalid_request("a key with `hidden_fields` may have only the action `search`"));
        }
        if self.tenants.is_some() && self.actions.iter().any(|action| !matches!(action, Action::Search | Action::Write))
        {
            return Err(Error::invalid_request("a key with `tenants` may have only the actions `search` and `write`"));
        }
        Ok(())
    }

    /// Returns whether the key has expired at `unix_seconds`.
    pub fn has_expired(&self, unix_seconds: u64) -> bool {
        self.expires_at.is_some_and(|expiry| expiry <= unix_seconds)
    }
}

/// A stored API key. Its secret is not stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApiKey {
    /// The public id, which is also part of the secret.
    pub id: String,
    /// The SHA-256 hash of the secret.
    pub secret_hash: [u8; 32],
    /// What the key allows.
    pub grant: Grant,
}

/// Why the cluster cannot prove what a stored key allows. It refuses the key until an administrator confirms it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnconfirmedCause {
    /// A forced recovery of the metadata may have lost the key's revocation.
    ForcedRecovery,
    /// The key may be from cluster version 1, at which its filter matched other documents.
    AmbiguousFilter,
    /// The key is from before cluster version 6, and has a hidden field such as `text.*`, which hides nothing.
    InexactHiddenField,
    /// The key is a copy from another cluster, which may have revoked it since.
    Imported,
}

impl fmt::Display for UnconfirmedCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ForcedRecovery => "a forced recovery of the metadata may have lost its revocation",
            Self::Imported => "it was imported from another cluster, which may have revoked it",
            Self::AmbiguousFilter => "an upgrade from cluster version 1 may have widened its `filter`",
            Self::InexactHiddenField => "its `hidden_fields` have a name such as `text.*`, which hides nothing",
        })
    }
}
