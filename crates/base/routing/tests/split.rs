//! The cut of a split, and the map that results from it.

use raftsearch_model::{KeyRange, RoutingKey};
use raftsearch_routing::{ShardMap, choose_cut};

const FULL_RANGE: KeyRange = KeyRange { first: RoutingKey(0), last: RoutingKey(u128::MAX) };

/// Returns `counts[prefix]` keys of each prefix, whose hashes are multiples of 10.
fn create_keys(counts: &[u64]) -> Vec<RoutingKey> {
    let list_keys = |(prefix, &count)| (0..count).map(move |number| RoutingKey::new(prefix, 10 * number));
    (0..).zip(counts).flat_map(list_keys).collect()
}

#[test]
fn cut_keeps_tenants_whole_unless_a_child_would_get_under_a_quarter() {
    assert_eq!(choose_cut(FULL_RANGE, create_keys(&[25, 75])), RoutingKey::new(1, 0));
    assert_eq!(choose_cut(FULL_RANGE, create_keys(&[30, 25, 45])), RoutingKey::new(2, 0));
    assert_eq!(choose_cut(FULL_RANGE, create_keys(&[24, 76])), RoutingKey::new(1, 256));
}

#[test]
fn cut_leaves_each_child_a_key_whatever_the_sample() {
    let range = KeyRange { first: RoutingKey(u128::MAX - 1), last: RoutingKey(u128::MAX) };
    for keys in [vec![], vec![range.first], vec![range.first; 2], vec![range.last; 2], vec![range.first, range.last]] {
        assert_eq!(choose_cut(range, keys), range.last);
    }
}

#[test]
fn children_partition_their_parent_and_inherit_its_keys() {
    let founding_map = ShardMap::from_boundaries(&[RoutingKey(100)]).unwrap();
    let map = founding_map
        .split_at(RoutingKey(50), 10, Default::default())
        .unwrap()
        .split_at(RoutingKey(20), 12, Default::default())
        .unwrap();
    let bounds =
        Vec::from_iter(map.iter_successors(0).map(|it| (it, map.get_range(it).first.0, map.get_range(it).last.0)));
    assert_eq!(bounds, [(4, 0, 19), (5, 20, 49), (3, 50, 99)]);
    assert_eq!([0, 1, 2].map(|shard| map.find_children(shard)), [Some([2, 3]), None, Some([4, 5])]);
    assert_eq!(map.revert_splits(2), Some(founding_map));
    assert!(map.split_at(RoutingKey(50), 14, Default::default()).is_err());
}
