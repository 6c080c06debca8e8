//! Exports a shard from one pinned view of one replica.

use raftsearch_index::RowAddress;
use raftsearch_model::{Error, ErrorCode, ExportPage, NodeId, Result, ShardId, Token};
use raftsearch_runtime::Instant;

use crate::protocol::{ExportCall, ExportStart, Request, Response};
use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Returns the page of `shard` at `cursor`, or else the first page of a new export, which reflects every write
    /// acknowledged so far. `since` is the position of an earlier export; it is ignored if it is of another collection,
    /// shard or epoch. `is_never_restored` says that the metadata rules out that a restore created the collection.
    pub async fn export_shard(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        since: Option<Token>,
        is_never_restored: bool,
        cursor: Option<&str>,
        deadline: Instant,
    ) -> Result<ExportPage> {
        if shard >= routes.settings.shards {
            let message = format!("`shard` is {shard}, but the collection has {} shards", routes.settings.shards);
            return Err(Error::invalid_request(message));
        }
        let create_unreachable_error = || routes.create_shard_error(ErrorCode::ShardsUnreachable, vec![shard]);
        let (start, nodes) = match cursor {
            Some(cursor) => parse_cursor(cursor).map(|(node, start)| (start, vec![node])).ok_or_else(|| {
                Error::invalid_request(format!("`cursor` is \"{cursor:.80}\", which no export returned"))
            })?,
            None => {
                let index = self.get_read_indexes_across_pause(routes, &[shard], deadline).await?[0];
                let minimum_index = index.ok_or_else(create_unreachable_error)?;
                let mut nodes = routes.get_group(shard).get_placement().nodes.to_vec();
                nodes.sort_by_key(|&node| node != self.node_id);
                (ExportStart::New { minimum_index }, nodes)
            }
        };
        // A restored collection begins after epoch 0.
        let may_be_restored = match routes.generation.lineage.ancestors.first() {
            _ if is_never_restored => false,
            Some(first) => !first.epochs.contains(&0),
            None => routes.get_group(shard).get_placement().first_epoch > 0,
        };
        let is_since_unrelated = !may_be_restored && since.is_some_and(|token| !routes.has_issued(&token));
        let since = since.filter(|token| (token.collection, token.shard) == (routes.id, shard));
        let since = since.map_or(0, |token| token.index);
        let request = Request::Export(ExportCall { collection: routes.first_group, shard, since, start });
        for node in nodes.into_iter().filter(|&node| self.cluster.is_node_alive(node)) {
            match self.supervise_call(node, request.clone(), deadline, || false).await {
                Ok(Response::Export(Some(reply))) => {
                    return Ok(ExportPage {
                        position: Token { collection: routes.id, shard, index: reply.position },
                        document_count: reply.document_count,
                        documents: reply.documents,
                        is_since_unrelated,
                        next: reply
                            .next
                            .map(|(export, RowAddress { source, row })| format!("{node}-{export}-{source}-{row}")),
                    });
                }
                Ok(Response::Dropped) => return Err(routes.create_dropped_error()),
                _ => {}
            }
        }
        Err(match cursor {
            Some(_) => {
                Error::new(ErrorCode::NotFound, "the export of `cursor` has expired or its node failed; start again")
            }
            None => create_unreachable_error(),
        })
    }
}

fn parse_cursor(cursor: &str) -> Option<(NodeId, ExportStart)> {
    let numbers: Vec<u64> = cursor.split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
    let [node, export, source, row] = numbers[..] else { return None };
    let row = RowAddress { source: source.try_into().ok()?, row: row.try_into().ok()? };
    Some((node, ExportStart::Continue { export, row }))
}
