//! Tests of the production runtime on real files, sockets and threads.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use raftsearch_runtime::system::create_runtime;
use raftsearch_runtime::{Instant, Pool, TimeoutError};
use tokio::io::AsyncWriteExt;
use tokio::sync::oneshot;

#[tokio::test(flavor = "multi_thread")]
async fn frames_of_every_size_arrive_in_order_across_a_split_to_a_dedicated_thread() {
    let runtime = create_runtime();
    let mut listener = runtime.network.listen("127.0.0.1:0").await.unwrap();
    let mut client = runtime.network.connect(&listener.get_local_address().unwrap()).await.unwrap();
    let mut server = listener.accept().await.unwrap();
    let frames: Vec<Bytes> = [3, 0, 1, 65_528, 65_532, 7, 70_000, 9 << 20, 2]
        .iter()
        .map(|&length: &usize| (0..length).map(|offset| (offset % 251 + length) as u8).collect())
        .collect();
    let sent = frames.clone();
    runtime.spawn(async move { client.send(&sent).await.unwrap() });

    let mut received = vec![server.receive().await.unwrap()];
    let (result_sender, result) = oneshot::channel();
    let receive_rest = async move {
        let (_sender, mut receiver) = server.split().unwrap();
        while let Ok(frame) = receiver.receive().await {
            received.push(frame);
        }
        result_sender.send(received).unwrap();
    };
    runtime.tasks.spawn_dedicated("receiver", Box::pin(receive_rest));
    assert!(result.await.unwrap() == frames);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_receive_loses_no_data_and_an_oversized_frame_is_refused() {
    let runtime = create_runtime();
    let mut listener = runtime.network.listen("127.0.0.1:0").await.unwrap();
    let mut client = tokio::net::TcpStream::connect(listener.get_local_address().unwrap()).await.unwrap();
    let mut server = listener.accept().await.unwrap();
    client.write_all(&[2, 0, 0, 0, b'a']).await.unwrap();
    assert!(runtime.timeout_at(runtime.now() + Duration::from_millis(20), server.receive()).await.is_err());
    client.write_all(&[b'b', 255, 255, 255, 255]).await.unwrap();
    assert_eq!(server.receive().await.unwrap(), "ab");
    assert_eq!(server.receive().await.unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test(flavor = "multi_thread")]
async fn mapping_outlives_its_file_and_a_lock_is_exclusive() {
    let disk = create_runtime().disk;
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("a/b");
    disk.create_directory(&directory).unwrap();
    let file = disk.create_file(&directory.join("temporary")).unwrap();
    file.write_all_at(b"data", 2).unwrap();
    file.sync().unwrap();
    assert_eq!(file.read_exact_at(&mut [0; 7], 0).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    let identity = disk.get_file_identity(&directory.join("temporary")).unwrap();
    disk.rename(&directory.join("temporary"), &directory.join("final")).unwrap();
    disk.sync_directory(&directory).unwrap();
    assert_eq!(disk.get_file_identity(&directory.join("final")).unwrap(), identity);

    let lock = disk.lock_file(&directory.join("lock")).unwrap();
    assert_eq!(disk.lock_file(&directory.join("lock")).unwrap_err().kind(), ErrorKind::WouldBlock);
    drop(lock);
    disk.lock_file(&directory.join("lock")).unwrap();
    assert_eq!(disk.list_directory(&directory).unwrap(), ["final", "lock"]);
    assert!(disk.get_space(&directory).unwrap().total_bytes > 0);

    disk.remove_directory(&directory).unwrap();
    let mut content = [0; 6];
    file.read_exact_at(&mut content, 0).unwrap();
    assert_eq!(&content, b"\0\0data");
    assert_eq!(disk.open_file(&directory.join("final")).err().unwrap().kind(), ErrorKind::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn blocked_pool_does_not_delay_other_pools_or_timers() {
    let runtime = create_runtime();
    let (release, released) = std::sync::mpsc::channel();
    let blocked = runtime.run_blocking(Pool::Log, move || released.recv().unwrap());
    for pool in [Pool::Disk, Pool::Compute, Pool::Bulk, Pool::Background] {
        assert_eq!(runtime.run_blocking(pool, move || pool).await, pool);
    }
    let deadline = runtime.now() + Duration::from_millis(5);
    let never = runtime.clock.sleep_until(Instant::from_nanos(u64::MAX));
    assert_eq!(runtime.timeout_at(deadline, never).await, Err(TimeoutError));
    assert!(runtime.now() >= deadline);
    release.send(7).unwrap();
    assert_eq!(blocked.await, 7);
}
