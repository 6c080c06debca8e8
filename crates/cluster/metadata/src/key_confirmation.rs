//! Finds the API keys whose grant the cluster cannot prove. They are refused until an administrator confirms them.
//!
//! A key is proven for one recovery epoch of the metadata group. So the first state of a new epoch refuses every key, however
//! far its forced recovery has come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::{
    EPOCH_SHIFT, Error, ErrorCode, Filter, FormatVersion, LogIndex, Result, UnconfirmedCause, get_epoch,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, is_key_marker};

/// What the cluster knows of its keys' grants, from version 4 on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyConfirmations {
    /// By the key's id, the epoch in which it was last created or confirmed, unless that is 0.
    epochs: BTreeMap<String, u64>,
    /// The keys that have [`UnconfirmedCause::AmbiguousFilter`]. A revoked one stays, since a request may have just found it.
    ambiguous_ids: BTreeSet<String>,
    /// Likewise for [`UnconfirmedCause::InexactHiddenField`], from version 6 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    inexact_ids: BTreeSet<String>,
}

impl ClusterState {
    /// Returns why the key `id` is unconfirmed. The list is empty if its grant is proven.
    pub fn list_unconfirmed_causes(&self, id: &str) -> Vec<UnconfirmedCause> {
        let KeyConfirmations { epochs, ambiguous_ids, inexact_ids } = &*self.key_confirmations;
        // The kept metadata may have missed the raise to version 4, which its recovery repeats before it finishes.
        let proven_epoch = match self.version >= FormatVersion::V4 {
            true => epochs.get(id).copied().unwrap_or(0),
            false => self.get_marked_epoch(id).max(self.observed_key_epochs.0.get(id).copied().unwrap_or(0)),
        };
        let is_recovered = proven_epoch < get_epoch(self.index);
        let causes = [
            is_recovered.then_some(UnconfirmedCause::ForcedRecovery),
            ambiguous_ids.contains(id).then_some(UnconfirmedCause::AmbiguousFilter),
            inexact_ids.contains(id).then_some(UnconfirmedCause::InexactHiddenField),
            self.key_copies.unconfirmed_ids.contains(id).then_some(UnconfirmedCause::Imported),
        ];
        causes.into_iter().flatten().collect()
    }

    /// Returns whether the key `id` exists and needs a confirmation.
    pub fn is_key_unconfirmed(&self, id: &str) -> bool {
        !self.list_unconfirmed_causes(id).is_empty() && self.api_keys.contains_key(id)
    }

    /// Fails with the cause and the remedy if the key `id` is unconfirmed.
    pub(crate) fn check_key_confirmed(&self, id: &str) -> Result<()> {
        self.list_unconfirmed_causes(id).first().map_or(Ok(()), |cause| {
            let message = format!(
                "the API key is unconfirmed, because {cause}; an administrator confirms it with `POST /v1/keys/{id}/confirm`, \
                 for which the key in the nodes' file `admin-key` always works"
            );
            Err(Error::new(ErrorCode::Forbidden, message))
        })
    }

    /// Returns the log index at which a key last stopped working, by a revocation or by a forced recovery.
    pub fn get_revocation_index(&self) -> LogIndex {
        let epoch = if self.version >= FormatVersion::V4 { get_epoch(self.index) } else { 0 };
        self.last_revocation_index.max(epoch << EPOCH_SHIFT)
    }

    /// Records that the entry at `index` proves the grant of the key `id`, if that exists.
    pub(crate) fn confirm_key(&mut self, id: &str, index: LogIndex) {
        let epoch = get_epoch(index);
        let KeyConfirmations { ambiguous_ids, inexact_ids, .. } = &*self.key_confirmations;
        let is_change = epoch > 0 || ambiguous_ids.contains(id) || inexact_ids.contains(id);
        if self.version >= FormatVersion::V4 && is_change && self.api_keys.contains_key(id) {
            let confirmations = Arc::make_mut(&mut self.key_confirmations);
            confirmations.epochs.extend((epoch > 0).then(|| (id.to_owned(), epoch)));
            confirmations.ambiguous_ids.remove(id);
            confirmations.inexact_ids.remove(id);
        }
    }

    pub(crate) fn remove_key_confirmation(&mut self, id: &str) {
        Arc::make_mut(&mut self.key_confirmations).epochs.remove(id);
    }

    /// Records the keys whose `hidden_fields` version 6 would refuse, when the version rises to it.
    pub(crate) fn record_inexact_keys(&mut self) {
        let keys =
            self.api_keys.iter().filter(|(_, key)| key.grant.extension.hidden_fields.find_inexact_path().is_some());
        Arc::make_mut(&mut self.key_confirmations).inexact_ids.extend(keys.map(|(id, _)| id.clone()));
    }

    /// Begins the confirmations when the version rises to 4, and removes the markers that held them.
    pub(crate) fn initialize_key_confirmations(&mut self) {
        let began_at_version_1 = self.first_version_2_group > 0;
        let mut confirmations = KeyConfirmations::default();
        for (id, key) in self.api_keys.iter().filter(|(id, _)| !is_key_marker(id)) {
            let epoch = self.get_marked_epoch(id);
            confirmations.epochs.extend((epoch > 0).then(|| (id.clone(), epoch)));
            // Version 2 did not record which of its keys came from version 1.
            if began_at_version_1
                && key.grant.earlier_version == Some(FormatVersion::V2)
                && key.grant.filter.as_ref().is_some_and(Filter::has_changed_in_version_2)
            {
                confirmations.ambiguous_ids.insert(id.clone());
            }
        }
        (self.key_confirmations, self.observed_key_epochs) = (Arc::new(confirmations), Default::default());
        Arc::make_mut(&mut self.api_keys).retain(|id, _| !is_key_marker(id));
        Arc::make_mut(&mut self.earlier_key_versions).retain(|id, _| !is_key_marker(id));
    }
}
