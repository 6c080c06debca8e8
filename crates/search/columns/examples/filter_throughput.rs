//! Measures the size of the columns of one million help desk tickets, and the filter `status = "open"` on them.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use raftsearch_blockfile::Section;
use raftsearch_columns::{ColumnsReader, ColumnsWriter, CompiledFilter, ParsedRow};
use raftsearch_model::{Filter, Metadata, Predicate, Scalar};
use xxhash_rust::xxh3::xxh3_64;

const ROW_COUNT: u32 = 1_000_000;

fn generate_metadata(row: u32) -> Metadata {
    let hash = xxh3_64(&row.to_le_bytes());
    let status = ["open", "open", "pending"].get(hash as usize % 20).unwrap_or(&"closed");
    let (created_at, priority) = (1_700_000_000 + (hash >> 38), hash / 20 % 4 + 1);
    Metadata::from_stored_json(format!(r#"{{"created_at":{created_at},"priority":{priority},"status":"{status}"}}"#))
}

fn measure_per_row<T>(label: &str, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(run());
    println!("{label}: {:.2} ns", start.elapsed().as_nanos() as f64 / f64::from(ROW_COUNT));
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    let metadata: Vec<_> = (0..ROW_COUNT).map(generate_metadata).collect();
    let rows: Vec<_> = measure_per_row("parse a row", || metadata.iter().map(ParsedRow::new).collect());
    let mut bytes = Vec::new();
    measure_per_row("write a row", || {
        let mut writer = ColumnsWriter::new();
        metadata.iter().for_each(|row| writer.push_row(row));
        writer.finish(&mut bytes)
    })?;
    println!("bytes per row: {:.1}", bytes.len() as f64 / f64::from(ROW_COUNT));

    let reader = ColumnsReader::open(Section::from_bytes(bytes))?;
    let predicate = Predicate::In(vec![Scalar::String("open".into())]);
    let filter = CompiledFilter::new(&Filter::Condition { key: "status".into(), predicate });
    let mut mask = vec![0; ROW_COUNT.div_ceil(64) as usize];
    for _ in 0..3 {
        measure_per_row("test a parsed row", || rows.iter().filter(|row| row.matches(&filter)).count());
        measure_per_row("scan a row of a column", || reader.evaluate(&filter, 0..ROW_COUNT, &mut mask))?;
        measure_per_row("evaluate a range of one row", || {
            (0..ROW_COUNT).try_for_each(|row| reader.evaluate(&filter, row..row + 1, &mut mask))
        })?;
    }
    Ok(())
}
