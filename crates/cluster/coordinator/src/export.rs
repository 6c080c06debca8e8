//! Exports a shard from one pinned view of one replica.

use std::time::Duration;

use raftsearch_index::{RowAddress, View};
use raftsearch_model::{
    Error, ErrorCode, ErrorDetail, ErrorReason, ExportPage, LogIndex, NodeId, Position, Result, ShardId, Token,
};
use raftsearch_runtime::Instant;

use crate::protocol::{ExportCall, ExportStart, Request, Response};
use crate::{CollectionRoutes, Coordinator};

/// How long a page waits for the memory of others.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(5);

impl Coordinator {
    /// Returns the page of `shard` at `cursor`, or else the first page of a new export, which reflects every write
    /// acknowledged so far. `since` is the position of an earlier export; it is ignored unless the shard's history has it.
    /// `is_never_restored` says that the metadata rules out that a restore created the collection.
    pub async fn export_shard(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        since: Option<Token>,
        is_never_restored: bool,
        cursor: Option<&str>,
        deadline: Instant,
    ) -> Result<ExportPage> {
        if let Some(children) = routes.shard_map.find_children(shard) {
            let error = Error::invalid_request(format!(
                "`shard` is {shard}, which has been split into the shards {children:?}"
            ));
            return Err(error.with_detail(ErrorReason::ShardSplit, ErrorDetail::Children(children)));
        }
        if !routes.shard_map.has_shard(shard) {
            let message =
                format!("`shard` is {shard}, but the collection has {} shards", routes.shard_map.count_shards());
            return Err(Error::invalid_request(message));
        }
        let create_unreachable_error = || routes.create_shard_error(ErrorCode::ShardsUnreachable, vec![shard]);
        let earlier = since.filter(|token| {
            token.is_from(routes.id)
                && routes.shard_map.may_have_token_shard(token)
                && routes.shard_map.iter_successors(token.shard).any(|it| it == shard)
        });
        let earlier = earlier.map(|token| token.get_position(routes.id)).unwrap_or_default();
        let (start, nodes, since_index, position) = match cursor {
            Some(cursor) => {
                let (node, start, decisions) = parse_cursor(cursor).ok_or_else(|| {
                    Error::invalid_request(format!("`cursor` is \"{cursor:.80}\", which no export returned"))
                })?;
                let (since_index, position) = decisions.unzip();
                (start, vec![node], since_index.unwrap_or(earlier.index), position)
            }
            None => {
                let summary = self.fetch_history(routes, shard, earlier.index, deadline).await?;
                let mut nodes = routes.get_group(shard).get_placement().nodes.to_vec();
                nodes.sort_by_key(|&node| node != self.node_id);
                // Ignoring `since` only costs time, so it must have its leadership if there is one.
                let is_certain = summary.contains(earlier) && summary.history.find_position(earlier.index) == earlier;
                let since_index = if is_certain { earlier.index } else { 0 };
                (ExportStart::New { minimum_index: summary.read_index }, nodes, since_index, None)
            }
        };
        // A restored collection begins after epoch 0.
        let may_be_restored = match routes.generation.lineage.ancestors.first() {
            _ if is_never_restored => false,
            Some(first) => !first.epochs.contains(&0),
            None => routes.get_group(shard).get_placement().first_epoch > 0,
        };
        let is_since_unrelated = !may_be_restored && since.is_some_and(|token| !routes.has_issued(&token));
        let request = Request::Export(ExportCall { collection: routes.first_group, shard, since: since_index, start });
        // The last page ends the export, so a page can be refused only before its read.
        let create_overload_error = || {
            let message = "a node has no free memory for another page of an export; the `cursor` stays valid";
            Error::new(ErrorCode::Overloaded, message)
        };
        let max_bytes = View::compute_max_page_bytes(routes.settings.dimensions);
        let permit = self.export_limiter.acquire_permit(max_bytes, deadline.min(self.runtime.now() + MEMORY_TIMEOUT));
        let _permit = permit.await.ok_or_else(create_overload_error)?;
        let mut was_refused = false;
        for node in nodes.into_iter().filter(|&node| self.cluster.is_node_alive(node)) {
            match self.supervise_call(node, request.clone(), deadline, || false).await {
                Ok(Response::Export(Some(reply))) => {
                    let token = match position {
                        Some(position) => routes.create_token(shard, position),
                        None => self.issue_tokens(routes, vec![(shard, reply.position)], deadline).await?[0],
                    };
                    let Position { index, leadership } = token.get_position(routes.id);
                    let format_cursor = |(export, RowAddress { source, row })| {
                        format!("{node}-{export}-{source}-{row}-{since_index}-{index}-{leadership}")
                    };
                    return Ok(ExportPage {
                        token,
                        // The `backup` command of release 0.4.0 takes the shard's number from it, so it has no split id.
                        position: Token::new(routes.id, shard, reply.position.into()),
                        range: Some(routes.shard_map.get_range(shard)),
                        document_count: reply.document_count,
                        documents: reply.documents,
                        is_since_unrelated,
                        next: reply.next.map(format_cursor),
                    });
                }
                Ok(Response::Dropped) => return Err(routes.create_dropped_error()),
                Ok(Response::Overloaded) => was_refused = true,
                _ => {}
            }
        }
        Err(match cursor {
            _ if was_refused => create_overload_error(),
            Some(_) => {
                Error::new(ErrorCode::NotFound, "the export of `cursor` has expired or its node failed; start again")
            }
            None => create_unreachable_error(),
        })
    }
}

/// What the first page has found, from cluster version 4 on: the accepted log index of `since`, and the export's position.
type Decisions = (LogIndex, Position);

fn parse_cursor(cursor: &str) -> Option<(NodeId, ExportStart, Option<Decisions>)> {
    let numbers: Vec<u64> = cursor.split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
    let (&[node, export, source, row], decisions) = numbers.split_first_chunk()?;
    let decisions = match *decisions {
        [] => None,
        [since_index, index, id] => Some((since_index, Position { index, leadership: id.try_into().ok()? })),
        _ => return None,
    };
    let row = RowAddress { source: source.try_into().ok()?, row: row.try_into().ok()? };
    Some((node, ExportStart::Continue { export, row }, decisions))
}
