//! Exchanges the packet loss of the links with the peers, and passes the verdict on to replication.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_protocol::services::LOSS_SERVICE;
use raftsearch_protocol::{decode_control, encode_control};
use raftsearch_transport::Lane;

use super::packet_loss::LossDetector;
use crate::member::Member;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn monitor_links(member: &Member) -> Infallible {
    let (transport, detector) = (member.multiraft.get_transport(), Arc::new(Mutex::new(LossDetector::default())));
    let service_detector = detector.clone();
    transport.register_service(LOSS_SERVICE, move |request| {
        if let Some((_, notice)) = decode_control(&request.payload) {
            service_detector.lock().record_notice(request.sender, notice);
        }
    });
    let mut had_loss = false;
    loop {
        member.runtime.sleep(ROUND_INTERVAL).await;
        let (statistics, version) = (transport.take_link_statistics(), member.catalog.get_cluster_version());
        let (packet_loss, notices) = detector.lock().finish_round(&statistics);
        let has_loss = packet_loss.is_local;
        for (peer, notice) in notices {
            transport.send(peer, Lane::Control, LOSS_SERVICE, &encode_control(version, &notice)).ok();
        }
        match (std::mem::replace(&mut had_loss, has_loss), has_loss) {
            (false, true) => tracing::warn!("the links of this node lose packets, so it hands over its leaderships"),
            (true, false) => tracing::info!("the links of this node no longer lose packets"),
            _ => {}
        }
        member.multiraft.set_packet_loss(packet_loss);
    }
}
