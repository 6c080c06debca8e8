//! Stores and revokes API keys.

use std::sync::Arc;

use raftsearch_model::limits::{MAX_KEYS, check_limit};
use raftsearch_model::{ApiKey, Error, ErrorCode, FormatVersion, LogIndex, Result};

use crate::{ClusterState, Outcome, is_key_marker};

impl ClusterState {
    /// Fails unless the key `id` exists, has not expired at `unix_time_ms`, and is confirmed.
    pub fn check_key(&self, id: &str, unix_time_ms: u64) -> Result<()> {
        match self.api_keys.get(id) {
            None => {
                Err(Error::new(ErrorCode::Unauthenticated, "the API key was revoked while the request was in progress"))
            }
            Some(key) if key.grant.has_expired(unix_time_ms / 1000) => {
                Err(Error::new(ErrorCode::Unauthenticated, "the API key has expired"))
            }
            Some(_) => self.check_key_confirmed(id),
        }
    }

    /// Stores `key`. A proposal from before the last revocation is outdated: it might bring a revoked key back.
    pub(crate) fn create_key(&mut self, key: ApiKey, base_index: LogIndex, index: LogIndex) -> Result<Outcome> {
        if self.api_keys.contains_key(&key.id) {
            return Ok(Outcome::Done);
        }
        if base_index < self.last_revocation_index || self.version >= FormatVersion::V4 && is_key_marker(&key.id) {
            return Ok(Outcome::Outdated);
        }
        check_limit("the number of API keys", self.api_keys.len() + 1, MAX_KEYS)?;
        if key.grant.extension.find_used_field().is_some() {
            Arc::make_mut(&mut self.grant_extensions).insert(key.id.clone(), key.grant.extension.clone());
        }
        let id = key.id.clone();
        Arc::make_mut(&mut self.api_keys).insert(id.clone(), Arc::new(key));
        self.confirm_key(&id, index);
        self.observe_key_creation(id, index);
        Ok(Outcome::Done)
    }

    pub(crate) fn revoke_key(&mut self, id: &str, index: LogIndex) {
        if Arc::make_mut(&mut self.api_keys).remove(id).is_some() {
            Arc::make_mut(&mut self.grant_extensions).remove(id);
            Arc::make_mut(&mut self.earlier_key_versions).remove(id);
            self.remove_key_confirmation(id);
            Arc::make_mut(&mut self.observed_key_epochs.0).remove(id);
            self.last_revocation_index = index;
        }
    }

    /// Completes the keys with the parts of their grants that are stored separately.
    pub(crate) fn attach_grant_extensions(&mut self) {
        for (id, extension) in self.grant_extensions.iter() {
            if let Some(key) = Arc::make_mut(&mut self.api_keys).get_mut(id) {
                Arc::make_mut(key).grant.extension = extension.clone();
            }
        }
        for (id, &version) in self.earlier_key_versions.iter() {
            if let Some(key) = Arc::make_mut(&mut self.api_keys).get_mut(id) {
                Arc::make_mut(key).grant.earlier_version = Some(version);
            }
        }
    }

    /// Fails unless the key `id` exists.
    pub fn check_key_exists(&self, id: &str) -> Result<()> {
        let create_error = || Error::new(ErrorCode::NotFound, format!("the API key \"{id:.64}\" does not exist"));
        (self.api_keys.contains_key(id) && !is_key_marker(id)).then_some(()).ok_or_else(create_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;

    #[test]
    fn a_grant_extension_survives_the_log_and_a_checkpoint() {
        let mut key = ApiKey { id: "a".to_owned(), secret_hash: [0; 32], grant: Default::default() };
        key.grant.extension.hidden_fields.0.push("text.notes".into());
        key.grant.extension.shared_tenants.push("articles".into());
        let entry = Command::create_key(&key, 0).encode();
        assert!(Command::decode(&entry, FormatVersion::V1).is_err());
        let mut state = ClusterState { version: FormatVersion::V2, ..ClusterState::default() };
        state.apply_command(1, Command::decode(&entry, FormatVersion::V2).unwrap()).unwrap();
        assert_eq!(*ClusterState::decode(&state.encode()).unwrap().api_keys["a"], key);
    }

    #[test]
    fn late_duplicate_does_not_restore_a_revoked_key() {
        let key = ApiKey { id: "a".to_owned(), secret_hash: [0; 32], grant: Default::default() };
        let creation = Command::CreateKey { key: Box::new(key), base_index: 0 };
        let mut state = ClusterState::default();
        assert_eq!(state.apply_command(1, creation.clone()), Ok(Outcome::Done));
        assert_eq!(state.apply_command(2, Command::RevokeKey("a".to_owned())), Ok(Outcome::Done));
        assert_eq!(state.apply_command(3, creation), Ok(Outcome::Outdated));
        assert!(state.api_keys.is_empty());
    }
}
