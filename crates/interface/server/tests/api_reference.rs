//! Generates `docs/api-reference.md` from the OpenAPI document, and fails if the committed page differs.
//!
//! `RAFTSEARCH_UPDATE_DOCS=1 cargo test -p raftsearch-server --test api_reference` rewrites the page.

use serde_json::Value;

const PAGE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/api-reference.md");
const UPDATE_COMMAND: &str = "RAFTSEARCH_UPDATE_DOCS=1 cargo test -p raftsearch-server --test api_reference";

fn iterate_elements(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn iterate_entries(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

/// Returns a doc comment on one line, without rustdoc's links.
fn format_text(text: &Value) -> String {
    text.as_str().unwrap_or_default().replace('\n', " ").replace("[`", "`").replace("`]", "`").replace('|', "\\|")
}

/// Describes the values of `schema`. Null is left out, because it means the same as an absent field.
fn format_type(schema: &Value) -> String {
    let join_alternatives = |names: Vec<String>| names.join(" or ");
    if let Some((_, name)) = schema["$ref"].as_str().and_then(|reference| reference.rsplit_once('/')) {
        return format!("[{name}](#{})", name.to_lowercase());
    }
    if schema["enum"].is_array() {
        return join_alternatives(iterate_elements(&schema["enum"]).map(|value| format!("`{value}`")).collect());
    }
    if schema["oneOf"].is_array() {
        let alternatives = iterate_elements(&schema["oneOf"]).filter(|alternative| alternative["type"] != "null");
        return join_alternatives(alternatives.map(format_type).collect());
    }
    match schema["type"].as_str().or(schema["type"][0].as_str()) {
        Some("array") => format!("array of {}", format_type(&schema["items"])),
        Some("object") if schema["additionalProperties"].is_object() => {
            format!("map to {}", format_type(&schema["additionalProperties"]))
        }
        name => name.unwrap_or("any").to_owned(),
    }
}

fn format_row(name: &str, schema: &Value, is_required: bool, description: &Value) -> String {
    let requirement = if is_required { ", required" } else { "" };
    format!("| `{name}` | {}{requirement} | {} |\n", format_type(schema), format_text(description))
}

/// Returns the rows of the fields of `schema`, with those of the schemas that it combines.
fn format_fields(schema: &Value, document: &Value) -> String {
    let format_field = |(name, field): (&String, &Value)| {
        let is_required = iterate_elements(&schema["required"]).any(|required| required == name);
        let alternatives = iterate_elements(&field["oneOf"]).map(|alternative| resolve_schema(alternative, document));
        let schemas = [field].into_iter().chain(iterate_elements(&field["oneOf"])).chain(alternatives);
        let description = schemas.map(|schema| &schema["description"]).find(|text| text.is_string());
        format_row(name, field, is_required, description.unwrap_or(&Value::Null))
    };
    let included = iterate_elements(&schema["allOf"]).map(|part| resolve_schema(part, document));
    let parts = included.chain(iterate_elements(&schema["oneOf"])).map(|part| format_fields(part, document));
    parts.chain(iterate_entries(&schema["properties"]).map(format_field)).collect()
}

fn resolve_schema<'a>(schema: &'a Value, document: &'a Value) -> &'a Value {
    schema["$ref"].as_str().map_or(schema, |reference| document.pointer(&reference[1..]).expect(reference))
}

fn format_table(first_column: &str, rows: &str) -> String {
    if rows.is_empty() {
        String::new()
    } else {
        format!("| {first_column} | Type | Meaning |\n|---|---|---|\n{rows}\n")
    }
}

/// Returns the list item of a request body or a response.
fn format_message(label: &str, message: &Value) -> String {
    let format_content = |(media_type, content): (&String, &Value)| match &content["schema"] {
        Value::Null => format!(" `{media_type}`."),
        schema if media_type == "application/json" => format!(" {}.", format_type(schema)),
        schema => format!(" {} as `{media_type}`.", format_type(schema)),
    };
    let contents: String = iterate_entries(&message["content"]).map(format_content).collect();
    format!("{}\n", format!("- {label}:{contents} {}", format_text(&message["description"])).trim_end())
}

fn format_operation(method: &str, path: &str, operation: &Value) -> String {
    let description = format!("{} {}", format_text(&operation["summary"]), format_text(&operation["description"]));
    let mut text = format!("### `{} {path}`\n\n{}\n\n", method.to_uppercase(), description.trim_end());
    let format_parameter = |parameter: &Value| {
        let prefix = if parameter["in"] == "query" { "?" } else { "" };
        let name = format!("{prefix}{}", format_text(&parameter["name"]));
        format_row(&name, &parameter["schema"], parameter["required"] == true, &parameter["description"])
    };
    let parameters = iterate_elements(&operation["parameters"]).filter(|parameter| parameter["in"] != "path");
    text += &format_table("Parameter or header", &parameters.map(format_parameter).collect::<String>());
    text.extend(operation.get("requestBody").map(|body| format_message("Body", body)));
    let responses = iterate_entries(&operation["responses"]).filter(|(status, _)| *status != "default");
    text.extend(responses.map(|(status, response)| format_message(status, response)));
    text + "\n"
}

fn format_page(document: &Value) -> String {
    let mut page = format!(
        "# API reference\n\nEvery request and schema, generated from the code like `/openapi.json`. [api.md](api.md) and \
         [search.md](search.md) explain them.\nAny request may fail with an [ErrorResponse](#errorresponse).\n\n\
         <!-- {UPDATE_COMMAND} -->\n\n## Requests\n\n"
    );
    for (path, operations) in iterate_entries(&document["paths"]) {
        page.extend(iterate_entries(operations).map(|(method, operation)| format_operation(method, path, operation)));
    }
    page += "## Schemas\n\n";
    for (name, schema) in iterate_entries(&document["components"]["schemas"]) {
        page += &format!("### {name}\n\n{}\n\n", format_text(&schema["description"]));
        if !schema["properties"].is_object() && !schema["allOf"].is_array() {
            page += &format!("Type: {}.\n\n", format_type(schema));
        }
        page += &format_table("Field", &format_fields(schema, document));
    }
    format!("{}\n", page.trim_end())
}

#[test]
fn api_reference_is_current() {
    let page = format_page(&raftsearch_server::generate_openapi());
    if std::env::var_os("RAFTSEARCH_UPDATE_DOCS").is_some() {
        std::fs::write(PAGE_PATH, &page).unwrap();
    }
    assert!(std::fs::read_to_string(PAGE_PATH).unwrap() == page, "{PAGE_PATH} is outdated: run `{UPDATE_COMMAND}`");
}

#[test]
fn generated_types_accept_omitted_fields_and_free_form_objects() {
    let document = raftsearch_server::generate_openapi();
    let properties = &document["components"]["schemas"]["SearchRequest"]["properties"];
    assert_eq!(iterate_entries(properties).find(|(_, property)| property.get("default").is_some()), None);
    assert_eq!(properties["filter"]["additionalProperties"], true);
}
