//! Makes one call for `tests/test_client_retries.py`, and prints its outcome: `ok`, `not_sent` or an error code.
//!
//! The arguments are the comma-separated URLs, the retry timeout in milliseconds, the call, a collection and an id.

use std::time::Duration;

use raftsearch_client::model::{Filter, Predicate, Scalar, SearchRequest, WriteOptions, json};
use raftsearch_client::{Client, ClientError, ClientOptions, Collection, Result};

async fn run_call(collection: &Collection, call: &str, id: &str) -> Result<()> {
    let filter = Some(Filter::Id(Predicate::In(vec![Scalar::String(id.into())])));
    let selection = SearchRequest { filter, ..SearchRequest::default() };
    let line = serde_json::json!({"op": "patch", "id": id, "append": "reply"}).to_string();
    let append = json::decode_bulk_line(line.as_bytes()).map_err(ClientError::Api)?;
    match call {
        "write" => collection.write(&append, &WriteOptions::default()).await.map(drop),
        "bulk" => collection
            .write_bulk(&[append], &WriteOptions::default())
            .await?
            .remove(0)
            .map(drop)
            .map_err(ClientError::Api),
        "deletion" => collection.delete_by_query(selection).await.map(drop),
        _ => collection.search(selection).await.map(drop),
    }
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [urls, retry_timeout_ms, call, name, id] = &arguments[..] else { return Err("expected 5 arguments".into()) };
    let options =
        ClientOptions { retry_timeout: Duration::from_millis(retry_timeout_ms.parse()?), ..ClientOptions::default() };
    let collection = Client::with_options(urls.split(','), options)?.open_collection(name);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match runtime.block_on(run_call(&collection, call, id)) {
        Ok(()) => println!("ok"),
        Err(ClientError::Api(error)) => println!("{}", error.code),
        Err(ClientError::Connection { .. }) => println!("not_sent"),
        Err(error) => return Err(error.into()),
    }
    Ok(())
}
