//! The counts and violations of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

/// The violations that are printed. The JSON file has all of them.
const MAX_PRINTED_VIOLATIONS: usize = 10;

#[derive(Debug, Default, Serialize)]
pub struct Findings {
    /// By section, such as `faults`, and by name.
    counts: BTreeMap<&'static str, BTreeMap<String, u64>>,
    pub violations: Vec<String>,
}

impl Findings {
    pub fn add_count(&mut self, section: &'static str, name: impl Into<String>, count: u64) {
        *self.counts.entry(section).or_default().entry(name.into()).or_default() += count;
    }

    pub fn merge(&mut self, other: Self) {
        for (section, counts) in other.counts {
            counts.into_iter().for_each(|(name, count)| self.add_count(section, name, count));
        }
        self.violations.extend(other.violations);
    }

    pub fn write_json(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (section, counts) in &self.counts {
            writeln!(formatter, "{section}")?;
            counts.iter().try_for_each(|(name, count)| writeln!(formatter, "{count:>12}  {name}"))?;
        }
        for violation in self.violations.iter().take(MAX_PRINTED_VIOLATIONS) {
            writeln!(formatter, "violation: {violation:.3000}")?;
        }
        write!(formatter, "{} violations", self.violations.len())
    }
}
