//! The JSON forms of API keys.

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use super::filter::decode_filter;
use super::filter_format::format_filter;
use super::parse::decode;
use crate::{Action, ApiKey, Grant, GrantExtension, HiddenFields, Result, UnconfirmedCause};

/// What a new API key allows.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = KeyRequest)]
pub struct KeyRequestJson<'a> {
    /// A description for people.
    pub(super) name: Option<String>,
    pub(super) actions: Vec<Action>,
    /// The names that requests may use for their collection; by default all.
    pub(super) collections: Option<Vec<String>>,
    /// The tenants; by default all.
    #[serde(default, deserialize_with = "super::strings::deserialize_optional_identifiers")]
    pub(super) tenants: Option<Vec<String>>,
    /// Further tenants whose documents the key may search and read, but not write.
    #[serde(default, deserialize_with = "super::strings::deserialize_optional_identifiers")]
    pub(super) shared_tenants: Option<Vec<String>>,
    /// A filter that every document which the key reads must match.
    #[serde(borrow)]
    #[schema(value_type = Option<Object>)]
    pub(super) filter: Option<&'a RawValue>,
    /// The parts of documents that the key can neither read nor search by: `text.NAME` and `metadata.KEY`.
    pub(super) hidden_fields: Option<Vec<String>>,
    /// The Unix time, in seconds, from which the key is refused; by default never.
    pub(super) expires_at: Option<u64>,
}

/// Decodes the body that creates an API key.
pub fn decode_grant(body: &[u8]) -> Result<Grant> {
    let KeyRequestJson { name, actions, collections, tenants, shared_tenants, filter, hidden_fields, expires_at } =
        decode(body)?;
    let hidden_fields = HiddenFields(hidden_fields.unwrap_or_default());
    let extension = GrantExtension { hidden_fields, shared_tenants: shared_tenants.unwrap_or_default() };
    let filter = filter.map(|filter| decode_filter(filter.get())).transpose()?;
    Ok(Grant {
        name: name.unwrap_or_default(),
        actions,
        collections,
        tenants,
        filter,
        expires_at,
        extension,
        earlier_version: None,
    })
}

/// An API key.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Key)]
pub struct KeyJson {
    /// The public id.
    pub id: String,
    /// The secret for the header `Authorization: Bearer SECRET`. Only the response to the creation has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub secret: Option<String>,
    /// A description for people.
    pub name: String,
    /// The allowed actions.
    pub actions: Vec<Action>,
    /// The allowed collections; null for all.
    pub collections: Option<Vec<String>>,
    /// The allowed tenants; null for all.
    pub tenants: Option<Vec<String>>,
    /// Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shared_tenants: Vec<String>,
    /// The filter that every document which the key reads must match.
    #[schema(value_type = Option<Object>)]
    pub filter: Option<Box<RawValue>>,
    /// Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden_fields: Vec<String>,
    /// The Unix time, in seconds, from which the key is refused.
    pub expires_at: Option<u64>,
    /// Why the key gets a 403 until it is confirmed: `forced_recovery`, `imported`, `ambiguous_filter` or `inexact_hidden_field`. Absent if it works.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unconfirmed: Vec<UnconfirmedCause>,
    /// Whether the key has been exported or imported, so that a follower revokes it once its source lacks it. Absent if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_copied: bool,
}

impl KeyJson {
    /// Describes `key`.
    pub fn new(key: &ApiKey, secret: Option<String>, unconfirmed: Vec<UnconfirmedCause>) -> Self {
        let Grant {
            name,
            actions,
            collections,
            tenants,
            filter,
            expires_at,
            extension: GrantExtension { hidden_fields: HiddenFields(hidden_fields), shared_tenants },
            earlier_version: _,
        } = key.grant.clone();
        let filter = filter.map(|filter| to_raw_value(&format_filter(&filter)).expect("a JSON tree is serializable"));
        Self {
            id: key.id.clone(),
            secret,
            name,
            actions,
            collections,
            tenants,
            shared_tenants,
            filter,
            hidden_fields,
            expires_at,
            unconfirmed,
            is_copied: false,
        }
    }
}

/// All API keys.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(as = KeyList)]
pub struct KeyListJson {
    /// The keys, in ascending order of id.
    pub keys: Vec<KeyJson>,
}
