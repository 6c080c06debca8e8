//! The content of objects. Every function here computes for long.

use std::io::{BufRead, BufReader, Write};

use anyhow::Result;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use raftsearch_client::model::{Document, Fingerprint, VectorEncoding, compute_fingerprint, json};

use crate::manifest::ObjectReference;
use crate::repository::compute_checksum;

/// A chunk is closed at this size before compression.
const CHUNK_BYTES: usize = 8 << 20;
/// Level 1 has no entropy coding, which vectors need.
const COMPRESSION_LEVEL: u32 = 2;

pub(crate) fn get_fingerprint(document: &Document) -> Fingerprint {
    compute_fingerprint(&document.key.tenant, &document.key.id, document.version)
}

/// Returns a hash that depends on the values of the vector, but not on their type.
pub(crate) fn compute_content_hash(document: &Document) -> u64 {
    let mut document = document.clone();
    document.content.iterate_vectors_mut().for_each(|vector| *vector = vector.to_f32().into_owned().into());
    xxhash_rust::xxh3::xxh3_64(&json::encode_document_as(&document, VectorEncoding::Base64))
}

/// An object that is ready to be stored.
pub(crate) struct EncodedObject {
    pub reference: ObjectReference,
    pub content: Vec<u8>,
}

impl EncodedObject {
    pub fn new(content: Vec<u8>) -> Self {
        Self {
            reference: ObjectReference { name: compute_checksum(&content), byte_count: content.len() as u64 },
            content,
        }
    }
}

/// Collects documents as JSON Lines.
#[derive(Default)]
pub(crate) struct ChunkBuilder {
    lines: Vec<u8>,
    pub document_count: u64,
    pub needs_version_4: bool,
    /// The lowest and the highest tenant, once there is a document.
    pub tenants: Option<(String, String)>,
}

impl ChunkBuilder {
    pub fn push_document(&mut self, document: &Document, encoding: VectorEncoding) {
        self.needs_version_4 |= encoding != VectorEncoding::Array && document.content.vector.is_some();
        self.needs_version_4 |= !document.content.chunks.is_empty();
        self.lines.extend(json::encode_document_as(document, encoding));
        self.lines.push(b'\n');
        self.document_count += 1;
        let tenant = &document.key.tenant;
        let (lowest, highest) = self.tenants.get_or_insert_with(|| (tenant.clone(), tenant.clone()));
        if tenant < lowest {
            lowest.clone_from(tenant);
        } else if tenant > highest {
            highest.clone_from(tenant);
        }
    }

    pub fn is_full(&self) -> bool {
        self.lines.len() >= CHUNK_BYTES
    }

    pub fn encode(&self) -> Result<EncodedObject> {
        compress_lines(&self.lines)
    }
}

pub(crate) fn compress_lines(lines: &[u8]) -> Result<EncodedObject> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(COMPRESSION_LEVEL));
    encoder.write_all(lines)?;
    Ok(EncodedObject::new(encoder.finish()?))
}

pub(crate) fn decompress_lines(content: &[u8]) -> impl Iterator<Item = std::io::Result<Vec<u8>>> {
    BufReader::new(GzDecoder::new(content)).split(b'\n')
}

/// A chunk has no size limit, because earlier releases closed it only after a whole page.
pub(crate) fn decode_chunk(content: &[u8]) -> Result<Vec<Document>> {
    decompress_lines(content).map(|line| Ok(json::decode_document(&line?)?)).collect()
}

pub(crate) fn encode_fingerprints(mut fingerprints: Vec<Fingerprint>) -> EncodedObject {
    fingerprints.sort_unstable();
    EncodedObject::new(fingerprints.into_flattened())
}
