//! Files that the shards of a split share. The tests need the hard links of a real file system.

use std::path::Path;
use std::time::Duration;

use raftsearch_index::{Checkpoint, Index, IndexOptions};
use raftsearch_model::{Content, KeyRange, RoutingKey};
use raftsearch_routing::KeyLayout;
use raftsearch_runtime::{Runtime, SpaceAccount, SpaceUsage};

use crate::generator::create_key;
use crate::replica::create_settings;

const DOCUMENT_COUNT: u32 = 4000;
const LAYOUT: KeyLayout = KeyLayout::Hash(1);
const LOWER_HALF: KeyRange = KeyRange { first: RoutingKey(0), last: RoutingKey(u64::MAX as u128 / 2) };

async fn finish_builds(index: &Index) {
    while index.has_pending_builds() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Returns the account of another index, whose largest rewrite needs all free space.
fn block_shared_rewrites(options: &IndexOptions) -> SpaceAccount {
    let mut account = options.disk_budget.open_account(Default::default());
    account.set_usage(SpaceUsage { rewrite_bytes: 1 << 60, ..SpaceUsage::default() });
    account
}

/// Returns an index of one segment in `directory`, with its checkpoint.
async fn create_parent(runtime: &Runtime, directory: &Path, options: &IndexOptions) -> (Index, Checkpoint) {
    let mut index = Index::open(runtime.clone(), directory, &create_settings(), options.clone(), None).unwrap();
    for number in 0..DOCUMENT_COUNT {
        index.put(&create_key("tenant", number), Content::default(), 1).unwrap();
    }
    index.finish_entry(1);
    index.compact();
    index.publish(1);
    finish_builds(&index).await;
    let checkpoint = index.begin_checkpoint().run().unwrap();
    (index, checkpoint)
}

/// Returns a child in `directory` that links the files of `checkpoint` in `source`, and has the lower half of the keys.
fn derive_child(
    runtime: &Runtime,
    source: &Path,
    directory: &Path,
    options: &IndexOptions,
    checkpoint: &Checkpoint,
) -> Index {
    checkpoint.files.iter().for_each(|name| runtime.disk.link_file(&source.join(name), &directory.join(name)).unwrap());
    let manifest = Some(checkpoint.manifest.as_slice());
    let mut index = Index::open(runtime.clone(), directory, &create_settings(), options.clone(), manifest).unwrap();
    index.retain_range(LAYOUT, LOWER_HALF).unwrap();
    index.finish_entry(1);
    index.publish(1);
    index
}

#[tokio::test(flavor = "multi_thread")]
async fn rewrite_of_a_shared_file_is_committed_space_and_leaves_the_reserve() {
    let (runtime, options) = (raftsearch_runtime::system::create_runtime(), IndexOptions::default());
    let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (_parent, checkpoint) = create_parent(&runtime, source.path(), &options).await;
    let _blocker = block_shared_rewrites(&options);
    let child = derive_child(&runtime, source.path(), target.path(), &options, &checkpoint);
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(child.has_pending_builds() && options.disk_budget.sum_committed_bytes() > 0);

    source.close().unwrap();
    finish_builds(&child).await;
    assert_eq!(options.disk_budget.sum_committed_bytes(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_routing_keys_give_a_child_the_same_documents() {
    let (runtime, options) = (raftsearch_runtime::system::create_runtime(), IndexOptions::default());
    let [source, uncached, cached] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (mut parent, checkpoint) = create_parent(&runtime, source.path(), &options).await;
    let list_documents = |directory: &Path| {
        let child = derive_child(&runtime, source.path(), directory, &options, &checkpoint);
        let has_document = |&number: &u32| child.get_version(&create_key("tenant", number)).unwrap().is_some();
        Vec::from_iter((0..DOCUMENT_COUNT).filter(has_document))
    };
    let expected = list_documents(uncached.path());
    assert!((1800..2200).contains(&expected.len()), "{}", expected.len());
    // Another shard with the same file may have deleted other rows.
    (0..50).for_each(|number| _ = parent.delete(&create_key("tenant", number)).unwrap());
    parent.publish(1);
    let view = parent.get_reader().get_view();
    let entries =
        [KeyLayout::Tenant, LAYOUT].map(|it| view.cache_routing_keys(it, &options.routing_key_cache).unwrap());
    assert!(!entries[1].is_empty());
    assert_eq!(list_documents(cached.path()), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn closing_the_files_of_one_index_leaves_them_readable_for_another() {
    let (runtime, options) = (raftsearch_runtime::system::create_runtime(), IndexOptions::default());
    let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (parent, checkpoint) = create_parent(&runtime, source.path(), &options).await;
    let child = derive_child(&runtime, source.path(), target.path(), &options, &checkpoint);
    let [parent_view, child_view] = [&parent, &child].map(|index| index.get_reader().get_view());
    parent_view.close_files();
    source.close().unwrap();
    parent_view.close_files();
    child_view.scrub().unwrap();
    drop((child, child_view));
    let wait_until_closed = async {
        while parent_view.scrub().is_ok() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_until_closed)
        .await
        .expect("the parent's view keeps the file open");
}

#[tokio::test(flavor = "multi_thread")]
async fn children_load_no_block_that_their_parent_has_cached() {
    let (runtime, options) = (raftsearch_runtime::system::create_runtime(), IndexOptions::default());
    let [source, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (_parent, checkpoint) = create_parent(&runtime, source.path(), &options).await;
    let _blocker = block_shared_rewrites(&options);
    let fill_cache = || {
        options.block_cache.preload_files(usize::MAX >> 1);
        options.block_cache.get_statistics().loaded_bytes
    };
    let parent_bytes = fill_cache();
    let _children = [&first, &second].map(|it| derive_child(&runtime, source.path(), it.path(), &options, &checkpoint));
    assert!(parent_bytes > 0);
    assert_eq!(fill_cache(), parent_bytes);
}

/// An open bug: a vector search scans whole blocks, so both children pay for all rows of a tenant that the cut divides.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "searches scan the sibling's rows")]
async fn child_begins_without_the_rows_of_its_sibling() {
    let (runtime, options) = (raftsearch_runtime::system::create_runtime(), IndexOptions::default());
    let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (_parent, checkpoint) = create_parent(&runtime, source.path(), &options).await;
    let _blocker = block_shared_rewrites(&options);
    let child = derive_child(&runtime, source.path(), target.path(), &options, &checkpoint);
    let (garbage_bytes, total_bytes) = child.get_reader().get_view().estimate_garbage();
    assert!(garbage_bytes < total_bytes / 10, "searches scan the sibling's rows");
}
