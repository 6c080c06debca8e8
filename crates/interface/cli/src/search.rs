//! `raftsearch search`.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result};
use raftsearch_model::{SearchRequest, json};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::connection::{ConnectionArguments, INTERACTIVE_RETRY_TIMEOUT};
use crate::output::{format_hits, format_table, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name.
    collection: String,
    /// The keyword query.
    text: Option<String>,
    /// How the keyword query is read: `simple` has phrases and exclusions, and `query` also AND, OR, NOT and key:value.
    #[arg(long, value_parser = ["plain", "simple", "query"])]
    syntax: Option<String>,
    /// The tenant, in a multi-tenant collection.
    #[arg(long)]
    tenant: Option<String>,
    /// The vector query, as a JSON array.
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    vector: Option<Value>,
    /// A metadata filter, such as '{"status": "open"}'.
    #[arg(long, value_name = "JSON")]
    filter: Option<String>,
    /// The most hits to return [default: 10].
    #[arg(long)]
    limit: Option<u64>,
    /// The hits to skip.
    #[arg(long)]
    offset: Option<u64>,
    /// The token of a write that the search must reflect. Can be repeated.
    #[arg(long = "token", value_name = "TOKEN")]
    tokens: Option<Vec<String>>,
    /// The consistency level [default: validated].
    #[arg(long, value_parser = ["validated", "linearizable", "local"])]
    consistency: Option<String>,
    /// Any other fields of the search request, such as '{"exact": true}'.
    #[arg(long, value_name = "JSON", default_value = "{}", hide_default_value = true)]
    request: String,
    /// Print the response as JSON instead of a table.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let request = build_request(&arguments)?;
    let client = arguments.connection.create_client(INTERACTIVE_RETRY_TIMEOUT)?;
    let start = Instant::now();
    let response = client.open_collection(&arguments.collection).search(request).await?;
    let elapsed = start.elapsed();
    if arguments.json {
        return Ok(print_line(String::from_utf8(json::encode_search_response(&response, elapsed))?)?);
    }
    if !response.hits.is_empty() {
        print_line(format_hits(&response.hits))?;
    }
    print_line(format_args!("{} hits in {elapsed:.1?}", response.hits.len()))?;
    if let Some(total) = response.total_hits {
        print_line(format_args!("{total} documents match"))?;
    }
    for facet in response.facets.iter().filter(|facet| !facet.counts.is_empty()) {
        let rows = facet.counts.iter().map(|(value, count)| {
            [raftsearch_client::model::JsonTree::Scalar(value.clone()).to_string(), count.to_string()]
        });
        print_line(format_args!("\n{}", format_table([&facet.key, "COUNT"], rows)))?;
    }
    if !response.unreachable_shards.is_empty() {
        raftsearch_import::print_notice(format_args!(
            "warning: the result is partial; the unreachable shards are {:?}",
            response.unreachable_shards
        ));
    }
    Ok(())
}

fn parse_json(text: &str) -> serde_json::Result<Value> {
    serde_json::from_str(text)
}

fn build_request(arguments: &Arguments) -> Result<SearchRequest> {
    // The values stay unparsed, because a `Value` would round integers beyond 64 bits.
    let mut body: BTreeMap<String, Box<RawValue>> =
        json::decode(arguments.request.as_bytes()).context("--request is invalid")?;
    let fields = [
        ("text", arguments.text.clone().map(Value::from)),
        ("syntax", arguments.syntax.clone().map(Value::from)),
        ("tenant", arguments.tenant.clone().map(Value::from)),
        ("vector", arguments.vector.clone()),
        ("limit", arguments.limit.map(Value::from)),
        ("offset", arguments.offset.map(Value::from)),
        ("tokens", arguments.tokens.clone().map(Value::from)),
        ("consistency", arguments.consistency.clone().map(Value::from)),
    ];
    for (name, value) in fields.into_iter().filter_map(|(name, value)| Some((name, value?))) {
        body.insert(name.to_owned(), to_raw_value(&value)?);
    }
    if let Some(filter) = &arguments.filter {
        body.insert("filter".to_owned(), json::decode(filter.as_bytes()).context("--filter is invalid")?);
    }
    Ok(json::decode_search_request(&json::encode(&body))?)
}
