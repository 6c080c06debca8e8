//! What a node finds out about its surroundings before it takes part in any handshake.

use futures::future::join_all;

use crate::IdentityError;
use crate::boot::Boot;
use crate::bootstrap::FOUNDING_DELAY;
use crate::handshake_message::{ClusterStatus, HandshakeMessage};

impl Boot {
    /// Fails if the directory knows none of the configured addresses, and only members of other clusters answer there.
    pub async fn check_configured_cluster(&self) -> Result<(), IdentityError> {
        let (message, has_member) = {
            let state = self.state.lock();
            (state.create_message(None, false), state.identity.has_configured_member(&self.config))
        };
        let (&ClusterStatus::Member(stored), false) = (&message.status, has_member) else { return Ok(()) };
        let (request, deadline) = (&message.encode(), self.runtime.now() + FOUNDING_DELAY);
        let calls = Vec::from_iter(self.config.list_peer_addresses().map(|address| async move {
            let response = self.transport.call_address(address, request.clone(), deadline).await.ok()?;
            let ClusterStatus::Member(cluster_id) = HandshakeMessage::decode(&response)?.status else { return None };
            Some((address.clone(), cluster_id))
        }));
        let mut answers = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        let has_own_cluster = answers.iter().any(|&(_, cluster_id)| cluster_id == stored);
        match answers.pop().filter(|_| !has_own_cluster) {
            Some((address, configured)) => Err(IdentityError::WrongCluster { stored, configured, address }),
            None => Ok(()),
        }
    }
}
