//! The routing table and the OpenAPI document.

mod access;
mod aliases;
mod changes;
mod cluster;
mod collections;
mod console;
mod contract;
mod data;
mod deleted_versions;
mod documents;
mod export;
mod idempotency;
mod keys;
mod pin_header;
mod reindex;
mod resource_header;
mod restores;
mod roles;
mod search;
mod splits;
mod synonyms;
mod system;
mod upgrade;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{from_fn_with_state, map_request_with_state};
use raftsearch_model::json::ErrorResponseJson;
use raftsearch_model::{Error, ErrorCode};
use utoipa::OpenApi;
use utoipa::openapi::path::{Operation, ParameterIn, PathItem};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{ContentBuilder, Ref, Required, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::documents::PlainWrite;
pub(crate) use self::search::{match_plain_search, serve_plain_search};
use crate::response::ApiError;
use crate::state::ServerState;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "raftsearch",
        description = "A sharded, replicated document store for hybrid keyword and vector search. Any node accepts \
                       any request."
    ),
    components(schemas(ErrorResponseJson))
)]
struct BaseDocument;

fn declare_routes() -> OpenApiRouter<Arc<ServerState>> {
    OpenApiRouter::with_openapi(BaseDocument::openapi())
        .routes(routes!(system::get_health))
        .routes(routes!(system::get_readiness))
        .routes(routes!(system::get_metrics))
        .routes(routes!(system::get_openapi))
        .routes(routes!(cluster::get_cluster))
        .routes(routes!(cluster::get_cluster_health))
        .routes(routes!(cluster::get_stop_safety))
        .routes(routes!(cluster::drain_node))
        .routes(routes!(upgrade::get_upgrade_status, upgrade::finish_upgrade))
        .routes(routes!(keys::create_key, keys::list_keys))
        .routes(routes!(keys::revoke_key))
        .routes(routes!(keys::confirm_key))
        .routes(routes!(keys::export_keys))
        .routes(routes!(keys::import_keys))
        .routes(routes!(cluster::force_recovery))
        .routes(routes!(collections::list_collections))
        .routes(routes!(collections::create_collection, collections::get_collection, collections::drop_collection))
        .routes(routes!(reindex::update_settings))
        .routes(routes!(reindex::begin_reindex))
        .routes(routes!(reindex::cancel_reindex))
        .routes(routes!(collections::finish_restore))
        .routes(routes!(restores::list_restores))
        .routes(routes!(restores::begin_restore))
        .routes(routes!(restores::publish_restore))
        .routes(routes!(restores::cancel_restore))
        .routes(routes!(roles::get_role, roles::set_role))
        .routes(routes!(roles::report_progress))
        .routes(routes!(reindex::resolve_tokens))
        .routes(routes!(collections::get_shards))
        .routes(routes!(export::export_shard))
        .routes(routes!(splits::split_shard))
        .routes(routes!(export::export_synonyms))
        .routes(routes!(deleted_versions::export_deleted_versions))
        .routes(routes!(deleted_versions::import_deleted_versions))
        .routes(routes!(deleted_versions::begin_copy))
        .routes(routes!(documents::put_document, documents::patch_document))
        .routes(routes!(documents::delete_document, documents::get_document))
        .routes(routes!(documents::write_bulk))
        .routes(routes!(search::search_documents))
        .routes(routes!(changes::get_changes, changes::post_changes))
        .routes(routes!(changes::post_shard_changes))
        .routes(routes!(synonyms::get_synonyms, synonyms::set_synonyms))
        .routes(routes!(data::get_documents))
        .routes(routes!(data::count_documents))
        .routes(routes!(data::scroll_documents))
        .routes(routes!(data::delete_by_query))
        .routes(routes!(data::purge_collection))
        .routes(routes!(data::list_tenants))
        .routes(routes!(data::delete_tenant))
        .routes(routes!(data::post_tenant_deletion))
        .routes(routes!(aliases::list_aliases))
        .routes(routes!(aliases::set_alias, aliases::remove_alias))
}

pub(crate) fn create_router(state: Arc<ServerState>) -> Router {
    Router::from(declare_routes())
        .route_layer(from_fn_with_state(state.clone(), idempotency::mark_recorded_response))
        .route_layer(from_fn_with_state(state.clone(), access::confirm_reader))
        .route_layer(map_request_with_state(state.clone(), contract::check_request))
        .merge(console::create_console_router())
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .with_state(state)
}

/// Returns the OpenAPI document of all routes.
pub fn generate_openapi() -> serde_json::Value {
    let mut document = serde_json::to_value(describe_routes()).expect("the document has only string keys");
    adapt_to_code_generators(&mut document["components"]["schemas"]);
    document
}

/// Generators of TypeScript take a property with a `default` as required, and an object without properties as empty.
fn adapt_to_code_generators(value: &mut serde_json::Value) {
    use serde_json::Value;
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(adapt_to_code_generators),
        Value::Object(schema) => {
            let properties = schema.get_mut("properties").and_then(Value::as_object_mut).into_iter().flatten();
            for property in properties.filter_map(|(_, property)| property.as_object_mut()) {
                property.remove("default");
            }
            let is_object = schema.get("type").is_some_and(|types| {
                types == "object" || types.as_array().into_iter().flatten().any(|name| name == "object")
            });
            if is_object && !schema.contains_key("properties") {
                schema.entry("additionalProperties").or_insert(true.into());
            }
            schema.values_mut().for_each(adapt_to_code_generators);
        }
        _ => {}
    }
}

fn describe_routes() -> utoipa::openapi::OpenApi {
    let mut document = declare_routes().into_openapi();
    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("ErrorResponse"))).build();
    let error = ResponseBuilder::new().description("An error.").content("application/json", content).build();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("api_key", scheme);
    // The empty requirement stands for a cluster without credentials.
    document.security = Some(vec![SecurityRequirement::new("api_key", [""; 0]), SecurityRequirement::default()]);
    for (template, item) in &mut document.paths.paths {
        for (method, operation) in list_operations(item) {
            operation.responses.responses.insert("default".to_owned(), error.clone().into());
            // `utoipa` takes every parameter with a custom schema as optional.
            let parameters = operation.parameters.iter_mut().flatten();
            for parameter in parameters.filter(|parameter| parameter.parameter_in == ParameterIn::Path) {
                parameter.required = Required::True;
            }
            if method == Method::DELETE {
                operation.parameters.get_or_insert_default().push(resource_header::describe_header(template));
            }
        }
    }
    document
}

fn list_operations(item: &mut PathItem) -> impl Iterator<Item = (Method, &mut Operation)> {
    let methods = [Method::GET, Method::PUT, Method::POST, Method::PATCH, Method::DELETE];
    let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete];
    methods.into_iter().zip(operations).filter_map(|(method, operation)| Some((method, operation.as_mut()?)))
}

async fn refuse_path(uri: Uri) -> ApiError {
    let message = format!("no route has the path {:.200}; /openapi.json lists the routes", uri.path());
    Error::new(ErrorCode::NotFound, message).with_reason(raftsearch_model::ErrorReason::UnknownRoute).into()
}

async fn refuse_method(method: Method, uri: Uri) -> (StatusCode, ApiError) {
    let message = format!("the path {:.200} does not accept the method {:.20}", uri.path(), method.as_str());
    (StatusCode::METHOD_NOT_ALLOWED, Error::invalid_request(message).into())
}
