//! The list of Parquet column types that the importer converts.
//!
//! Arrow-based writers store types that Parquet lacks, such as a duration, as plain integers or bytes. Only the Arrow schema
//! in the file's metadata tells them apart, so both schemas are checked.

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::Type;
use polars_arrow_format::ipc::planus::ReadAsRoot;
use polars_arrow_format::ipc::{FieldRef, MessageHeaderRef, MessageRef, TypeRef};

use super::cell::ColumnType;
use super::mapping::{Mapping, Role};

/// The Arrow extension types whose stored values keep their meaning.
const KNOWN_EXTENSIONS: [&str; 2] = ["arrow.json", "arrow.uuid"];
/// These store a flat list, which loses the shape of a tensor with several axes.
const TENSOR_EXTENSIONS: [&str; 3] = ["arrow.fixed_shape_tensor", "ray.data.arrow_tensor", "ray.data.arrow_tensor_v2"];

/// Fails if an imported column has a type that is not known. Its stored value is imported only if `--type` names
/// it a number, or converts a stored string: as a string, the period `2024-03` would become "650".
pub fn check_column_types(metadata: &FileMetaData, mapping: &Mapping) -> Result<()> {
    let is_imported = |name: &str| mapping.get_role(name) != Role::Ignored;
    for field in metadata.schema().get_fields().iter().filter(|field| is_imported(field.name())) {
        if let Some(type_name) = find_unknown_parquet_type(field) {
            bail!("column `{}` has the unsupported type {type_name}; see --ignore-column", field.name());
        }
    }
    let entry = metadata.key_value_metadata().into_iter().flatten().find(|entry| entry.key == "ARROW:schema");
    let Some(text) = entry.and_then(|entry| entry.value.as_ref()) else { return Ok(()) };
    let is_string = |name: &str| {
        let mut leaves = metadata.schema_descr().columns().iter().filter(|leaf| leaf.path().parts()[0] == name);
        leaves.all(|leaf| leaf.converted_type() == ConvertedType::UTF8)
    };
    let uses_stored_value =
        |name: &str| mapping.find_type(name).is_some_and(|it| matches!(it, ColumnType::Number(_)) || is_string(name));
    let column = find_unknown_arrow_column(text, |name| is_imported(name) && !uses_stored_value(name));
    match column.context("the file's Arrow schema is malformed")? {
        Some((name, type_name)) => bail!(
            "column `{name}` has the unsupported type {type_name}; convert it to a string or a number, pass \
             --ignore-column {name:?}, or import a stored number with --type \"{name}=number\""
        ),
        None => Ok(()),
    }
}

fn find_unknown_parquet_type(field: &Type) -> Option<String> {
    use LogicalType::*;
    let info = field.get_basic_info();
    match info.logical_type_ref() {
        _ if info.converted_type() == ConvertedType::INTERVAL => return Some("INTERVAL".to_owned()),
        // `Unknown` is the type of a column that is always null.
        None | Some(Unknown | Map | List | String | Enum | Json | Uuid) => {}
        Some(Integer(_) | Decimal(_) | Float16 | Date | Time(_) | Timestamp(_)) => {}
        Some(other) => return Some(format!("{other:?}")),
    }
    field.is_group().then(|| field.get_fields().iter().find_map(|child| find_unknown_parquet_type(child)))?
}

/// Returns the name and the unknown type of a column that `is_checked`, in the Base64 `text` of an Arrow message.
fn find_unknown_arrow_column(text: &str, is_checked: impl Fn(&str) -> bool) -> Result<Option<(String, String)>> {
    let bytes = BASE64_STANDARD.decode(text)?;
    // The message follows its length, which newer writers precede with a marker.
    let offset = if bytes.starts_with(&[0xff; 4]) { 8 } else { 4 };
    let message = MessageRef::read_as_root(bytes.get(offset..).unwrap_or_default())?;
    let Some(MessageHeaderRef::Schema(schema)) = message.header()? else { bail!("the message holds no schema") };
    let mut field_count = 0;
    for column in schema.fields()?.into_iter().flatten() {
        let column = column?;
        let name = column.name()?.unwrap_or_default();
        let mut fields = Vec::from_iter(is_checked(name).then_some(column));
        while let Some(field) = fields.pop() {
            if let Some(type_name) = describe_unknown_arrow_type(field)? {
                return Ok(Some((name.to_owned(), type_name)));
            }
            for child in field.children()?.into_iter().flatten() {
                field_count += 1;
                anyhow::ensure!(field_count <= bytes.len(), "it has more fields than bytes");
                fields.push(child?);
            }
        }
    }
    Ok(None)
}

fn describe_unknown_arrow_type(field: FieldRef) -> Result<Option<String>> {
    use TypeRef::*;
    let (mut extension, mut parameters) = (None, "");
    for entry in field.custom_metadata()?.into_iter().flatten() {
        let entry = entry?;
        match entry.key()? {
            Some("ARROW:extension:name") => extension = entry.value()?,
            Some("ARROW:extension:metadata") => parameters = entry.value().ok().flatten().unwrap_or_default(),
            _ => {}
        }
    }
    match extension.filter(|name| !KNOWN_EXTENSIONS.contains(name)) {
        Some(name) if !TENSOR_EXTENSIONS.contains(&name) => return Ok(Some(format!("{name:.64}"))),
        Some(_) => match parse_tensor_shape(parameters) {
            Some(shape) if shape.iter().filter(|&&length| length != 1).count() <= 1 => {}
            Some(shape) => return Ok(Some(format!("tensor of shape {shape:?}"))),
            None => return Ok(Some("tensor of unknown shape".to_owned())),
        },
        None => {}
    }
    Ok(match field.type_()?.context("a field has no type")? {
        Int(integer) if integer.bit_width()? > 64 => Some(format!("{}-bit integer", integer.bit_width()?)),
        Duration(duration) => Some(format!("duration in {:?}s", duration.unit()?).to_lowercase()),
        Null(_) | Bool(_) | Int(_) | FloatingPoint(_) | Decimal(_) | Date(_) | Time(_) | Timestamp(_) => None,
        Utf8(_) | LargeUtf8(_) | Utf8View(_) | Binary(_) | LargeBinary(_) | BinaryView(_) | FixedSizeBinary(_) => None,
        List(_) | LargeList(_) | FixedSizeList(_) | ListView(_) | LargeListView(_) | Struct(_) | Map(_) => None,
        other => Some(format!("{other:?}")),
    })
}

/// Arrow's `parameters` are an object with `shape`, and Ray's are the shape itself.
fn parse_tensor_shape(parameters: &str) -> Option<Vec<u64>> {
    let parameters: serde_json::Value = serde_json::from_str(parameters).ok()?;
    parameters.get("shape").unwrap_or(&parameters).as_array()?.iter().map(serde_json::Value::as_u64).collect()
}
