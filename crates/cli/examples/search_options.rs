//! Times each search option through HTTP, on a `helpdesk` collection that `raftsearch bench` has loaded.

use std::time::{Duration, Instant};

use clap::Parser;
use raftsearch_client::{Client, Collection};
use raftsearch_model::json::{decode_search_request, encode_search_request};
use raftsearch_model::{SearchRequest, Text};
use raftsearch_workload::{Corpus, CorpusKind, CorpusSpec};
use serde_json::{Value, json};

#[derive(Parser)]
struct Arguments {
    /// The nodes' HTTP addresses.
    #[arg(long, value_delimiter = ',')]
    urls: Vec<String>,
    /// The collection's name.
    #[arg(long, default_value = "bench")]
    collection: String,
    /// The documents that were loaded.
    #[arg(long)]
    documents: u64,
    /// The searches per option.
    #[arg(long, default_value_t = 2000)]
    searches: u64,
    /// The searches in flight.
    #[arg(long, default_value_t = 8)]
    concurrency: usize,
    /// Times only the options whose names contain this.
    #[arg(long, default_value = "")]
    only: String,
}

/// Returns each option's name and its variant of the workload's keyword search number `index`.
fn list_searches(corpus: &Corpus, index: u64) -> anyhow::Result<Vec<(&'static str, SearchRequest)>> {
    let search = corpus.generate_search(index);
    let text = search.request.text.clone().unwrap_or_default();
    let documents = corpus.get_tenant_range(search.tenant);
    let document = documents.start + index % (documents.end - documents.start);
    let Some(Text::Plain(document_text)) = corpus.generate_content(document).text else { anyhow::bail!("no text") };
    let phrase = document_text.split(' ').take(2).collect::<Vec<_>>().join(" ");
    let last_word_start = text.rfind(' ').map_or(0, |space| space + 1);
    let variants = [
        ("plain keyword", json!({})),
        ("operator and", json!({"operator": "and"})),
        ("phrase", json!({"text": format!("\"{phrase}\""), "syntax": "simple"})),
        ("prefix of 3 characters", json!({"text": text[..text.len().min(last_word_start + 3)], "prefix": true})),
        ("fuzziness auto", json!({"fuzziness": "auto"})),
        // No document has a subject, so the bound of the weights is as loose as it can be.
        ("field weights", json!({"field_weights": {"subject": 3}})),
        ("highlight", json!({"highlight": true})),
        ("total and 2 facets", json!({"track_total_hits": true, "facets": ["status", "priority"]})),
        ("text, sorted", json!({"sort": [{"created_at": "desc"}]})),
        ("no text, sorted", json!({"text": null, "sort": [{"created_at": "desc"}]})),
        ("no text, by id", json!({"text": null, "sort": []})),
        ("similar_to", json!({"text": null, "similar_to": corpus.get_key(document).id})),
    ];
    let base = SearchRequest { vector: None, timeout: Duration::from_secs(30), ..search.request };
    let base: Value = serde_json::from_slice(&encode_search_request(&base))?;
    let create_search = |(name, fields): (_, Value)| {
        let fields = [&base, &fields].into_iter().filter_map(Value::as_object).flatten();
        let body: Value = fields.map(|(key, value)| (key.clone(), value.clone())).collect();
        Ok((name, decode_search_request(body.to_string().as_bytes())?))
    };
    variants.into_iter().map(create_search).collect()
}

async fn time_searches(collection: Collection, searches: Vec<SearchRequest>) -> anyhow::Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    for search in searches {
        let start = Instant::now();
        collection.search(search).await?;
        latencies.push(start.elapsed());
    }
    Ok(latencies)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let corpus = Corpus::new(CorpusSpec::new(CorpusKind::Helpdesk, arguments.documents));
    let collection = Client::new(&arguments.urls)?.open_collection(&arguments.collection);
    let searches: Vec<_> =
        (0..arguments.searches).map(|index| list_searches(&corpus, index)).collect::<Result<_, _>>()?;
    println!("| Option | Searches/s | p50 ms | p99 ms |\n|---|---|---|---|");
    for (option, (name, _)) in list_searches(&corpus, 0)?.into_iter().enumerate() {
        if !name.contains(&arguments.only) {
            continue;
        }
        let start = Instant::now();
        let mut tasks = tokio::task::JoinSet::new();
        for first in 0..arguments.concurrency {
            let share =
                searches.iter().skip(first).step_by(arguments.concurrency).map(|variants| variants[option].1.clone());
            tasks.spawn(time_searches(collection.clone(), share.collect()));
        }
        let mut latencies = tasks.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
        latencies.sort_unstable();
        let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
        println!("| {name} | {rate:.0} | {median:.1} | {tail:.1} |");
    }
    Ok(())
}
