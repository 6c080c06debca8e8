//! The files of the web console. They hold no data, so they need no API key.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

const PAGE: &str = include_str!("../../console/index.html");
const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// The path, content type and content of each file.
const FILES: [(&str, &str, &str); 9] = [
    ("/console", HTML, PAGE),
    ("/console/", HTML, PAGE),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../../console/style.css")),
    ("/console/main.js", SCRIPT, include_str!("../../console/main.js")),
    ("/console/common.js", SCRIPT, include_str!("../../console/common.js")),
    ("/console/poller.js", SCRIPT, include_str!("../../console/poller.js")),
    ("/console/charts.js", SCRIPT, include_str!("../../console/charts.js")),
    ("/console/cluster.js", SCRIPT, include_str!("../../console/cluster.js")),
    ("/console/search.js", SCRIPT, include_str!("../../console/search.js")),
];

pub(super) fn create_console_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
