//! Keeps a second process with a node's id, such as a clone in a restore drill, from harming the running one.

use crate::handshake_message::HandshakeMessage;
use crate::history::Watermark;
use crate::state::State;

impl State {
    /// Fails if another process with the sender's id is connected, as `is_connected` says. Only the process that
    /// answers at that one's address replaces it. `dialed_address` is where `greeting` answered, if it is a response.
    pub fn check_sender_is_unique(
        &mut self,
        message: &HandshakeMessage,
        is_connected: bool,
        dialed_address: Option<&str>,
    ) -> Result<(), String> {
        let (boot_id, address) = (message.history.current.boot_id, self.get_dial_address(message.sender).cloned());
        let is_foreign = self.is_foreign(message);
        let (Some(peer), Some(address)) = (self.peers.get_mut(&message.sender), address) else { return Ok(()) };
        let is_taken = is_connected && peer.verified.is_some_and(|(_, verified_id)| verified_id != boot_id);
        // A process of another cluster, or one that was replaced, is never verified and must learn why.
        if !is_taken || is_foreign || peer.replaced_boot == Some(boot_id) || dialed_address == Some(&address) {
            return Ok(());
        }
        // After a power loss the connections outlast the process, so the address is greeted at once.
        peer.verified_by = None;
        peer.wake.notify_one();
        Err(format!("the id {} is in use by the node at {address}", message.sender))
    }

    /// Rejects the disk, whose history `evidence` in `greeting` contradicts, unless a clone may have caused that.
    ///
    /// A peer that has already checked this boot can only have met a copy that started later. A running process has then
    /// lost nothing, and yields only if most peers have chosen the copy.
    pub fn receive_evidence(&mut self, message: &HandshakeMessage, evidence: &Watermark) -> Result<(), String> {
        if let Some(peer) = self.peers.get_mut(&message.sender)
            && self.is_running
            && peer.checking_disk == Some(message.history.current.disk_id)
        {
            peer.has_chosen_copy = true;
            if self.peers.values().filter(|peer| peer.has_chosen_copy).count() * 2 <= self.peers.len() {
                return Err("it has accepted another process on a copy of this data directory".to_owned());
            }
        }
        tracing::error!(peer = message.sender, ?evidence, "a peer has seen later state of this disk than it holds");
        self.identity.is_rejected = true;
        self.revision += 1;
        Ok(())
    }
}
