//! The features that a run combines.

use raftsearch_model::{Routing, VectorType};
use raftsearch_simulation::Generator;
use rand::{Rng, SeedableRng};

use crate::scenario::choose;

/// The features of a run. The caller chooses them, or lets the seed do so with [`RunOptions::sample`].
#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    /// See [`crate::run_upgrade_seed`].
    pub has_upgrade: bool,
    /// See [`crate::run_reindex_seed`].
    pub has_reindexes: bool,
    /// Whether shards are split during the faults; with `has_reindexes`, one before each reindex.
    pub has_splits: bool,
    /// Under tenant routing, reindexes convert between both routings, and a run with an upgrade begins with hash routing.
    pub routing: Routing,
    /// Whether documents have chunks, which patches add and remove, also during deletions by text.
    pub has_chunks: bool,
    /// The collection's first vector type. Without reindexes, the nodes must round the components of `f16`.
    pub vector_type: VectorType,
    /// Whether the segments count as larger than the memory, and the vectors are so long that searches then use their codes.
    pub has_small_memory: bool,
    /// Whether the nodes' cores count as busy, so that they defer merges.
    pub has_busy_nodes: bool,
    /// Whether other collections are demoted, followed and promoted during the faults.
    pub has_standbys: bool,
}

impl RunOptions {
    /// Returns the combination of `seed`, in which each feature is chosen independently.
    pub fn sample(seed: u64) -> Self {
        // The simulation's own generator begins with `seed`.
        let generator = &mut Generator::seed_from_u64(!seed);
        Self {
            has_upgrade: generator.random_bool(0.25),
            has_reindexes: generator.random_bool(0.35),
            has_splits: generator.random_bool(0.7),
            routing: choose(generator, &[Routing::Hash, Routing::Tenant]),
            has_chunks: generator.random_bool(0.6),
            vector_type: choose(generator, &VectorType::ALL),
            has_small_memory: generator.random_bool(0.3),
            has_busy_nodes: generator.random_bool(0.4),
            has_standbys: generator.random_bool(0.3),
        }
    }
}
