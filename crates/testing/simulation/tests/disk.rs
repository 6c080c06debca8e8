//! Tests of the simulated file system.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;

use raftsearch_runtime::Disk;
use raftsearch_simulation::{DiskOperation, Exit, Host, Simulation};

fn write_durably(disk: &dyn Disk, path: &str, data: &[u8]) -> io::Result<()> {
    let file = disk.create_file(Path::new("/temporary"))?;
    file.write_all_at(data, 0)?;
    file.sync()?;
    disk.rename(Path::new("/temporary"), Path::new(path))?;
    disk.sync_directory(Path::new("/"))
}

fn read_file(host: &Host, path: &str) -> Option<Vec<u8>> {
    host.get_disk().read_file(Path::new(path)).ok()
}

#[test]
fn power_loss_keeps_synced_bytes_and_loses_any_part_of_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..300 {
        let simulation = Simulation::new(seed);
        let host = simulation.add_host("host");
        let disk = host.start().disk;
        write_durably(&*disk, "/log", &[1; 1000]).unwrap();
        disk.open_file(Path::new("/log")).unwrap().write_all_at(&[2; 2000], 700).unwrap();
        host.kill();
        assert_eq!(read_file(&host, "/log").unwrap()[700..], [2; 2000]);
        host.cut_power();
        let bytes = read_file(&host, "/log").unwrap();
        assert_eq!(bytes[..700], [1; 700]);
        assert!(bytes[700..1000].iter().all(|byte| [1, 2].contains(byte)));
        let has_hole = bytes.windows(2).any(|pair| pair == [0, 2]);
        outcomes.insert(match &bytes[700..] {
            tail if tail == [1; 300] => "lost",
            tail if tail == [2; 2000] => "kept",
            _ if has_hole => "hole",
            _ => "torn",
        });
    }
    assert_eq!(Vec::from_iter(outcomes), ["hole", "kept", "lost", "torn"]);
}

#[test]
fn synced_file_needs_a_sync_of_every_directory_above_it() {
    for synced_directories in [&["/a"][..], &["/"], &["/a", "/"]] {
        let survives = |seed| {
            let simulation = Simulation::new(seed);
            let host = simulation.add_host("host");
            let disk = host.start().disk;
            disk.create_directory(Path::new("/a")).unwrap();
            disk.create_file(Path::new("/a/file")).unwrap().sync().unwrap();
            synced_directories.iter().for_each(|path| disk.sync_directory(Path::new(path)).unwrap());
            host.cut_power();
            read_file(&host, "/a/file").is_some()
        };
        assert_eq!((0..50).all(survives), synced_directories.len() == 2);
    }
}

#[test]
fn atomic_replacement_survives_a_crash_at_every_operation() {
    for (seed, operation_count) in (0..50).flat_map(|seed| (0..=5).map(move |count| (seed, count))) {
        let simulation = Simulation::new(seed);
        let host = simulation.add_host("host");
        let disk = host.start().disk;
        write_durably(&*disk, "/state", b"old").unwrap();
        host.get_disk().schedule_crash(operation_count, "", Exit::PowerLoss);
        let result = write_durably(&*disk, "/state", b"new");
        assert_eq!(result.is_ok(), operation_count == 5);
        assert_eq!(host.get_exit(), result.is_err().then_some(Exit::PowerLoss));
        host.cut_power();
        let state = read_file(&host, "/state").unwrap();
        assert!(state == b"new" || (state == b"old" && result.is_err()));
    }
}

#[test]
fn full_and_failing_disks_return_errors_until_they_are_repaired() {
    let simulation = Simulation::new(1);
    let host = simulation.add_host("host");
    let disk = host.start().disk;
    host.get_disk().set_available_bytes(Some(10));
    write_durably(&*disk, "/first", &[1; 8]).unwrap();
    assert_eq!(write_durably(&*disk, "/second", &[2; 8]).unwrap_err().kind(), ErrorKind::StorageFull);
    disk.remove_file(Path::new("/first")).unwrap();
    write_durably(&*disk, "/second", &[2; 8]).unwrap();
    assert_eq!(disk.get_space(Path::new("/")).unwrap().available_bytes, 2);
    host.get_disk().set_failing_operation(Some(DiskOperation::Sync));
    assert!(write_durably(&*disk, "/third", b"").is_err());
    host.get_disk().set_failing_operation(None);
    write_durably(&*disk, "/third", b"").unwrap();
}

#[test]
fn only_a_block_level_rollback_keeps_file_identities() {
    let simulation = Simulation::new(1);
    let host = simulation.add_host("host");
    let get_identity = || host.start().disk.get_file_identity(Path::new("/state")).unwrap();
    write_durably(&*host.start().disk, "/state", b"old").unwrap();
    let (identity, image) = (get_identity(), host.get_disk().create_image());
    host.get_disk().wipe();
    assert_eq!(host.get_disk().list_files(), []);
    host.get_disk().restore_image(&image);
    assert_eq!(get_identity(), identity);
    host.get_disk().modify_file(Path::new("/state"), |bytes| bytes[0] ^= 1).unwrap();
    host.get_disk().restore_files(&image);
    assert_ne!(get_identity(), identity);
    assert_eq!(read_file(&host, "/state").unwrap(), b"old");
}

#[test]
fn lock_ends_with_its_process() {
    let simulation = Simulation::new(1);
    let host = simulation.add_host("host");
    let disk = host.start().disk;
    let _lock = disk.lock_file(Path::new("/lock")).unwrap();
    assert_eq!(disk.lock_file(Path::new("/lock")).unwrap_err().kind(), ErrorKind::WouldBlock);
    host.start().disk.lock_file(Path::new("/lock")).unwrap();
    assert!(disk.list_directory(Path::new("/")).is_err());
}

#[test]
fn unreadable_byte_fails_only_its_reads_until_it_is_overwritten() {
    let host = Simulation::new(1).add_host("host");
    let disk = host.start().disk;
    write_durably(&*disk, "/segment", b"data").unwrap();
    let file = disk.open_file(Path::new("/segment")).unwrap();
    host.get_disk().set_unreadable_offset(Path::new("/segment"), 2).unwrap();
    assert!(file.read_exact_at(&mut [0; 2], 0).is_ok());
    assert!(file.read_exact_at(&mut [0; 2], 1).is_err());
    file.write_all_at(b"data", 0).unwrap();
    assert!(file.read_exact_at(&mut [0; 4], 0).is_ok());
}

#[test]
fn hard_links_share_content_and_space_until_the_last_is_removed() {
    let simulation = Simulation::new(1);
    let host = simulation.add_host("host");
    let ([first, second], controls) = (["/first", "/second"].map(Path::new), host.get_disk());
    let disk = host.start().disk;
    write_durably(&*disk, "/first", &[1; 1000]).unwrap();
    disk.link_file(first, second).unwrap();
    assert_eq!(disk.link_file(first, second).unwrap_err().kind(), ErrorKind::AlreadyExists);
    host.kill();
    controls.restore_image(&controls.create_image());
    controls.set_capacity(1500);
    controls.modify_file(first, |bytes| bytes[0] = 2).unwrap();
    assert_eq!(read_file(&host, "/second").unwrap()[0], 2);

    let disk = host.start().disk;
    let file = disk.open_file(second).unwrap();
    let describe = || (file.count_links().unwrap(), disk.get_space(Path::new("/")).unwrap().available_bytes);
    assert_eq!(describe(), (2, 500));
    disk.remove_file(first).unwrap();
    assert_eq!(describe(), (1, 500));
    disk.remove_file(second).unwrap();
    assert_eq!(describe(), (0, 1500));
}
