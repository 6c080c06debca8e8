//! The change feed. A page takes turns among the shards whose logs are ahead of the reader's cursor.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use raftsearch_columns::DocumentFilter;
use raftsearch_model::{
    ChangeQuery, ChangesPage, ChangesRequest, Document, DocumentChange, DocumentKey, Error, ErrorCode, ErrorReason,
    FeedCursor, FeedExpiry, FeedPosition, FeedStart, LogIndex, Result, Routing, ShardChanges, ShardId,
};
use raftsearch_routing::Span;
use raftsearch_runtime::{Instant, MemoryUse, Reservation};
use tokio::sync::SemaphorePermit;

use crate::history::create_loss_error;
use crate::protocol::{ChangesCall, Request, Response};
use crate::{CollectionRoutes, Coordinator};

/// A page ends at about this size. It always has room for one document.
pub(crate) const MAX_PAGE_BYTES: usize = 8 << 20;
/// It bounds the memory and the cores that a node's readers take from searches.
pub(crate) const MAX_CONCURRENT_PAGES: usize = 8;
pub(crate) const MAX_CONCURRENT_CALLS: usize = 64;
/// A call asks for at least this many changes if the page has room, because each call scans the shard's memtable.
const MIN_CALL_CHANGES: usize = 16;
/// The wait before the replicas of a shard are asked again.
const RETRY_BACKOFF: Duration = Duration::from_millis(50);

impl Coordinator {
    /// Returns the next page of a collection's changes.
    pub async fn read_changes(
        &self,
        routes: &CollectionRoutes,
        request: &ChangesRequest,
        deadline: Instant,
    ) -> Result<ChangesPage> {
        *routes.last_feed_read.lock() = Some(self.runtime.now());
        let mut cursor = open_cursor(routes, request)?;
        self.wait_for_feed_support(routes, deadline).await?;
        let span = routes.shard_map.find_span(request.tenant.as_deref());
        let read_indexes = self.get_span_read_indexes(routes, &span, deadline).await?;
        for &shard in span.get_shards() {
            let (position, read_index) = (&mut cursor.positions[shard as usize], read_indexes[shard as usize]);
            if request.start == FeedStart::Now {
                *position = FeedPosition::after_version(read_index);
            } else if *position == FeedPosition::default() {
                // The first page has given each shard of its span a position. So the cursor is from a lost split, which had
                // no id below version 5.
                if request.start != FeedStart::Beginning && routes.settings.routing == Routing::Tenant {
                    return Err(create_loss_error());
                }
                // The start of every shard is fixed now, so a page that is read twice omits no deletion in between.
                position.start = read_index;
            } else if position.get_minimum_index() > read_index {
                return Err(create_expiry_error(
                    ErrorReason::LostHistory,
                    "it is ahead of a shard's log, which has returned to an earlier state",
                ));
            }
        }
        let previous_positions = &cursor.positions.clone();
        let mut page = self.read_page(routes, request, cursor, read_indexes.clone(), deadline).await?;
        let _memory = self.reserve_result(page.changes.iter().map(DocumentChange::estimate_byte_count).sum())?;
        let cursor = &mut page.cursor;
        if !cursor.version_3_hashes.is_empty() {
            Box::pin(self.check_hashes(routes, cursor, previous_positions, deadline)).await?;
            cursor.version_3_hashes.clear();
        }
        self.advance_last_entries(routes, cursor, previous_positions, &read_indexes, deadline).await?;
        Ok(page)
    }

    /// Reads the shards whose positions in `cursor` are behind `read_indexes`.
    async fn read_page(
        &self,
        routes: &CollectionRoutes,
        request: &ChangesRequest,
        mut cursor: FeedCursor,
        mut read_indexes: Vec<LogIndex>,
        deadline: Instant,
    ) -> Result<ChangesPage> {
        let shards = (cursor.next_shard..cursor.positions.len() as ShardId).chain(0..cursor.next_shard);
        let is_behind = |&shard: &ShardId| cursor.positions[shard as usize].is_behind(read_indexes[shard as usize]);
        let mut queue = VecDeque::from_iter(shards.filter(is_behind));
        if queue.is_empty() {
            return Ok(ChangesPage { changes: Vec::new(), cursor, has_more: false });
        }
        // Waiting and starting calls each end at half of the remaining time.
        let compute_midpoint = |time: Instant| time + (deadline - time) / 2;
        let _resources = self.acquire_page_resources(deadline).await?;
        let last_call_time = compute_midpoint(self.runtime.now());
        let filter = request.filter.as_ref().map(|filter| self.resolve_filter(filter)).transpose()?;
        let document_filter = filter.as_ref().map(|filter| DocumentFilter::new(filter, self.get_cluster_version()));
        let (mut changes, mut byte_count) = (Vec::new(), 0);
        let mut called_shards = BTreeSet::new();
        // A replica counts hidden bytes, so the page must not show where its replies end. With hidden fields, it reads each
        // shard to its end, and stops at the change that fills it.
        let hides_fields = !request.hidden_fields.is_empty();
        let (mut limit, max_call_count) = (request.limit, if hides_fields { 1 } else { MAX_CONCURRENT_CALLS });
        while !queue.is_empty() && changes.len() < limit && byte_count < MAX_PAGE_BYTES / 2 {
            let remaining_count = limit - changes.len();
            let call_count = queue.len().min(remaining_count.div_ceil(MIN_CALL_CHANGES)).min(max_call_count);
            let shards: Vec<_> = queue.drain(..call_count).collect();
            // An earlier call has passed the rows that its view had replaced, so no replica with an older view may follow it.
            let repeated_shards = shards.iter().copied().filter(|&shard| !called_shards.insert(shard)).collect();
            for (shard, index) in self.require_read_indexes(routes, repeated_shards, deadline).await? {
                read_indexes[shard as usize] = index;
            }
            let calls = shards.iter().map(|&shard| {
                let query = ChangeQuery {
                    after: cursor.positions[shard as usize],
                    tenant: request.tenant.clone(),
                    filter: filter.clone(),
                    limit: remaining_count / call_count,
                    max_bytes: (MAX_PAGE_BYTES - byte_count) / call_count,
                    requires_progress: shard == shards[0],
                    include_vector: request.include_vector,
                    include_deletions: request.include_deletions,
                };
                self.read_shard_changes(routes, shard, query, read_indexes[shard as usize], deadline)
            });
            for (&shard, reply) in shards.iter().zip(join_all(calls).await) {
                let mut reply = reply?;
                // The replica has applied the filter at its own format version.
                reply.changes.retain(|change| match (change, &document_filter) {
                    (DocumentChange::Written(document), Some(filter)) => {
                        filter.matches(&document.key.id, &document.content.metadata)
                    }
                    _ => true,
                });
                if hides_fields {
                    let free_bytes = MAX_PAGE_BYTES / 2 - byte_count;
                    let change_count = changes.len() + remove_hidden_fields(&mut reply.changes, request, free_bytes);
                    if change_count < limit.min(changes.len() + reply.changes.len()) {
                        limit = change_count;
                        queue.push_front(shard);
                        continue;
                    }
                }
                byte_count += reply.changes.iter().map(DocumentChange::estimate_byte_count).sum::<usize>();
                let is_full = changes.len() + reply.changes.len() >= limit || byte_count >= MAX_PAGE_BYTES / 2;
                if hides_fields && is_full && filter.is_some() {
                    rewind_to_last_change(&mut reply, cursor.positions[shard as usize].start);
                }
                cursor.positions[shard as usize] = reply.next;
                // A position past the read index is not enough: an earlier write may be superseded by a later one.
                queue.extend((!reply.is_complete).then_some(shard));
                changes.extend(reply.changes);
                if hides_fields && !reply.is_complete && !is_full {
                    queue.rotate_right(1);
                }
            }
            if self.runtime.now() > last_call_time {
                break;
            }
        }
        cursor.next_shard = queue.front().copied().unwrap_or(cursor.next_shard);
        Ok(ChangesPage { changes, cursor, has_more: !queue.is_empty() })
    }

    /// Waits for half of the remaining time until the node may read another page.
    pub(crate) async fn acquire_page_resources(&self, deadline: Instant) -> Result<(SemaphorePermit<'_>, Reservation)> {
        let now = self.runtime.now();
        let permit = self.runtime.timeout_at(now + (deadline - now) / 2, self.feed_permits.acquire()).await;
        let permit = permit.ok().and_then(Result::ok).ok_or_else(|| {
            let message = format!("the node is reading {MAX_CONCURRENT_PAGES} other pages of changes");
            Error::new(ErrorCode::Overloaded, message)
        })?;
        Ok((permit, self.runtime.memory.charge(MemoryUse::Searches, MAX_PAGE_BYTES as u64)))
    }

    /// Returns the next changes of `shard` from a replica that has applied `minimum_index`.
    pub async fn read_shard_changes(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        query: ChangeQuery,
        minimum_index: LogIndex,
        deadline: Instant,
    ) -> Result<ShardChanges> {
        *routes.last_feed_read.lock() = Some(self.runtime.now());
        let minimum_index = minimum_index.max(query.after.get_minimum_index());
        let request = Request::Changes(ChangesCall { collection: routes.first_group, shard, minimum_index, query });
        let select = |response| if let Response::Changes(reply) = response { reply } else { None };
        self.call_any_replica(routes, shard, request, select, deadline).await?.map_err(convert_expiry)
    }

    /// Sends `request` to the replicas of `shard` in turn, until `select_reply` accepts a response.
    pub(crate) async fn call_any_replica<T>(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        request: Request,
        select_reply: fn(Response) -> Option<T>,
        deadline: Instant,
    ) -> Result<T> {
        let mut was_refused = false;
        loop {
            let mut nodes = routes.get_group(shard).get_placement().nodes.to_vec();
            nodes.sort_by_key(|&node| node != self.node_id);
            for node in nodes.into_iter().filter(|&node| self.cluster.is_node_alive(node)) {
                match self.supervise_call(node, request.clone(), deadline, || false).await {
                    Ok(Response::Dropped) => return Err(routes.create_dropped_error()),
                    Ok(Response::Overloaded) => was_refused = true,
                    result => {
                        if let Some(reply) = result.ok().and_then(select_reply) {
                            return Ok(reply);
                        }
                    }
                }
            }
            if self.runtime.now() + RETRY_BACKOFF >= deadline {
                if was_refused {
                    return Err(Error::new(ErrorCode::Overloaded, format!("a replica of shard {shard} is overloaded")));
                }
                return Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, vec![shard]));
            }
            self.runtime.sleep(RETRY_BACKOFF).await;
        }
    }

    /// Waits until every shard has left format version 1, which records no deletions. An earlier position would expire.
    pub(crate) async fn wait_for_feed_support(&self, routes: &CollectionRoutes, deadline: Instant) -> Result<()> {
        if !routes.generation.began_at_version_1 || routes.feed_support.get().is_some() {
            return Ok(());
        }
        let query = create_empty_query(FeedPosition::default());
        for shards in Vec::from_iter(routes.shard_map.iter_shards()).chunks(MAX_CONCURRENT_CALLS) {
            try_join_all(
                shards.iter().map(|&shard| self.read_shard_changes(routes, shard, query.clone(), 0, deadline)),
            )
            .await?;
        }
        routes.feed_support.set(()).ok();
        Ok(())
    }

    /// Returns the read index of every shard, or fails with those that have no leader with a majority.
    pub async fn get_all_read_indexes(&self, routes: &CollectionRoutes, deadline: Instant) -> Result<Vec<LogIndex>> {
        self.get_span_read_indexes(routes, &routes.shard_map.get_full_span(), deadline).await
    }

    /// Like [`Self::get_all_read_indexes`], with 0 for each shard outside `span`.
    pub async fn get_span_read_indexes(
        &self,
        routes: &CollectionRoutes,
        span: &Span,
        deadline: Instant,
    ) -> Result<Vec<LogIndex>> {
        routes.check_coverage(span, span.get_shards().iter().copied())?;
        let mut indexes = vec![0; routes.shard_map.get_id_limit()];
        for (shard, index) in self.require_read_indexes(routes, span.get_shards().to_vec(), deadline).await? {
            indexes[shard as usize] = index;
        }
        Ok(indexes)
    }

    pub(crate) async fn require_read_indexes(
        &self,
        routes: &CollectionRoutes,
        shards: Vec<ShardId>,
        deadline: Instant,
    ) -> Result<Vec<(ShardId, LogIndex)>> {
        let indexes = self.get_read_indexes_across_pause(routes, &shards, deadline).await?;
        let pairs = shards.into_iter().zip(indexes);
        let unreachable_shards = pairs.clone().filter_map(|(shard, index)| index.is_none().then_some(shard));
        let indexes = pairs.map(|(shard, index)| Some((shard, index?))).collect::<Option<_>>();
        indexes.ok_or_else(|| routes.create_shard_error(ErrorCode::ShardsUnreachable, unreachable_shards.collect()))
    }
}

impl CollectionRoutes {
    /// Returns when this node last coordinated a read of the collection's changes.
    pub fn get_last_feed_read(&self) -> Option<Instant> {
        *self.last_feed_read.lock()
    }
}

/// Removes the hidden fields of `changes`. Returns how many of them begin within `free_bytes`.
fn remove_hidden_fields(changes: &mut [DocumentChange], request: &ChangesRequest, free_bytes: usize) -> usize {
    let (mut byte_count, mut change_count) = (0, 0);
    for change in changes {
        if let DocumentChange::Written(document) = change {
            request.hidden_fields.remove_from(&mut document.content);
        }
        change_count += usize::from(byte_count < free_bytes);
        byte_count += change.estimate_byte_count();
    }
    change_count
}

/// Ends `reply` at its last change, because the number of filtered rows that the replica skipped after it depends on
/// hidden bytes. `start` is that of the query's position.
fn rewind_to_last_change(reply: &mut ShardChanges, start: LogIndex) {
    let Some(DocumentChange::Written(Document { key, version, .. })) = reply.changes.last() else { return };
    let key_hash = Some(DocumentKey::hash_parts(&key.tenant, &key.id));
    let next = FeedPosition { version: *version, key_hash, start: if start >= *version { start } else { 0 } };
    (reply.next, reply.is_complete) = (next, false);
}

pub(crate) fn open_cursor(routes: &CollectionRoutes, request: &ChangesRequest) -> Result<FeedCursor> {
    let (collection, first_group, shard_count) =
        (routes.id, routes.first_group, routes.shard_map.get_id_limit() as u32);
    let split_digest = routes.shard_map.compute_split_digest(request.tenant.as_deref(), shard_count as usize);
    let FeedStart::Cursor(cursor) = &request.start else {
        let positions = vec![FeedPosition::default(); shard_count as usize];
        return Ok(FeedCursor {
            collection,
            first_group,
            tenant: request.tenant.clone(),
            next_shard: 0,
            split_digest,
            positions,
            last_entries: Vec::new(),
            version_3_hashes: Vec::new(),
        });
    };
    if cursor.tenant != request.tenant {
        let describe =
            |tenant: &Option<String>| tenant.as_ref().map_or("absent".into(), |name| format!("\"{name:.64}\""));
        let (actual, expected) = (describe(&request.tenant), describe(&cursor.tenant));
        return Err(Error::invalid_request(format!("`tenant` is {actual}, but it was {expected} for `cursor`")));
    }
    let is_reindexed = routes.generation.lineage.ancestors.iter().any(|ancestor| ancestor.id == cursor.collection);
    let reason = if is_reindexed { ErrorReason::Generation } else { ErrorReason::LostHistory };
    let create_error =
        || create_expiry_error(reason, "it belongs to another collection, or to this one before a reindex");
    if (cursor.collection, cursor.first_group) != (collection, first_group)
        || cursor.next_shard as usize >= cursor.positions.len()
    {
        return Err(create_error());
    } else if !routes.shard_map.has_cursor_shards(cursor) {
        return Err(create_loss_error());
    }
    let mut cursor = FeedCursor { split_digest, ..cursor.clone() };
    // Both children of a split continue at their parent's position.
    for shard in cursor.positions.len() as ShardId..shard_count {
        let parent = routes.shard_map.get_parent(shard).ok_or_else(create_error)? as usize;
        cursor.version_3_hashes.extend(cursor.version_3_hashes.get(parent).copied());
        cursor.positions.push(cursor.positions[parent]);
        cursor.last_entries.extend(cursor.last_entries.get(parent).copied());
    }
    for (_, position) in (0..).zip(&mut cursor.positions).filter(|&(shard, _)| !routes.shard_map.has_shard(shard)) {
        *position = FeedPosition::default();
    }
    Ok(cursor)
}

/// Returns a query that reads no change.
pub(crate) fn create_empty_query(after: FeedPosition) -> ChangeQuery {
    ChangeQuery {
        after,
        tenant: None,
        filter: None,
        limit: 1,
        max_bytes: 0,
        requires_progress: false,
        include_vector: false,
        include_deletions: false,
    }
}

pub(crate) fn convert_expiry(expiry: FeedExpiry) -> Error {
    create_expiry_error(expiry.get_reason(), expiry)
}

pub(crate) fn create_expiry_error(reason: ErrorReason, cause: impl std::fmt::Display) -> Error {
    let message = format!("`cursor` has expired, because {cause}; discard the copy and read again without a cursor");
    Error::new(ErrorCode::CursorExpired, message).with_reason(reason)
}
