//! Name lookups that outlive the connection attempt which started them.
//!
//! A dead name server makes a lookup take longer than an attempt may. An attempt therefore uses the result of the last
//! lookup, and starts the next one in the background.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::net::TcpStream;

use super::tasks::try_start_thread;
use crate::BoxFuture;

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

static RESOLVER: Resolver = Resolver::new(|address| address.to_socket_addrs().map(Vec::from_iter));

/// Connects to `address`, which has the form `host:port`.
pub(super) async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    match address.parse::<SocketAddr>() {
        Ok(address) => TcpStream::connect(address).await,
        Err(_) => TcpStream::connect(RESOLVER.resolve_name(address).await.map_err(io::Error::other)?.as_slice()).await,
    }
}

#[derive(Default)]
struct CacheEntry {
    /// The result of the last successful lookup, which outlasts an outage of the name server.
    addresses: Option<Vec<SocketAddr>>,
    running_lookup: Option<Shared<BoxFuture<'static, LookupResult>>>,
}

struct Resolver {
    look_up_name: fn(&str) -> io::Result<Vec<SocketAddr>>,
    cache: Mutex<BTreeMap<String, CacheEntry>>,
}

impl Resolver {
    const fn new(look_up_name: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { look_up_name, cache: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve_name(&'static self, name: &str) -> LookupResult {
        let lookup = {
            let mut cache = self.cache.lock();
            let entry = cache.entry(name.to_owned()).or_default();
            let lookup = entry.running_lookup.clone().map_or_else(|| self.start_lookup(name.to_owned()), Ok);
            entry.running_lookup = lookup.as_ref().ok().cloned();
            match &entry.addresses {
                Some(addresses) => return Ok(addresses.clone()),
                None => lookup?,
            }
        };
        lookup.await
    }

    fn start_lookup(&'static self, name: String) -> io::Result<Shared<BoxFuture<'static, LookupResult>>> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        try_start_thread("resolver", move || {
            let result = (self.look_up_name)(&name).map_err(Arc::new);
            let mut cache = self.cache.lock();
            let entry = cache.entry(name).or_default();
            *entry = CacheEntry { addresses: result.clone().ok().or(entry.addresses.take()), running_lookup: None };
            drop(cache);
            sender.send(result).ok();
        })?;
        Ok(async { receiver.await.map_err(io::Error::other)? }.boxed().shared())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;

    #[test]
    fn failed_lookup_keeps_the_last_addresses() {
        static FAILING_RESOLVER: Resolver = Resolver::new(|_| Err(io::ErrorKind::TimedOut.into()));
        let addresses = vec![SocketAddr::from(([127, 0, 0, 1], 1))];
        FAILING_RESOLVER.cache.lock().entry("peer:1".to_owned()).or_default().addresses = Some(addresses.clone());
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            FAILING_RESOLVER.start_lookup("peer:1".to_owned()).unwrap().await.unwrap_err();
            assert_eq!(FAILING_RESOLVER.resolve_name("peer:1").await.unwrap(), addresses);
        });
    }

    #[test]
    fn slow_lookup_serves_later_attempts_and_is_refreshed() {
        /// Each lookup blocks until it receives a port.
        static PORTS: LazyLock<(flume::Sender<u16>, flume::Receiver<u16>)> = LazyLock::new(|| flume::bounded(0));
        static SLOW_RESOLVER: Resolver =
            Resolver::new(|_| Ok(vec![SocketAddr::from(([127, 0, 0, 1], PORTS.1.recv().unwrap()))]));
        let executor = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let guard = executor.enter();
        // An attempt that would have to wait is dropped, as after a dial timeout.
        let try_resolve =
            || SLOW_RESOLVER.resolve_name("peer:1").now_or_never().map(|result| result.unwrap()[0].port());
        assert_eq!([try_resolve(), try_resolve()], [None, None]);
        for port in [1, 2] {
            PORTS.0.send(port).unwrap();
            let is_resolved = (0..10_000).any(|_| {
                std::thread::sleep(std::time::Duration::from_millis(1));
                try_resolve() == Some(port)
            });
            assert!(is_resolved && try_resolve() == Some(port));
        }
        drop(guard);
        executor.shutdown_background();
    }
}
