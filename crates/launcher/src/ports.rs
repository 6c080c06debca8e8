//! Chooses free loopback ports.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

/// Below the ephemeral range, so that no outgoing connection takes a port while its node is down.
const CANDIDATE_PORTS: Range<u16> = 10_000..32_000;
const MAX_ATTEMPTS: usize = 1000;

/// Returns an address that nothing listens on and that is not in `reserved`.
pub(crate) fn find_free_address(reserved: &[SocketAddr]) -> Result<SocketAddr> {
    let hasher = RandomState::new();
    (0..MAX_ATTEMPTS)
        .map(|attempt| CANDIDATE_PORTS.start + (hasher.hash_one(attempt) % CANDIDATE_PORTS.len() as u64) as u16)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .find(|address| !reserved.contains(address) && TcpListener::bind(address).is_ok())
        .with_context(|| format!("found no free loopback port in {CANDIDATE_PORTS:?}"))
}
