//! Damaged and rolled-back data directories.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use raftsearch_blockfile::locate_parts;
use serde_json::json;

use crate::faults::count_tickets;
use crate::harness::{TestCluster, generate_tickets, wait_for, wait_for_success};

fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path())
}

fn has_quarantine(directory: &Path) -> bool {
    list_paths(directory).any(|path| path.file_name().unwrap().to_string_lossy().starts_with("quarantine-"))
}

/// Changes one bit of the first document's text in the log.
fn corrupt_log(directory: &Path, copy_count: usize) {
    let directory = directory.join("data/wal");
    let segments = list_paths(&directory).filter(|path| path.extension().unwrap() == "wal");
    let matches = segments.filter_map(|segment| {
        let content = fs::read(&segment).unwrap();
        Some((segment, content.windows(6).position(|window| window == b"ticket")?, content))
    });
    let (segment, offset, mut content) = matches.min().unwrap();
    (0..copy_count).for_each(|copy| content[offset + copy * 4096] ^= 1);
    fs::write(segment, content).unwrap();
}

/// <https://jepsen.io/analyses/nats-2.12.1>
#[test]
fn corrupt_log_is_repaired_from_peers() {
    let mut cluster = TestCluster::start(3);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    for id in [1, 2, 3] {
        collections[0].load(generate_tickets(10 * id as usize));
        collections[0].wait_until_converged(3);
        cluster.list_nodes().into_iter().for_each(|id| cluster.kill_node(id).unwrap());
        if id > 1 {
            assert!(has_quarantine(&cluster.get_data_directory(id - 1)));
        }
        corrupt_log(&cluster.get_data_directory(id), 1);
        cluster.start_all().unwrap();
        assert_eq!(count_tickets(&collections[id as usize - 1]), 10 * id as usize);
        collections[0].wait_until_converged(3);
    }
}

#[test]
fn single_node_with_a_corrupt_log_exits_and_keeps_its_files() {
    let mut cluster = TestCluster::start(1);
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    (1..=2).for_each(|count| drop(collection.load(generate_tickets(count))));
    cluster.kill_node(1).unwrap();
    // The log of a single node has two copies of each block.
    corrupt_log(&cluster.get_data_directory(1), 2);
    let error = format!("{:#}", cluster.start_all().unwrap_err());
    assert!(error.contains("no peer is known to repair it from"), "{error}");
    assert!(!has_quarantine(&cluster.get_data_directory(1)));
}

#[test]
fn late_evidence_of_a_rollback_restarts_the_node_without_losing_a_write() {
    let mut cluster = TestCluster::start(3);
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    collections[0].load(generate_tickets(10));
    cluster.stop_node(3).unwrap();
    let directory = cluster.get_data_directory(3);
    let mut paths = vec![directory.join("identity-a"), directory.join("identity-b")];
    paths.extend(list_paths(&directory.join("data/wal")));
    let contents: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
    cluster.start_all().unwrap();
    collections[0].load(generate_tickets(20));
    collections[0].wait_until_converged(3);
    cluster.list_nodes().into_iter().for_each(|id| cluster.kill_node(id).unwrap());

    // Overwriting keeps the inodes, as a block-level snapshot does.
    paths.iter().zip(contents).for_each(|(path, content)| fs::write(path, content).unwrap());
    let count_starts = |cluster: &TestCluster| {
        fs::read_to_string(cluster.get_log_path(3)).unwrap().matches("the data directory is in use").count()
    };
    let start_count = count_starts(&cluster);
    cluster.start_node(3).unwrap();
    wait_for("node 3 to stop waiting for its peers", || (count_starts(&cluster) > start_count).then_some(()));
    assert!(!has_quarantine(&directory));
    cluster.start_all().unwrap();
    assert_eq!(count_tickets(&collections[0]), 20);
    wait_for("node 3 to replace its disk", || has_quarantine(&directory).then_some(()));
    cluster.wait_until_ready(3).unwrap();
    collections[0].wait_until_converged(3);
    assert_eq!(count_tickets(&collections[2]), 20);
}

#[test]
fn segment_that_changes_under_a_running_leader_decides_nothing_and_is_repaired() {
    let clear_key_table = |file: &fs::File, content: &[u8]| {
        let (_, range) = locate_parts(content).into_iter().find(|(name, _)| name == "mixed_keys").unwrap();
        file.write_all_at(&vec![0; range.len()], range.start as u64).unwrap();
    };
    let flip_index_bits = |file: &fs::File, content: &[u8]| {
        let parts = locate_parts(content).into_iter();
        for (_, range) in parts.filter(|(name, _)| ["postings", "columns", "vectors"].contains(&name.as_str())) {
            file.write_all_at(&Vec::from_iter(content[range.clone()].iter().map(|byte| byte ^ 1)), range.start as u64)
                .unwrap();
        }
    };
    let truncate_file = |file: &fs::File, _: &[u8]| file.set_len(0).unwrap();
    for cache_mib in [0, 100] {
        let cluster =
            TestCluster::start_with(3, |config| config.node_arguments.push(format!("--max-cache-mib={cache_mib}")));
        let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 1}));
        for damage_file in [clear_key_table, flip_index_bits, truncate_file] {
            (0..2).for_each(|_| drop(collections[0].load(generate_tickets(300))));
            wait_for_success(|| collections[0].post("/purge", json!({})));
            let leader = collections[0].wait_until_converged(3)[0]["leader"].as_u64().unwrap();
            let collection = &collections[leader as usize - 1];
            assert_eq!(count_tickets(collection), 300);
            let count_reports =
                || fs::read_to_string(cluster.get_log_path(leader)).unwrap().matches("corrupt data").count();
            let report_count = count_reports();

            let groups = cluster.get_data_directory(leader).join("data/groups");
            let paths = list_paths(&groups).flat_map(|group| Vec::from_iter(list_paths(&group)));
            for path in paths.filter(|path| path.extension().is_some_and(|suffix| suffix == "segment")) {
                damage_file(&fs::File::options().write(true).open(&path).unwrap(), &fs::read(&path).unwrap());
            }
            let document = json!({"text": "lost"});
            collection.put("/documents/007?if_version=0", document).expect_error(409, "version_conflict");
            assert_eq!(collection.get("/documents/007").expect_success()["text"], "ticket");
            assert_eq!(count_tickets(collection), 300);
            collection.wait_until_converged(3);
            wait_for("the damage to be logged", || (count_reports() > report_count).then_some(()));
        }
    }
}
