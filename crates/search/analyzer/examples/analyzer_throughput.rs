//! Measures an analyzer on the `text` of a JSON Lines file: `analyzer_throughput ANALYZER VERSION FILE`.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use raftsearch_analyzer::{Analyzer, Scratch};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, name, version, path] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: analyzer_throughput ANALYZER VERSION FILE".into());
    };
    let analyzer = Analyzer::new(name, version.parse()?)?;
    let mut texts = Vec::new();
    for line in std::fs::read_to_string(path)?.lines() {
        texts.extend(serde_json::from_str::<serde_json::Value>(line)?["text"].as_str().map(str::to_owned));
    }
    let byte_count: usize = texts.iter().map(String::len).sum();
    let mut scratch = Scratch::default();
    for _ in 0..3 {
        let start = Instant::now();
        for text in &texts {
            analyzer.analyze(text, &mut scratch, |term, _, _| _ = black_box(term));
        }
        println!("{:.0} MB/s", byte_count as f64 / 1e6 / start.elapsed().as_secs_f64());
    }
    Ok(())
}
