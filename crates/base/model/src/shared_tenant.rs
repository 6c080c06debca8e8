//! A search of two tenants, which may use the same ids.
//!
//! Inside such a search, a *qualified id* stands for a document: its id after one digit that names its tenant. So every
//! step that compares or hashes ids tells the tenants apart, and ties go to the search's own tenant.

/// The prefixes of the qualified ids of `tenant` and of `shared_tenant`.
pub const ID_PREFIXES: [&str; 2] = ["0", "1"];

/// Returns the tenant and the id that `hit_id` stands for. It is a qualified id exactly if there is a `shared_tenant`.
#[inline]
pub fn resolve_hit_id<'a>(tenant: &'a str, shared_tenant: Option<&'a str>, hit_id: &'a str) -> (&'a str, &'a str) {
    let Some(shared_tenant) = shared_tenant else { return (tenant, hit_id) };
    match hit_id.strip_prefix(ID_PREFIXES[1]) {
        Some(id) => (shared_tenant, id),
        None => (tenant, hit_id.get(ID_PREFIXES[0].len()..).unwrap_or_default()),
    }
}
