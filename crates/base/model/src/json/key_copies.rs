//! The JSON forms in which API keys move between clusters.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use super::{KeyJson, KeyRequestJson, decode_grant};
use crate::{ApiKey, Error, Grant, Result};

/// The most keys of an export's page, or of an import.
pub const MAX_COPIED_KEYS: usize = 500;
const KEY_ID_BYTES: usize = 16;

/// An API key with all that another cluster needs to accept its secret.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = ExportedKey)]
pub struct ExportedKeyJson {
    /// The public id.
    pub id: String,
    /// The SHA-256 of the secret, in base64url.
    secret_hash: String,
    /// What the key allows.
    #[schema(value_type = KeyRequestJson)]
    grant: Box<RawValue>,
}

impl ExportedKeyJson {
    /// Returns `None` unless an import gives a valid key that allows the same. The filter of a key from before cluster
    /// version 3 has rules of its own.
    pub fn new(key: &ApiKey) -> Option<Self> {
        let KeyJson { name, actions, collections, tenants, shared_tenants, filter, hidden_fields, expires_at, .. } =
            KeyJson::new(key, None, Vec::new());
        let request = KeyRequestJson {
            name: Some(name),
            actions,
            collections,
            tenants,
            shared_tenants: Some(shared_tenants),
            filter: filter.as_deref(),
            hidden_fields: Some(hidden_fields),
            expires_at,
        };
        let secret_hash = URL_SAFE_NO_PAD.encode(key.secret_hash);
        let exported = Self { id: key.id.clone(), secret_hash, grant: to_raw_value(&request).ok()? };
        let earlier_version = key.grant.earlier_version.filter(|_| key.grant.filter.is_some());
        (exported.to_key().ok()?.grant == Grant { earlier_version, ..key.grant.clone() }).then_some(exported)
    }

    /// Checks and returns the key.
    pub fn to_key(&self) -> Result<ApiKey> {
        let Self { id, secret_hash, grant } = self;
        if id.len() != KEY_ID_BYTES || !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Err(Error::invalid_request(format!(
                "`id` is \"{id:.64}\", but it must be {KEY_ID_BYTES} hexadecimal digits"
            )));
        }
        let secret_hash = URL_SAFE_NO_PAD.decode(secret_hash).ok().and_then(|bytes| bytes.try_into().ok());
        let secret_hash = secret_hash.ok_or_else(|| {
            Error::invalid_request(format!("`secret_hash` of the key {id} is no SHA-256 in base64url"))
        })?;
        let grant = decode_grant(grant.get().as_bytes())?;
        grant.check().map(|()| ApiKey { id: id.clone(), secret_hash, grant })
    }
}

/// Asks for a page of API keys.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = KeyExportRequest)]
pub struct KeyExportRequestJson {
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// Only the keys whose `tenants` are exactly this one.
    pub tenant: Option<String>,
    /// Only the keys that have `collections`, all of which are among these names.
    pub collections: Option<Vec<String>>,
}

impl KeyExportRequestJson {
    /// Returns whether `tenant` and `collections` select a key with `grant`.
    pub fn selects_grant(&self, grant: &Grant) -> bool {
        let has_only =
            |names: &Vec<String>| grant.collections.as_ref().is_some_and(|own| own.iter().all(|it| names.contains(it)));
        self.collections.as_ref().is_none_or(has_only)
            && self.tenant.as_ref().is_none_or(|tenant| grant.tenants.as_deref() == Some(std::slice::from_ref(tenant)))
    }
}

/// A page of API keys.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[schema(as = KeyExport)]
pub struct KeyExportJson {
    /// The keys, in ascending order of id.
    pub keys: Vec<ExportedKeyJson>,
    /// The ids of the selected keys that are left out, because they are unconfirmed or would allow something else in another cluster.
    pub omitted: Vec<String>,
    /// The `after` of the next page, or null after the last one.
    pub next: Option<String>,
}

/// API keys to store, and to confirm.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = KeyImport)]
pub struct KeyImportJson {
    /// At most 500 keys of an export. A new one is unconfirmed, and one that exists stays as it is.
    #[serde(default)]
    pub keys: Vec<ExportedKeyJson>,
    /// The ids of at most 500 imported keys that work from now on. Other ids are ignored.
    #[serde(default)]
    pub confirm: Vec<String>,
}
