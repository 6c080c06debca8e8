//! The change feed with one cursor for each shard. A shard's failure or expiry ends only its own page.

use futures::stream::{self, StreamExt, TryStreamExt};
use raftsearch_model::{
    ChangeQuery, Error, ErrorCode, ErrorReason, FeedPosition, LogIndex, PageQuery, Result, ShardChangesRequest,
    ShardCursor, ShardId, ShardPage, ShardRead, ShardStart, Token,
};
use raftsearch_routing::{StaleRoute, is_key_in_range};
use raftsearch_runtime::Instant;

use crate::changes::{MAX_CONCURRENT_CALLS, MAX_PAGE_BYTES};
use crate::history::create_loss_error;
use crate::protocol::{Request, Response};
use crate::{CollectionRoutes, Coordinator};

impl CollectionRoutes {
    /// Returns whether `cursor` is from one of these shards, which may have been split since.
    pub fn has_cursor_shard(&self, cursor: &ShardCursor) -> bool {
        cursor.token.is_from(self.id) && self.shard_map.has_token_shard(&cursor.token)
    }

    /// Returns the shards that can have documents of `request`, by ascending id.
    fn list_selected_shards(&self, request: &ShardChangesRequest) -> Vec<ShardId> {
        let mut shards = self.shard_map.find_span(request.tenant.as_deref()).get_shards().to_vec();
        shards.retain(|&shard| request.range.is_none_or(|range| self.shard_map.may_overlap_range(shard, range)));
        shards
    }

    /// Returns the page of `cursor` before any read: with the children of a split shard, or the error of an unknown one.
    fn open_page(&self, request: &ShardChangesRequest, cursor: ShardCursor) -> ShardPage {
        let Token { shard, .. } = cursor.token;
        if !self.has_cursor_shard(&cursor) {
            return ShardPage {
                error: Some(create_expiry_error(ErrorReason::LostHistory)),
                ..ShardPage::new(cursor, None)
            };
        }
        let mut page = ShardPage::new(cursor, Some(self.shard_map.describe_range(shard)));
        if !self.shard_map.has_shard(shard) {
            let (position, selected) = (cursor.token.get_position(self.id), self.list_selected_shards(request));
            let children = self.shard_map.iter_successors(shard).filter(|child| selected.binary_search(child).is_ok());
            page.children
                .extend(children.map(|child| ShardCursor { token: self.create_token(child, position), ..cursor }));
        }
        page
    }
}

fn create_expiry_error(reason: ErrorReason) -> Error {
    let cause = match reason {
        ErrorReason::Deletions => {
            "some later deletions are no longer listed; continue at the page's `cursor`, and compare the shard"
        }
        ErrorReason::Generation => {
            "a reindex has replaced its shard without a loss; start new cursors, and compare all shards"
        }
        _ => "the collection may lack changes that it has returned, after a forced recovery, a rollback or a drop",
    };
    Error::new(ErrorCode::CursorExpired, format!("`cursor` has expired, because {cause}")).with_reason(reason)
}

/// Returns the error of a page. A fence ends the whole request instead, which is repeated on the current shards.
fn convert_page_error(error: Error) -> Result<Error> {
    match error.code {
        _ if StaleRoute::is_fence(&error) => Err(error),
        ErrorCode::InvalidToken | ErrorCode::CursorExpired => Ok(create_expiry_error(ErrorReason::LostHistory)),
        _ => Ok(error),
    }
}

/// What the reads of one request share.
#[derive(Clone, Copy)]
struct PageReader<'a> {
    coordinator: &'a Coordinator,
    routes: &'a CollectionRoutes,
    request: &'a ShardChangesRequest,
    deadline: Instant,
}

impl Coordinator {
    /// Returns a page for each read of `request`, or for its `start`. `routes` must be current if they lack a cursor's shard.
    pub async fn read_shard_pages(
        &self,
        routes: &CollectionRoutes,
        request: &ShardChangesRequest,
        deadline: Instant,
    ) -> Result<Vec<ShardPage>> {
        *routes.last_feed_read.lock() = Some(self.runtime.now());
        self.wait_for_feed_support(routes, deadline).await?;
        if let Some(start) = request.start {
            return self.start_cursors(routes, request, start, deadline).await;
        }
        // A shard that takes longer gets an error, which still reaches the client with the other pages.
        let now = self.runtime.now();
        let reader = PageReader { coordinator: self, routes, request, deadline: now + (deadline - now) * 4 / 5 };
        let mut pages = Vec::from_iter(request.shards.iter().map(|read| routes.open_page(request, read.cursor)));
        reader.classify_replaced_cursors(&mut pages).await?;
        reader.read_pages(&mut pages).await.map(|()| pages)
    }

    async fn start_cursors(
        &self,
        routes: &CollectionRoutes,
        request: &ShardChangesRequest,
        start: ShardStart,
        deadline: Instant,
    ) -> Result<Vec<ShardPage>> {
        let indexes = self.require_read_indexes(routes, routes.list_selected_shards(request), deadline).await?;
        let tokens = self.issue_tokens(routes, indexes.clone(), deadline).await?;
        let create_page = |((_, read_index), token)| {
            let position = match start {
                ShardStart::Beginning => FeedPosition { start: read_index, ..FeedPosition::default() },
                ShardStart::Now => FeedPosition::after_version(read_index),
            };
            let selection_hash = request.hash_selection();
            routes.open_page(request, ShardCursor { token, position, deleted_versions_index: 0, selection_hash })
        };
        Ok(indexes.into_iter().zip(tokens).map(create_page).collect())
    }
}

impl PageReader<'_> {
    /// Tells the cursors of reindexed shards, whose changes the current ones all have, from those of lost history.
    async fn classify_replaced_cursors(&self, pages: &mut [ShardPage]) -> Result<()> {
        let Self { coordinator, routes, request, deadline } = *self;
        let is_replaced = |cursor: &ShardCursor| !cursor.token.is_from(routes.id) && routes.has_issued(&cursor.token);
        let reads = request.shards.iter().filter(|read| is_replaced(&read.cursor));
        let tokens = Vec::from_iter(reads.flat_map(|read| read.token.into_iter().chain([read.cursor.token])));
        if tokens.is_empty() {
            return Ok(());
        }
        let error = match coordinator.resolve_tokens(routes, &tokens, deadline).await {
            Ok(_) => create_expiry_error(ErrorReason::Generation),
            Err(error) => convert_page_error(error)?,
        };
        pages.iter_mut().filter(|page| is_replaced(&page.cursor)).for_each(|page| page.error = Some(error.clone()));
        Ok(())
    }

    /// Fills the `pages` of live shards. Those that are behind share the bytes of the response. One whose next document
    /// exceeds its share is read again afterward, while the response has room.
    async fn read_pages(&self, pages: &mut [ShardPage]) -> Result<()> {
        let Self { coordinator, routes, request, deadline } = *self;
        let is_live = |&index: &usize| pages[index].error.is_none() && routes.shard_map.has_shard(pages[index].shard);
        let live_indexes = Vec::from_iter((0..pages.len()).filter(is_live));
        let (shards, now) =
            (Vec::from_iter(live_indexes.iter().map(|&index| pages[index].shard)), coordinator.runtime.now());
        let read_indexes = coordinator.get_read_indexes(routes, &shards, now + (deadline - now) / 2).await?;
        let reads = Vec::from_iter(live_indexes.into_iter().zip(read_indexes));
        let is_behind = |&&(index, read_index): &&(usize, Option<LogIndex>)| {
            read_index.is_some_and(|read_index| needs_replica(&request.shards[index], read_index))
        };
        let behind_count = reads.iter().filter(is_behind).count();
        let _resources =
            if behind_count > 0 { Some(coordinator.acquire_page_resources(deadline).await?) } else { None };
        let max_bytes = MAX_PAGE_BYTES / behind_count.max(1);
        let calls = reads.iter().map(|&(index, read_index)| self.read_page(index, read_index, max_bytes, false));
        let results: Vec<_> = stream::iter(Vec::from_iter(calls)).buffered(MAX_CONCURRENT_CALLS).try_collect().await?;
        let (mut byte_count, mut is_first_retry) =
            (results.iter().map(ShardPage::estimate_byte_count).sum::<usize>(), true);
        for ((index, read_index), mut page) in reads.into_iter().zip(results) {
            let is_stalled = page.has_more && page.error.is_none() && page.changes.is_empty() && {
                let ShardCursor { position, deleted_versions_index, .. } = request.shards[index].cursor;
                (page.cursor.position, page.cursor.deleted_versions_index) == (position, deleted_versions_index)
            };
            if is_stalled && (std::mem::take(&mut is_first_retry) || byte_count < MAX_PAGE_BYTES) {
                page = self.read_page(index, read_index, max_bytes, true).await?;
                byte_count += page.estimate_byte_count();
            }
            pages[index] = page;
        }
        Ok(())
    }

    /// Returns the page of the read at `index`, with its error if it has one.
    async fn read_page(
        &self,
        index: usize,
        read_index: Option<LogIndex>,
        max_bytes: usize,
        requires_progress: bool,
    ) -> Result<ShardPage> {
        let (Self { routes, request, .. }, read) = (*self, &self.request.shards[index]);
        let mut page = routes.open_page(request, read.cursor);
        let query = ChangeQuery {
            after: read.cursor.position,
            tenant: request.tenant.clone(),
            filter: None,
            limit: request.limit,
            max_bytes,
            requires_progress,
            include_vector: true,
            include_deletions: !request.lists_hashes,
        };
        let result = match read_index {
            Some(read_index) => self.fill_page(read, query, read_index, &mut page).await,
            None => Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, vec![page.shard])),
        };
        result.map(|()| page).or_else(|error| {
            Ok(ShardPage { error: Some(convert_page_error(error)?), ..routes.open_page(request, read.cursor) })
        })
    }

    /// The checks of the history come last, so that they cover the views that were read.
    async fn fill_page(
        &self,
        read: &ShardRead,
        query: ChangeQuery,
        read_index: LogIndex,
        page: &mut ShardPage,
    ) -> Result<()> {
        let (Self { coordinator, routes, deadline, .. }, shard, previous) = (*self, page.shard, read.cursor.position);
        if let Some(key) = read.keys.iter().find(|key| routes.shard_map.find_shard(key) != shard) {
            let message = format!("`keys` has the `id` \"{:.64}\", which does not belong to shard {shard}", key.id);
            return Err(Error::invalid_request(message));
        }
        if previous.get_minimum_index() > read_index {
            return Err(create_loss_error());
        }
        let is_read = needs_replica(read, read_index);
        match is_read {
            true => self.read_replica(read, query, read_index, page).await?,
            false => page.has_more = false,
        }
        if read.include_deleted_versions && read.keys.is_empty() && !page.has_more {
            self.read_deleted_versions(page).await?;
        }
        if let Some(token) = read.token.filter(|token| *token != read.cursor.token) {
            coordinator.resolve_tokens(routes, &[token], deadline).await?;
        }
        let entry = Some(read.cursor.token.get_position(routes.id));
        let last_entry = match routes.find_cached_entry(shard, entry, previous).filter(|_| !is_read) {
            Some(entry) => entry,
            None => coordinator.fetch_last_entry(routes, shard, entry, previous, read_index, deadline).await?,
        };
        page.cursor.token = routes.create_token(shard, last_entry);
        Ok(())
    }

    async fn read_replica(
        &self,
        read: &ShardRead,
        query: ChangeQuery,
        read_index: LogIndex,
        page: &mut ShardPage,
    ) -> Result<()> {
        let Self { coordinator, routes, request, deadline } = *self;
        let query = match &read.keys[..] {
            [] if request.lists_hashes => PageQuery::Hashes(query),
            [] => PageQuery::Changes(query),
            keys => PageQuery::Keys(query, keys.to_vec()),
        };
        let (collection, shard) = (routes.first_group, page.shard);
        let call = Request::Page { collection, shard, minimum_index: read_index, query: query.into() };
        let select = |response| if let Response::Page(reply) = response { reply } else { None };
        match coordinator.call_any_replica(routes, shard, call, select, deadline).await? {
            Ok(reply) => {
                (page.cursor.position, page.has_more) = (reply.changes.next, !reply.changes.is_complete);
                (page.changes, page.hashes) = (reply.changes.changes, reply.hashes);
                page.hashes.retain(|(key, _)| request.range.is_none_or(|range| is_key_in_range(key, range)));
            }
            Err(expiry) if expiry.get_reason() == ErrorReason::Deletions => {
                (page.cursor.position.start, page.error) =
                    (read_index, Some(create_expiry_error(ErrorReason::Deletions)));
            }
            Err(_) => return Err(create_loss_error()),
        }
        Ok(())
    }

    /// Adds the versions of the deletions through the position of `page`. A reader that imported one before its deletion
    /// would keep a document that no deletion of that version can remove.
    async fn read_deleted_versions(&self, page: &mut ShardPage) -> Result<()> {
        let Self { coordinator, routes, request, deadline } = *self;
        let (tenant, indexes) =
            (request.tenant.as_deref(), page.cursor.deleted_versions_index..page.cursor.position.version);
        if !indexes.is_empty() {
            let (mut versions, last_index) =
                coordinator.read_deleted_versions(routes, page.shard, tenant, indexes.clone(), deadline).await?;
            versions.retain(|version| version.log_index <= indexes.end);
            (page.deleted_versions, page.has_more) = (versions, last_index < indexes.end);
            page.cursor.deleted_versions_index = last_index.min(indexes.end);
        }
        Ok(())
    }
}

fn needs_replica(read: &ShardRead, read_index: LogIndex) -> bool {
    !read.keys.is_empty() || read.cursor.position.is_behind(read_index)
}
