//! The API keys that another cluster has too.
//!
//! Both clusters mark such a key. Otherwise one that is revoked after a fail-over would work again after the fail-back, since
//! nothing would tell it from a key of the standby's own.

use std::collections::BTreeSet;
use std::sync::Arc;

use raftsearch_model::limits::{MAX_KEYS, check_limit};
use raftsearch_model::{ApiKey, Error, ErrorCode, GrantExtension, LogIndex, Result};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Outcome};

/// The ids of keys that exist.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct KeyCopies {
    /// The keys that have been exported or imported.
    pub copied_ids: BTreeSet<String>,
    /// The imported keys that nobody has confirmed.
    pub unconfirmed_ids: BTreeSet<String>,
}

/// Imports, marks and confirms keys, in that order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyCopyCommand {
    /// The imported keys, with the part of each grant that a key's encoding lacks.
    pub keys: Vec<(ApiKey, GrantExtension)>,
    /// The keys that are being exported.
    pub exported_ids: Vec<String>,
    /// The keys that leave [`KeyCopies::unconfirmed_ids`].
    pub confirmed_ids: Vec<String>,
    /// The index of the state that was planned on. A late duplicate must not bring a revoked key back.
    pub base_index: LogIndex,
}

impl KeyCopies {
    pub(crate) fn is_empty(&self) -> bool {
        self.copied_ids.is_empty()
    }
}

impl ClusterState {
    pub(crate) fn copy_keys(&mut self, command: KeyCopyCommand, index: LogIndex) -> Result<Outcome> {
        let KeyCopyCommand { keys, mut exported_ids, confirmed_ids, base_index } = command;
        if base_index < self.last_revocation_index {
            return Ok(Outcome::Outdated);
        }
        let is_conflict =
            |key: &&ApiKey| self.api_keys.get(&key.id).is_some_and(|it| it.secret_hash != key.secret_hash);
        if let Some(ApiKey { id, .. }) = keys.iter().map(|(key, _)| key).find(is_conflict) {
            return Err(Error::new(ErrorCode::AlreadyExists, format!("the API key {id} exists with another secret")));
        }
        let new_count = keys.iter().filter(|(key, _)| !self.api_keys.contains_key(&key.id)).count();
        check_limit("the number of API keys", self.api_keys.len() + new_count, MAX_KEYS)?;
        for (mut key, extension) in keys {
            let id = key.id.clone();
            if !self.api_keys.contains_key(&id) {
                key.grant.extension = extension;
                self.create_key(key, base_index, index)?;
                Arc::make_mut(&mut self.key_copies).unconfirmed_ids.insert(id.clone());
            }
            exported_ids.push(id);
        }
        let copies = Arc::make_mut(&mut self.key_copies);
        copies.copied_ids.extend(exported_ids.into_iter().filter(|id| self.api_keys.contains_key(id)));
        confirmed_ids.iter().for_each(|id| _ = copies.unconfirmed_ids.remove(id));
        Ok(Outcome::Done)
    }

    /// Confirms the import of the key `id`, and forgets the key if it no longer exists.
    pub(crate) fn update_key_copy(&mut self, id: &str) {
        if self.key_copies.copied_ids.contains(id) {
            let copies = Arc::make_mut(&mut self.key_copies);
            copies.unconfirmed_ids.remove(id);
            if !self.api_keys.contains_key(id) {
                copies.copied_ids.remove(id);
            }
        }
    }
}
