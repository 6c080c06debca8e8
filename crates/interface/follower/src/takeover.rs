//! Makes a new session the standby's only writer.

use anyhow::{Context, Result, bail, ensure};
use raftsearch_model::{
    CollectionRequest, CollectionSettings, ErrorCode, Role, RoleRequest, RoleStatus, ShardChangesRequest, ShardPage,
    ShardStart,
};

use crate::{Checkpoint, CheckpointStore, CollectionApi, Follower, is_outage};

/// A standby whose disks are rolled back has the id of an earlier session.
const MAX_FOLLOWER_IDS: usize = 256;

impl<Api: CollectionApi, Store: CheckpointStore> Follower<'_, Api, Store> {
    /// Returns the id of a new session once no earlier one can write, or `None` if the standby has been promoted. Only the
    /// `is_first_session` of a run may begin a copy, so that a demotion stops a running follower.
    pub(crate) async fn take_over(
        &self,
        checkpoint: &mut Checkpoint,
        is_first_session: bool,
    ) -> Result<Option<String>> {
        let id = self.generate_id();
        loop {
            let RoleStatus { role, follower, change_id, .. } = self.fetch_standby_role(is_first_session).await?;
            if role.is_primary() {
                let message = "the target is a primary; `demote` it to let the source replace its documents";
                ensure!(!checkpoint.follower_ids.is_empty(), message);
                return Ok(None);
            }
            let mut follower_ids = std::mem::take(&mut checkpoint.follower_ids);
            match &follower {
                None if is_first_session => *checkpoint = Checkpoint::default(),
                None => bail!("the standby has been demoted, which ends its follower"),
                Some(current) => ensure!(
                    follower_ids.contains(current),
                    "the standby has the follower {current}, whose checkpoint this is not; to replace it, `demote` the standby"
                ),
            }
            if checkpoint.shards.is_empty() {
                self.check_first_start().await?;
            }
            if !follower_ids.contains(&id) {
                let obsolete_index = follower_ids.iter().position(|other| Some(other) != follower.as_ref());
                if let Some(index) = obsolete_index.filter(|_| follower_ids.len() >= MAX_FOLLOWER_IDS) {
                    follower_ids.remove(index);
                }
                follower_ids.push(id.clone());
            }
            checkpoint.follower_ids = follower_ids;
            self.store.save_checkpoint(checkpoint).await?;
            let request = RoleRequest {
                follower: Some(id.clone()),
                replaces: follower,
                if_change_id: change_id.clone(),
                ..RoleRequest::new(Role::Standby)
            };
            match self.standby.set_role(self.tenant, request).await {
                Ok(_) => break,
                Err(error) if is_outage(&error) => {
                    self.wait_after_failure("become the standby's follower", error).await
                }
                // The delayed request of an earlier session may have come first.
                Err(error) if self.fetch_standby_role(false).await?.change_id == change_id => {
                    return Err(error).context("cannot become the standby's follower");
                }
                Err(_) => {}
            }
        }
        if checkpoint.shards.is_empty() {
            self.begin_copy(checkpoint).await?;
        }
        Ok(Some(id))
    }

    async fn fetch_standby_role(&self, may_create: bool) -> Result<RoleStatus> {
        let get_role = async || self.standby.get_role(self.tenant).await;
        match self.retry_outages("read the standby's role", get_role).await {
            Err(error) if error.code == ErrorCode::CollectionNotFound && may_create && self.tenant.is_none() => {
                self.create_standby().await?;
                Ok(self.retry_outages("read the standby's role", get_role).await?)
            }
            result => result.context("cannot read the standby's role"),
        }
    }

    /// Gives the standby the ranges of the source, so that a comparison of one shard reads one shard of each.
    async fn create_standby(&self) -> Result<()> {
        let CollectionSettings {
            dimensions,
            vector_type,
            metric,
            multi_tenant,
            routing,
            max_shard_documents,
            analyzer,
            field_weights,
            ..
        } = self.fetch_source_settings().await?;
        let pages = self.start_source_cursors(ShardStart::Now).await?;
        let ranges = Vec::from_iter(pages.iter().filter_map(|page| page.range));
        let shards = ranges.first().and_then(|range| range.modulus).map(u32::from);
        let mut boundaries = Vec::from_iter(ranges.iter().map(|range| range.keys.first).filter(|key| key.0 > 0));
        boundaries.sort_unstable();
        let request = CollectionRequest {
            vector_type,
            metric,
            multi_tenant,
            routing,
            max_shard_documents,
            analyzer,
            field_weights,
            shards: shards.or(Some(ranges.len() as u32)),
            boundaries: if shards.is_none() { boundaries } else { Vec::new() },
            role: Role::Standby,
            ..CollectionRequest::new(dimensions)
        };
        let create = async || self.standby.create_collection(request.clone()).await;
        self.retry_outages("create the standby", create).await.context("cannot create the standby")
    }

    /// Keeps a follower that is started in the wrong direction, or for another collection, from replacing any document.
    async fn check_first_start(&self) -> Result<()> {
        let get_role = async || self.source.get_role(self.tenant).await;
        let status =
            self.retry_outages("read the source's role", get_role).await.context("cannot read the source's role")?;
        ensure!(status.role.is_primary(), "the source is a standby, but a first start needs a primary");
        let source = self.fetch_source_settings().await?;
        let standby =
            self.retry_outages("describe the standby", async || self.standby.get_collection().await).await?.settings;
        for (field, is_equal) in [
            ("dimensions", source.dimensions == standby.dimensions),
            ("metric", source.metric == standby.metric),
            ("multi_tenant", source.multi_tenant == standby.multi_tenant),
            ("vector_type", source.vector_type == standby.vector_type || self.tenant.is_none()),
        ] {
            ensure!(is_equal, "`{field}` of the standby differs from that of the source");
        }
        Ok(())
    }

    /// Copies everything to an empty standby, and compares any other. No earlier session can write any more.
    async fn begin_copy(&self, checkpoint: &mut Checkpoint) -> Result<()> {
        let info = self.retry_outages("describe the standby", async || self.standby.get_collection().await).await?;
        let needs_comparison = info.document_count > 0;
        let start = if needs_comparison { ShardStart::Now } else { ShardStart::Beginning };
        checkpoint.start_shards(&self.start_source_cursors(start).await?, needs_comparison);
        checkpoint.needs_alignment = true;
        self.store.save_checkpoint(checkpoint).await
    }

    async fn fetch_source_settings(&self) -> Result<CollectionSettings> {
        let result = self.retry_outages("describe the source", async || self.source.get_collection().await).await;
        Ok(result.context("cannot describe the source")?.settings)
    }

    async fn start_source_cursors(&self, start: ShardStart) -> Result<Vec<ShardPage>> {
        let request = ShardChangesRequest { start: Some(start), ..self.create_read_request() };
        let read = async || self.source.read_shard_changes(request.clone()).await;
        self.retry_outages("read the source", read).await.context("cannot read the source")
    }
}
