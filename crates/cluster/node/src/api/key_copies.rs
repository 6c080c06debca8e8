//! Exports and imports API keys.

use std::ops::Bound::{Excluded, Unbounded};

use raftsearch_metadata::{ClusterState, Command, KeyCopyCommand};
use raftsearch_model::json::{ExportedKeyJson, KeyExportJson, KeyExportRequestJson, KeyImportJson, MAX_COPIED_KEYS};
use raftsearch_model::limits::check_limit;
use raftsearch_model::{FormatVersion, Result};

use super::{ADMINISTRATION_TIMEOUT, Access};
use crate::Node;

impl Node {
    /// Returns a page of the keys that `request` selects, and marks them as copied.
    pub async fn export_keys(&self, request: &KeyExportRequestJson) -> Result<KeyExportJson> {
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let mut page = KeyExportJson::default();
        let plan = |state: &ClusterState| {
            state.version.check_feature(FormatVersion::V6, "`export_keys`")?;
            page = select_page(state, request);
            let ids = page.keys.iter().map(|key| &key.id).filter(|id| !state.key_copies.copied_ids.contains(*id));
            let command =
                KeyCopyCommand { exported_ids: ids.cloned().collect(), base_index: state.index, ..Default::default() };
            Ok((!command.exported_ids.is_empty()).then_some(Command::CopyKeys(command)))
        };
        context.commit_request(plan).await?;
        Ok(page)
    }

    /// Stores the new keys of `import` as unconfirmed, and then confirms the ids that it names.
    pub async fn import_keys(&self, import: KeyImportJson) -> Result<()> {
        check_limit("the length of `keys`", import.keys.len(), MAX_COPIED_KEYS)?;
        check_limit("the length of `confirm`", import.confirm.len(), MAX_COPIED_KEYS)?;
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let mut keys = Vec::new();
        for key in import.keys.iter().map(ExportedKeyJson::to_key) {
            let key = key?;
            key.grant
                .filter
                .iter()
                .try_for_each(|filter| context.member.coordinator.resolve_filter(filter).map(drop))?;
            keys.push((key.clone(), key.grant.extension));
        }
        if !keys.is_empty() {
            super::capacity::check_key_memory(&context.member.runtime.memory, &context.member.catalog.get_state())?;
        }
        let plan = |state: &ClusterState| {
            state.version.check_feature(FormatVersion::V6, "`import_keys`")?;
            let is_known =
                |id: &&String| state.api_keys.contains_key(*id) || keys.iter().any(|(key, _)| key.id == **id);
            let confirmed_ids = import.confirm.iter().filter(is_known).cloned().collect();
            let command =
                KeyCopyCommand { keys: keys.clone(), confirmed_ids, base_index: state.index, ..Default::default() };
            Ok(Some(Command::CopyKeys(command)))
        };
        context.commit_request(plan).await
    }

    /// Returns whether the key `id` has been exported or imported, as far as this node knows.
    pub fn is_key_copied(&self, id: &str) -> bool {
        self.0.member.get().is_some_and(|member| member.catalog.get_state().key_copies.copied_ids.contains(id))
    }
}

fn select_page(state: &ClusterState, request: &KeyExportRequestJson) -> KeyExportJson {
    let keys = state.api_keys.range::<str, _>((request.after.as_deref().map_or(Unbounded, Excluded), Unbounded));
    let keys = Vec::from_iter(keys.filter(|(_, key)| request.selects_grant(&key.grant)).take(MAX_COPIED_KEYS));
    let next = keys.get(MAX_COPIED_KEYS - 1).map(|&(id, _)| id.clone());
    let mut page = KeyExportJson { next, ..KeyExportJson::default() };
    for (id, key) in keys {
        match ExportedKeyJson::new(key).filter(|_| !state.is_key_unconfirmed(id)) {
            Some(key) => page.keys.push(key),
            None => page.omitted.push(id.clone()),
        }
    }
    page
}
