//! The effect of each command.

use std::sync::Arc;

use raftsearch_model::limits::MAX_SHARDS;
use raftsearch_model::{
    CollectionId, CollectionRequest, CollectionSettings, Error, ErrorCode, LogIndex, NodeId, Result,
};
use raftsearch_multiraft::DiskId;

use crate::placement::place_shards;
use crate::{ClusterState, Collection, Command, ConfigurationReport, Move, Outcome};

const DEFAULT_SHARDS_PER_NODE: usize = 4;
const DEFAULT_REPLICA_COUNT: usize = 3;

impl ClusterState {
    /// Applies the entry at `index`. An error leaves the state unchanged.
    pub fn apply_command(&mut self, index: LogIndex, command: Command) -> Result<Outcome> {
        match command {
            Command::RegisterNode { node, address, zone, disk } => {
                return Ok(self.register_node(node, address, zone, disk));
            }
            Command::DrainNode(node) => self.drain_node(node)?,
            Command::RemoveNode(node) => self.remove_node(node),
            Command::CreateCollection { id, name, request, analyzer_version, down_nodes, base_index } => {
                match self.collections.get(&name) {
                    Some(existing) if !existing.is_dropping => check_equal_settings(existing, &request)?,
                    None if base_index >= self.last_drop_index => {
                        let settings = self.resolve_settings(request, analyzer_version)?;
                        self.create_collection(id, name, settings, &down_nodes);
                    }
                    _ => return Ok(Outcome::Outdated),
                }
            }
            Command::BeginDrop(id) => {
                if let Some(collection) = self.collections.values_mut().find(|collection| collection.id == id) {
                    Arc::make_mut(collection).is_dropping = true;
                }
            }
            Command::FinishDrop(id) => {
                self.collections.retain(|_, collection| collection.id != id);
                self.last_drop_index = index;
            }
            Command::ReportConfigurations(reports) => reports.into_iter().for_each(|report| self.record_report(report)),
            Command::ApplyMoves(moves) => moves.into_iter().for_each(|change| self.apply_move(change)),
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

    fn count_active_nodes(&self) -> usize {
        self.nodes.values().filter(|record| !record.is_draining).count()
    }

    fn register_node(&mut self, node: NodeId, address: String, zone: Option<String>, disk: DiskId) -> Outcome {
        if self.removed_nodes.get(&node) == Some(&disk) {
            return Outcome::NodeRemoved;
        }
        if !self.nodes.contains_key(&node) {
            self.add_node(node, address.clone(), disk);
            self.set_metadata_voters(self.metadata_target.voters.clone());
        }
        self.nodes.entry(node).and_modify(|record| {
            (record.address, record.zone, record.disk, record.is_registered) = (address, zone, disk, true);
        });
        Outcome::Done
    }

    fn drain_node(&mut self, node: NodeId) -> Result<()> {
        let remaining_count = self.count_active_nodes().saturating_sub(1);
        let record = self.nodes.get_mut(&node);
        let record =
            record.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("node `id` {node} does not exist")))?;
        if record.is_draining {
            return Ok(());
        }
        if remaining_count == 0 {
            return Err(Error::invalid_request(format!("node `id` {node} is the last node, so it cannot be drained")));
        }
        let mut collections = self.collections.values().filter(|collection| !collection.is_dropping);
        if let Some(collection) = collections.find(|collection| collection.settings.replicas as usize > remaining_count)
        {
            return Err(Error::invalid_request(format!(
                "draining node `id` {node} would leave {remaining_count} nodes, but collection \"{}\" has {} replicas; \
                 add a node first",
                collection.name, collection.settings.replicas
            )));
        }
        record.is_draining = true;
        Ok(())
    }

    fn remove_node(&mut self, node: NodeId) {
        let Some(record) = self.nodes.get(&node).filter(|record| record.is_draining && !self.is_node_needed(node))
        else {
            return;
        };
        self.removed_nodes.insert(node, record.disk);
        self.nodes.remove(&node);
        self.set_metadata_voters(self.metadata_target.voters.clone());
    }

    fn resolve_settings(&self, request: CollectionRequest, analyzer_version: u32) -> Result<CollectionSettings> {
        let CollectionRequest { dimensions, metric, shards, replicas, multi_tenant, analyzer } = request;
        let node_count = self.count_active_nodes();
        let shards = shards.unwrap_or(MAX_SHARDS.min(DEFAULT_SHARDS_PER_NODE * node_count) as u32);
        let replicas = replicas.unwrap_or(DEFAULT_REPLICA_COUNT.min(node_count) as u32);
        if replicas as usize > node_count {
            let message = format!("`replicas` is {replicas}, but the cluster's node count is {node_count}");
            return Err(Error::invalid_request(message));
        }
        Ok(CollectionSettings { dimensions, metric, shards, replicas, multi_tenant, analyzer, analyzer_version })
    }

    fn create_collection(
        &mut self,
        id: CollectionId,
        name: String,
        settings: CollectionSettings,
        down_nodes: &[NodeId],
    ) {
        let shards = place_shards(self, &settings, down_nodes);
        let first_group = self.next_group;
        self.next_group += shards.len() as u64;
        let collection = Collection { id, name: name.clone(), settings, first_group, is_dropping: false, shards };
        self.collections.insert(name, Arc::new(collection));
    }

    fn record_report(&mut self, report: ConfigurationReport) {
        if let Some(placement) = self.find_placement_mut(report.group)
            && report.index > placement.configuration_index
        {
            (placement.configuration_index, placement.current_nodes) = (report.index, report.nodes);
        }
    }

    fn apply_move(&mut self, change: Move) {
        if self.are_members(&change.voters)
            && let Some(placement) = self.find_placement_mut(change.group)
            && placement.target.version == change.base_version
        {
            placement.target.version += 1;
            placement.target.voters = change.voters;
            placement.target.preferred_leader = Some(change.preferred_leader);
        }
    }
}

/// Checks that `request` asks for `existing`. An omitted count matches any, because its default follows the node count.
fn check_equal_settings(existing: &Collection, request: &CollectionRequest) -> Result<()> {
    let settings = &existing.settings;
    let describe = |value: &dyn std::fmt::Debug| format!("{value:?}").to_lowercase();
    let fields = [
        ("dimensions", describe(&settings.dimensions), describe(&request.dimensions)),
        ("metric", describe(&settings.metric), describe(&request.metric)),
        ("shards", describe(&settings.shards), describe(&request.shards.unwrap_or(settings.shards))),
        ("replicas", describe(&settings.replicas), describe(&request.replicas.unwrap_or(settings.replicas))),
        ("multi_tenant", describe(&settings.multi_tenant), describe(&request.multi_tenant)),
        ("analyzer", describe(&settings.analyzer), describe(&request.analyzer)),
    ];
    match fields.into_iter().find(|(_, actual, requested)| actual != requested) {
        None => Ok(()),
        Some((field, actual, requested)) => Err(Error::new(
            ErrorCode::AlreadyExists,
            format!("collection \"{}\" exists with `{field}` {actual}, but the request has {requested}", existing.name),
        )),
    }
}
