//! The permanent loss of many nodes at once, and the operator's recovery from it.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use raftsearch_model::{
    Document, ErrorCode, NodeId, RecoveryCause, RecoveryReport, RecoveryRequest, SearchRequest, ShardId, Token,
    get_epoch,
};
use raftsearch_node::Node;

use crate::SimulatedNode;
use crate::client::{ADMINISTRATION_TIMEOUT, COLLECTION_NAME, require_success};
use crate::convergence::PROGRESS_TIMEOUT;
use crate::scenario::choose;
use crate::workload::Workload;

/// It outlasts the clients and the faults, and leaves a waiting request half of its [`PROGRESS_TIMEOUT`].
const STOPPED_PAIR_SECONDS: u32 = 15;

impl Workload<'_> {
    /// Destroys the disks of most nodes of a converged cluster and recovers it. Checks that every shard with a surviving
    /// replica keeps its documents, that the last report names every new epoch, and
    /// that no token from before its recovery passes.
    pub async fn check_forced_recovery(&self) -> Result<(), String> {
        let (client, cluster) = (self.client, self.client.cluster);
        let (documents, tokens) =
            (self.read_documents().await?, self.write_to_every_shard(&cluster.choose_member()).await?);
        client.wait_until_converged().await?;
        let survivor = cluster.choose_member();
        if cluster.has_damaged_member() {
            return Ok(());
        }
        let parent = self.begin_split().await;
        // After a restart, the survivor has the split in its log, but may not know that it is committed.
        if parent.is_some() && cluster.sample_event(0.5) {
            survivor.host.cut_power();
        }
        let intact_members = self.destroy_nodes(survivor.id);
        let plan = cluster.wait_until(PROGRESS_TIMEOUT, async || self.request_recovery(&survivor, false).await).await?;
        if cluster.sample_event(0.7) {
            self.interrupt_recovery(&plan, &intact_members).await;
        }
        let recover = async || self.request_recovery(&cluster.choose_member(), true).await;
        let mut report = cluster.wait_until(PROGRESS_TIMEOUT, recover).await?;
        if !report.skipped.is_empty() {
            report = self.recover_skipped_children(&report, parent).await?;
        }
        if let Some(parent) = parent {
            client.split_shard(parent, PROGRESS_TIMEOUT).await?;
        }
        client.wait_until_converged().await?;

        let mut groups = [report.previous_groups, report.groups].concat();
        groups.retain(|group| group.collection.as_deref() == Some(COLLECTION_NAME));
        let emptied_groups = groups.iter().filter(|group| group.cause == RecoveryCause::AllReplicasLost);
        let mut emptied_shards = BTreeSet::from_iter(emptied_groups.clone().filter_map(|group| group.shard));
        let new_tokens = self.write_to_every_shard(&cluster.choose_member()).await?;
        // A child that the report omits and that is in the epoch of its emptied parent was split from that afterwards.
        let parent_epoch = emptied_groups.filter(|group| group.shard == parent).map(|group| group.epoch).max();
        let is_later_child = |token: &&Token| {
            tokens.iter().all(|old| old.shard != token.shard)
                && groups.iter().all(|group| group.shard != Some(token.shard))
                && parent_epoch == Some(get_epoch(token.index))
        };
        emptied_shards.extend(new_tokens.iter().filter(is_later_child).map(|token| token.shard));
        let is_kept = |document: &Document| {
            let shards = client.history.borrow().list_shards(&document.key, u64::MAX);
            shards.last().is_none_or(|shard| !emptied_shards.contains(shard))
        };
        let expected: Vec<_> = documents.into_iter().filter(is_kept).collect();
        let actual = self.read_documents().await?;
        if actual != expected {
            cluster.report_violation("recovery", format!("the documents are {actual:?}, expected {expected:?}"));
        }
        let find_old_token = |shard| tokens.iter().find(|token| Some(token.shard) == shard);
        let pairs =
            new_tokens.iter().map(|new| Some((*find_old_token(Some(new.shard)).or(find_old_token(parent))?, *new)));
        let pairs: Vec<_> = pairs.collect::<Option<_>>().ok_or(format!("{new_tokens:?} do not follow {tokens:?}"))?;
        let collection = cluster.find_collection().ok_or("no node has the collection")?;
        let has_new_epoch = |(old, new): &(Token, Token)| get_epoch(old.index) != get_epoch(new.index);
        for pair @ &(old_token, new_token) in &pairs {
            // A child begins in the epoch of its parent.
            let is_reported = groups.iter().any(|group| {
                [Some(old_token.shard), Some(new_token.shard)].contains(&group.shard)
                    && group.epoch == get_epoch(new_token.index)
            });
            if has_new_epoch(pair) && !is_reported {
                cluster.report_violation("recovery", format!("{groups:?} omit the new epoch of {new_token:?}"));
            }
            // The token of a parent must hold in each child that the search asks.
            let request = SearchRequest {
                tokens: vec![old_token],
                ..self.create_covering_search(&self.find_key(new_token.shard))
            };
            let span = collection.shard_map.find_search_span(&request);
            let is_lost = |it: &(Token, Token)| it.0 == old_token && span.has_shard(it.1.shard) && has_new_epoch(it);
            let is_accepted = self.is_token_accepted(request).await?;
            if new_token.index <= old_token.index
                || is_accepted == pairs.iter().any(is_lost)
                || (is_accepted && emptied_shards.contains(&new_token.shard))
            {
                let message =
                    format!("{old_token:?} precedes {new_token:?} and the recovery, and is accepted: {is_accepted}");
                cluster.report_violation("recovery", message);
            }
        }
        metrics::counter!("simulator_forced_recoveries_total").increment(1);
        Ok(())
    }

    /// Checks on the disks that `report` has skipped only children of `parent` that have no replica. Then either keeps the
    /// parent's documents or gives them up, and returns the new report.
    async fn recover_skipped_children(
        &self,
        report: &RecoveryReport,
        parent: Option<ShardId>,
    ) -> Result<RecoveryReport, String> {
        let (cluster, first_child) = (self.client.cluster, self.client.list_shards().last().map_or(0, |last| last + 1));
        let members = cluster.list_members();
        let has_replica = |members, shard| cluster.find_shard_configuration(members, shard).is_some();
        let is_lost_child = |message: &String| {
            let is_named = |child| message.starts_with(&format!("shard {child} of collection \"{COLLECTION_NAME}\""));
            (first_child..first_child + 2).any(|child| is_named(child) && !has_replica(&members, child))
        };
        let mut holders = members.chunks(1).filter(|member| parent.is_some_and(|parent| has_replica(member, parent)));
        let holder = holders.next().filter(|_| report.skipped.iter().all(is_lost_child));
        let holder =
            holder.ok_or_else(|| format!("{report:?} skips a shard that is no lost child of a surviving parent"))?;
        let mut request = self.create_recovery_request(true);
        match cluster.sample_event(0.5) {
            true => request.source_node = Some(holder[0].id),
            false => request.damaged_nodes = members.iter().map(|member| member.id).collect(),
        }
        metrics::counter!("simulator_skipped_children_total").increment(1);
        let recover = async || send_recovery_request(&cluster.choose_member(), request.clone()).await;
        let report = cluster.wait_until(PROGRESS_TIMEOUT, recover).await?;
        if report.skipped.is_empty() { Ok(report) } else { Err(format!("{request:?} results in {report:?}")) }
    }

    /// In some runs with splits, requests one more, and returns its shard at a random step of it.
    async fn begin_split(&self) -> Option<ShardId> {
        let cluster = self.client.cluster;
        (self.has_splits && cluster.sample_event(0.7)).then_some(())?;
        let shard = choose(&mut cluster.get_generator(), &self.client.list_shards());
        let split = move |node: Node| async move { node.split_shard(COLLECTION_NAME, shard).await };
        let (member, max_millis) = (cluster.choose_member(), choose(&mut cluster.get_generator(), &[5, 30, 200]));
        let request = std::pin::pin!(member.call(ADMINISTRATION_TIMEOUT, split));
        futures::future::select(request, std::pin::pin!(cluster.sleep_millis(0..=max_millis))).await;
        metrics::counter!("simulator_interrupted_splits_total").increment(1);
        Some(shard)
    }

    /// Recovers pairs of voters whenever they have stopped for [`STOPPED_PAIR_SECONDS`], and checks that no other group
    /// needs that. The survivors are in fact current, so the history must show no loss. Returns once a group has instead lacked a
    /// majority of its disks for that long.
    pub async fn recover_stopped_pairs(&self) -> Result<(), String> {
        let cluster = self.client.cluster;
        let recover = async |accept_data_loss| self.request_recovery(&cluster.choose_member(), accept_data_loss).await;
        loop {
            let mut stopped_seconds = 0;
            while stopped_seconds < STOPPED_PAIR_SECONDS {
                cluster.simulation.sleep(Duration::from_secs(1)).await;
                let is_stopped = cluster.count_stopped_pairs() > 0 || cluster.has_lost_majority();
                stopped_seconds = if is_stopped { stopped_seconds + 1 } else { 0 };
            }
            if cluster.has_lost_majority() {
                return Ok(());
            }
            let plan = cluster.wait_until(PROGRESS_TIMEOUT, async || recover(false).await).await?;
            if plan.groups.len() > cluster.count_stopped_pairs() {
                return Err(format!("{plan:?} has more groups than the stopped pairs"));
            }
            metrics::counter!("simulator_stopped_pairs_total").increment(1);
            self.reset_positions();
            cluster.has_recovered_pairs.set(true);
            cluster.wait_until(PROGRESS_TIMEOUT, async || recover(true).await).await?;
        }
    }

    fn create_recovery_request(&self, accept_data_loss: bool) -> RecoveryRequest {
        let is_lost = |member: &Rc<SimulatedNode>| member.is_retired.get() && !member.is_leaving.get();
        let lost_members = self.client.cluster.list_all_members().into_iter().filter(is_lost);
        let lost_nodes = lost_members.map(|member| member.id).collect();
        // No client retries a write across a forced recovery that loses writes.
        RecoveryRequest { lost_nodes, accept_data_loss, accept_repeated_writes: true, ..Default::default() }
    }

    async fn request_recovery(&self, member: &SimulatedNode, accept_data_loss: bool) -> Result<RecoveryReport, String> {
        send_recovery_request(member, self.create_recovery_request(accept_data_loss)).await
    }

    /// Cuts the power of a node during an attempt, whose response counts as lost. If several of `intact_members` remain,
    /// one that has a step of `plan` may lose its disk instead.
    async fn interrupt_recovery(&self, plan: &RecoveryReport, intact_members: &[Rc<SimulatedNode>]) {
        let cluster = self.client.cluster;
        let inject_fault = async {
            cluster.sleep_millis(0..=if cluster.sample_event(0.5) { 40 } else { 400 }).await;
            let source = intact_members.iter().find(|member| plan.groups.iter().any(|group| group.node == member.id));
            if let Some(source) = source.filter(|_| intact_members.len() > 1 && cluster.sample_event(0.7)) {
                source.host.cut_power();
                source.host.get_disk().wipe();
                tracing::info!(node = source.id, "destroyed the disk of a survivor");
                metrics::counter!("simulator_lost_survivors_total").increment(1);
            } else {
                cluster.choose_member().host.cut_power();
                metrics::counter!("simulator_interrupted_recoveries_total").increment(1);
            }
        };
        let _ = futures::future::join(self.request_recovery(&cluster.choose_member(), true), inject_fault).await;
    }

    /// Wipes or replaces most nodes but `survivor`, and returns the others.
    fn destroy_nodes(&self, survivor: NodeId) -> Vec<Rc<SimulatedNode>> {
        let cluster = self.client.cluster;
        let (destroyed_members, intact_members): (Vec<_>, _) =
            cluster.list_members().into_iter().partition(|member| member.id != survivor && cluster.sample_event(0.8));
        for member in destroyed_members {
            member.host.cut_power();
            member.host.get_disk().wipe();
            member.is_retired.set(cluster.sample_event(0.5));
            tracing::info!(node = member.id, is_retired = member.is_retired.get(), "destroyed a disk");
            if member.is_retired.get() {
                cluster.join_node();
            }
        }
        intact_members
    }

    /// Returns whether the search `request` succeeds, rather than fails with `invalid_token`.
    async fn is_token_accepted(&self, request: SearchRequest) -> Result<bool, String> {
        let cluster = self.client.cluster;
        let search = async || match self.client.search(&cluster.choose_member(), request.clone()).await {
            Some(Err(error)) if error.code == ErrorCode::InvalidToken => Ok(false),
            result => require_success(result).map(|_| true),
        };
        cluster.wait_until(PROGRESS_TIMEOUT, search).await
    }
}

async fn send_recovery_request(member: &SimulatedNode, request: RecoveryRequest) -> Result<RecoveryReport, String> {
    let call = |node: Node| async move { node.force_recovery(&request).await };
    require_success(member.call(ADMINISTRATION_TIMEOUT, call).await).inspect(|report| tracing::info!(?report))
}
