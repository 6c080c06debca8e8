//! Maps the columns of a row to the fields of a bulk line.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use raftsearch_model::{EXTERNAL_VERSION_KEY, Metadata, PLAIN_TEXT_FIELD};
use regex::Regex;
use serde::Serialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::cell::{ColumnType, parse_column_type};
use super::compile_pattern;
use super::object::{Json, Object, is_same_name, normalize_name, parse_array};
use super::private_comments::{PRIVATE_COMMENTS_FIELD, PrivateComments, remove_private_comments};
use super::source::{MAX_ROW_BYTES, Row};
use super::text_column::remove_text_column;

const DEFAULT_TEXT_COLUMN: &str = "text";
pub const CHUNKS_COLUMN: &str = "chunks";
/// The fields that only a patch has. In other rows, columns with these names are metadata.
const PATCH_FIELDS: [&str; 6] = ["append", "add", "remove", "remove_vector", "put_chunks", "remove_chunks"];
/// Names of columns that probably identify their rows.
static ID_COLUMN_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let subjects = "ticket|issue|case|conversation|incident|request|article|document|doc|record";
    compile_pattern(&format!("^({subjects})?_?(id|uuid|guid|key|number|no|#)$"))
});
/// Names of columns that probably hold vectors, and values that are lists of numbers, also as the text of a CSV cell.
static VECTOR_COLUMN_NAME: LazyLock<Regex> = LazyLock::new(|| compile_pattern("(?i)embed|vector|(^|_)(emb|vec)$"));
static NUMBER_LIST: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r#"^"?\[\s*-?[\d.]"#));

/// Names are compared without regard to case, and with spaces and hyphens as underscores. A name such as
/// _source.subject reaches into nested objects.
#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Columns")]
pub struct Mapping {
    /// The column or key of the id [default: id].
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
    /// Derive each id from its row's content and position. It is the default if no column is named like an id.
    #[arg(long, conflicts_with = "id_column")]
    generate_ids: bool,
    /// The column of the tenant [default: tenant].
    #[arg(long, value_name = "NAME")]
    tenant_column: Option<String>,
    /// The tenant of all rows.
    #[arg(long, conflicts_with = "tenant_column")]
    tenant: Option<String>,
    /// The columns of the text, separated by commas. Several become named fields [default: text].
    #[arg(long = "text-column", value_name = "NAME", value_delimiter = ',')]
    text_columns: Vec<String>,
    /// The column of the vector [default: vector].
    #[arg(long, value_name = "NAME")]
    vector_column: Option<String>,
    /// The column of an object whose keys become metadata keys, such as _source [default: metadata].
    #[arg(long, value_name = "NAME")]
    metadata_column: Option<String>,
    /// Columns to leave out, separated by commas. All other columns become metadata.
    #[arg(long = "ignore-column", value_name = "NAME", value_delimiter = ',')]
    ignored_columns: Vec<String>,
    /// The type of a column: string, number, decimal-comma, boolean, json, list, list:SEPARATOR, date:dmy, date:mdy,
    /// date:ymd, or date:FORMAT as in date:%d/%m/%Y. Can be repeated [default: in CSV, inferred from all rows].
    #[arg(long = "type", value_name = "COLUMN=TYPE", value_parser = parse_column_type)]
    types: Vec<(String, ColumnType)>,
    /// Store the column `chunks` as a metadata key, instead of as the document's chunks.
    #[arg(long)]
    chunks_as_metadata: bool,
    /// What to do with comments that are marked as private, as by "public": false [default: reject their rows].
    #[arg(long, value_name = "MODE")]
    private_comments: Option<PrivateComments>,
    /// Write an exported row even if its document has had a higher external version than its `_external_version`.
    #[arg(long, help_heading = None)]
    ignore_external_versions: bool,
    /// Skip rows whose documents exist, so that a backfill does not overwrite live edits.
    #[arg(long, help_heading = None)]
    pub no_overwrite: bool,
}

/// What a column is used for.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Id,
    Tenant,
    Text,
    Vector,
    /// An object whose entries are metadata.
    MetadataObject,
    /// One entry of the metadata.
    MetadataEntry,
    Ignored,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ValueOrObject<'a> {
    Value(Json<'a>),
    Object(Object<'a>),
}

/// A bulk line whose values are copied from the row unparsed. The server checks them.
#[derive(Serialize)]
struct BulkLine<'a> {
    op: Option<Json<'a>>,
    id: &'a str,
    tenant: Option<&'a str>,
    if_version: Option<u64>,
    #[serde(flatten)]
    exported_version: Option<ExportedVersion>,
    text: Option<ValueOrObject<'a>>,
    vector: Option<Json<'a>>,
    metadata: Option<ValueOrObject<'a>>,
    #[serde(flatten)]
    other_fields: Object<'a>,
}

/// The fields that keep an exported document from replacing a newer version of itself.
#[derive(Serialize)]
struct ExportedVersion {
    external_version: u64,
    allow_equal_version: bool,
}

/// What the order and the repetition of a bulk line depend on.
pub struct LineSummary {
    /// A hash of the tenant and the id.
    pub key_hash: u128,
    pub has_append: bool,
    pub is_put: bool,
    pub is_patch: bool,
    /// Whether the line has an `if_version` of 0.
    pub requires_absence: bool,
    /// Whether the line has a version that keeps its repetition from applying. An `if_version` of 0 applies again after a deletion.
    pub is_conditional: bool,
    /// Whether a version conflict can only mean that the document is newer than the row's `_external_version`.
    pub may_be_outdated: bool,
}

impl Mapping {
    pub fn get_id_column(&self) -> Option<&str> {
        (!self.generate_ids).then(|| self.id_column.as_deref().unwrap_or("id"))
    }

    fn get_tenant_column(&self) -> &str {
        self.tenant_column.as_deref().unwrap_or("tenant")
    }

    fn get_vector_column(&self) -> &str {
        self.vector_column.as_deref().unwrap_or("vector")
    }

    fn get_metadata_column(&self) -> &str {
        self.metadata_column.as_deref().unwrap_or("metadata")
    }

    fn iter_text_columns(&self) -> impl Iterator<Item = &str> {
        let default_column = self.text_columns.is_empty().then_some(DEFAULT_TEXT_COLUMN);
        self.text_columns.iter().map(String::as_str).chain(default_column)
    }

    /// Returns the columns of the text and of the vector.
    pub fn iter_content_columns(&self) -> impl Iterator<Item = &str> {
        self.iter_text_columns().chain([self.get_vector_column()])
    }

    /// Returns whether `column` has the document's chunks, which it does unless an option takes it or its texts or vectors.
    pub fn is_chunks_column(&self, column: &str) -> bool {
        let is_chunks = |path: &str| is_same_name(path.split('.').next().unwrap_or_default(), CHUNKS_COLUMN);
        is_same_name(column, CHUNKS_COLUMN)
            && !self.chunks_as_metadata
            && self.get_role(column) == Role::MetadataEntry
            && !self.iter_content_columns().any(is_chunks)
    }

    pub fn get_role(&self, column: &str) -> Role {
        let matches = |name: &str| is_same_name(name, column);
        if self.ignored_columns.iter().any(|name| matches(name)) {
            Role::Ignored
        } else if self.get_id_column().is_some_and(matches) {
            Role::Id
        } else if self.iter_text_columns().any(matches) {
            Role::Text
        } else if matches(self.get_vector_column()) {
            Role::Vector
        } else if matches(self.get_tenant_column()) {
            Role::Tenant
        } else if matches(self.get_metadata_column()) {
            Role::MetadataObject
        } else {
            Role::MetadataEntry
        }
    }

    /// Returns whether `--type` names `column`. Its values are then converted by [`Mapping::append_line`].
    pub fn has_type(&self, column: &str) -> bool {
        self.find_type(column).is_some()
    }

    /// Returns the type that `--type` gives `column`.
    pub fn find_type(&self, column: &str) -> Option<&ColumnType> {
        self.types.iter().find(|(name, _)| is_same_name(name, column)).map(|(_, column_type)| column_type)
    }

    /// Returns the id column, and the columns that options name.
    pub fn list_columns(&self) -> Vec<String> {
        let columns = self.text_columns.iter().chain(&self.tenant_column).chain(&self.vector_column);
        let columns = columns.chain(&self.metadata_column).chain(&self.ignored_columns);
        let columns = columns.chain(self.types.iter().map(|(name, _)| name)).map(String::as_str);
        columns.chain(self.get_id_column()).map(str::to_owned).collect()
    }

    /// Fails if the file, whose columns are `names`, lacks a column that an option names. Generates ids if it has none.
    pub fn resolve_columns(&mut self, missing_columns: &[String], names: &[String]) -> Result<()> {
        let Some(name) = missing_columns.first() else { return Ok(()) };
        let is_default_id =
            self.id_column.is_none() && self.get_id_column() == Some(name) && missing_columns.len() == 1;
        ensure!(is_default_id, "there is no column `{name}`, only {names:?}");
        if let Some(name) = names.iter().find(|name| ID_COLUMN_NAME.is_match(&String::from_iter(normalize_name(name))))
        {
            bail!(
                "there is no column `id`; pass --id-column {name:?} if that column holds the ids, or else --generate-ids"
            );
        }
        super::print_notice("The file has no column `id`, so each id is derived from its row's content and position.");
        self.generate_ids = true;
        Ok(())
    }

    /// Appends the bulk line of `row`, which has `row_index` in the file, to `body`.
    pub fn append_line(&self, row: &Row, row_index: u64, body: &mut Vec<u8>) -> Result<LineSummary> {
        ensure!(row.json.len() <= MAX_ROW_BYTES, "the row is longer than {MAX_ROW_BYTES} bytes");
        if let Some(defect) = &row.defect {
            bail!("{defect}");
        }
        let mut columns = self.prepare_columns(&row.json)?;
        let id = match self.get_id_column() {
            Some(name) => self
                .take_identifier(&mut columns, name)?
                .with_context(|| format!("the row has no `{name}`; see --id-column"))?,
            None => generate_id(&row.json, row_index),
        };
        let row_tenant = self.take_identifier(&mut columns, self.get_tenant_column())?;
        if let Some((row_tenant, tenant)) = row_tenant.as_ref().zip(self.tenant.as_ref()) {
            ensure!(row_tenant == tenant, "the row's tenant is {row_tenant:?}, but --tenant is {tenant:?}");
        }
        let tenant = row_tenant.as_deref().or(self.tenant.as_deref());
        let (op, if_version) = self.remove_operation(&mut columns)?;
        let is_patch = op.as_ref().is_some_and(|op| op.get() == "\"patch\"");
        let is_put = is_put_operation(op.as_deref());
        let mut other_fields = Object::default();
        for name in PATCH_FIELDS.into_iter().filter(|_| is_patch).chain(["external_version", "allow_equal_version"]) {
            other_fields.0.extend(self.remove_field(&mut columns, name)?.map(|value| (name.to_owned(), value)));
        }
        let text_columns = Vec::from_iter(self.iter_text_columns());
        let private_text = remove_private_comments(&mut columns, &text_columns, self.private_comments)?;
        let column_count = columns.0.len();
        let mut text = self.remove_text(&mut columns, is_patch)?;
        if self.private_comments == Some(PrivateComments::Separate) {
            text = add_private_text(text, private_text)?;
        }
        let vector = columns.remove_value(self.get_vector_column())?;
        let mut has_content_column =
            columns.0.len() < column_count || !self.text_columns.is_empty() || self.vector_column.is_some();
        // The vectors stay chunks if an option has taken only their texts.
        let has_chunks = self.is_chunks_column(CHUNKS_COLUMN)
            || !self.chunks_as_metadata
                && matches!(self.get_role(CHUNKS_COLUMN), Role::MetadataEntry | Role::Text)
                && columns.contains(&format!("{CHUNKS_COLUMN}.vector"));
        if let Some(index) = columns.find_key(CHUNKS_COLUMN).filter(|_| has_chunks) {
            let chunks = columns.0.remove(index).1;
            let is_sent = chunks.get() != "null" && (count_chunks(&chunks)? > 0 || is_patch);
            has_content_column |= chunks.get() != "null";
            other_fields.0.extend(is_sent.then(|| (CHUNKS_COLUMN.to_owned(), chunks)));
        }
        let mut object = columns.remove_value(self.get_metadata_column())?.filter(|value| value.get() != "null");
        ensure!(
            has_content_column || text.is_some() || columns.0.is_empty() || op.is_some(),
            "the row has neither a text nor a vector column; pass --text-column with one of {:?}",
            Vec::from_iter(columns.iter_names())
        );
        if vector.is_none() && op.is_none() && self.vector_column.is_none() {
            self.check_unused_vectors("", &columns)?;
            if let Some(Ok(entries)) = object.as_ref().map(|object| Object::parse(object.get())) {
                self.check_unused_vectors(&format!("{}.", self.get_metadata_column()), &entries)?;
            }
        }
        if !is_put {
            // An emptied object would replace the stored one. A table has null in the other columns of a delete.
            let mut original = Object::parse(&row.json)?;
            columns.remove_emptied_entries(&original);
            if let Some((value, original_value)) =
                object.as_mut().zip(original.remove_value(self.get_metadata_column())?)
                && let (Ok(mut entries), Ok(original)) =
                    (Object::parse(value.get()), Object::parse(original_value.get()))
                && value.get() != original_value.get()
            {
                entries.remove_emptied_entries(&original);
                *value = Cow::Owned(serde_json::value::to_raw_value(&entries)?);
            }
            columns.0.retain(|(_, value)| is_patch || value.get() != "null");
        }
        let metadata = merge_metadata(self.get_metadata_column(), object.as_deref(), columns)?;
        let has_append = other_fields.find_key("append").is_some();
        let has_external_version = other_fields.find_key("external_version").is_some();
        let is_conditional = if_version.is_some_and(|version| version > 0) || has_external_version;
        let exported_version = match &metadata {
            Some(metadata) if is_put && !has_external_version && !self.ignore_external_versions => {
                find_exported_version(&row.json, metadata)?
            }
            _ => None,
        };
        let may_be_outdated = exported_version.is_some() && if_version.is_none();
        let start = body.len();
        serde_json::to_writer(
            &mut *body,
            &BulkLine { op, id: &id, tenant, if_version, exported_version, text, vector, metadata, other_fields },
        )?;
        // In valid JSON, a line feed occurs only between tokens.
        if memchr::memchr(b'\n', &body[start..]).is_some() {
            body[start..].iter_mut().filter(|byte| **byte == b'\n').for_each(|byte| *byte = b' ');
        }
        body.push(b'\n');
        let key_hash = xxh3_128_with_seed(id.as_bytes(), xxh3_64(tenant.unwrap_or_default().as_bytes()));
        Ok(LineSummary {
            key_hash,
            has_append,
            is_put,
            is_patch,
            requires_absence: if_version == Some(0),
            is_conditional,
            may_be_outdated,
        })
    }

    /// Fails if one of `entries`, whose paths begin with `prefix`, seems to be a vector that would become metadata.
    fn check_unused_vectors(&self, prefix: &str, entries: &Object) -> Result<()> {
        for (name, value) in &entries.0 {
            let is_vector = NUMBER_LIST.is_match(value.get()) && VECTOR_COLUMN_NAME.is_match(name);
            if let Some(path) = is_vector.then(|| format!("{prefix}{name}")).filter(|path| !self.has_type(path)) {
                bail!(
                    "the row has no `vector`, but `{path}` looks like one; pass --vector-column {path:?}, or \
                     --type \"{path}=json\" to store it as metadata"
                );
            }
        }
        Ok(())
    }

    /// Parses a row, and applies `--ignore-column` and `--type`.
    fn prepare_columns<'a>(&self, json: &'a str) -> Result<Object<'a>> {
        let mut columns = Object::parse(json)?;
        for name in &self.ignored_columns {
            while columns.remove_value(name)?.is_some() {}
        }
        columns.check_unique_keys(0)?;
        for (name, column_type) in &self.types {
            let result = columns.edit_values(name, &mut |value| column_type.convert_value(value));
            result.with_context(|| format!("column `{name}` is invalid; see --type"))?;
        }
        Ok(columns)
    }

    /// Returns the id or tenant in the column `name`, and removes it unless it is also a text column.
    fn take_identifier(&self, columns: &mut Object, name: &str) -> Result<Option<String>> {
        match self.text_columns.iter().any(|column| is_same_name(column, name)) {
            true => remove_identifier(&mut Object(columns.0.clone()), name),
            false => remove_identifier(columns, name),
        }
    }

    /// Removes the bulk line's field `name`, unless an option gives that column another role. Null is no value.
    fn remove_field<'a>(&self, columns: &mut Object<'a>, name: &str) -> Result<Option<Json<'a>>> {
        let value = if self.get_role(name) == Role::MetadataEntry { columns.remove_value(name)? } else { None };
        Ok(value.filter(|value| value.get() != "null"))
    }

    /// Removes `op` and `if_version`.
    fn remove_operation<'a>(&self, columns: &mut Object<'a>) -> Result<(Option<Json<'a>>, Option<u64>)> {
        let (op, version) = (self.remove_field(columns, "op")?, self.remove_field(columns, "if_version")?);
        let is_put = is_put_operation(op.as_deref());
        ensure!(is_put || !self.generate_ids, "in a file without ids, `op` must be \"put\"");
        if self.no_overwrite {
            ensure!(is_put, "with --no-overwrite, `op` must be \"put\"");
            return Ok((op, Some(0)));
        }
        let version = version.map_or(Ok(None), |version| serde_json::from_str(version.get()));
        Ok((op, version.context("`if_version` is invalid")?))
    }

    /// In a patch, a column that is null removes its field.
    fn remove_text<'a>(&self, columns: &mut Object<'a>, is_patch: bool) -> Result<Option<ValueOrObject<'a>>> {
        if self.text_columns.len() <= 1 {
            let name = self.text_columns.first().map_or(DEFAULT_TEXT_COLUMN, String::as_str);
            let is_patched = is_patch && columns.is_specified(name)?;
            let text = remove_text_column(columns, name)?;
            ensure!(
                text.is_some() || !is_patched,
                "`{name}` is null or [] in a patch; omit it to keep the text, or write \"\" to empty the text"
            );
            return Ok(text.map(ValueOrObject::Value));
        }
        let mut fields = Object::default();
        for path in &self.text_columns {
            let key = columns.find_key(path).map(|index| columns.0[index].0.as_str());
            let name = key.unwrap_or_else(|| self.shorten_path(path)).to_owned();
            let removal = (is_patch && columns.is_specified(path)?).then_some(Cow::Borrowed(RawValue::NULL));
            fields.0.extend(remove_text_column(columns, path)?.or(removal).map(|text| (name, text)));
        }
        fields.check_unique_keys(0).context("two columns of --text-column have the same field name")?;
        Ok((!fields.0.is_empty()).then_some(ValueOrObject::Object(fields)))
    }

    /// Returns the last key of the text column `path`, unless another text column has that name or ends with it.
    fn shorten_path<'a>(&self, path: &'a str) -> &'a str {
        let last_key = path.rsplit('.').next();
        let has_last_key = |other: &&String| {
            other.rsplit('.').next() == last_key || last_key.is_some_and(|key| is_same_name(key, other))
        };
        let is_unique = self.text_columns.iter().filter(has_last_key).count() == 1;
        last_key.filter(|_| is_unique).unwrap_or(path)
    }
}

/// Returns `text` as named fields, with `private_text` as one of them.
fn add_private_text<'a>(
    text: Option<ValueOrObject<'a>>,
    private_text: Option<Json<'a>>,
) -> Result<Option<ValueOrObject<'a>>> {
    let mut fields = match text {
        Some(ValueOrObject::Object(fields)) => fields,
        Some(ValueOrObject::Value(value)) if value.get().starts_with('{') => {
            let fields = Object::parse(value.get())?.0.into_iter();
            Object(fields.map(|(name, text)| (name, Cow::Owned(text.into_owned()))).collect())
        }
        Some(ValueOrObject::Value(value)) => Object(vec![(PLAIN_TEXT_FIELD.to_owned(), value)]),
        None => Object::default(),
    };
    fields.0.extend(private_text.map(|text| (PRIVATE_COMMENTS_FIELD.to_owned(), text)));
    fields.check_unique_keys(0)?;
    Ok((!fields.0.is_empty()).then_some(ValueOrObject::Object(fields)))
}

fn find_exported_version(row_json: &str, metadata: &ValueOrObject) -> Result<Option<ExportedVersion>> {
    if !row_json.contains(EXTERNAL_VERSION_KEY) {
        return Ok(None);
    }
    // The server reports metadata that is no object.
    let version = Metadata::from_stored_json(serde_json::to_string(metadata)?).find_external_version().ok().flatten();
    Ok(version.map(|external_version| ExportedVersion { external_version, allow_equal_version: true }))
}

fn is_put_operation(op: Option<&RawValue>) -> bool {
    op.is_none_or(|op| op.get() == "\"put\"")
}

/// XXH3 combines a short input with its seed by XOR, so two rows could differ just as their indexes do, and get one id.
fn generate_id(row_json: &str, row_index: u64) -> String {
    const MAX_SHORT_INPUT_BYTES: usize = 16;
    let seed = if row_json.len() <= MAX_SHORT_INPUT_BYTES { xxh3_64(&row_index.to_le_bytes()) } else { row_index };
    format!("{:032x}", xxh3_128_with_seed(row_json.as_bytes(), seed))
}

/// Removes an id or a tenant, which is a string or an integer.
fn remove_identifier(columns: &mut Object, name: &str) -> Result<Option<String>> {
    let Some(value) = columns.remove_value(name)? else { return Ok(None) };
    let text = value.get();
    if text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(Some(text.to_owned()));
    }
    serde_json::from_str(text)
        .ok()
        .with_context(|| format!("`{name}` is {text:.64}, but it must be a string or an integer"))
}

/// Adds the entries of `object`, the value of the column `column`, to `entries`.
fn merge_metadata<'a>(
    column: &str,
    object: Option<&'a RawValue>,
    mut entries: Object<'a>,
) -> Result<Option<ValueOrObject<'a>>> {
    if entries.0.is_empty() {
        return Ok(object.map(|object| ValueOrObject::Value(Cow::Borrowed(object))));
    }
    if let Some(object) = object {
        let object = Object::parse(object.get()).with_context(|| format!("`{column}` is invalid"))?;
        let names: HashSet<_> = entries.iter_names().collect();
        if let Some(name) = object.iter_names().find(|name| names.contains(name)) {
            bail!("`{name:.64}` is both a column and a key of `{column}`");
        }
        entries.0.extend(object.0);
    }
    Ok(Some(ValueOrObject::Object(entries)))
}

/// Returns the length of `value`, and fails unless it is an array of chunks.
fn count_chunks(value: &RawValue) -> Result<usize> {
    let is_chunk = |object: Object| {
        let has_key = |key| object.iter_names().any(|name| name == key);
        has_key("id")
            && (has_key("text") || has_key("vector"))
            && object.iter_names().all(|name| ["id", "text", "vector", "field"].contains(&name))
    };
    let invalid_value = match parse_array(value) {
        Some(elements) => match elements.iter().find(|element| !Object::parse(element.get()).is_ok_and(is_chunk)) {
            Some(element) => *element,
            None => return Ok(elements.len()),
        },
        None => value,
    };
    bail!(
        "`chunks` holds {:.100}, but it must be a list of objects with `id`, `text` or `vector`, and optionally `field`; \
         drop another key with --ignore-column chunks.KEY, or pass --chunks-as-metadata",
        invalid_value.get()
    )
}
