//! The value of the header `Raftsearch-Resource`.

/// Returns the kind of resource that a `DELETE` of `target` removes, such as `tenant` for `…/tenants/acme?timeout_ms=1`.
pub fn get_resource_kind(target: &str) -> &str {
    match target.split_once('?').map_or(target, |(path, _)| path).rsplit('/').nth(1).unwrap_or_default() {
        "aliases" => "alias",
        plural => plural.trim_end_matches('s'),
    }
}
