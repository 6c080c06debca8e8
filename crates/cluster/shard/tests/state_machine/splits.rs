//! A parent keeps its state from its split until its release, and each child opens its part of that state.

use raftsearch_model::{KeyRange, RoutingKey, SplitId};
use raftsearch_multiraft::GroupId;
use raftsearch_routing::{KeyLayout, ShardEntry};
use raftsearch_shard::{DescriptorExtension, SplitPlan, is_split_checkpoint};

use super::*;

const DOCUMENT_COUNT: usize = 20;

fn create_parent(simulation: &Simulation) -> Replica<'_> {
    let mut parent = Replica::new(simulation, "a");
    for id in 0..DOCUMENT_COUNT {
        parent.write_one(None, create_put(&id.to_string(), "refund")).unwrap();
    }
    parent
}

/// Returns a split whose cut is the routing key of the document with rank 7.
fn plan_split(parent: &Replica<'_>, first_group: u64) -> SplitPlan {
    let descriptor = parent.get_reader().get_descriptor().clone();
    let layout = KeyLayout::from_settings(&descriptor.settings);
    let compute_key = |id: usize| layout.compute_key(None, DocumentKey::hash_parts("acme", &id.to_string())).unwrap();
    let mut keys = Vec::from_iter((0..DOCUMENT_COUNT).map(compute_key));
    keys.sort_unstable();
    let (cut, full_range) = (keys[7], layout.get_full_range());
    let ranges = [KeyRange { last: RoutingKey(cut.0 - 1), ..full_range }, KeyRange { first: cut, ..full_range }];
    let children = [0, 1].map(|rank: u32| {
        let extension =
            DescriptorExtension { name: "tickets".into(), range: Some(ranges[rank as usize]), ..Default::default() };
        let descriptor = ShardDescriptor { shard: 4 + rank, initial_version: FormatVersion::V4, ..descriptor.clone() };
        (GroupId(first_group + u64::from(rank)), descriptor.encode_extended(&extension))
    });
    SplitPlan { cut, children, configuration: Default::default() }
}

fn apply_split(parent: &mut Replica<'_>, first_group: u64) -> bool {
    parent.apply_command(&Command::Split(Box::new(plan_split(parent, first_group)))).is_ok()
}

#[test]
fn children_divide_the_documents_that_the_parent_had_at_its_split() {
    for (rank, expected_count) in [(0, 7), (1, 13)] {
        let simulation = Simulation::new(1);
        let mut parent = create_parent(&simulation);
        assert!(apply_split(&mut parent, 10));
        let split_index = parent.log_index;
        assert!(parent.write_one(None, create_delete("0")).is_err());
        assert!(parent.apply_command(&Command::Purge).is_err());
        let checkpoint = parent.restart_from_checkpoint();
        assert!(is_split_checkpoint(&checkpoint));
        let (_, descriptor) = &plan_split(&parent, 10).children[rank];
        let options = IndexOptions { max_memtable_rows: 8, ..IndexOptions::default() };
        let mut child =
            ShardStateMachine::open(&parent.runtime, descriptor, Path::new(DIRECTORY), options, Some(&checkpoint))
                .unwrap();
        child.publish(split_index);
        let reader: Arc<ShardReader> = child.get_reader().downcast().unwrap();
        assert_eq!((reader.get_view().get_document_count(), reader.is_dropped()), (expected_count, false));
    }
}

#[test]
fn memtable_of_a_child_has_the_share_of_the_shard_count_at_its_split() {
    let count_memtables = |shard, split_id| {
        let simulation = Simulation::new(1);
        let mut replica = Replica::new(&simulation, "a");
        let descriptor = ShardDescriptor { shard, ..replica.get_reader().get_descriptor().clone() };
        let range = KeyLayout::from_settings(&descriptor.settings).get_full_range();
        let ancestry = vec![(shard, ShardEntry { range, group: 10, parent: Some(3), split_id })];
        let extension = DescriptorExtension { range: Some(range), ancestry, ..Default::default() };
        let (descriptor, options) = (descriptor.encode_extended(&extension), IndexOptions::default());
        replica.machine =
            ShardStateMachine::open(&replica.runtime, &descriptor, Path::new(DIRECTORY), options, None).unwrap();
        for id in 0..10 {
            replica.write_one(None, create_put(&id.to_string(), &" ".repeat(1 << 20))).unwrap();
        }
        replica.get_reader().get_view().count_memtables()
    };
    let split_id = SplitId::from_random(1);
    assert_eq!([count_memtables(4, split_id), count_memtables(2000, SplitId::default())], [1, 1]);
    assert!(count_memtables(2000, split_id) > 1);
}

#[test]
fn only_later_groups_replace_a_split_and_only_before_the_release() {
    let simulation = Simulation::new(1);
    let mut parent = create_parent(&simulation);
    assert!(parent.apply_command(&Command::Release).is_err());
    assert_eq!([10, 10, 8, 12].map(|first_group| apply_split(&mut parent, first_group)), [true, false, false, true]);
    assert_eq!(parent.get_reader().get_split().unwrap().index, parent.log_index);
    parent.apply_command(&Command::Release).unwrap();
    assert_eq!(parent.get_reader().get_view().get_document_count(), 0);
    assert!(!is_split_checkpoint(&parent.restart_from_checkpoint()));
    assert!(!apply_split(&mut parent, 14));
}

/// The children may have acknowledged writes while a voter of the parent still has the entry in its log.
#[test]
fn unapplied_split_counts_as_a_write_of_every_key() {
    let simulation = Simulation::new(1);
    let entry = Command::Split(Box::new(plan_split(&create_parent(&simulation), 10))).encode();
    assert!(raftsearch_shard::may_write_key(&entry, 7) && raftsearch_shard::list_written_keys(&entry).is_none());
}
