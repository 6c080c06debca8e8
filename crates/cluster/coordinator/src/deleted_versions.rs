//! Carries the external versions of deleted documents from one collection to another.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use raftsearch_model::{
    ChangesRequest, ExportedVersion, LogIndex, MAX_IMPORTED_VERSIONS, Result, ShardId, Token, VersionPage,
};
use raftsearch_runtime::Instant;
use raftsearch_shard::{Command, DeletedVersion, WriteOrigin, attach_role_index, decode_output};

use crate::changes::open_cursor;
use crate::protocol::{LeaderAction, Request, Response};
use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Returns the page of versions that the `start` and the `tenant` of `request` select.
    pub async fn export_deleted_versions(
        &self,
        routes: &CollectionRoutes,
        request: &ChangesRequest,
        deadline: Instant,
    ) -> Result<VersionPage> {
        let mut cursor = open_cursor(routes, request)?;
        let span = routes.shard_map.find_span(request.tenant.as_deref());
        let read_indexes = self.get_span_read_indexes(routes, &span, deadline).await?;
        let (previous_positions, now) = (cursor.positions.clone(), self.runtime.now());
        let last_call_time = now + (deadline - now) / 2;
        let (mut versions, mut is_full, mut has_more) = (Vec::new(), false, false);
        for ((shard, position), &minimum_index) in (0..).zip(&mut cursor.positions).zip(&read_indexes) {
            while position.version < minimum_index && !is_full {
                let (tenant, indexes) = (request.tenant.as_deref(), position.version..minimum_index);
                let (page, last_index) = self.read_deleted_versions(routes, shard, tenant, indexes, deadline).await?;
                versions.extend(page);
                position.version = last_index;
                is_full = versions.len() >= MAX_IMPORTED_VERSIONS || self.runtime.now() > last_call_time;
            }
            has_more |= position.version < minimum_index;
        }
        self.advance_last_entries(routes, &mut cursor, &previous_positions, &read_indexes, deadline).await?;
        Ok(VersionPage { versions, cursor: cursor.to_string(), has_more })
    }

    /// Returns the first versions of `tenant` that `shard` has recorded after the start of `indexes`, and the log index through
    /// which they are complete. The replica has applied the end of `indexes`, and may return later versions too.
    pub(crate) async fn read_deleted_versions(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        tenant: Option<&str>,
        indexes: Range<LogIndex>,
        deadline: Instant,
    ) -> Result<(Vec<ExportedVersion>, LogIndex)> {
        let (collection, Range { start: after, end: minimum_index }) = (routes.first_group, indexes);
        let call = Request::DeletedVersions { collection, shard, minimum_index, after };
        let select = |response| if let Response::DeletedVersions(reply) = response { reply } else { None };
        let (mut versions, last_index) = self.call_any_replica(routes, shard, call, select, deadline).await?;
        // Every shard has the records without an owner, and this one exports them. A child also has its sibling's.
        let first_shard = LazyCell::new(|| {
            let span = routes.shard_map.find_span(tenant);
            routes.shard_map.iter_shards_by_key().find(|&shard| span.has_shard(shard))
        });
        versions.retain(|version| {
            let owner = routes.shard_map.find_record_shard(version.tenant_digest, version.key_hash);
            version.may_belong_to(tenant) && owner.or_else(|| *first_shard) == Some(shard)
        });
        Ok((versions, last_index))
    }

    /// Commits `versions` to their shards. It lowers none, so it may be repeated after an error. Returns a token for each shard
    /// that has received some. `origin` is that of a restore job.
    pub async fn import_deleted_versions(
        &self,
        routes: &CollectionRoutes,
        versions: &[ExportedVersion],
        origin: Option<&WriteOrigin>,
        deadline: Instant,
    ) -> Result<Vec<Token>> {
        routes.check_role(None)?;
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for &version in versions {
            let mut add_version = |shard| batches.entry(shard).or_default().push(version.into());
            match routes.shard_map.find_record_shard(version.tenant_digest, version.key_hash) {
                Some(shard) => add_version(shard),
                None => routes.shard_map.iter_shards().for_each(add_version),
            }
        }
        let create_command = |batch| match origin {
            Some(origin) => Command::RestoreVersions(batch, origin.clone()),
            None => Command::RaiseVersions(batch),
        };
        let imports = batches
            .into_iter()
            .map(|(shard, batch)| self.raise_versions(routes, shard, create_command(batch), deadline));
        let indexes = join_all(imports).await.into_iter().collect::<Result<_>>()?;
        self.issue_tokens(routes, indexes, deadline).await
    }

    /// Makes every shard refuse the copies into `tenant` whose generation is below `generation`. It
    /// returns a token that only a history with that generation has.
    pub async fn begin_copy(
        &self,
        routes: &CollectionRoutes,
        tenant: &str,
        generation: u64,
        deadline: Instant,
    ) -> Result<Token> {
        routes.check_role(Some(tenant))?;
        let command = Command::RaiseVersions(vec![DeletedVersion::from_copy_generation(tenant, generation)]);
        let proposals =
            routes.shard_map.iter_shards().map(|shard| self.raise_versions(routes, shard, command.clone(), deadline));
        join_all(proposals).await.into_iter().collect::<Result<Vec<_>>>()?;
        let shard = routes.shard_map.get_first_shard();
        let summary = self.fetch_history(routes, shard, LogIndex::MAX, deadline).await?;
        Ok(routes.create_token(shard, summary.history.find_position(summary.read_index)))
    }

    async fn raise_versions(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        command: Command,
        deadline: Instant,
    ) -> Result<(ShardId, LogIndex)> {
        let action = LeaderAction::Propose(attach_role_index(command.encode(), routes.generation.roles.index));
        let reply = self.offer_to_leader(routes.get_group(shard), action, deadline, deadline).await;
        let reply = reply.map_err(|failure| routes.describe_write_failure(shard, failure))?;
        decode_output(&reply.output).map(|_| (shard, reply.index))
    }
}
