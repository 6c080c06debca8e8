//! Finds out who sent a request.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::FromRequestParts;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue};
use parking_lot::RwLock;
use raftsearch_model::{ApiKey, Error, ErrorCode, Grant, Result};
use ring::digest::{SHA256, digest};
use ring::rand::SystemRandom;

use crate::authorization::Caller;
use crate::config::Security;
use crate::response::ApiError;
use crate::state::ServerState;

/// A secret is this prefix, the key's id, `_` and 128 random bits.
const SECRET_PREFIX: &str = "rsk_";

/// The hashes of the admin keys. Clones share them, so that they can be replaced while the server runs.
#[derive(Clone, Default)]
pub struct AdminKeys(Arc<RwLock<Vec<[u8; 32]>>>);

impl AdminKeys {
    /// Accepts exactly `secrets` from now on.
    pub fn replace_secrets<'a>(&self, secrets: impl Iterator<Item = &'a String>) {
        *self.0.write() = secrets.map(|secret| hash_secret(secret)).collect();
    }
}

/// Marks a request that arrived over TLS.
#[derive(Clone)]
pub(crate) struct Encrypted;

impl FromRequestParts<Arc<ServerState>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ServerState>) -> Result<Self, ApiError> {
        authenticate(parts, state).await.map_err(ApiError::with_unread_body)
    }
}

async fn authenticate(parts: &Parts, state: &ServerState) -> Result<Caller> {
    let Security::Credentials { allows_plain_http, .. } = &state.config.security else {
        check_origin(&parts.headers, matches!(state.config.security, Security::Loopback))?;
        return Ok(Caller::Unrestricted);
    };
    if !allows_plain_http && parts.extensions.get::<Encrypted>().is_none() {
        return Err(create_refusal("the node has credentials, so the URL must start with https://"));
    }
    authenticate_header(&parts.headers, state).await
}

/// Checks the header `Authorization`. A body can take minutes to arrive, so this is repeated after it.
pub(crate) async fn authenticate_header(headers: &HeaderMap, state: &ServerState) -> Result<Caller> {
    let Security::Credentials { .. } = &state.config.security else { return Ok(Caller::Unrestricted) };
    let secret =
        find_secret(headers).ok_or_else(|| create_refusal("the header `Authorization: Bearer KEY` is missing"))?;
    // Only hashes are compared, so the time of a comparison says nothing about a secret.
    let secret_hash = hash_secret(secret);
    if is_admin_key(&secret_hash, state) {
        return Ok(Caller::Admin { secret_hash });
    }
    let key = match find_key_id(secret) {
        Some(id) => state.node.find_key(id).await?,
        None => None,
    };
    check_key(key.filter(|key| key.secret_hash == secret_hash), state).map(Caller::Key)
}

fn is_admin_key(secret_hash: &[u8; 32], state: &ServerState) -> bool {
    let Security::Credentials { admin_keys, .. } = &state.config.security else { return false };
    admin_keys.0.read().contains(secret_hash)
}

/// Returns whether authenticating a request with `headers` has to wait for other nodes.
pub(crate) fn needs_key_lookup(headers: &HeaderMap, state: &ServerState) -> bool {
    matches!(state.config.security, Security::Credentials { .. })
        && find_secret(headers).and_then(find_key_id).is_some_and(|id| !state.node.has_current_key(id))
}

fn find_secret(headers: &HeaderMap) -> Option<&str> {
    let (scheme, secret) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| secret.trim())
}

fn find_key_id(secret: &str) -> Option<&str> {
    Some(secret.strip_prefix(SECRET_PREFIX)?.split_once('_')?.0)
}

fn check_key(key: Option<Arc<ApiKey>>, state: &ServerState) -> Result<Arc<ApiKey>> {
    match key {
        Some(key) => state.node.check_key(&key.id).map(|()| key),
        None => Err(create_refusal("the API key in `Authorization` is unknown or revoked")),
    }
}

fn create_refusal(message: &str) -> Error {
    Error::new(ErrorCode::Unauthenticated, message)
}

impl Caller {
    /// Fails if the caller's key has been revoked or has expired. A read can wait for its tokens or shards for an hour,
    /// and must then return nothing that was written after the key's end.
    pub async fn confirm_key(&self, state: &ServerState) -> Result<()> {
        match self {
            Self::Unrestricted => Ok(()),
            Self::Admin { secret_hash } if is_admin_key(secret_hash, state) => Ok(()),
            Self::Admin { .. } => Err(create_refusal("the admin key in `Authorization` has been replaced")),
            Self::Key(key) => check_key(state.node.find_key(&key.id).await?, state).map(drop),
        }
    }
}

/// Returns a new key and its secret.
pub(crate) fn generate_key(grant: Grant) -> Result<(ApiKey, String)> {
    if grant.has_expired(get_unix_seconds()) {
        let expiry = grant.expires_at.unwrap_or_default();
        return Err(Error::invalid_request(format!("`expires_at` is {expiry}, which is a Unix time in the past")));
    }
    let generate_bits = || {
        let bytes = ring::rand::generate(&SystemRandom::new()).expect("the operating system gives random numbers");
        u128::from_le_bytes(bytes.expose())
    };
    let id = format!("{:016x}", generate_bits() as u64);
    let secret = format!("{SECRET_PREFIX}{id}_{:032x}", generate_bits());
    Ok((ApiKey { id, secret_hash: hash_secret(&secret), grant }, secret))
}

/// A secret is random, so one round of an unsalted hash is enough.
fn hash_secret(secret: &str) -> [u8; 32] {
    digest(&SHA256, secret.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn get_unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Refuses what a browser sends on behalf of a page that this node did not serve.
fn check_origin(headers: &HeaderMap, is_loopback: bool) -> Result<()> {
    let refuse = |name: &str, value: &HeaderValue| {
        let value = String::from_utf8_lossy(value.as_bytes());
        let message = format!("`{name}` is \"{value:.100}\", but a node without credentials serves no other web site");
        Err(Error::new(ErrorCode::Forbidden, message))
    };
    let host = headers.get(HOST);
    if let Some(origin) = headers.get(ORIGIN) {
        let authority = origin.to_str().ok().and_then(|origin| origin.split_once("://")).map(|(_, rest)| rest);
        if authority.zip(host).is_none_or(|(authority, host)| host != authority) {
            return refuse("Origin", origin);
        }
    }
    if let Some(site) = headers.get("sec-fetch-site").filter(|site| *site != "same-origin" && *site != "none") {
        return refuse("Sec-Fetch-Site", site);
    }
    // A site can point its own name at the loopback address, and is then its own origin (DNS rebinding).
    match host {
        Some(host) if is_loopback && host.to_str().map_or(true, is_public_name) => refuse("Host", host),
        _ => Ok(()),
    }
}

/// Returns whether the host in `authority` can be a name in the public DNS.
fn is_public_name(authority: &str) -> bool {
    let name = authority.rsplit_once(':').map_or(authority, |(name, _)| name);
    name.contains('.') && !name.starts_with('[') && !name.ends_with(".localhost") && name.parse::<IpAddr>().is_err()
}
