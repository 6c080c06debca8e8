//! Checks that the cause which an error names is true of its own node. The history's checker knows only the
//! periods in which it is true of some node.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_metadata::Collection;
use raftsearch_model::{Error, ErrorCode, NodeId};
use raftsearch_multiraft::GroupId;

use crate::Cluster;

const NO_METADATA_CAUSE: &str = "cannot reach a majority of the metadata group";
/// A node ends a request at most this long before its timeout, and at most a tenth of that timeout.
const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(20);
const REQUEST_LIMIT_CAUSE: &str = "too many requests in progress";
/// No node lowers its limit of requests below this.
const MIN_REQUEST_LIMIT: usize = 2;

/// What is known of a request that has failed.
pub(crate) struct FailedRequest<'a> {
    pub node: NodeId,
    pub error: &'a Error,
    pub is_write: bool,
    /// The other requests that the client had in progress at the start.
    pub concurrent_count: usize,
    pub latency: Duration,
    pub timeout: Duration,
    /// [`Cluster::find_healthy_metadata_term`] at the start of the request.
    pub metadata_term: Option<u64>,
    /// [`Cluster::find_own_collection`] at the start of the request.
    pub known_collection: Option<Arc<Collection>>,
}

impl Cluster {
    /// Returns the term of the metadata group's leader, if that commits, and `node` follows it and hears every member.
    pub(crate) fn find_healthy_metadata_term(&self, node: NodeId) -> Option<u64> {
        let (multiraft, replica) = (self.get_multiraft(node)?, self.find_replica(node, GroupId::METADATA)?);
        let leader = self.find_replica(replica.get_leader()?, GroupId::METADATA)?;
        let is_live = |node| multiraft.is_node_alive(node) && !multiraft.has_hung_disk(node);
        let configuration = leader.get_configuration();
        let is_healthy = configuration.iter_members().all(|member| is_live(member.node))
            && leader.is_leader()
            && !leader.lacks_majority()
            && replica.is_ready();
        is_healthy.then(|| leader.get_durable_vote().0)
    }

    /// Reports an error that blames a healthy metadata group or a shard that its node knew to be split, and a read that is
    /// refused as an overload before its deadline, unless other requests fill the node's limit.
    pub(crate) fn check_error_cause(&self, request: &FailedRequest) {
        let FailedRequest { node, error, is_write, concurrent_count, latency, timeout, metadata_term, .. } = *request;
        let names_parent = request.known_collection.as_ref().is_some_and(|known| {
            // A node that shuts down still applies the metadata, but no longer updates its routes.
            self.get_member(node).is_ready()
                && self.find_own_collection(node).is_some_and(|current| current.id == known.id)
                && error.unreachable_shards.iter().any(|&shard| known.shard_map.find_children(shard).is_some())
        });
        let is_false = match error.code {
            ErrorCode::NoQuorum if error.message.contains(NO_METADATA_CAUSE) => {
                metadata_term.is_some() && metadata_term == self.find_healthy_metadata_term(node)
            }
            ErrorCode::Overloaded if error.message.contains(REQUEST_LIMIT_CAUSE) => {
                concurrent_count < MIN_REQUEST_LIMIT
            }
            ErrorCode::Overloaded => !is_write && latency + MAX_RESPONSE_MARGIN.min(timeout / 10) < timeout,
            _ => false,
        };
        if is_false || names_parent {
            self.report_violation("cause", format!("node {node} answered after {latency:?} of {timeout:?}: {error}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::CollectionRequest;
    use raftsearch_node::Tuning;
    use raftsearch_simulation::Simulation;

    use super::*;
    use crate::Client;

    #[test]
    fn a_parent_is_named_only_by_a_node_that_missed_its_split() {
        let cluster = Cluster::new(Simulation::new(0), 1, 0, Tuning::create_for_simulation());
        cluster.run(async {
            let request = CollectionRequest { shards: Some(1), ..CollectionRequest::new(1) };
            let client = Client::create_collection(&cluster, &request).await.unwrap();
            let unsplit_collection = cluster.find_own_collection(1);
            client.split_shard(0, Duration::from_secs(10)).await.unwrap();
            client.wait_until_converged().await.unwrap();
            let error = &Error { unreachable_shards: vec![0], ..Error::new(ErrorCode::ShardsUnreachable, "") };
            for (violation_count, known_collection) in [(0, unsplit_collection), (1, cluster.find_own_collection(1))] {
                cluster.check_error_cause(&FailedRequest {
                    node: 1,
                    error,
                    is_write: false,
                    concurrent_count: 0,
                    latency: Duration::ZERO,
                    timeout: Duration::ZERO,
                    metadata_term: None,
                    known_collection,
                });
                assert_eq!(cluster.list_violations().len(), violation_count);
            }
        });
    }

    #[test]
    fn only_false_causes_are_violations() {
        let cluster = Cluster::new(Simulation::new(0), 3, 0, Tuning::create_for_simulation());
        let is_violation = |code, latency_ms| {
            let (error, metadata_term) = (&Error::new(code, NO_METADATA_CAUSE), cluster.find_healthy_metadata_term(1));
            let (latency, timeout) = (Duration::from_millis(latency_ms), Duration::from_millis(100));
            let violation_count = cluster.list_violations().len();
            cluster.check_error_cause(&FailedRequest {
                node: 1,
                error,
                is_write: false,
                concurrent_count: 0,
                latency,
                timeout,
                metadata_term,
                known_collection: None,
            });
            cluster.list_violations().len() > violation_count
        };
        cluster.run(async {
            cluster.wait_until_healthy().await.unwrap();
            assert!(is_violation(ErrorCode::NoQuorum, 90));
            assert!(is_violation(ErrorCode::Overloaded, 10) && !is_violation(ErrorCode::Overloaded, 90));
            cluster.isolate_member(&cluster.get_member(1));
            cluster.simulation.sleep(Duration::from_secs(2)).await;
            assert!(!is_violation(ErrorCode::NoQuorum, 90));
        });
    }
}
