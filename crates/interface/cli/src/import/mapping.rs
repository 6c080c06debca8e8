//! Maps the columns of a row to the fields of a bulk line.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use raftsearch_model::{DocumentKey, json};
use serde::Serialize;
use serde_json::value::RawValue;

use super::source::{MAX_ROW_BYTES, Row};

const DEFAULT_TEXT_COLUMN: &str = "text";

type Columns<'a> = BTreeMap<String, &'a RawValue>;

/// Names are compared without regard to case, and with spaces and hyphens as underscores.
#[derive(clap::Args)]
#[command(next_help_heading = "Columns")]
pub struct Mapping {
    /// The column or key of the id.
    #[arg(long, value_name = "NAME", default_value = "id")]
    pub id_column: String,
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
    /// Columns to leave out, separated by commas. All other columns become metadata.
    #[arg(long = "ignore-column", value_name = "NAME", value_delimiter = ',')]
    ignored_columns: Vec<String>,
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
    Value(&'a RawValue),
    Object(Columns<'a>),
}

/// A bulk line whose values are copied from the row unparsed. The server checks them.
#[derive(Default, Serialize)]
struct BulkLine<'a> {
    op: Option<&'a RawValue>,
    id: Option<String>,
    tenant: Option<String>,
    if_version: Option<u64>,
    text: Option<ValueOrObject<'a>>,
    vector: Option<&'a RawValue>,
    metadata: Option<ValueOrObject<'a>>,
}

/// Returns the characters of a column name in the form in which names are compared.
pub fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    let characters = name.trim().chars().flat_map(char::to_lowercase);
    characters.map(|character| if character.is_whitespace() || character == '-' { '_' } else { character })
}

pub fn is_same_name(first: &str, second: &str) -> bool {
    // Most pairs differ in their first letter, which is much cheaper to compare.
    if let (Some(a), Some(b)) = (first.bytes().next(), second.bytes().next())
        && a.is_ascii_alphabetic()
        && b.is_ascii_alphabetic()
        && !a.eq_ignore_ascii_case(&b)
    {
        return false;
    }
    first == second || normalize_name(first).eq(normalize_name(second))
}

impl Mapping {
    pub fn get_role(&self, column: &str) -> Role {
        let matches = |name: &str| is_same_name(name, column);
        if self.ignored_columns.iter().any(|name| matches(name)) {
            Role::Ignored
        } else if matches(&self.id_column) {
            Role::Id
        } else if self.text_columns.iter().any(|name| matches(name))
            || (self.text_columns.is_empty() && matches(DEFAULT_TEXT_COLUMN))
        {
            Role::Text
        } else if matches(self.vector_column.as_deref().unwrap_or("vector")) {
            Role::Vector
        } else if matches(self.tenant_column.as_deref().unwrap_or("tenant")) {
            Role::Tenant
        } else if matches("metadata") {
            Role::MetadataObject
        } else {
            Role::MetadataEntry
        }
    }

    /// Returns the columns that options name. A table must have them all.
    pub fn list_named_columns(&self) -> impl Iterator<Item = &String> {
        self.text_columns.iter().chain(&self.tenant_column).chain(&self.vector_column).chain(&self.ignored_columns)
    }

    /// Appends the bulk line of `row` to `body`, and returns the hash of its document's key.
    pub fn append_line(&self, row: &Row, body: &mut Vec<u8>) -> Result<u64> {
        ensure!(row.json.len() <= MAX_ROW_BYTES, "the row is longer than {MAX_ROW_BYTES} bytes");
        if let Some(defect) = &row.defect {
            bail!("{defect}");
        }
        let mut line = self.map_columns(json::decode(row.json.as_bytes())?)?;
        if let Some(tenant) = &self.tenant {
            let row_tenant = line.tenant.get_or_insert_with(|| tenant.clone());
            ensure!(row_tenant == tenant, "the row's tenant is {row_tenant:?}, but --tenant is {tenant:?}");
        }
        if self.no_overwrite {
            ensure!(line.op.is_none_or(|op| op.get() == "\"put\""), "with --no-overwrite, `op` must be \"put\"");
            line.if_version = Some(0);
        }
        let id = line.id.as_ref().with_context(|| format!("the row has no `{}`; see --id-column", self.id_column))?;
        serde_json::to_writer(&mut *body, &line)?;
        body.push(b'\n');
        Ok(DocumentKey::new(line.tenant.as_deref().unwrap_or_default(), id).compute_hash())
    }

    fn map_columns<'a>(&self, mut columns: Columns<'a>) -> Result<BulkLine<'a>> {
        let mut line = BulkLine { op: columns.remove("op"), ..BulkLine::default() };
        if let Some(version) = columns.remove("if_version") {
            line.if_version = serde_json::from_str(version.get()).context("`if_version` is invalid")?;
        }
        let (mut texts, mut entries, mut object) = (Columns::new(), Columns::new(), None);
        let mut has_content_column = false;
        for (name, value) in columns {
            let role = self.get_role(&name);
            has_content_column |= matches!(role, Role::Text | Role::Vector);
            match role {
                Role::MetadataEntry => drop(entries.insert(name, value)),
                _ if value.get() == "null" => {}
                Role::Id => line.id = Some(parse_identifier(&name, value)?),
                Role::Tenant => line.tenant = Some(parse_identifier(&name, value)?),
                Role::Text => drop(texts.insert(name, value)),
                Role::Vector => line.vector = Some(value),
                Role::MetadataObject => object = Some(value),
                Role::Ignored => {}
            }
        }
        ensure!(
            has_content_column || entries.is_empty() || line.op.is_some(),
            "the row has neither a text nor a vector column; pass --text-column with one of {:?}",
            entries.keys()
        );
        line.text = match self.text_columns.len() {
            0 | 1 => texts.into_values().next().map(ValueOrObject::Value),
            _ => Some(ValueOrObject::Object(texts)),
        };
        line.metadata = merge_metadata(object, entries)?;
        Ok(line)
    }
}

/// Reads an id or a tenant from a string or an integer.
fn parse_identifier(name: &str, value: &RawValue) -> Result<String> {
    let text = value.get();
    if text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(text.to_owned());
    }
    serde_json::from_str(text)
        .ok()
        .with_context(|| format!("`{name}` is {text:.64}, but it must be a string or an integer"))
}

fn merge_metadata<'a>(object: Option<&'a RawValue>, mut entries: Columns<'a>) -> Result<Option<ValueOrObject<'a>>> {
    if entries.is_empty() {
        return Ok(object.map(ValueOrObject::Value));
    }
    if let Some(object) = object {
        for (name, value) in json::decode::<Columns>(object.get().as_bytes()).context("`metadata` is invalid")? {
            ensure!(!entries.contains_key(&name), "`{name:.64}` is both a column and a key of `metadata`");
            entries.insert(name, value);
        }
    }
    Ok(Some(ValueOrObject::Object(entries)))
}
