//! Finds damage in blocks that no request reads, or that were verified before they were damaged.

use std::convert::Infallible;

use raftsearch_runtime::Pool;

use crate::catalog::LocalReplica;
use crate::member::Member;

/// Verifies every segment of every local replica once per `scrub_interval`, one replica at a time.
pub(super) async fn scrub_replicas(member: &Member) -> Infallible {
    let mut scrub_count = 0;
    loop {
        let replica_count = list_replicas(member).len().max(1);
        member.runtime.sleep(member.config.tuning.scrub_interval / replica_count as u32).await;
        let Some(replica) = list_replicas(member).into_iter().nth(scrub_count % replica_count) else { continue };
        scrub_count += 1;
        let view = replica.reader.get_view();
        if let Err(error) = member.runtime.run_blocking(Pool::Background, move || view.scrub()).await {
            replica.report_error(&error);
        }
    }
}

fn list_replicas(member: &Member) -> Vec<LocalReplica> {
    let mut replicas = Vec::new();
    for entry in member.catalog.snapshot.load().entries.values() {
        replicas.extend(entry.replicas.load().by_shard.iter().flatten().cloned());
    }
    replicas
}
