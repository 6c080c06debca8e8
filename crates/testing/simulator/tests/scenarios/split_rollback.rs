//! Tokens and cursors of a split that a rollback has lost, once another split has taken its children's numbers.

use futures::future::join;
use raftsearch_model::{
    ChangesRequest, ErrorCode, ExpectedVersion, FeedCursor, FeedStart, Operation, Result, ShardId, SplitId, Token,
    VersionExportRequest,
};
use raftsearch_simulator::SimulatedNode;

use crate::harness::*;
use crate::split_support::*;

async fn read_cursor(member: &SimulatedNode, id: usize, start: FeedStart) -> Result<FeedCursor> {
    let request = ChangesRequest { start, tenant: Some(create_tenant_key(id).tenant), ..ChangesRequest::default() };
    let cursor = call_node(member, async |node| node.read_changes(NAME, request).await).await?.cursor;
    cursor.to_string().parse()
}

impl Harness<'_> {
    /// Copies all disks `delay_ms` after a split of `parent` is requested, or before it without a delay. Closes the ticket `id`
    /// in a child, and returns to the copy. Returns the token of that write, and a feed cursor after it.
    async fn lose_split(&self, parent: ShardId, id: usize, delay_ms: Option<u64>) -> (Token, FeedCursor) {
        let member = self.cluster.get_member(1);
        let copy_disks = async {
            if let Some(delay_ms) = delay_ms {
                self.sleep_millis(delay_ms).await;
            }
            Vec::from_iter(self.cluster.list_hosts().iter().map(|host| host.get_disk().create_image()))
        };
        let (images, _) = join(copy_disks, split_shard(&member, parent)).await;
        let token = put_tickets(&member, [id], "closed").await[0].to_string().parse().unwrap();
        let cursor = read_cursor(&member, id, FeedStart::Beginning).await.unwrap();
        self.cluster.list_members().iter().zip(&images).for_each(|(member, image)| member.restore_disk(image, true));
        self.sleep_millis(5_000).await;
        self.converge().await;
        (token, cursor)
    }
}

#[test]
fn lost_positions_are_refused_although_their_shard_numbers_are_in_use_again() {
    for delay_ms in [None, Some(1), Some(2), Some(4), Some(8)] {
        run_scenario(0..1, (1, 3), async |harness| {
            let (kept_tokens, member) = (harness.create_tenant_collection(2, 3).await, harness.cluster.get_member(1));
            let kept_cursor = read_cursor(&member, 0, FeedStart::Beginning).await.unwrap();
            let parent = kept_tokens[0].shard;
            let (lost_token, lost_cursor) = harness.lose_split(parent, 0, delay_ms).await;
            split_shard(&member, 1 - parent).await;
            // Every log grows past the lost write.
            for _ in 0..lost_token.index {
                put_tickets(&member, 1..TENANT_COUNT, "open").await;
            }

            let get_code = |result: Result<()>| result.map_err(|error| error.code);
            // The command `export` makes a token without a split id.
            for token in [lost_token, Token { split_id: SplitId::default(), ..lost_token }] {
                let operation = Operation {
                    key: create_tenant_key(0),
                    if_version: Some(ExpectedVersion::Token(token)),
                    ..create_put(0, "open")
                };
                let results = [
                    count_hits(&member, 0, "ticket", vec![token]).await.map(drop),
                    call_node(&member, async move |node| node.resolve_tokens(NAME, vec![token]).await).await.map(drop),
                    call_node(&member, async |node| node.write(NAME, operation, Default::default()).await)
                        .await
                        .map(drop),
                ];
                assert_eq!(results.map(get_code), [Err(ErrorCode::InvalidToken); 3]);
            }
            let request =
                VersionExportRequest { cursor: Some(lost_cursor.to_string()), tenant: lost_cursor.tenant.clone() };
            let results = [
                read_cursor(&member, 0, FeedStart::Cursor(lost_cursor)).await.map(drop),
                call_node(&member, async |node| node.export_deleted_versions(NAME, request).await).await.map(drop),
            ];
            assert_eq!(results.map(get_code), [Err(ErrorCode::CursorExpired); 2]);

            read_cursor(&member, 0, FeedStart::Cursor(kept_cursor)).await.unwrap();
            let later_tokens = put_tickets(&member, 1..TENANT_COUNT, "closed").await;
            let without_ids =
                later_tokens.iter().map(|&token| Token { split_id: SplitId::default(), ..token }).collect();
            assert_eq!(count_hits(&member, 0, "open", [kept_tokens, later_tokens, without_ids].concat()).await, Ok(1));
        });
    }
}
