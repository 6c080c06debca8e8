//! Checks that racing appends apply exactly once, and that the highest of racing external versions wins.
//!
//! Every write is resolved under an idempotency key, so the final document does not depend on the faults.

use futures::future::try_join_all;
use hyper::Method;
use raftsearch_model::ErrorCode;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use crate::data_client::{DataClient, Interruption, TIMEOUT_MS};
use crate::health::format_collection_path;
use crate::http::Request;

const TENANT: &str = "edits";
const WRITER_COUNT: u64 = 3;
const WRITES_PER_WRITER: u64 = 4;
const WRITE_COUNT: u64 = WRITER_COUNT * WRITES_PER_WRITER;

/// Edits and checks one document after another, until the round ends.
pub async fn run_edit_client(client: DataClient<'_>) {
    let [_, _, collection] = client.cluster.list_main_collections();
    for number in 0.. {
        let document = EditedDocument { client: &client, path: format_collection_path(&collection), number };
        match if number % 3 == 0 { document.check_appends().await } else { document.check_versions().await } {
            Ok(()) => client.cluster.findings.lock().add_count("checks", "edited documents equal to the model", 1),
            Err(Interruption::Stopped) => return,
            Err(Interruption::Violation(message)) => {
                client.cluster.report_violation(format!("in document {number} of tenant {TENANT}: {message}"));
            }
        }
    }
}

struct EditedDocument<'a> {
    client: &'a DataClient<'a>,
    /// The collection's URL path.
    path: String,
    number: u64,
}

impl EditedDocument<'_> {
    fn create_write(&self, method: Method, parameter: &str, key: u64, body: impl ToString) -> Request {
        let target =
            format!("{}/documents/{}?tenant={TENANT}&timeout_ms={TIMEOUT_MS}{parameter}", self.path, self.number);
        Request { idempotency_key: Some(key.to_string()), ..Request::new(method, target, body.to_string()) }
    }

    async fn read_document(&self) -> Result<Value, Interruption> {
        let body = json!({"tenant": TENANT, "ids": [self.number]});
        Ok(self.client.read_route(&self.path, "mget", body).await?["documents"][0].take())
    }

    async fn check_appends(&self) -> Result<(), Interruption> {
        self.client.send_request("edit put", self.create_write(Method::PUT, "", WRITE_COUNT, "{}")).await?;
        let append_comments = async |writer: u64| {
            let mut versions = Vec::new();
            for number in (0..WRITES_PER_WRITER).map(|index| writer * WRITES_PER_WRITER + index) {
                let chunk = json!({"id": "last", "text": "", "vector": [number + 1]});
                let patch = json!({"append": number.to_string(), "add": {"tags": number}, "put_chunks": [chunk]});
                let request = self.create_write(Method::PATCH, "", number, patch);
                versions.push((self.client.send_request("append", request).await?.0["version"].as_u64(), number));
            }
            Ok(versions)
        };
        let mut versions = try_join_all((0..WRITER_COUNT).map(append_comments)).await?.concat();
        versions.sort_unstable();
        let numbers: Vec<_> = versions.iter().map(|&(_, number)| number).collect();
        let text = numbers.iter().map(u64::to_string).collect::<Vec<_>>().join("\n");
        let expected = json!([text, {"tags": numbers}, [numbers[numbers.len() - 1] as f64 + 1.0]]);
        let document = self.read_document().await?;
        compare_values(&json!([document["text"], document["metadata"], document["chunks"][0]["vector"]]), &expected)
    }

    /// The highest version is a deletion in every second document.
    async fn check_versions(&self) -> Result<(), Interruption> {
        let is_deletion = |version: u64| (version + self.number).is_multiple_of(2);
        let mut versions: Vec<_> = (1..=WRITE_COUNT).collect();
        versions.shuffle(&mut self.client.generator.lock().0);
        let write_versions = async |versions: &[u64]| {
            for &version in versions {
                let (method, body) = if is_deletion(version) { (Method::DELETE, "") } else { (Method::PUT, "{}") };
                let request = self.create_write(method, &format!("&external_version={version}"), version, body);
                match self.client.resolve_request("versioned write", request).await?.result {
                    Err(code) if code != ErrorCode::VersionConflict || version == WRITE_COUNT => {
                        return Err(Interruption::Violation(format!("external version {version} returned {code}")));
                    }
                    _ => {}
                }
            }
            Ok(())
        };
        try_join_all(versions.chunks(WRITES_PER_WRITER as usize).map(write_versions)).await?;
        let expected = if is_deletion(WRITE_COUNT) { Value::Null } else { json!({"_external_version": WRITE_COUNT}) };
        compare_values(&self.read_document().await?["metadata"], &expected)
    }
}

fn compare_values(actual: &Value, expected: &Value) -> Result<(), Interruption> {
    (actual == expected).then_some(()).ok_or_else(|| Interruption::Violation(format!("it is {actual}, not {expected}")))
}
