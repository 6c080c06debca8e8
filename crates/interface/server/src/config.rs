//! The server's settings.

use std::sync::Arc;
use std::time::Duration;

use crate::AdminKeys;
use crate::connection::MIN_CONNECTION_COUNT;

/// How the server protects and reports its requests.
pub struct ServerConfig {
    /// Who may send requests.
    pub security: Security,
    /// The client connections that are served at once.
    pub max_connections: usize,
    /// The connections past the limit that are answered with `overloaded` at once. Further ones are just closed.
    pub max_excess_connections: usize,
    /// How long a client may take to finish a TLS handshake, to send a request's headers, to send its body, and to read
    /// a response. A body gets one more second for each 64 KiB.
    pub client_timeout: Duration,
    /// A search that takes at least this long is logged.
    pub slow_search_threshold: Duration,
}

/// Who may send requests.
pub enum Security {
    /// Any program on this machine, but no web page of another origin.
    Loopback,
    /// Any program that reaches the listener, but no web page of another origin.
    Open,
    /// The holders of API keys.
    Credentials {
        /// The server's certificate.
        tls: Arc<rustls::ServerConfig>,
        /// The secrets that may do everything.
        admin_keys: AdminKeys,
        /// Whether keys are also accepted without TLS, from a proxy that has terminated it.
        allows_plain_http: bool,
    },
}

impl ServerConfig {
    /// Lowers the limits of connections, so that clients leave nearly half of `file_limit` descriptors to files and peers,
    /// and take no more than the `spare_count` that the node's segments leave.
    pub fn fit_file_limit(&mut self, file_limit: usize, spare_count: usize) {
        let max_count = (file_limit / 2).min(spare_count).max(MIN_CONNECTION_COUNT);
        if self.max_connections > max_count {
            self.max_connections = max_count;
            tracing::warn!("the limit of {file_limit} open files lowers --max-connections to {}", self.max_connections);
        }
        self.max_excess_connections = self.max_excess_connections.min(file_limit / 16).min(max_count);
    }
}
