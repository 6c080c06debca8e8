//! The JSON forms of a document and of its parts.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::parse::{decode, encode, format_tenant};
use super::value::decode_bounded_object;
use crate::limits::MAX_METADATA_BYTES;
use crate::{Content, Document, DocumentKey, Metadata, Result, Text};

/// The text, vector and metadata of a document. Each is optional.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Content)]
pub struct ContentJson<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<TextSchema>)]
    pub(super) text: Option<TextJson<'a>>,
    /// The embedding, stored as 32-bit floats.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<f32>>)]
    pub(super) vector: Option<Cow<'a, [f32]>>,
    /// Any JSON object. A patch merges its keys, and `null` removes one.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub(super) metadata: Option<&'a RawValue>,
}

impl<'a> ContentJson<'a> {
    pub(super) fn new(content: &'a Content) -> Self {
        Self {
            text: content.text.as_ref().map(|text| TextJson(Cow::Borrowed(text))),
            vector: content.vector.as_deref().map(Cow::Borrowed),
            metadata: Some(serde_json::from_str(content.metadata.as_json()).expect("metadata holds a JSON object")),
        }
    }

    pub(super) fn into_content(self) -> Result<Content> {
        Ok(Content {
            text: self.text.map(|text| text.0.into_owned()),
            vector: self.vector.map(Cow::into_owned),
            metadata: self.metadata.map(|json| decode_metadata(json.get())).transpose()?.unwrap_or_default(),
        })
    }
}

/// A stored document.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Document)]
pub struct DocumentJson<'a> {
    id: Cow<'a, str>,
    /// Present exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Cow<'a, str>>,
    /// The log index of the document's last write.
    version: u64,
    #[schema(value_type = Option<TextSchema>)]
    text: Option<TextJson<'a>>,
    /// The embedding as it was written.
    #[schema(value_type = Option<Vec<f32>>)]
    vector: Option<Cow<'a, [f32]>>,
    #[serde(borrow)]
    #[schema(value_type = Object)]
    metadata: Option<&'a RawValue>,
}

/// A string, or an object of named strings such as `{"subject": "…", "body": "…"}`.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[schema(as = Text)]
pub enum TextSchema {
    /// One unnamed string.
    Plain(String),
    /// Named strings.
    Fields(BTreeMap<String, String>),
}

/// A [`Text`] in the form that [`TextSchema`] describes.
#[derive(Debug)]
pub(super) struct TextJson<'a>(Cow<'a, Text>);

impl Serialize for TextJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &*self.0 {
            Text::Plain(text) => serializer.serialize_str(text),
            Text::Fields(fields) => serializer.collect_map(fields.iter().map(|(name, text)| (name, text))),
        }
    }
}

impl<'de> Deserialize<'de> for TextJson<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TextVisitor).map(|text| Self(Cow::Owned(text)))
    }
}

struct TextVisitor;

impl<'de> Visitor<'de> for TextVisitor {
    type Value = Text;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string or an object of strings")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Text, E> {
        Ok(Text::Plain(text.to_owned()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Text, A::Error> {
        let fields = BTreeMap::<String, String>::deserialize(de::value::MapAccessDeserializer::new(map))?;
        Ok(Text::Fields(fields.into_iter().collect()))
    }
}

/// Decodes and normalizes the value of a `metadata` field.
pub fn decode_metadata(json: &str) -> Result<Metadata> {
    Ok(Metadata::from_object(&decode_bounded_object("metadata", json, MAX_METADATA_BYTES)?))
}

/// Encodes the body of a put or patch.
pub fn encode_content(content: &Content) -> Vec<u8> {
    encode(&ContentJson::new(content))
}

/// Decodes the body of a put or patch.
pub fn decode_content(body: &[u8]) -> Result<Content> {
    decode::<ContentJson>(body)?.into_content()
}

/// Encodes the response to a get.
pub fn encode_document(document: &Document) -> Vec<u8> {
    let ContentJson { text, vector, metadata } = ContentJson::new(&document.content);
    let (id, tenant) = (document.key.id.as_str().into(), format_tenant(&document.key.tenant));
    encode(&DocumentJson { id, tenant, version: document.version, text, vector, metadata })
}

/// Decodes the response to a get.
pub fn decode_document(body: &[u8]) -> Result<Document> {
    let DocumentJson { id, tenant, version, text, vector, metadata } = decode(body)?;
    let content = ContentJson { text, vector, metadata }.into_content()?;
    Ok(Document { key: DocumentKey::new(tenant.unwrap_or_default(), id), version, content })
}
