//! Tables and JSON for the terminal.

use std::io::{self, Write};

use comfy_table::{Table, presets};
use raftsearch_model::{Hit, Text};

const MAX_TEXT_CHARACTERS: usize = 70;
const MAX_METADATA_CHARACTERS: usize = 50;

/// Prints `text` and a line break. A closed output is no error, so that the command finishes its work.
pub fn print_line(text: impl std::fmt::Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

/// Formats a table. Control characters in cells become spaces, so that stored text cannot drive the terminal.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| cell.replace(char::is_control, " "))));
    table.trim_fmt()
}

/// Formats one row for each hit.
pub fn format_hits(hits: &[Hit]) -> String {
    let format_score = |score: Option<f64>| score.map_or_else(|| "-".to_owned(), |score| format!("{score:.4}"));
    let rows = hits.iter().map(|hit| {
        let content = &hit.document.content;
        let chunk_texts = content.chunks.iter().filter_map(|chunk| chunk.text.clone());
        let texts = Vec::from_iter(content.text.iter().map(join_fields).chain(chunk_texts));
        [
            hit.document.key.id.clone(),
            format_score(Some(hit.score)),
            format_score(hit.keyword_score),
            format_score(hit.vector_score),
            truncate(&texts.join(" | "), MAX_TEXT_CHARACTERS),
            truncate(content.metadata.as_json(), MAX_METADATA_CHARACTERS),
        ]
    });
    format_table(["ID", "SCORE", "KEYWORD", "VECTOR", "TEXT", "METADATA"], rows)
}

/// Returns all fields of `text` as one string.
pub fn join_fields(text: &Text) -> String {
    match text {
        Text::Plain(text) => text.clone(),
        Text::Fields(fields) => fields.iter().map(|(_, text)| text.as_str()).collect::<Vec<_>>().join(" | "),
    }
}

fn truncate(text: &str, max_characters: usize) -> String {
    match text.chars().nth(max_characters) {
        Some(_) => format!("{text:.length$}…", length = max_characters - 1),
        None => text.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_hold_no_control_characters() {
        assert_eq!(format_table(["TEXT"], [["a\u{1b}[2J\r\nb".to_owned()]]), " TEXT\n a [2J  b");
    }

    #[test]
    fn truncation_counts_characters() {
        assert_eq!([truncate("返金の依頼", 5), truncate("返金の依頼", 4)], ["返金の依頼", "返金の…"]);
    }
}
