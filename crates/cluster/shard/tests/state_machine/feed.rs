//! The changes of a shard since a position.

use std::collections::BTreeMap;

use raftsearch_model::{ChangeQuery, Document, DocumentChange, FeedExpiry, FeedPosition, ShardChanges, json};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

pub fn create_query(after: FeedPosition, tenant: Option<&str>, limit: usize) -> ChangeQuery {
    ChangeQuery {
        after,
        tenant: tenant.map(Into::into),
        filter: None,
        limit,
        max_bytes: 1 << 20,
        requires_progress: true,
        include_vector: true,
        include_deletions: true,
    }
}

fn read_page(replica: &Replica<'_>, query: &ChangeQuery) -> Result<ShardChanges, FeedExpiry> {
    replica.get_reader().read_changes(query).unwrap().unwrap()
}

/// A reader's copy of the documents.
#[derive(Default)]
struct Mirror {
    tenant: Option<&'static str>,
    position: FeedPosition,
    documents: BTreeMap<DocumentKey, Document>,
    versions: BTreeMap<DocumentKey, LogIndex>,
}

impl Mirror {
    /// Returns whether the page was the last one.
    fn apply_page(&mut self, replica: &Replica<'_>, limit: usize) -> bool {
        let page = read_page(replica, &create_query(self.position, self.tenant, limit)).unwrap();
        assert!(page.changes.len() <= limit && (page.is_complete || page.changes.len() == limit));
        for change in page.changes {
            let previous_version = self.versions.insert(change.get_key().clone(), change.get_version());
            assert!(previous_version < Some(change.get_version()), "{change:?} follows {previous_version:?}");
            match change {
                DocumentChange::Written(document) => self.documents.insert(document.key.clone(), document),
                DocumentChange::Deleted { key, .. } => self.documents.remove(&key),
            };
        }
        self.position = page.next;
        page.is_complete
    }
}

#[test]
fn a_reader_converges_to_the_documents_across_pages_merges_and_restarts() {
    for seed in 0..8 {
        let (simulation, mut random) = (Simulation::new(seed), StdRng::seed_from_u64(seed));
        let mut replica = Replica::new(&simulation, "replica");
        let keys: Vec<_> =
            (0..60).map(|number| DocumentKey::new(["acme", "globex"][number % 2], number.to_string())).collect();
        let mut mirrors = Vec::new();
        for step in 0..300 {
            let operations = (0..random.random_range(1..[2, 30][usize::from(step % 7 == 0)])).map(|_| {
                let content = create_content(None, None, &format!(r#"{{"step":{step}}}"#));
                let change = match random.random_range(0..4) {
                    0 => Change::Delete,
                    1 => Change::Patch(content),
                    _ => Change::Put(Content { vector: Some(vec![1.0, step as f32].into()), ..content }),
                };
                Operation { key: keys[random.random_range(0..keys.len())].clone(), change, if_version: None }
            });
            replica.write_batch(None, operations.collect()).unwrap();
            match step % 50 {
                10 => mirrors.extend([None, Some("acme")].map(|tenant| Mirror { tenant, ..Mirror::default() })),
                20 => drop(replica.apply_command(&Command::Purge)),
                30 => drop(replica.restart_from_checkpoint()),
                _ => {}
            }
            for mirror in &mut mirrors {
                if random.random_bool(0.3) && mirror.apply_page(&replica, random.random_range(1..16)) {
                    let view = replica.get_reader().get_view();
                    let keys = keys.iter().filter(|key| mirror.tenant.is_none_or(|tenant| tenant == key.tenant));
                    let expected = keys.filter_map(|key| Some((key.clone(), view.get_document(key).unwrap()?)));
                    assert_eq!(mirror.documents, expected.collect(), "seed {seed}, step {step}");
                }
            }
        }
        assert!(mirrors.iter().all(|mirror| mirror.position.start == 0));
    }
}

#[test]
fn a_reader_that_lacks_an_expired_deletion_is_refused() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "replica");
    replica.write_batch(None, vec![create_put("1", "a"), create_put("2", "b")]).unwrap();
    let before = FeedPosition::after_version(replica.log_index);
    replica.write_one(None, create_delete("1")).unwrap();
    let after = FeedPosition::after_version(replica.log_index);
    replica.advance_minutes(24 * 60);
    assert_eq!(read_page(&replica, &create_query(before, None, 9)).unwrap().changes.len(), 1);
    replica.advance_minutes(3);
    replica.restart_from_checkpoint();
    assert_eq!(read_page(&replica, &create_query(before, None, 9)), Err(FeedExpiry::Retention));
    assert_eq!(read_page(&replica, &create_query(after, None, 9)).unwrap().changes, []);
    assert_eq!(read_page(&replica, &create_query(FeedPosition::default(), None, 9)).unwrap().changes.len(), 1);
    assert!(read_page(&replica, &ChangeQuery { include_deletions: false, ..create_query(before, None, 9) }).is_ok());
}

#[test]
fn deletions_in_files_survive_a_restart_until_they_exceed_the_capacity() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "replica");
    replica.write_one(None, create_put("0", "a")).unwrap();
    let query = create_query(FeedPosition::after_version(replica.log_index), None, 1000);
    let delete_ids = |replica: &mut Replica<'_>, count: usize| {
        for number in 0..count {
            let id = format!("{number:01000}");
            replica.write_batch(None, vec![create_put(&id, "a"), create_delete(&id)]).unwrap();
        }
    };
    delete_ids(&mut replica, 100);
    assert_eq!(replica.restart_from_checkpoint().files.iter().filter(|name| name.starts_with("deletions-")).count(), 3);
    assert_eq!(read_page(&replica, &query).unwrap().changes.len(), 100);
    delete_ids(&mut replica, 17_000);
    assert_eq!(read_page(&replica, &query), Err(FeedExpiry::Retention));
}

/// Deletes `count` documents of `tenant`, whose ids have 1,000 bytes.
fn delete_long_ids(replica: &mut Replica<'_>, tenant: &str, count: usize) {
    let operations = (0..count).flat_map(|number| {
        let key = DocumentKey::new(tenant, format!("{number:01000}"));
        [create_put("", "a"), create_delete("")].map(|operation| Operation { key: key.clone(), ..operation })
    });
    for batch in Vec::from_iter(operations).chunks(100) {
        replica.write_batch(None, batch.to_vec()).unwrap();
    }
}

#[test]
fn mass_deletions_leave_the_deletions_of_other_tenants() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "replica");
    replica.write_one(None, create_put("0", "a")).unwrap();
    let start = FeedPosition::after_version(replica.log_index);
    let count_changes = |replica: &Replica<'_>, tenant| {
        read_page(replica, &create_query(start, tenant, 9999)).map(|it| it.changes.len())
    };
    delete_long_ids(&mut replica, "erased", 1);
    let last_version = replica.log_index;
    delete_long_ids(&mut replica, "small", 100);
    replica.restart_from_checkpoint();
    delete_long_ids(&mut replica, "leaving", 17_500);
    replica.apply_command(&Command::EraseKeys { last_version }).unwrap();
    for _ in 0..2 {
        assert_eq!(count_changes(&replica, Some("quiet")), Ok(0));
        assert_eq!(count_changes(&replica, Some("small")), Ok(100));
        assert_eq!(count_changes(&replica, Some("erased")), Err(FeedExpiry::Purge));
        assert_eq!(count_changes(&replica, Some("leaving")), Err(FeedExpiry::Retention));
        assert_eq!(count_changes(&replica, None), Err(FeedExpiry::Retention));
        replica.restart_from_checkpoint();
    }
    delete_long_ids(&mut replica, "next", 2000);
    assert_eq!(count_changes(&replica, Some("small")), Ok(100));
    replica.advance_minutes(24 * 60 + 3);
    assert_eq!(count_changes(&replica, Some("small")), Err(FeedExpiry::Retention));
}

#[test]
fn each_of_many_tenants_gets_all_its_deletions_or_is_refused_at_version_4() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::with_version(&simulation, "replica", FormatVersion::V4);
    let delete_document = |replica: &mut Replica<'_>, tenant: &str, id: &str| {
        let operations = [create_put("", "a"), create_delete("")];
        let operations = operations.map(|operation| Operation { key: DocumentKey::new(tenant, id), ..operation });
        replica.write_at_version(FormatVersion::V4, None, &operations).unwrap();
    };
    delete_document(&mut replica, "first", "1");
    let start = FeedPosition::after_version(replica.log_index);
    let tenants = Vec::from_iter((0..600).map(|number| format!("tenant{number}")));
    for number in 0..1200 {
        delete_document(&mut replica, &tenants[number / 2], &format!("{number:01000}"));
    }
    let end = FeedPosition::after_version(replica.log_index);
    (0..17_500).for_each(|number| delete_document(&mut replica, "leaving", &format!("{number:01000}")));
    replica.machine.publish(replica.log_index);
    for tenant in &tenants {
        let change_count = read_page(&replica, &create_query(start, Some(tenant), 9)).map(|page| page.changes.len());
        assert!([Ok(2), Err(FeedExpiry::Retention)].contains(&change_count), "{tenant}: {change_count:?}");
    }
    for tenant in tenants.iter().step_by(100) {
        assert_eq!(read_page(&replica, &create_query(end, Some(tenant), 9)).unwrap().changes, []);
    }
    replica.restart_from_checkpoint();
    assert_eq!(read_page(&replica, &create_query(start, Some("tenant299"), 9)), Err(FeedExpiry::Retention));
}

#[test]
fn erased_keys_expire_only_the_readers_that_lack_them() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "replica");
    replica.write_batch(None, vec![create_put("jo@example.com", "a"), create_put("later", "b")]).unwrap();
    let before = FeedPosition::after_version(replica.log_index);
    let (_, last_version) = replica.write_one(None, create_delete("jo@example.com")).unwrap();
    replica.write_one(None, create_delete("later")).unwrap();
    replica.apply_command(&Command::EraseKeys { last_version }).unwrap();
    replica.restart_from_checkpoint();
    for tenant in [None, Some("acme")] {
        assert_eq!(read_page(&replica, &create_query(before, tenant, 9)), Err(FeedExpiry::Purge));
        let page = read_page(&replica, &create_query(FeedPosition::after_version(last_version), tenant, 9)).unwrap();
        assert_eq!(page.changes, [DocumentChange::Deleted { key: DocumentKey::new("acme", "later"), version: 3 }]);
    }
    assert_eq!(read_page(&replica, &create_query(before, Some("globex"), 9)).unwrap().changes, []);
}

#[test]
fn a_purge_does_not_expire_a_page_that_ended_at_the_erased_deletion() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "replica");
    for operation in [create_put("1", "a"), create_delete("1"), create_put("2", "b")] {
        replica.write_one(None, operation).unwrap();
    }
    let page = read_page(&replica, &create_query(FeedPosition::after_version(1), None, 1)).unwrap();
    replica.apply_command(&Command::EraseKeys { last_version: 3 }).unwrap();
    assert_eq!(read_page(&replica, &create_query(page.next, None, 9)).unwrap().changes.len(), 1);
}

#[test]
fn a_filter_hides_documents_from_pages_and_positions() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "replica");
    let create_ticket = |number: usize| {
        let metadata = format!(r#"{{"public":{}}}"#, number.is_multiple_of(7));
        create_operation(&number.to_string(), Change::Put(create_content(None, None, &metadata)), None)
    };
    for numbers in [0..1, 1..2, 2..3, 3..30, 30..33, 33..60] {
        replica.write_batch(None, numbers.map(create_ticket).collect()).unwrap();
    }
    for (limit, max_bytes) in [(1, 1 << 20), (2, 1 << 20), (100, 1), (100, 1 << 20)] {
        let filter = json::decode_filter(r#"{"public": true}"#).ok();
        let mut query = ChangeQuery { filter, max_bytes, ..create_query(FeedPosition::default(), None, limit) };
        let mut numbers = Vec::new();
        loop {
            let page = read_page(&replica, &query).unwrap();
            let last_hash = page.changes.last().map(|change| change.get_key().compute_hash());
            assert!([None, Some(u64::MAX), last_hash].contains(&page.next.key_hash) && page.next != query.after);
            numbers.extend(page.changes.iter().map(|change| change.get_key().id.parse::<usize>().unwrap()));
            query.after = page.next;
            if page.is_complete || page.next.get_order() == (replica.log_index, u64::MAX) {
                break;
            }
        }
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq((0..60).step_by(7)));
    }
}
