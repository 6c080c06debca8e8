//! The sending side of snapshot transfers.

use std::io::ErrorKind;
use std::sync::Arc;

use raftsearch_runtime::Pool;
use raftsearch_transport::{Request, Transport};
use tokio::sync::oneshot;

use super::files::read_chunk;
use super::{Chunk, Operation, RateLimiter, SnapshotCall, decode_message, encode_lease_response, encode_message};
use crate::driver::Command;
use crate::shared::Shared;
use crate::wire::SNAPSHOT_SERVICE;
use crate::{GroupId, GroupMember, ReplicaHandle, ReplicaId};

struct Server {
    shared: Arc<Shared>,
    limiter: RateLimiter,
    sent_bytes: metrics::Counter,
}

pub(crate) fn register_snapshot_service(shared: Arc<Shared>, transport: &Transport) {
    let limiter = RateLimiter::new(shared.tuning.snapshot_bytes_per_second);
    let sent_bytes = metrics::counter!("raftsearch_raft_snapshot_sent_bytes_total");
    let server = Arc::new(Server { shared, limiter, sent_bytes });
    transport.register_service(SNAPSHOT_SERVICE, move |request| {
        server.shared.runtime.spawn(server.clone().serve(request));
    });
}

impl Server {
    async fn serve(self: Arc<Self>, request: Request) {
        let node = request.sender;
        let SnapshotCall { group, replica, operation } = match decode_message(&request.payload) {
            Ok(call) => call,
            Err(error) => return tracing::warn!(node, "a snapshot call is invalid: {error:#}"),
        };
        let response = match operation {
            Operation::Lease { disk, min_index } => {
                let (sender, receiver) = oneshot::channel();
                let recipient = GroupMember { replica, node, disk };
                self.shared.send(Command::LeaseSnapshot { group, recipient, min_index, sender });
                encode_lease_response(receiver.await.ok())
            }
            Operation::Read { file, offset } => encode_message(&self.read_file(group, replica, file, offset).await),
            Operation::Verify { file } => encode_message(&self.verify_file(group, replica, file).await),
        };
        request.responder.respond(&response);
    }

    /// Returns the local replica if `file` is leased to `replica`. No other file is ever read.
    async fn renew_lease(&self, group: GroupId, replica: ReplicaId, file: &str) -> Option<Arc<ReplicaHandle>> {
        let (sender, receiver) = oneshot::channel();
        self.shared.send(Command::RenewLease { group, replica, file: file.to_owned(), sender });
        receiver.await.ok()
    }

    async fn read_file(&self, group: GroupId, replica: ReplicaId, file: String, offset: u64) -> Option<Chunk> {
        self.renew_lease(group, replica, &file).await?;
        let (runtime, max_bytes) = (&self.shared.runtime, self.shared.tuning.snapshot_chunk_bytes);
        let (disk, path) = (runtime.disk.clone(), self.shared.get_group_directory(group).join(&file));
        match runtime.run_blocking(Pool::Disk, move || read_chunk(&*disk, &path, offset, max_bytes)).await {
            Ok(chunk) => {
                self.limiter.acquire(runtime, chunk.data.len()).await;
                self.sent_bytes.increment(chunk.data.len() as u64);
                Some(chunk)
            }
            Err(error) => {
                tracing::warn!(%group, file, "cannot read a file of a checkpoint: {error}");
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) {
                    self.verify_file(group, replica, file).await;
                }
                None
            }
        }
    }

    async fn verify_file(&self, group: GroupId, replica: ReplicaId, file: String) -> Option<()> {
        let handle = self.renew_lease(group, replica, &file).await?;
        let (factory, path) = (self.shared.factory.clone(), self.shared.get_group_directory(group).join(&file));
        let reader = handle.get_reader()?.clone();
        let verify = move || {
            // Only an open file has a second copy of its directory.
            factory.verify_file(group, &path).or_else(|_| {
                factory.repair_open_files(&reader);
                factory.verify_file(group, &path)
            })
        };
        if let Err(error) = self.shared.runtime.run_blocking(Pool::Disk, verify).await {
            tracing::warn!(%group, file, "a file of a checkpoint is damaged: {error:#}");
            self.report_corruption_if_leased(&handle, replica, &file).await;
        }
        Some(())
    }

    /// A purge can end the lease during a read, and then the file is rightly gone.
    async fn report_corruption_if_leased(&self, handle: &ReplicaHandle, replica: ReplicaId, file: &str) {
        if self.renew_lease(handle.get_group(), replica, file).await.is_some() && !handle.is_closed() {
            handle.report_corruption();
        }
    }
}
