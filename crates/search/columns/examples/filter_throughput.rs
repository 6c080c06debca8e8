//! Measures the size of the columns of one million help desk tickets, and filters on each version of them.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use raftsearch_blockfile::Section;
use raftsearch_columns::{ColumnsReader, ColumnsWriter, DocumentFilter, ParsedRow};
use raftsearch_model::json::decode_filter;
use raftsearch_model::{FormatVersion, Metadata};
use xxhash_rust::xxh3::xxh3_64;

const ROW_COUNT: u32 = 1_000_000;
const FILTERS: [&str; 5] = [
    r#"{"status": "open"}"#,
    r#"{"seconds": {"$gte": 1710000000, "$lt": 1720000000}}"#,
    r#"{"rfc3339": {"$gte": "2024-03-01", "$lt": "2024-05-01"}}"#,
    r#"{"spaced": {"$gte": "2024-03-01", "$lt": "2024-05-01"}}"#,
    r#"{"date": {"$gte": "2024-03-01", "$lt": "2024-05-01"}}"#,
];

fn generate_metadata(row: u32) -> Metadata {
    let hash = xxh3_64(&row.to_le_bytes());
    let status = ["open", "open", "pending"].get(hash as usize % 20).unwrap_or(&"closed");
    let seconds = 1_700_000_000 + (hash >> 38);
    let date = format!("2024-{:02}-{:02}", (hash >> 8) % 12 + 1, (hash >> 16) % 28 + 1);
    let time = format!("{:02}:{:02}:{:02}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60);
    Metadata::from_stored_json(format!(
        r#"{{"date":"{date}","rfc3339":"{date}T{time}Z","seconds":{seconds},"spaced":"{date} {time}","status":"{status}"}}"#
    ))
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
    for version in [FormatVersion::V1, FormatVersion::V2] {
        let mut bytes = Vec::new();
        measure_per_row("write a row", || {
            let mut writer = ColumnsWriter::new(version);
            metadata.iter().for_each(|row| writer.push_row(row, None));
            writer.finish(&mut bytes)
        })?;
        println!("bytes per row of version {version}: {:.1}", bytes.len() as f64 / f64::from(ROW_COUNT));
        let reader = ColumnsReader::open(Section::from_bytes(bytes))?;
        FILTERS.iter().try_for_each(|filter| measure_filter(filter, &rows, &reader))?;
    }
    Ok(())
}

fn measure_filter(json: &str, rows: &[ParsedRow], reader: &ColumnsReader) -> Result<(), Box<dyn Error>> {
    let DocumentFilter::Columns(filter) = DocumentFilter::new(&decode_filter(json)?, FormatVersion::LATEST) else {
        return Err(format!("the filter {json} reads more than columns").into());
    };
    println!("{json}");
    let mut mask = vec![0; ROW_COUNT.div_ceil(64) as usize];
    for _ in 0..3 {
        measure_per_row("  test a parsed row", || rows.iter().filter(|row| row.matches(&filter)).count());
        for length in [ROW_COUNT, 1000, 1] {
            measure_per_row(&format!("  evaluate a row in a range of {length}"), || {
                let mut starts = (0..ROW_COUNT).step_by(length as usize);
                starts.try_for_each(|start| reader.evaluate(&filter, start..start + length, &mut mask))
            })?;
        }
    }
    Ok(())
}
