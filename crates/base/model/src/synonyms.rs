//! The synonyms of a tenant.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_SYNONYM_BYTES, MAX_SYNONYM_SET_BYTES, check_limit};
use crate::{Error, Result};

/// What an entry counts toward [`MAX_SYNONYM_SET_BYTES`] beside its text.
const ENTRY_OVERHEAD_BYTES: usize = 24;

/// The synonyms of a collection, by tenant.
pub type TenantSynonyms = BTreeMap<String, Arc<SynonymSet>>;

/// Words and phrases that find each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SynonymRule {
    /// A search for one of these words or phrases finds all of them.
    pub terms: Vec<String>,
    /// It also finds these, but a search for one of these does not find `terms`; by default none.
    #[serde(default)]
    pub also_finds: Vec<String>,
}

/// All synonyms of one tenant. Its JSON form has the same fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SynonymSet {
    /// The rules. An empty list removes the tenant's synonyms.
    pub rules: Vec<SynonymRule>,
}

/// The synonyms of some tenants. Its JSON form has the same fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SynonymPage {
    /// The synonyms by tenant, which is empty unless the collection is multi-tenant.
    pub tenants: BTreeMap<String, SynonymSet>,
    /// The `after` of the next page, or null after the last one.
    pub next: Option<String>,
}

impl SynonymRule {
    /// Returns the words and phrases that the rule finds.
    pub fn iterate_entries(&self) -> impl Iterator<Item = &String> {
        self.terms.iter().chain(&self.also_finds)
    }
}

impl SynonymSet {
    /// Returns the size that the limits apply to.
    pub fn get_byte_count(&self) -> usize {
        self.rules.iter().flat_map(SynonymRule::iterate_entries).map(|entry| entry.len() + ENTRY_OVERHEAD_BYTES).sum()
    }

    /// Checks the limits, and that each rule has an effect.
    pub fn check(&self) -> Result<()> {
        check_limit("the byte size of `rules`", self.get_byte_count(), MAX_SYNONYM_SET_BYTES)?;
        for (index, rule) in self.rules.iter().enumerate() {
            if rule.terms.is_empty() || rule.iterate_entries().count() < 2 {
                let message = format!("`rules[{index}]` needs two `terms`, or one and an entry of `also_finds`");
                return Err(Error::invalid_request(message));
            }
            let length = rule.iterate_entries().map(String::len).max().unwrap_or(0);
            check_limit(format_args!("the byte length of an entry of `rules[{index}]`"), length, MAX_SYNONYM_BYTES)?;
        }
        Ok(())
    }
}
