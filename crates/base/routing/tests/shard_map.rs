//! The invariants of shard maps, spans and boundaries.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use raftsearch_model::tagged::{decode_tagged, encode_tagged};
use raftsearch_model::{DocumentKey, KeyRange, RoutingKey, compute_tenant_digest};
use raftsearch_routing::{InvalidShardMap, KeyLayout, ShardEntry, ShardMap, StaleRoute, TenantSizes};

fn create_sizes(counts: &[u64]) -> TenantSizes {
    counts.iter().enumerate().map(|(number, &count)| (format!("t{number}"), count)).collect()
}

fn list_keys(counts: &[u64]) -> Vec<DocumentKey> {
    let list_tenant =
        |(number, &count)| (0..count).map(move |id: u64| DocumentKey::new(format!("t{number}"), id.to_string()));
    counts.iter().enumerate().flat_map(list_tenant).collect()
}

fn compute_routing_key(key: &DocumentKey) -> RoutingKey {
    KeyLayout::Tenant.compute_key(Some(compute_tenant_digest(&key.tenant)), key.compute_hash()).unwrap()
}

#[test]
fn routing_keys_never_change() {
    assert_eq!(compute_routing_key(&DocumentKey::new("acme", "1")).to_string(), "822b33ad87c148a0435f8fdbb4fe2d92");
    for shard_count in [1, 3, 512] {
        let map = ShardMap::create_hashed(shard_count);
        for key in list_keys(&[500, 500]) {
            assert_eq!(u64::from(map.find_shard(&key)), key.compute_hash() % u64::from(shard_count));
        }
    }
}

#[test]
fn a_boundary_is_the_first_key_of_its_shard() {
    let key = DocumentKey::new("acme", "1");
    let RoutingKey(routing_key) = compute_routing_key(&key);
    let map = ShardMap::from_boundaries(&[routing_key, routing_key + 1].map(RoutingKey)).unwrap();
    assert_eq!((map.find_shard(&key), map.find_span(["acme"]).get_shards()), (1, &[0, 1, 2][..]));
    let KeyRange { first, last } = KeyLayout::Tenant.compute_tenant_range("acme");
    let map = ShardMap::from_boundaries(&[first, last, RoutingKey(last.0 + 1)]).unwrap();
    assert_eq!(map.find_span(["acme"]).get_shards(), [1, 2]);
    for boundaries in [[0, 5], [5, 5], [6, 5]] {
        assert_eq!(ShardMap::from_boundaries(&boundaries.map(RoutingKey)), Err(InvalidShardMap::Ranges));
    }
}

#[test]
fn children_replace_their_parent_in_lookups_spans_and_coverage() {
    let [left, right] = [0, 1].map(KeyRange::from_prefix);
    let middle = RoutingKey::new(0, 1 << 63);
    let mut entries = vec![
        ShardEntry { range: left, group: 10, parent: None, split_id: Default::default() },
        ShardEntry { range: right, group: 11, parent: None, split_id: Default::default() },
        ShardEntry {
            range: KeyRange { last: RoutingKey(middle.0 - 1), ..left },
            group: 40,
            parent: Some(0),
            split_id: Default::default(),
        },
    ];
    assert_eq!(ShardMap::new(KeyLayout::Hash(2), entries.clone()), Err(InvalidShardMap::Ranges));
    entries.push(ShardEntry {
        range: KeyRange { first: middle, ..left },
        group: 41,
        parent: Some(0),
        split_id: Default::default(),
    });
    let map = ShardMap::new(KeyLayout::Hash(2), entries).unwrap();
    assert!(!map.is_implied());
    assert_eq!(decode_tagged(&encode_tagged(&[], &map)), Ok(map.clone()));
    assert_eq!(Vec::from_iter(map.iter_shards_by_key()), [2, 3, 1]);
    assert_eq!([41, 12].map(|group| map.find_group_shard(group)), [Some(3), None]);
    let keys = list_keys(&[100]);
    assert_eq!(BTreeSet::from_iter(keys.iter().map(|key| map.find_shard(key))), [1, 2, 3].into());
    assert!(keys.iter().all(|key| map.is_key_in_shard(key, 0) == (key.compute_hash() % 2 == 0)));
    let span = map.find_span(["t0"]);
    assert_eq!((span.get_shards(), map.compute_share(&span, &[1, 2])), (&[1, 2, 3][..], 0.75));
    assert_eq!(map.check_coverage(&span, [3, 1, 2]), Ok(()));
    assert_eq!(map.check_coverage(&span, [0, 1]), Err(StaleRoute::UnknownShard(0)));
    assert_eq!(map.check_coverage(&span, [1, 2, 2]), Err(StaleRoute::RepeatedShard(2)));
    assert_eq!(map.check_coverage(&span, [1, 2]), Err(StaleRoute::UncoveredKey(middle)));
}

#[test]
fn skewed_tenants_fill_shards_evenly_and_only_large_ones_are_divided() {
    let counts = Vec::from_iter((1..=500).map(|rank| 10_000 / rank));
    let (sizes, keys) = (create_sizes(&counts), list_keys(&counts));
    let (map, mut shard_sizes, mean) = (sizes.create_shard_map(40), [0; 40], keys.len() as u64 / 40);
    keys.iter().for_each(|key| shard_sizes[map.find_shard(key) as usize] += 1);
    assert!(shard_sizes.iter().all(|size| (mean * 2 / 5..mean * 8 / 5).contains(size)), "{shard_sizes:?}");
    for (number, &count) in counts.iter().enumerate() {
        let span_size = map.find_span([format!("t{number}").as_str()]).get_shards().len() as u64;
        assert!(span_size <= if count < mean * 9 / 10 { 1 } else { count / mean + 2 }, "{count} in {span_size}");
    }
    assert!(sizes.is_improvement(&TenantSizes::default().create_shard_map(40), &map));
    assert!(!sizes.is_improvement(&map, &map));
}

fn sample_map() -> impl Strategy<Value = ShardMap> {
    let counts = prop::collection::vec(prop_oneof![0..4u64, 0..100u64, any::<u64>(), Just(u64::MAX)], 0..12);
    let ranges = (counts, 1..20u32).prop_map(|(counts, shard_count)| {
        let map = create_sizes(&counts).create_shard_map(shard_count);
        assert_eq!(map.count_shards(), shard_count);
        map
    });
    prop_oneof![1 => (1..20u32).prop_map(ShardMap::create_hashed), 3 => ranges]
}

proptest! {
    #[test]
    fn few_documents_give_valid_ranges(counts in prop::collection::vec(0..6u64, 0..12), shard_count in 1..30u32) {
        prop_assert_eq!(create_sizes(&counts).create_shard_map(shard_count).count_shards(), shard_count);
    }

    #[test]
    fn spans_and_overlaps_have_the_shard_of_every_document(old in sample_map(), new in sample_map()) {
        for key in list_keys(&[8; 12]) {
            let (shard, span) = (new.find_shard(&key), new.find_span([key.tenant.as_str(), "t0"]));
            prop_assert!(new.iter_overlapping_shards(&old, old.find_shard(&key)).any(|other| other == shard));
            let shards = span.get_shards().iter().copied();
            prop_assert_eq!(new.check_coverage(&span, shards.clone()), Ok(()));
            prop_assert!(new.check_coverage(&span, shards.filter(|&other| other != shard)).is_err());
        }
    }

    #[test]
    fn a_rebuilt_map_keeps_the_ranges_and_groups_of_its_survivors(map in sample_map(), mask in any::<u32>()) {
        let map = map.with_first_group(7);
        let shards = map.iter_shards().filter(|shard| mask >> shard & 1 == 1);
        let survivors = BTreeMap::from_iter(shards.map(|it| (it, (map.get_group(it), Some(map.get_range(it))))));
        prop_assume!(!survivors.is_empty());
        let rebuilt = ShardMap::from_survivors(map.get_layout(), map.count_shards(), &survivors).unwrap();
        prop_assert!(rebuilt.iter_groups().eq(map.iter_groups()));
        prop_assert!(survivors.keys().all(|&shard| rebuilt.get_range(shard) == map.get_range(shard)));
    }
}
