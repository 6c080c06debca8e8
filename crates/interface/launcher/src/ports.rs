//! Chooses free loopback ports.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};

/// Below the ephemeral range, which starts at 16,384 on some systems, so that no outgoing connection takes a port while its
/// node is down.
const CANDIDATE_PORTS: Range<u16> = 10_000..16_384;
const MAX_ATTEMPTS: usize = 1000;

/// Ports that no other launcher on this machine chooses while this exists, even if nothing listens on them yet.
#[derive(Default)]
pub(crate) struct PortReservations {
    /// One locked, empty file for each port.
    locks: Vec<(PathBuf, File)>,
}

impl PortReservations {
    /// Reserves an address that nothing listens on.
    pub(crate) fn reserve_address(&mut self) -> Result<SocketAddr> {
        let hasher = RandomState::new();
        (0..MAX_ATTEMPTS)
            .map(|attempt| CANDIDATE_PORTS.start + (hasher.hash_one(attempt) % CANDIDATE_PORTS.len() as u64) as u16)
            .find_map(|port| self.try_reserve(port))
            .with_context(|| format!("found no free loopback port in {CANDIDATE_PORTS:?}"))
    }

    fn try_reserve(&mut self, port: u16) -> Option<SocketAddr> {
        let path = std::env::temp_dir().join(format!("raftsearch-port-{port}.lock"));
        let lock = File::create_new(&path).or_else(|_| File::open(&path)).ok()?;
        lock.try_lock().ok()?;
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?.local_addr().ok()?;
        self.locks.push((path, lock));
        Some(address)
    }
}

impl Drop for PortReservations {
    fn drop(&mut self) {
        for (path, _) in &self.locks {
            // A file that stays behind is unlocked, so it reserves nothing.
            let _ = std::fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_port_is_not_given_to_another_launcher() {
        let mut reservations = PortReservations::default();
        let port = reservations.reserve_address().unwrap().port();
        assert_eq!(PortReservations::default().try_reserve(port), None);
    }
}
