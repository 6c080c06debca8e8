//! Refuses a request that has a parameter which its operation in the OpenAPI document does not take.
//!
//! No option is then accepted and ignored. It also stops most requests that reach the wrong route because a client or
//! a proxy has resolved a `..` in an id: they still carry the parameters of the route that they were meant for.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::Method;
use axum::http::request::Parts;
use raftsearch_model::{Error, Result};
use utoipa::openapi::path::{Operation, ParameterIn};

use super::{describe_routes, list_operations, resource_header};
use crate::authorization::Caller;
use crate::response::ApiError;
use crate::state::ServerState;

struct Contract {
    method: Method,
    query_names: Vec<String>,
}

/// By path template. Probes and scrapers add parameters of their own, so the paths outside `/v1` are absent.
static CONTRACTS: LazyLock<HashMap<String, Vec<Contract>>> = LazyLock::new(|| {
    let paths = describe_routes().paths.paths.into_iter().filter(|(template, _)| template.starts_with("/v1/"));
    paths.map(|(template, mut item)| (template, list_operations(&mut item).map(Contract::new).collect())).collect()
});

pub(super) async fn check_request(
    State(state): State<Arc<ServerState>>,
    request: Request,
) -> Result<Request, ApiError> {
    let (mut parts, body) = request.into_parts();
    let template = parts.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
    if let Some(contract) = CONTRACTS.get(template).into_iter().flatten().find(|found| found.method == parts.method)
        && let Err(error) = contract.check_query(&parts).and_then(|()| resource_header::check_header(template, &parts))
    {
        Caller::from_request_parts(&mut parts, &state).await?;
        return Err(error.into());
    }
    Ok(Request::from_parts(parts, body))
}

impl Contract {
    fn new((method, operation): (Method, &mut Operation)) -> Self {
        let parameters = operation.parameters.iter().flatten();
        let query_parameters = parameters.filter(|parameter| parameter.parameter_in == ParameterIn::Query);
        let query_names = query_parameters.map(|parameter| parameter.name.clone()).collect();
        Self { method, query_names }
    }

    fn check_query(&self, parts: &Parts) -> Result<()> {
        let mut pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        let Some((name, _)) = pairs.find(|(name, _)| self.query_names.iter().all(|known| known != name)) else {
            return Ok(());
        };
        let expected = match &self.query_names[..] {
            [] => "none".to_owned(),
            names => format!("only `{}`", names.join("`, `")),
        };
        Err(Error::invalid_request(format!(
            "the query string has the parameter `{name:.64}`, but {} {:.200} takes {expected}",
            parts.method,
            parts.uri.path()
        )))
    }
}
