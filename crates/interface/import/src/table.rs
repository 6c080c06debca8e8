//! Reads CSV as JSON objects. A first pass checks the quotes and infers the column types from all rows.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use csv::ByteRecord;
use raftsearch_model::limits::MAX_FIELD_NAME_BYTES;

use super::cell::ColumnType;
use super::dialect::Dialect;
use super::inference::ColumnProfile;
use super::input::{Input, TextReader};
use super::mapping::{Mapping, Role};
use super::object::{is_same_name, normalize_name};
use super::records::{QUOTING_RULE, QuotingEvidence, Records};
use super::source::{Row, RowSink, SourceArguments, describe_encoding_defect};

const SUMMARY_LABELS: [&str; 4] = ["total", "totals", "grand total", "sum"];

/// The cells of the header that share a name. Several form a list.
struct Column {
    /// The normalized name.
    name: String,
    indexes: Vec<usize>,
    role: Role,
    column_type: ColumnType,
}

pub struct Table {
    dialect: Dialect,
    /// The columns that are not ignored.
    columns: Vec<Column>,
    /// The cells of the header up to the last one that has a name.
    named_count: usize,
    /// All cells of the header.
    cell_count: usize,
}

impl Table {
    /// Reads all of `input`, and fails if its rows or the types of its columns are ambiguous.
    pub fn inspect(input: &mut Input, mapping: &mut Mapping, arguments: &SourceArguments) -> Result<Self> {
        let prefix = input.read_text_prefix()?;
        let dialect = match arguments.header_line {
            Some(line_number) => Dialect::detect_at_line(&prefix, line_number, mapping)?,
            None => Dialect::detect(&prefix, mapping)?,
        };
        if arguments.header_line.is_none() && !prefix[..dialect.header_offset].trim_ascii().is_empty() {
            super::print_notice(format_args!(
                "The header is line {}, so the lines above it are skipped.",
                dialect.header_line_number
            ));
        }
        let mut records = Records::open(input.open_text(false)?, dialect)?;
        let header = records.read_record()?.context("the header is missing")?;
        header.has_misplaced_quote()?;
        let names = header.cells.iter().map(|cell| Ok(normalize_name(str::from_utf8(cell)?).collect()));
        let mut names = names.collect::<Result<Vec<String>>>().with_context(describe_encoding_defect)?;
        let named_count = names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
        name_unnamed_columns(&mut names)?;
        let mut table =
            Self { dialect, columns: describe_columns(&names, mapping)?, named_count, cell_count: names.len() };

        let id_index = table.columns.iter().find(|column| column.role == Role::Id).map(|column| column.indexes[0]);
        let is_inferred = |column: &Column| {
            column.role == Role::MetadataEntry
                && !mapping.has_type(&column.name)
                && !mapping.is_chunks_column(&column.name)
        };
        let mut profiles =
            Vec::from_iter(table.columns.iter().map(|column| is_inferred(column).then(ColumnProfile::default)));
        // Without ids, the values of another column show whether a line could be a row.
        let first_value_index =
            table.columns.iter().find(|column| column.role != Role::Text).map(|column| column.indexes[0]);
        let mut quoting = QuotingEvidence::default();
        while let Some(record) = records.read_record()? {
            let is_rejected = record.has_misplaced_quote()? || table.check_cell_count(record.cells).is_err();
            ensure!(
                !table.is_header(record.cells, &names),
                "line {} is a header with other columns, or a row of column names; import each file by itself, or such a row as JSON",
                record.line_number
            );
            if !arguments.trust_quotes {
                record.check_single_row(names.len(), id_index)?;
                quoting.add_record(&record, names.len(), id_index.or(first_value_index));
            }
            for (column, profile) in table.columns.iter().zip(&mut profiles).filter(|_| !is_rejected) {
                let Some(profile) = profile else { continue };
                let cells = column.indexes.iter().filter_map(|&index| str::from_utf8(record.cells.get(index)?).ok());
                cells.for_each(|cell| profile.add_cell(record.line_number, cell));
            }
        }
        quoting.check_records()?;
        let mut ambiguities = Vec::new();
        let has_operations = names.iter().any(|name| name == "op");
        for (column, profile) in table.columns.iter_mut().zip(&profiles) {
            match profile.as_ref().map(|profile| profile.infer_type(&column.name, dialect.delimiter == b';')) {
                Some(Ok(ColumnType::Json)) => column.column_type = ColumnType::Json,
                // Appended text keeps its spelling, even if it looks like a date or a number.
                _ if has_operations && column.name == "append" => {}
                Some(Ok(column_type)) => column.column_type = column_type,
                Some(Err(error)) => ambiguities.push(error.to_string()),
                None => {}
            }
        }
        if dialect.delimiter == b';' || table.columns.iter().any(|column| column.column_type == ColumnType::Number(','))
        {
            let columns = table.columns.iter().zip(&profiles);
            let errors = columns
                .filter(|(column, _)| column.column_type == ColumnType::Number('.'))
                .filter_map(|(column, profile)| profile.as_ref()?.check_decimal_point(&column.name).err());
            ambiguities.extend(errors.map(|error| error.to_string()));
        }
        ensure!(ambiguities.is_empty(), "{}", ambiguities.join("\n"));
        Ok(table)
    }

    pub fn read_rows(&self, reader: TextReader, sink: RowSink) -> Result<()> {
        let mut records = Records::open(reader, self.dialect)?;
        records.read_record()?;
        while let Some(record) = records.read_record()? {
            let result = match record.has_misplaced_quote()? {
                true => Err(anyhow::anyhow!("a cell continues after its closing quote; {QUOTING_RULE}")),
                false => self.convert_cells(record.cells),
            };
            let (json, defect) = match result {
                Ok(json) => (json, None),
                Err(error) => {
                    let cells = Vec::from_iter(record.cells.iter().map(String::from_utf8_lossy));
                    (serde_json::to_string(&cells)?, Some(format!("{error:#}")))
                }
            };
            if sink(Row { line_number: record.line_number, json, defect }).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn check_cell_count(&self, cells: &ByteRecord) -> Result<()> {
        let named_count = self.named_count;
        // In a row that is longer than the header, an unquoted delimiter may have moved a value into an unnamed column.
        let has_only_blank_excess = || (named_count..cells.len()).all(|index| cells[index].trim_ascii().is_empty());
        ensure!(
            cells.len() >= named_count && (cells.len() <= self.cell_count || has_only_blank_excess()),
            "the row has {} cells, but the header has {named_count} columns",
            cells.len()
        );
        Ok(())
    }

    /// Returns whether `cells` has several of the header's `names`, one of them as its id, or without ids as its text.
    /// The row `type,Type,text` is none: it repeats its id, and does not name the id column once.
    fn is_header(&self, cells: &ByteRecord, names: &[String]) -> bool {
        let is_name = |cell: &[u8], name: &str| {
            !name.is_empty() && is_same_name(String::from_utf8_lossy(cell).trim_matches(['\u{feff}', '"']), name)
        };
        let find_column = |role| self.columns.iter().find(|column| column.role == role);
        let cell = find_column(Role::Id).or(find_column(Role::Text)).and_then(|column| cells.get(column.indexes[0]));
        let cell = cell.filter(|cell| cell.len() <= MAX_FIELD_NAME_BYTES);
        let Some(name) = cell.and_then(|cell| names.iter().find(|name| is_name(cell, name))) else { return false };
        let occurs_once = |name| cells.iter().filter(|cell| is_name(cell, name)).count() == 1;
        find_column(Role::Id).is_none_or(|id_column| occurs_once(name) || occurs_once(&id_column.name))
            && self
                .columns
                .iter()
                .filter(|column| cells.iter().any(|cell| is_name(cell, &column.name)))
                .nth(1)
                .is_some()
    }

    fn is_summary(&self, cells: &ByteRecord) -> bool {
        let iter_cells = |role| {
            let columns = self.columns.iter().filter(move |column| column.role == role);
            columns.flat_map(|column| &column.indexes).filter_map(|&index| cells.get(index)).map(<[u8]>::trim_ascii)
        };
        iter_cells(Role::Id).any(|id| SUMMARY_LABELS.iter().any(|label| id.eq_ignore_ascii_case(label.as_bytes())))
            && iter_cells(Role::Text).chain(iter_cells(Role::Vector)).all(<[u8]>::is_empty)
    }

    fn convert_cells(&self, cells: &ByteRecord) -> Result<String> {
        self.check_cell_count(cells)?;
        ensure!(!self.is_summary(cells), "the row is a total, not a document");
        let mut json = Vec::with_capacity(cells.as_slice().len() + 32 * self.columns.len());
        // An empty cell of a patch changes nothing, whereas null would remove a field.
        let op_column = self.columns.iter().find(|column| column.name == "op" && column.role == Role::MetadataEntry);
        let is_patch = op_column.is_some_and(|column| cells[column.indexes[0]].trim_ascii() == b"patch");
        json.push(b'{');
        for column in &self.columns {
            let start = json.len();
            json.extend((start > 1).then_some(b','));
            serde_json::to_writer(&mut json, &column.name)?;
            json.push(b':');
            let has_value = column.append_value(cells, &mut json);
            match has_value.with_context(|| format!("column `{}` is invalid", column.name))? {
                true => {}
                false if is_patch || column.role == Role::MetadataEntry => json.truncate(start),
                false => json.extend(b"null"),
            }
        }
        json.push(b'}');
        Ok(String::from_utf8(json)?)
    }
}

impl Column {
    /// Appends the column's value in the row `cells` to `json`, and returns whether there is one.
    fn append_value(&self, cells: &ByteRecord, json: &mut Vec<u8>) -> Result<bool> {
        let append_cell = |index: usize, json: &mut Vec<u8>| {
            let cell =
                str::from_utf8(cells.get(index).unwrap_or_default()).ok().with_context(describe_encoding_defect)?;
            self.column_type.append_cell(cell, json)
        };
        if let [index] = self.indexes[..] {
            return append_cell(index, json);
        }
        let start = json.len();
        for &index in &self.indexes {
            json.push(if json.len() == start { b'[' } else { b',' });
            if !append_cell(index, json)? {
                json.pop();
            }
        }
        let has_value = json.len() > start;
        json.extend(has_value.then_some(b']'));
        Ok(has_value)
    }
}

/// Names each column without a name after its position, as in `column_3`.
fn name_unnamed_columns(names: &mut [String]) -> Result<()> {
    let given_names: HashSet<String> = names.iter().cloned().collect();
    for (number, name) in (1..).zip(names).filter(|(_, name)| name.is_empty()) {
        *name = format!("column_{number}");
        ensure!(!given_names.contains(name), "column {number} has no name, and another column is named `{name}`");
    }
    Ok(())
}

fn describe_columns(names: &[String], mapping: &mut Mapping) -> Result<Vec<Column>> {
    let mut missing_columns = mapping.list_columns();
    missing_columns.retain(|column| !names.iter().any(|name| is_same_name(name, column)));
    mapping.resolve_columns(&missing_columns, names)?;
    ensure!(
        names
            .iter()
            .any(|name| matches!(mapping.get_role(name), Role::Text | Role::Vector) || mapping.is_chunks_column(name)),
        "there is neither a text nor a vector column; pass --text-column with one of {names:?}"
    );
    let (mut columns, mut column_indexes) = (Vec::<Column>::new(), HashMap::new());
    for (index, name) in names.iter().enumerate() {
        let role = mapping.get_role(name);
        let column_type = match role {
            Role::Ignored => continue,
            _ if mapping.has_type(name) => ColumnType::String,
            _ if mapping.is_chunks_column(name) => ColumnType::Json,
            Role::Vector => ColumnType::Vector,
            Role::MetadataObject => ColumnType::Json,
            Role::Id | Role::Tenant => ColumnType::Identifier,
            Role::Text | Role::MetadataEntry => ColumnType::String,
        };
        let column_index = *column_indexes.entry(name).or_insert(columns.len());
        match columns.get_mut(column_index) {
            None => columns.push(Column { name: name.clone(), indexes: vec![index], role, column_type }),
            Some(column) if matches!(role, Role::Text | Role::MetadataEntry) => column.indexes.push(index),
            Some(_) => bail!("the header has two columns named `{name}`"),
        }
    }
    Ok(columns)
}
