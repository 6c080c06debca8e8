//! Reads the pages of the change feed with one cursor for each shard.

use raftsearch_index::{Result, View};
use raftsearch_model::{
    ChangeQuery, DocumentChange, DocumentKey, FeedExpiry, PageQuery, PageReply, ShardChanges, compute_content_hash,
};

use crate::ShardReader;

impl ShardReader {
    /// Like [`ShardReader::read_changes`]. Each change is the state of its document in one view, so a reader that repeats
    /// a page returns no document to an earlier state.
    pub fn read_page(&self, query: &PageQuery) -> Result<Option<Result<PageReply, FeedExpiry>>> {
        let view = self.get_view();
        let result = match query {
            PageQuery::Changes(query) | PageQuery::Hashes(query) => self.read_view_changes(&view, query)?,
            PageQuery::Keys(query, keys) => Some(Ok(read_keys(&view, query, keys)?)),
        };
        let mut reply = match result {
            Some(Ok(changes)) => PageReply { changes, hashes: Vec::new() },
            Some(Err(expiry)) => return Ok(Some(Err(expiry))),
            None => return Ok(None),
        };
        for change in std::mem::take(&mut reply.changes.changes) {
            match (change, query) {
                (DocumentChange::Written(document), PageQuery::Hashes(_)) => {
                    reply.hashes.push((document.key, compute_content_hash(&document.content)));
                }
                (DocumentChange::Deleted { key, .. }, PageQuery::Changes(_)) if view.get_version(&key)?.is_some() => {}
                (change, _) => reply.changes.changes.push(change),
            }
        }
        Ok(Some(Ok(reply)))
    }
}

fn read_keys(view: &View, query: &ChangeQuery, keys: &[DocumentKey]) -> Result<ShardChanges> {
    let (mut changes, mut byte_count) = (Vec::new(), 0);
    for key in keys {
        let create_deletion = || DocumentChange::Deleted { key: key.clone(), version: view.get_log_index() };
        let change = view.get_document(key)?.map_or_else(create_deletion, DocumentChange::Written);
        byte_count += change.estimate_byte_count();
        if byte_count > query.max_bytes && !(changes.is_empty() && query.requires_progress) {
            break;
        }
        changes.push(change);
    }
    Ok(ShardChanges { is_complete: changes.len() == keys.len(), changes, next: query.after })
}
