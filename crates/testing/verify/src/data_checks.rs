//! Checks the requests that read or delete many documents, and aliases, against a model.
//!
//! Their responses reveal no log indexes, so the history checker cannot judge them. Instead, each client is the only
//! writer of a tenant and resolves every write, so it knows the tenant's documents. An unresolved deletion may still run
//! at any later time, so no document that it selects is ever written again.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use futures::future::{try_join, try_join3};
use hyper::Method;
use raftsearch_model::ErrorCode;
use rand::Rng;
use serde_json::{Value, json};

use crate::data_client::{Answer, DataClient, Interruption, TIMEOUT_MS};
use crate::health::format_collection_path;
use crate::http::Request;

const DOCUMENT_COUNT: u64 = 60;
const GROUP_COUNT: u64 = 4;
/// The group of the documents that a patch took out of a deletion's way.
const RETAINED_GROUP: u64 = GROUP_COUNT;
const PAGE_SIZE: usize = 17;

type Outcome<T = ()> = Result<T, Interruption>;
/// The version and the group of each document, by id.
type Documents = BTreeMap<String, (u64, u64)>;

/// Fills, checks and deletes one tenant after another, until the round ends.
pub async fn run_data_client(client: DataClient<'_>, client_number: u64) {
    let [_, _, collection] = client.cluster.list_main_collections();
    for number in 0.. {
        let name = format!("{client_number}-{number}");
        let tenant = Tenant { client: &client, path: format_collection_path(&collection), name };
        match tenant.run_life_cycle().await {
            Ok(()) => {}
            Err(Interruption::Stopped) => return,
            Err(Interruption::Violation(message)) => {
                let time = client.cluster.start.elapsed();
                client.cluster.report_violation(format!("at {time:?}, in data tenant {}: {message}", tenant.name));
            }
        }
    }
}

fn list_elements(array: &Value) -> &[Value] {
    array.as_array().map_or(&[], Vec::as_slice)
}

/// Fails if an id is repeated.
fn parse_documents(values: &[Value]) -> Outcome<Documents> {
    let parse_document = |value: &Value| {
        let state = (value["version"].as_u64()?, value["metadata"]["group"].as_u64()?);
        Some((value["id"].as_str()?.to_owned(), state))
    };
    let documents: Documents = values.iter().filter_map(parse_document).collect();
    let is_valid = documents.len() == values.len();
    is_valid.then_some(documents).ok_or_else(|| Interruption::Violation(format!("{values:?} repeats or lacks an id")))
}

struct Tenant<'a> {
    client: &'a DataClient<'a>,
    /// The collection's URL path.
    path: String,
    name: String,
}

impl Tenant<'_> {
    async fn run_life_cycle(&self) -> Outcome {
        let mut documents = self.write_documents().await?;
        self.check_reads(&documents).await?;
        self.check_alias(&documents).await?;
        for group in 0..GROUP_COUNT - 1 {
            self.delete_group(group, &mut documents).await?;
            self.check_reads(&documents).await?;
        }
        let target = format!("{}/tenants/{}?timeout_ms={TIMEOUT_MS}", self.path, self.name);
        let deletion =
            self.client.send_request("data tenant deletion", Request::new(Method::DELETE, target, "")).await?;
        self.check_deletion(deletion, documents.len(), &Documents::new()).await?;
        self.check_reads(&Documents::new()).await
    }

    fn compare_answer<T: PartialEq + Debug>(&self, description: &str, actual: T, expected: T) -> Outcome {
        if actual != expected {
            return Err(Interruption::Violation(format!("{description} is {actual:?}, but must be {expected:?}")));
        }
        self.client.cluster.findings.lock().add_count("checks", "data reads equal to the model", 1);
        Ok(())
    }

    async fn read_route(&self, route: &str, mut body: Value) -> Outcome<Value> {
        body["tenant"] = self.name.as_str().into();
        self.client.read_route(&self.path, route, body).await
    }

    async fn write_documents(&self) -> Outcome<Documents> {
        let format_line = |number: u64| {
            let metadata = json!({"group": number % GROUP_COUNT});
            json!({"tenant": self.name, "id": number.to_string(), "text": "refund", "metadata": metadata}).to_string()
        };
        let body = (0..DOCUMENT_COUNT).map(format_line).collect::<Vec<_>>().join("\n");
        let request = Request::new(Method::POST, format!("{}/bulk?timeout_ms={TIMEOUT_MS}", self.path), body);
        let request = Request { idempotency_key: Some(self.name.clone()), ..request };
        let (response, _) = self.client.send_request("data bulk", request).await?;
        let versions = list_elements(&response["items"]).iter().map(|item| item["version"].as_u64().unwrap_or(0));
        Ok((0..).zip(versions).map(|(number, version)| (number.to_string(), (version, number % GROUP_COUNT))).collect())
    }

    /// Checks every kind of read at its default consistency, while no write is in progress. They start together, so
    /// that each may be the first to follow the last write.
    async fn check_reads(&self, expected: &Documents) -> Outcome {
        let check_count = async {
            let response = self.read_route("count", json!({})).await?;
            self.compare_answer("the count", &response["count"], &expected.len().into())
        };
        let check_multi_get = async {
            let ids: Vec<_> = (0..DOCUMENT_COUNT).map(|number| number.to_string()).collect();
            let response = self.read_route("mget", json!({"ids": ids})).await?;
            let found: Vec<_> =
                list_elements(&response["documents"]).iter().filter(|v| !v.is_null()).cloned().collect();
            self.compare_answer("the result of mget", &parse_documents(&found)?, expected)
        };
        let check_list = async {
            let request = Request::new(Method::GET, format!("{}/tenants?timeout_ms={TIMEOUT_MS}", self.path), "");
            let (response, _) = self.client.send_request("data tenant list", request).await?;
            let entry = list_elements(&response["tenants"]).iter().find(|entry| entry["tenant"] == self.name);
            let expected_count = (!expected.is_empty()).then_some(expected.len() as u64);
            self.compare_answer("the listed size", entry.and_then(|e| e["document_count"].as_u64()), expected_count)
        };
        let (_, (scrolled, searched)) = try_join(
            try_join3(check_count, check_multi_get, check_list),
            try_join(self.scroll_documents(), self.search_with_facets()),
        )
        .await?;
        self.compare_answer("the result of the scroll", &scrolled, expected)?;
        self.compare_answer("the result of the faceted search", &searched, expected)
    }

    /// Reads each page through another node.
    async fn scroll_documents(&self) -> Outcome<Documents> {
        let (mut values, mut cursor) = (Vec::new(), Value::Null);
        loop {
            let mut page = self.read_route("scroll", json!({"limit": PAGE_SIZE, "search_after": cursor})).await?;
            values.extend_from_slice(list_elements(&page["documents"]));
            cursor = page["cursor"].take();
            if cursor.is_null() || values.len() as u64 > DOCUMENT_COUNT {
                return parse_documents(&values);
            }
        }
    }

    /// Returns all hits, after checking that the total and the facet describe exactly those.
    async fn search_with_facets(&self) -> Outcome<Documents> {
        let body = json!({"text": "refund", "limit": DOCUMENT_COUNT, "track_total_hits": true, "facets": ["group"]});
        let response = self.read_route("search", body).await?;
        let documents = parse_documents(list_elements(&response["hits"]))?;
        let mut expected_counts = BTreeMap::new();
        documents.values().for_each(|&(_, group)| *expected_counts.entry(Some(group)).or_insert(0) += 1);
        let counts = list_elements(&response["facets"]["group"]).iter();
        let counts = counts.map(|entry| (entry["value"].as_u64(), entry["count"].as_u64().unwrap_or(0))).collect();
        self.compare_answer("the facet", counts, expected_counts)?;
        self.compare_answer("the total", &response["total_hits"], &documents.len().into())?;
        Ok(documents)
    }

    /// Deletes `group` by query, while reads run and a patch moves one of its documents to another group. That
    /// document must survive exactly if the patch succeeds.
    async fn delete_group(&self, group: u64, documents: &mut Documents) -> Outcome {
        let row = self.client.generator.lock().0.random_range(0..DOCUMENT_COUNT / GROUP_COUNT);
        let patched_id = (row * GROUP_COUNT + group).to_string();
        let target = format!("{}/documents/{patched_id}?tenant={}&timeout_ms={TIMEOUT_MS}", self.path, self.name);
        let patch = Request::new(Method::PATCH, target, json!({"metadata": {"group": RETAINED_GROUP}}).to_string());
        let selection = json!({"tenant": self.name, "filter": {"group": group}, "timeout_ms": TIMEOUT_MS});
        let deletion = Request::new(Method::POST, format!("{}/delete_by_query", self.path), selection.to_string());
        let (deletion, Answer { result: patch_result, .. }, (scrolled, searched)) = try_join3(
            self.client.send_request("data delete_by_query", deletion),
            self.client.resolve_request("data patch", Request { idempotency_key: Some("patch".into()), ..patch }),
            try_join(self.scroll_documents(), self.search_with_facets()),
        )
        .await?;

        let previous = documents.clone();
        documents.retain(|_, &mut (_, other)| other != group);
        let unchanged_ids: BTreeSet<_> = documents.keys().cloned().collect();
        match patch_result {
            Ok(result) => _ = documents.insert(patched_id, (result["version"].as_u64().unwrap_or(0), RETAINED_GROUP)),
            Err(code) => self.compare_answer("the error of the patch", code, ErrorCode::NotFound)?,
        }
        for (name, found) in [("scroll", scrolled), ("search", searched)] {
            let is_foreign =
                |(id, state): &(&String, &_)| ![&previous, documents].iter().any(|d| d.get(*id) == Some(state));
            self.compare_answer(&format!("a foreign document of the {name}"), found.iter().find(is_foreign), None)?;
            let missing_id = unchanged_ids.iter().find(|id| !found.contains_key(*id));
            self.compare_answer(&format!("an id that the {name} missed during a deletion"), missing_id, None)?;
        }
        self.check_deletion(deletion, previous.len() - documents.len(), documents).await
    }

    /// Checks a deletion's count, and that its tokens cover it even for a `local` read.
    async fn check_deletion(&self, deletion: (Value, bool), expected_count: usize, remaining: &Documents) -> Outcome {
        let (response, has_unresolved_attempt) = deletion;
        if !has_unresolved_attempt {
            self.compare_answer("`deleted`", &response["deleted"], &expected_count.into())?;
        }
        let body = json!({"tokens": response["tokens"], "consistency": "local", "limit": DOCUMENT_COUNT});
        let found = parse_documents(list_elements(&self.read_route("scroll", body).await?["documents"]))?;
        // The tokens need not cover a concurrent patch, so versions are not compared.
        let [found_ids, ids] = [&found, remaining].map(|documents| documents.keys().collect::<Vec<_>>());
        self.compare_answer("the result of a local read with the deletion's tokens", found_ids, ids)
    }

    /// Creates, moves and removes an alias, and counts through it after each step. Below the latest version, an unresolved
    /// attempt may take effect after the next step, so it ends the sequence.
    async fn check_alias(&self, documents: &Documents) -> Outcome {
        let [other_collection, _, collection] = self.client.cluster.list_main_collections();
        let alias = format!("{collection}-{}", self.name);
        let steps = [
            (Some(other_collection), Ok(0)),
            (Some(collection), Ok(documents.len() as u64)),
            (None, Err(ErrorCode::CollectionNotFound)),
        ];
        for (number, (target, expected)) in steps.into_iter().enumerate() {
            let path = format!("/v1/aliases/{alias}");
            let change = match target {
                Some(target) => Request::new(Method::PUT, path, json!({"collection": target}).to_string()),
                None => Request::new(Method::DELETE, path, ""),
            };
            let change = Request { idempotency_key: Some(format!("{alias}-{number}")), ..change };
            let error = self.client.resolve_request("alias change", change).await?.result.err();
            self.compare_answer("the error of an alias change", error, None)?;
            let body = json!({"tenant": self.name, "timeout_ms": TIMEOUT_MS}).to_string();
            let count = Request::new(Method::POST, format!("{}/count", format_collection_path(&alias)), body);
            let count = self.client.resolve_request("count through an alias", count).await?.result;
            let count = count.map(|response| response["count"].as_u64().unwrap_or(u64::MAX));
            self.compare_answer("the count through the alias", count, expected)?;
        }
        Ok(())
    }
}
