//! Chooses the searches that ask for their profile, and reads it from their responses.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use raftsearch_model::{FormatVersion, SearchProfile};
use serde::Deserialize;

/// It selects no search until [`ProfileSampler::start_sampling`].
#[derive(Default)]
pub(crate) struct ProfileSampler {
    interval: AtomicU64,
    search_count: AtomicU64,
}

impl ProfileSampler {
    /// Selects one of `interval` searches from now on, unless a node at `cluster_version` may refuse `profile`.
    pub fn start_sampling(&self, interval: u64, cluster_version: FormatVersion) {
        self.interval.store(if cluster_version >= FormatVersion::V6 { interval } else { 0 }, Relaxed);
    }

    /// Counts a search, and returns whether it is selected.
    pub fn select_search(&self) -> bool {
        self.search_count.fetch_add(1, Relaxed).checked_rem(self.interval.load(Relaxed)) == Some(0)
    }
}

/// Returns the profile in the `body` of a search's response.
pub(crate) fn parse_profile(body: &[u8]) -> serde_json::Result<SearchProfile> {
    #[derive(Deserialize)]
    struct Response {
        profile: SearchProfile,
    }
    serde_json::from_slice(body).map(|Response { profile }| profile)
}
