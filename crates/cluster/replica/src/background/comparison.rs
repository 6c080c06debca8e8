//! Finds replicas that have diverged, and has those repaired that a majority contradicts. Without a majority, the
//! replicas of a shard stop serving, and a node with disputed metadata refuses its clients.
//!
//! Each node sends the checksums of its replicas to their groups' other members whenever it changes, and judges only its
//! own replicas. ReplicaChecksum says what an input has led to, so it stays true however late it arrives.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_context::{MemberContext, get_shard_reader};
use raftsearch_index::ReplicaChecksum;
use raftsearch_metadata::{ClusterState, MetadataReader};
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_multiraft::{GroupId, ReplicaHandle, ReplicaId};
use raftsearch_protocol::services::COMPARISON_SERVICE;
use raftsearch_protocol::{decode_control, encode_control};
use raftsearch_runtime::Pool;
use raftsearch_transport::Lane;
use xxhash_rust::xxh3::xxh3_64;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Unchanged checksums is sent again after this many rounds, because messages get lost and peers restart.
const REPEAT_ROUNDS: u64 = 8;

/// The last checksums of each replica.
type Reports = BTreeMap<(GroupId, ReplicaId), Vec<ReplicaChecksum>>;

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Consistent,
    /// Another voter differs, and neither side has a majority.
    Disputed,
    Outvoted,
}

pub(super) async fn compare_replicas(member: &MemberContext) -> Infallible {
    let (runtime, transport) = (&member.runtime, member.multiraft.get_transport());
    let inbox = Arc::new(Mutex::new(Reports::new()));
    let receiving_inbox = inbox.clone();
    transport.register_service(COMPARISON_SERVICE, move |request| match decode_control(&request.payload) {
        Some((_, mut reports)) => receiving_inbox.lock().append(&mut reports),
        None => tracing::warn!(node = request.sender, "the hashes of a peer's replicas are malformed"),
    });
    let (mut reports, mut round) = (Reports::new(), 0);
    let mut hashed_metadata = Default::default();
    let mut disputed_groups = Vec::new();
    loop {
        runtime.sleep(ROUND_INTERVAL).await;
        if member.catalog.get_cluster_version() < FormatVersion::V2 {
            continue;
        }
        round += 1;
        let mut local_reports = collect_checksums(member).await;
        local_reports.extend(collect_metadata_checksums(member, &mut hashed_metadata).await);
        let mut previous_reports = std::mem::take(&mut reports);
        previous_reports.append(&mut inbox.lock());
        let previous_disputes = std::mem::take(&mut disputed_groups);
        let mut messages = BTreeMap::<NodeId, Reports>::new();
        for (handle, checksums) in local_reports {
            let (group, configuration) = (handle.get_group(), handle.get_configuration());
            let keys = configuration.iter_members().map(|peer| (group, peer.replica));
            reports.extend(keys.filter_map(|key| previous_reports.remove_entry(&key)));
            let key = (group, handle.get_replica_id());
            let is_changed = reports.insert(key, checksums.clone()).as_ref() != Some(&checksums);
            if is_changed || round % REPEAT_ROUNDS == 0 {
                for peer in configuration.iter_members().filter(|peer| peer.node != member.config.id) {
                    messages.entry(peer.node).or_default().insert(key, checksums.clone());
                }
            }
            let votes = configuration.voters.iter().filter_map(|voter| reports.get(&(group, voter.replica)));
            let (votes, voter_count) = (Vec::from_iter(votes), configuration.voters.len());
            let verdict = compare_checksums(&checksums, &votes, voter_count);
            if let Some(reader) = get_shard_reader(&handle) {
                reader.set_disputed(verdict != Verdict::Consistent);
            }
            handle.set_disputed(verdict == Verdict::Disputed);
            match verdict {
                Verdict::Consistent => {}
                Verdict::Disputed => disputed_groups.push(group),
                Verdict::Outvoted => {
                    tracing::error!(%group, "the replica differs from a majority of its group, and will be rebuilt");
                    metrics::counter!("raftsearch_diverged_replicas_total").increment(1);
                    handle.discard_state();
                }
            }
        }
        for group in disputed_groups.iter().filter(|group| !previous_disputes.contains(group)) {
            tracing::error!(%group, "the replica differs from another, and no majority shows which one is right");
        }
        member.is_metadata_disputed.store(disputed_groups.contains(&GroupId::METADATA), Ordering::Relaxed);
        metrics::gauge!("raftsearch_disputed_replicas").set(disputed_groups.len() as f64);
        for (node, message) in messages {
            let payload = encode_control(member.catalog.get_cluster_version(), &message);
            // A later round repeats it.
            transport.send(node, Lane::Request, COMPARISON_SERVICE, &payload).ok();
        }
    }
}

async fn collect_checksums(member: &MemberContext) -> Vec<(Arc<ReplicaHandle>, Vec<ReplicaChecksum>)> {
    let replicas = member.catalog.list_local_replicas().into_iter();
    let intact_replicas = replicas.filter(|replica| !replica.handle.is_damaged() && !replica.handle.is_closed());
    let reports = intact_replicas.filter_map(|replica| {
        let checksums = replica.reader.list_checksums().inspect_err(|error| replica.report_error(error)).ok()?;
        Some((replica.handle, checksums))
    });
    member.runtime.run_blocking(Pool::Disk, move || reports.collect()).await
}

/// Returns the hash of the local metadata at its index. Equal states have equal futures, so no history is needed. `hashed`
/// has the last state and its checksums.
async fn collect_metadata_checksums(
    member: &MemberContext,
    hashed: &mut (Weak<ClusterState>, ReplicaChecksum),
) -> Option<(Arc<ReplicaHandle>, Vec<ReplicaChecksum>)> {
    let handle = member.multiraft.get_replica(GroupId::METADATA).filter(|it| !it.is_damaged() && !it.is_closed())?;
    let state = handle.get_reader()?.downcast_ref::<MetadataReader>()?.get_state();
    if hashed.0.as_ptr() != Arc::as_ptr(&state) {
        let hash_state = move || {
            (Arc::downgrade(&state), ReplicaChecksum { input_hash: state.index, output_hash: xxh3_64(&state.encode()) })
        };
        *hashed = member.runtime.run_blocking(Pool::Disk, hash_state).await;
    }
    Some((handle, vec![hashed.1]))
}

/// `votes` has the checksums of those of a group's `voter_count` voters that have sent any, the judged one included.
fn compare_checksums(checksums: &[ReplicaChecksum], votes: &[&Vec<ReplicaChecksum>], voter_count: usize) -> Verdict {
    if votes.iter().all(|vote| *vote == checksums) {
        return Verdict::Consistent;
    }
    let has_majority =
        |item: &ReplicaChecksum| 2 * votes.iter().filter(|vote| vote.contains(item)).count() > voter_count;
    let mut verdict = Verdict::Consistent;
    for own in checksums {
        let is_conflicting = |other: &&ReplicaChecksum| other.input_hash == own.input_hash && *other != own;
        for other in votes.iter().copied().flatten().filter(is_conflicting).filter(|_| !has_majority(own)) {
            verdict = verdict.max(if has_majority(other) { Verdict::Outvoted } else { Verdict::Disputed });
        }
    }
    verdict
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_that_agrees_outvotes_a_replica() {
        let [own, second, third, unrelated] = [(1, 1), (1, 2), (1, 3), (2, 2)]
            .map(|(input_hash, output_hash)| vec![ReplicaChecksum { input_hash, output_hash }]);
        let cases = [
            (vec![&own, &second, &second], 3, Verdict::Outvoted),
            (vec![&own, &second, &second], 5, Verdict::Disputed),
            (vec![&own, &second, &third], 3, Verdict::Disputed),
            (vec![&own, &second], 2, Verdict::Disputed),
            (vec![&own, &own, &second], 3, Verdict::Consistent),
            (vec![&own, &unrelated, &unrelated], 3, Verdict::Consistent),
        ];
        for (votes, voter_count, expected) in cases {
            assert_eq!(compare_checksums(&own, &votes, voter_count), expected, "{votes:?} of {voter_count}");
        }
    }
}
