//! The change feed across a split.

use raftsearch_model::{ChangesRequest, FeedStart, Operation};

use crate::harness::*;
use crate::split_support::*;

/// Purges between the two pages that read the children, of which the first has returned the only deletion.
#[test]
fn purge_of_a_deletion_that_one_child_has_returned_expires_no_cursor_in_its_sibling() {
    for id in 0..4 {
        run_scenario(0..1, (1, 3), async |harness| {
            harness.create_tenant_collection(1, 3).await;
            let member = harness.cluster.get_member(1);
            let read_page = async |start| {
                let request = ChangesRequest { start, limit: 1, ..ChangesRequest::default() };
                call_node(&member, async |node| node.read_changes(NAME, request).await)
                    .await
                    .expect("the cursor is valid")
            };
            let cursor = read_page(FeedStart::Now).await.cursor;
            let deletion = Operation { key: create_tenant_key(id), ..create_delete(id) };
            call_node(&member, async |node| node.write(NAME, deletion, Default::default()).await).await.unwrap();
            split_shard(&member, 0).await;
            let page = read_page(FeedStart::Cursor(cursor)).await;
            assert_eq!(page.changes.len(), 1);
            call_node(&member, async |node| node.purge(NAME, TIMEOUT / 2).await).await.unwrap();
            assert_eq!(read_page(FeedStart::Cursor(page.cursor)).await.changes, []);
        });
    }
}
