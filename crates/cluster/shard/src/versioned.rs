//! The encoding of descriptors and checkpoints: a format version, then the value.

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 1;

pub(crate) fn encode_versioned(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(&(FORMAT_VERSION, value)).expect("the value has a known length").into()
}

/// `subject` names the value in errors.
pub(crate) fn decode_versioned<T: DeserializeOwned>(subject: &str, bytes: &[u8]) -> anyhow::Result<T> {
    let (&version, body) = bytes.split_first().with_context(|| format!("the {subject} is empty"))?;
    ensure!(version == FORMAT_VERSION, "the {subject} has format version {version}, not {FORMAT_VERSION}");
    postcard::from_bytes(body).with_context(|| format!("the {subject} is malformed"))
}
