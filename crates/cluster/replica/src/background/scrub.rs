//! Finds damage in blocks that no request reads, or that the cache holds.

use std::convert::Infallible;

use raftsearch_context::MemberContext;
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::Pool;

/// Verifies the segments and the last checkpoint of every local replica once per `scrub_interval`, one replica at a time.
pub(super) async fn scrub_replicas(member: &MemberContext) -> Infallible {
    let mut scrub_count = 0;
    loop {
        let replica_count = member.catalog.list_local_replicas().len().max(1);
        member.runtime.sleep(member.config.tuning.scrub_interval / replica_count as u32).await;
        let metadata = member.multiraft.get_replica(GroupId::METADATA).filter(|handle| handle.get_reader().is_some());
        if let Some(handle) = metadata.filter(|_| scrub_count % replica_count == 0) {
            member.multiraft.verify_checkpoint(&handle, Vec::new()).await;
        }
        let Some(replica) = member.catalog.list_local_replicas().into_iter().nth(scrub_count % replica_count) else {
            continue;
        };
        scrub_count += 1;
        let view = replica.reader.get_view();
        let verified_files = view.list_named_files();
        if let Err(error) = member.runtime.run_blocking(Pool::Background, move || view.scrub()).await {
            replica.report_error(&error);
        }
        member.multiraft.verify_checkpoint(&replica.handle, verified_files).await;
    }
}
