//! Writes a workload to files, in the JSON of the HTTP interface.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use raftsearch_model::json::{encode_bulk_line, encode_search_request};
use raftsearch_workload::Corpus;

use crate::arguments::ExportOptions;
use crate::load::generate_load_operation;

pub(crate) fn export_workload(options: &ExportOptions) -> Result<()> {
    let (corpus, directory) = (Corpus::new(options.corpus.to_spec()), &options.output_directory);
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    write_lines(&directory.join("documents.jsonl"), options.corpus.documents, |position, line| {
        encode_bulk_line(&generate_load_operation(&corpus, position), line);
    })?;
    write_lines(&directory.join("searches.jsonl"), options.searches, |index, line| {
        line.extend(encode_search_request(&corpus.generate_search(index).request));
        line.push(b'\n');
    })?;
    write_lines(&directory.join("writes.jsonl"), options.writes, |index, line| {
        encode_bulk_line(&corpus.generate_operation(&corpus.generate_write(index)), line);
    })
}

fn write_lines(path: &Path, count: u64, encode_line: impl Fn(u64, &mut Vec<u8>)) -> Result<()> {
    let write_all = || {
        let (mut file, mut line) = (BufWriter::new(File::create(path)?), Vec::new());
        for index in 0..count {
            line.clear();
            encode_line(index, &mut line);
            file.write_all(&line)?;
        }
        file.flush()
    };
    write_all().with_context(|| format!("cannot write {}", path.display()))
}
