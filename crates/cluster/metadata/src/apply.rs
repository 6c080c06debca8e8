//! The effect of each command.

use std::sync::Arc;

use raftsearch_model::{EPOCH_SHIFT, Error, ErrorCode, FormatVersion, LogIndex, NodeId, Result, get_epoch};
use raftsearch_multiraft::DiskId;

use crate::{ClusterState, Collection, Command, ConfigurationReport, Move, Outcome, RoleCommand};

impl ClusterState {
    /// Applies the entry at `index`. An error changes nothing but the record of its request.
    pub fn apply_command(&mut self, index: LogIndex, command: Command) -> Result<Outcome> {
        // The final entries, lookups and fences that follow these commands must reach every shard that may have served.
        if matches!(
            command,
            Command::BeginDrop(_)
                | Command::SetAlias { .. }
                | Command::Restore(_)
                | Command::Role(RoleCommand::Set { .. })
        ) {
            self.route_decided_splits();
        }
        match command {
            // Its proposer had not heard of the recovery. A request's own command gets here after the check for duplicates.
            _ if self.version >= FormatVersion::V5
                && self.is_recovering()
                && command.allocates_groups()
                && !matches!(command, Command::Request(_)) =>
            {
                return Ok(Outcome::Outdated);
            }
            Command::RegisterNode { node, address, zone, disk } => {
                return Ok(self.register_node(node, address, zone, disk));
            }
            Command::RegisterUnadoptedNode { node, address, zone, disk, original_addresses } => {
                let is_displacing = self.nodes.get(&node).is_some_and(|record| {
                    let has_other_address = record.address != address && !original_addresses.contains(&record.address);
                    record.is_registered && record.disk != disk && has_other_address
                });
                return Ok(if is_displacing {
                    Outcome::Outdated
                } else {
                    self.register_node(node, address, zone, disk)
                });
            }
            Command::Request(request) => return self.apply_request(index, *request),
            Command::DrainNode(node) => self.drain_node(node)?,
            Command::ReadmitNode { node, address, zone, disk } => self.readmit_node(node, address, zone, disk),
            Command::RemoveNode(node) => self.remove_node(node),
            Command::CreateCollection { collection, base_index } => {
                return Ok(self.create_collection(collection, base_index, index));
            }
            Command::BeginRestore { collection, base_index, restore } => {
                let name = collection.name.clone();
                let is_new = !self.collections.contains_key(&name);
                let outcome = self.create_collection(collection, base_index, index);
                self.restores.extend((is_new && outcome == Outcome::Done).then_some((name, restore)));
                return Ok(outcome);
            }
            Command::FinishRestore(id) => {
                let Some(name) = self.find_generation(id).map(|found| found.name.clone()) else {
                    return Ok(Outcome::Outdated);
                };
                if let Some(restore) = self.restores.get_mut(&name) {
                    (restore.tenant, restore.excluded_digests, restore.is_finished) = (None, Vec::new(), true);
                }
            }
            Command::RecordFeedReader(id) => self.read_feeds.extend(self.find_generation(id).map(|_| id)),
            Command::BeginDrop(id) => {
                self.drop_alias_target(id, index);
                self.remove_obsolete_splits();
            }
            Command::Split(command) => return Ok(self.apply_split_command(index, command)),
            Command::FinishDrop(id) => self.finish_drop(id, index),
            Command::Reindex(command) => return Ok(self.apply_reindex_command(index, command)),
            Command::Restore(command) => return self.apply_restore_command(index, command),
            Command::Role(command) => return self.apply_role_command(index, command),
            Command::UpdateSettings { collection, update, base_index } => {
                return self.update_settings(collection, &update, base_index, index);
            }
            Command::CreateKey { key, base_index } => return self.create_key(*key, base_index, index),
            Command::CreateExtendedKey { mut key, extension, base_index } => {
                key.grant.extension = extension;
                return self.create_key(*key, base_index, index);
            }
            Command::SetSynonyms(change) => return self.set_synonyms(change, index),
            Command::CopyKeys(command) => return self.copy_keys(command, index),
            Command::ConfirmKey(id) => {
                self.confirm_key(&id, index);
                self.update_key_copy(&id);
            }
            Command::RevokeKey(id) => {
                self.revoke_key(&id, index);
                self.update_key_copy(&id);
            }
            Command::ReportConfigurations(reports) => {
                reports.into_iter().for_each(|report| self.record_report(report));
                self.detect_recovered_reindexes();
            }
            Command::SetAlias { alias, collection, base_index } => {
                return Ok(self.set_alias(alias, collection, base_index, index));
            }
            Command::ExpireRecords(last_index) => {
                self.expire_alias_moves(last_index);
                self.expire_requests(last_index);
            }
            Command::ApplyMoves(moves) => moves.into_iter().for_each(|change| self.apply_move(change)),
            Command::RaiseVersion { version, prepared_nodes } => {
                let outcome = self.raise_version(version, &prepared_nodes);
                self.convert_request_records(index);
                return Ok(outcome);
            }
            Command::ClearMemberLists { base_version, unconfirmed_nodes } => {
                if base_version == self.metadata_target.version {
                    self.earlier_member_lists.clear();
                    let is_unconfirmed =
                        |node: &_| self.version >= FormatVersion::V5 && !self.lost_nodes.contains(node);
                    self.unconfirmed_removals.extend(unconfirmed_nodes.into_iter().filter(is_unconfirmed));
                    self.lost_nodes.retain(|node| self.nodes.contains_key(node));
                }
            }
            Command::MarkLostNodes(nodes) => {
                self.unconfirmed_removals.retain(|node| !nodes.contains(node));
                self.lost_nodes.extend(nodes);
            }
            Command::FinishRecovery => self.finish_recovery(index),
            Command::SetMetadataVoters { base_version, voters } => {
                if base_version == self.metadata_target.version && self.are_members(&voters) {
                    self.set_metadata_voters(voters);
                }
            }
        }
        Ok(Outcome::Done)
    }

    fn are_members(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| self.nodes.contains_key(node))
    }

    pub(crate) fn count_active_nodes(&self) -> usize {
        self.nodes.values().filter(|record| !record.is_draining).count()
    }

    fn register_node(&mut self, node: NodeId, address: String, zone: Option<String>, disk: DiskId) -> Outcome {
        let removed_disk = self.removed_nodes.get(&node).copied();
        if removed_disk.is_none_or(|removed_disk| removed_disk == disk) {
            self.unconfirmed_removals.remove(&node);
        }
        if removed_disk == Some(disk) || self.earlier_removed_nodes.contains(&(node, disk)) {
            return Outcome::NodeRemoved;
        }
        if removed_disk.is_some() && self.is_id_reserved(node) {
            return Outcome::IdReserved;
        }
        self.lost_nodes.remove(&node);
        if !self.nodes.contains_key(&node) {
            self.record_member_list();
            self.add_node(node, address.clone(), disk);
            self.set_metadata_voters(self.metadata_target.voters.clone());
        }
        self.nodes.entry(node).and_modify(|record| {
            (record.address, record.zone, record.disk, record.is_registered) = (address, zone, disk, true);
        });
        Outcome::Done
    }

    /// Returns whether revocations may wait for the removed `node`. They would take a new node with its id for that one.
    fn is_id_reserved(&self, node: NodeId) -> bool {
        let is_listed = self.earlier_member_lists.iter().any(|nodes| nodes.contains(&node));
        self.version >= FormatVersion::V5
            && !self.nodes.contains_key(&node)
            && (self.unconfirmed_removals.contains(&node) || (is_listed && !self.lost_nodes.contains(&node)))
    }

    fn readmit_node(&mut self, node: NodeId, address: String, zone: Option<String>, disk: DiskId) {
        if !self.nodes.contains_key(&node) && self.removed_nodes.get(&node) == Some(&disk) {
            self.removed_nodes.remove(&node);
            self.register_node(node, address, zone, disk);
            self.nodes.entry(node).and_modify(|record| record.is_draining = true);
        }
    }

    fn record_member_list(&mut self) {
        if self.version >= FormatVersion::V3 {
            self.earlier_member_lists.push(self.nodes.keys().copied().collect());
        }
    }

    fn drain_node(&mut self, node: NodeId) -> Result<()> {
        let remaining_count = self.count_active_nodes().saturating_sub(1);
        let record = self.nodes.get(&node);
        let record =
            record.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("node `id` {node} does not exist")))?;
        if record.is_draining {
            return Ok(());
        }
        if remaining_count == 0 {
            return Err(Error::invalid_request(format!("node `id` {node} is the last node, so it cannot be drained")));
        }
        let mut collections = self.collections.values().filter(|it| !it.is_dropping && !self.is_retained(it));
        if let Some(collection) = collections.find(|collection| collection.settings.replicas as usize > remaining_count)
        {
            return Err(Error::invalid_request(format!(
                "draining node `id` {node} would leave {remaining_count} nodes, but collection \"{}\" has {} replicas; \
                 add a node first",
                collection.name, collection.settings.replicas
            )));
        }
        self.nodes.entry(node).and_modify(|record| record.is_draining = true);
        self.limit_retained_replicas(remaining_count as u32);
        Ok(())
    }

    fn remove_node(&mut self, node: NodeId) {
        let Some(record) = self.nodes.get(&node).filter(|record| record.is_draining && !self.is_node_needed(node))
        else {
            return;
        };
        if let Some(earlier_disk) = self.removed_nodes.insert(node, record.disk)
            && self.version >= FormatVersion::V3
        {
            self.earlier_removed_nodes.insert((node, earlier_disk));
        }
        self.record_member_list();
        self.nodes.remove(&node);
        self.set_metadata_voters(self.metadata_target.voters.clone());
    }

    pub(crate) fn create_collection(
        &mut self,
        collection: Collection,
        base_index: LogIndex,
        index: LogIndex,
    ) -> Outcome {
        if base_index < self.last_drop_index
            || self.collections.contains_key(&collection.name)
            || self.aliases.contains_key(&collection.name)
            || self.find_hidden_collection(&collection.name).is_some()
            || !self.can_place(&collection)
        {
            return Outcome::Outdated;
        }
        self.insert_collection(collection.name.clone(), collection, index);
        Outcome::Done
    }

    pub(crate) fn can_place(&self, collection: &Collection) -> bool {
        collection.shards.iter().all(|placement| self.are_members(&placement.target.voters))
    }

    /// Assigns the groups of `collection`, which the entry at `index` creates.
    pub(crate) fn insert_collection(&mut self, key: String, mut collection: Collection, index: LogIndex) {
        // A forced recovery of this group may have lost collections, whose group ids must not come back.
        collection.assign_groups(self.next_group.max(get_epoch(index) << EPOCH_SHIFT));
        self.next_group = collection.shard_map.get_group_bounds().end;
        let first_index = self.compute_first_index(&collection);
        for placement in &mut collection.shards {
            placement.configuration_index += first_index % (1 << EPOCH_SHIFT);
        }
        self.collections.insert(key, Arc::new(collection));
    }

    fn raise_version(&mut self, version: FormatVersion, prepared_nodes: &[(NodeId, DiskId)]) -> Outcome {
        if version <= self.version {
            return Outcome::Done;
        }
        if !self.nodes.iter().all(|(&node, record)| prepared_nodes.contains(&(node, record.disk))) {
            return Outcome::Outdated;
        }
        if self.version == FormatVersion::V1 {
            self.first_version_2_group = self.next_group;
        }
        if self.version < FormatVersion::V3 && version >= FormatVersion::V3 {
            self.first_version_3_group = self.next_group;
            self.earlier_key_versions = Arc::new(self.api_keys.keys().map(|id| (id.clone(), self.version)).collect());
            self.attach_grant_extensions();
        }
        if self.version < FormatVersion::V4 && version >= FormatVersion::V4 {
            self.first_version_4_group = self.next_group;
            self.initialize_key_confirmations();
        }
        if self.version < FormatVersion::V6 && version >= FormatVersion::V6 {
            self.record_inexact_keys();
        }
        if self.version < FormatVersion::V5 && version >= FormatVersion::V5 {
            self.first_version_5_group = Some(self.next_group);
        }
        if self.version < FormatVersion::V6 && version >= FormatVersion::V6 {
            self.first_version_6_group = Some(self.next_group);
        }
        self.version = version;
        Outcome::Done
    }

    fn finish_recovery(&mut self, index: LogIndex) {
        let epoch_start = get_epoch(index) << EPOCH_SHIFT;
        (self.next_group, self.last_drop_index) = (self.next_group.max(epoch_start), index);
        for placement in self.collections.values_mut().flat_map(|collection| &mut Arc::make_mut(collection).shards) {
            placement.target.version = epoch_start.max(placement.target.version + 1);
        }
    }

    fn record_report(&mut self, report: ConfigurationReport) {
        // The child of a split begins with its own index, and with the nodes that its parent has last reported.
        let is_correctable = self.version >= FormatVersion::V5;
        if let Some(placement) = self.find_placement_mut(report.group)
            && (report.index > placement.configuration_index
                || (is_correctable && report.index == placement.configuration_index))
        {
            (placement.configuration_index, placement.current_nodes) = (report.index, report.nodes);
            // A forced recovery can return the state to a version before that of the proposer's catalog.
            placement.learner_nodes = if is_correctable { report.learner_nodes } else { Vec::new() };
        }
    }

    fn apply_move(&mut self, change: Move) {
        // A removal may have been planned before `replicas` was raised again.
        let is_outdated_removal = |collection: &Arc<Collection>| {
            collection.shard_map.find_group_shard(change.group.0).is_some_and(|shard| {
                let voter_count = collection.shards[shard as usize].target.voters.len();
                change.voters.len() < voter_count.min(collection.settings.replicas as usize)
            })
        };
        let is_parent = self.splits.contains_key(&change.group.0) || self.is_unplaced_parent(change.group);
        if self.are_members(&change.voters)
            && !(self.version >= FormatVersion::V5 && self.collections.values().any(is_outdated_removal))
            && !is_parent
            && let Some(placement) = self.find_placement_mut(change.group)
            && placement.target.version == change.base_version
        {
            placement.target.version += 1;
            placement.target.voters = change.voters;
            placement.target.preferred_leader = Some(change.preferred_leader);
        }
    }
}
