//! Reads Parquet as JSON objects.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::File;
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use jiff::SignedDuration;
use jiff::civil::{DateTime, date};
use parquet::basic::{ConvertedType, LogicalType, Repetition, TimeUnit, Type as PhysicalType};
use parquet::column::reader::ColumnReader;
use parquet::data_type::Int96;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::Type;
use serde::Serialize;

use super::cell::is_json;
use super::mapping::{Mapping, Role};
use super::number::is_exact_number;
use super::object::is_same_name;
use super::parquet_index::RangeIndex;
use super::parquet_pages::NonEmptyPages;
use super::parquet_types::check_column_types;
use super::source::{Row, RowSink};

const UNIX_EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);
const UNIX_EPOCH_JULIAN_DAY: i64 = 2_440_588;

pub struct ParquetFile {
    reader: SerializedFileReader<File>,
    /// The columns that are not ignored.
    projection: Type,
    /// For each column of `projection`, whether its decimals are read as text, and so are never rounded.
    keeps_digits: Vec<bool>,
    range_index: Option<RangeIndex>,
}

impl ParquetFile {
    pub fn open(file: File, mapping: &Mapping) -> Result<Self> {
        let reader = SerializedFileReader::new(file)?;
        let schema = reader.metadata().file_metadata().schema_descr();
        let is_imported = |name: &str| mapping.get_role(name) != Role::Ignored;
        check_column_types(reader.metadata().file_metadata(), mapping)?;
        let mut fields = schema.root_schema().get_fields().to_vec();
        let range_index = RangeIndex::find(reader.metadata().file_metadata())
            .filter(|index| is_imported(&index.name) && fields.iter().all(|field| field.name() != index.name));
        fields.retain(|field| is_imported(field.name()));
        let mut names = HashSet::new();
        if let Some(field) = fields.iter().find(|field| !names.insert(field.name())) {
            bail!("two columns are named `{}`; rename one, or see --ignore-column", field.name());
        }
        let is_text =
            |name| mapping.has_type(name) || matches!(mapping.get_role(name), Role::Id | Role::Tenant | Role::Text);
        let keeps_digits = fields.iter().map(|field| is_text(field.name())).collect();
        let projection = Type::group_type_builder(schema.name()).with_fields(fields).build()?;
        Ok(Self { reader, projection, keeps_digits, range_index })
    }

    pub fn has_column(&self, name: &str) -> bool {
        let metadata = self.reader.metadata().file_metadata();
        metadata.schema().get_fields().iter().any(|field| is_same_name(field.name(), name))
            || RangeIndex::find(metadata).is_some_and(|index| is_same_name(&index.name, name))
    }

    pub fn read_rows(&self, progress_bar: &ProgressBar, sink: RowSink) -> Result<()> {
        let row_count = self.reader.metadata().file_metadata().num_rows();
        let bytes_per_row = progress_bar.length().unwrap_or(0) as f64 / row_count as f64;
        let mut line_number = 0;
        for index in 0..self.reader.num_row_groups() {
            let row_group = NonEmptyPages(self.reader.get_row_group(index)?);
            let legacy_timestamps = read_legacy_timestamps(&row_group)?;
            let mut encoder = Encoder { json: Vec::new(), keeps_digits: false, legacy_timestamps, defect: None };
            for row in row_group.get_row_iter(Some(self.projection.clone()))? {
                line_number += 1;
                let row = row.with_context(|| format!("cannot read row {line_number}"))?;
                let columns = row.get_column_iter().zip(self.projection.get_fields()).zip(&self.keeps_digits);
                let mut defect = None;
                encoder.append_items(*b"{}", columns, |encoder, (((name, field), schema), &keeps_digits)| {
                    encoder.keeps_digits = keeps_digits;
                    encoder.append_entry(name, field, schema);
                    if let Some(error) = encoder.defect.take() {
                        defect.get_or_insert(format!("column `{name}` is invalid: {error:#}"));
                    }
                });
                if let Some(index) = &self.range_index {
                    encoder.extend_object(&index.name, index.compute_value(line_number - 1));
                }
                progress_bar.set_position((line_number as f64 * bytes_per_row) as u64);
                let json = str::from_utf8(&encoder.json)?.to_owned();
                encoder.json.clear();
                if sink(Row { line_number, json, defect }).is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// The values of each INT96 column that are not null, by the address of the column's type.
type LegacyTimestamps = HashMap<*const Type, VecDeque<Int96>>;

/// Reads the timestamps that Spark writes by default, which the row reader would truncate to milliseconds.
fn read_legacy_timestamps(row_group: &dyn RowGroupReader) -> Result<LegacyTimestamps> {
    let mut timestamps = HashMap::new();
    for (index, column) in row_group.metadata().schema_descr().columns().iter().enumerate() {
        if column.physical_type() == PhysicalType::INT96
            && let ColumnReader::Int96ColumnReader(mut reader) = row_group.get_column_reader(index)?
        {
            let mut values = Vec::new();
            reader.read_records(usize::MAX, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut values)?;
            timestamps.insert(std::ptr::from_ref(column.self_type()), values.into());
        }
    }
    Ok(timestamps)
}

/// Returns whether `repeated`, the field of a LIST, is the element type itself. These are the rules of the row reader.
fn is_element_type(repeated: &Type) -> bool {
    let Type::GroupType { basic_info, fields } = repeated else { return true };
    let has_legacy_name = repeated.name() == "array" || repeated.name().ends_with("_tuple");
    basic_info.converted_type() != ConvertedType::LIST
        && match &fields[..] {
            [field] => has_legacy_name && field.get_basic_info().repetition() != Repetition::REPEATED,
            _ => true,
        }
}

/// Returns the field at `index` of the group `schema`.
fn get_child(schema: &Type, index: usize) -> &Type {
    &schema.get_fields()[index]
}

struct Encoder {
    json: Vec<u8>,
    keeps_digits: bool,
    legacy_timestamps: LegacyTimestamps,
    /// Why a value was encoded as null.
    defect: Option<anyhow::Error>,
}

impl Encoder {
    fn append_items<T>(
        &mut self,
        brackets: [u8; 2],
        items: impl Iterator<Item = T>,
        mut append_item: impl FnMut(&mut Self, T),
    ) {
        self.json.push(brackets[0]);
        for (index, item) in items.enumerate() {
            self.json.extend((index > 0).then_some(b','));
            append_item(self, item);
        }
        self.json.push(brackets[1]);
    }

    fn append_entry(&mut self, name: &str, field: &Field, schema: &Type) {
        self.append_json(name);
        self.json.push(b':');
        self.append_field(field, schema);
    }

    /// Adds an entry to the object that is all of `json`.
    fn extend_object(&mut self, name: &str, value: i128) {
        self.json.pop();
        self.json.extend((self.json.len() > 1).then_some(b','));
        self.append_json(name);
        self.json.extend(format!(":{value}}}").bytes());
    }

    fn append_json(&mut self, value: impl Serialize) {
        serde_json::to_writer(&mut self.json, &value).expect("a scalar serializes");
    }

    fn append_field(&mut self, field: &Field, schema: &Type) {
        match field {
            Field::Group(row) => {
                self.append_items(*b"{}", row.get_column_iter().enumerate(), |encoder, (index, (name, field))| {
                    encoder.append_entry(name, field, get_child(schema, index));
                });
            }
            Field::ListInternal(list) => {
                let schema = match (schema.get_basic_info().converted_type(), list.elements()) {
                    // The row reader wraps a two-level list in a second list.
                    (ConvertedType::LIST, [elements]) if is_element_type(get_child(schema, 0)) => {
                        return self.append_field(elements, get_child(schema, 0));
                    }
                    (ConvertedType::LIST | ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE, [_, ..]) => {
                        get_child(get_child(schema, 0), 0)
                    }
                    _ => schema,
                };
                self.append_items(*b"[]", list.elements().iter(), |encoder, field| encoder.append_field(field, schema));
            }
            Field::MapInternal(map) => self.append_items(*b"{}", map.entries().iter(), |encoder, (key, field)| {
                let start = encoder.json.len();
                encoder.append_field(key, get_child(get_child(schema, 0), 0));
                let key = encoder.json.split_off(start);
                let name = serde_json::from_slice(&key).unwrap_or_else(|_| String::from_utf8_lossy(&key).into_owned());
                encoder.append_entry(&name, field, get_child(get_child(schema, 0), 1));
            }),
            _ => {
                if let Err(error) = self.append_scalar(field, schema) {
                    self.defect.get_or_insert(error);
                    self.append_json(());
                }
            }
        }
    }

    fn append_scalar(&mut self, field: &Field, schema: &Type) -> Result<()> {
        let logical_type = schema.get_basic_info().logical_type_ref();
        match *field {
            Field::Null => self.append_json(()),
            Field::Float16(value) => self.append_float(value.to_f32())?,
            Field::Float(value) => self.append_float(value)?,
            Field::Double(value) => self.append_float(value)?,
            Field::Decimal(_) => {
                let text = field.to_string();
                let text = text.trim_end_matches('.');
                ensure!(
                    self.keeps_digits || is_exact_number(text),
                    "{text} would be rounded; pass --type COLUMN=string"
                );
                self.json.extend(text.as_bytes());
            }
            Field::Str(ref text) if logical_type == Some(&LogicalType::Json) && is_json(text) => {
                self.json.extend(text.as_bytes());
            }
            Field::Str(ref text) => self.append_json(text),
            Field::Bytes(ref bytes) if logical_type == Some(&LogicalType::Uuid) => {
                let mut text = format!("{:032x}", u128::from_be_bytes(bytes.data().try_into()?));
                [20, 16, 12, 8].into_iter().for_each(|offset| text.insert(offset, '-'));
                self.append_json(text);
            }
            Field::Bytes(ref bytes) => {
                self.append_json(bytes.as_utf8().ok().context("it holds binary data; see --ignore-column")?);
            }
            Field::Date(days) => {
                let start = UNIX_EPOCH.checked_add(SignedDuration::from_hours(24 * i64::from(days)))?;
                self.append_json(start.date().to_string());
            }
            Field::TimestampMillis(_) if schema.is_primitive() && schema.get_physical_type() == PhysicalType::INT96 => {
                let value = self.legacy_timestamps.get_mut(&std::ptr::from_ref(schema)).and_then(VecDeque::pop_front);
                let Some(&[low, high, day]) = value.as_ref().map(Int96::data) else { bail!("a timestamp is missing") };
                let days = SignedDuration::from_hours(24 * (i64::from(day) - UNIX_EPOCH_JULIAN_DAY));
                self.append_timestamp(days + SignedDuration::from_nanos(i64::from(high) << 32 | i64::from(low)))?;
            }
            Field::TimestampMillis(value) => self.append_timestamp(SignedDuration::from_millis(value))?,
            Field::TimestampMicros(value) => self.append_timestamp(SignedDuration::from_micros(value))?,
            Field::TimeMillis(value) => self.append_time(SignedDuration::from_millis(value.into()))?,
            Field::TimeMicros(value) => self.append_time(SignedDuration::from_micros(value))?,
            // The row reader knows only the legacy annotations, which have no nanoseconds and no local times.
            Field::Long(value) => match logical_type {
                Some(LogicalType::Timestamp(time)) => self.append_timestamp(create_duration(value, &time.unit))?,
                Some(LogicalType::Time(time)) => self.append_time(create_duration(value, &time.unit))?,
                _ => self.append_json(value),
            },
            Field::Int(value) if matches!(logical_type, Some(LogicalType::Time(_))) => {
                self.append_time(SignedDuration::from_millis(value.into()))?;
            }
            _ => write!(self.json, "{field}")?,
        }
        Ok(())
    }

    /// Encodes NaN, which data frames write for a missing value, as null.
    fn append_float(&mut self, value: impl Serialize + Into<f64> + Copy) -> Result<()> {
        ensure!(!value.into().is_infinite(), "it holds an infinite number");
        self.append_json(value);
        Ok(())
    }

    fn append_timestamp(&mut self, since_epoch: SignedDuration) -> Result<()> {
        Ok(write!(self.json, "\"{}Z\"", UNIX_EPOCH.checked_add(since_epoch)?)?)
    }

    fn append_time(&mut self, since_midnight: SignedDuration) -> Result<()> {
        Ok(write!(self.json, "\"{}\"", UNIX_EPOCH.time().checked_add(since_midnight)?)?)
    }
}

fn create_duration(value: i64, unit: &TimeUnit) -> SignedDuration {
    match unit {
        TimeUnit::MILLIS => SignedDuration::from_millis(value),
        TimeUnit::MICROS => SignedDuration::from_micros(value),
        TimeUnit::NANOS => SignedDuration::from_nanos(value),
    }
}
