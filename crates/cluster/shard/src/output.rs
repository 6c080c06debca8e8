//! What applying an entry returns to its proposer.
//!
//! Outputs are remembered for retries, so they hold codes, and the proposer turns those into messages.

use bytes::Bytes;
use raftsearch_model::limits::{MAX_TEXT_BYTES, MAX_TEXT_FIELDS};
use raftsearch_model::{
    Change, ChunkedSize, DocumentKey, Error, ErrorCode, ErrorDetail, ErrorReason, LogIndex, Operation, Result, Token,
    WriteEffect, WriteResult,
};
use serde::{Deserialize, Serialize};

/// An `if_version` that no document has.
const PLACEHOLDER_VERSION: LogIndex = 0xffff_ffff_9e37_79b9;

/// Returns an operation without effect that stands for a refused line of a bulk request, so that the output which its
/// idempotency key remembers has an outcome for every line. In a repetition, it stands for a line that has a result.
pub fn create_placeholder(key: &DocumentKey) -> Operation {
    Operation { key: key.clone(), change: Change::Delete, if_version: Some(PLACEHOLDER_VERSION.into()) }
}

/// Returns what stands for a refused line in a repetition. It has the outcome of [`create_placeholder`].
pub(crate) fn create_repeated_refusal(key: &DocumentKey) -> Operation {
    Operation { change: Change::Put(Default::default()), ..create_placeholder(key) }
}

/// Variants are only ever appended, here and in [`Outcome`], because checkpoints store outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Output {
    /// The entry at `token` was applied. There is one outcome for each operation up to the bound on its work.
    Applied {
        token: Token,
        outcomes: Vec<Outcome>,
    },
    /// A command other than a write was applied.
    Done,
    Dropped,
    IdempotencyConflict,
    /// The attempt's sequence number is below its session's floor.
    Abandoned,
    Malformed,
    /// The results of bulk lines that several entries have evaluated. A line without one is fenced. It needs version 3.
    Lines(Vec<Option<LineResult>>),
    /// The record of a [`crate::IdempotencyScope::Repetition`] has expired before its entry was applied.
    KeyExpired,
    /// A retired shard cannot tell whether it has applied a write with this idempotency key. It needs version 5.
    KeysLost,
}

/// The entry that has evaluated a bulk line, and the outcome.
pub(crate) type LineResult = (Token, Outcome);

/// The result of one operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Written(WriteEffect),
    VersionConflict { expected: LogIndex, actual: LogIndex },
    PatchOfAbsentDocument,
    TextWithoutVector,
    VectorWithoutVersion,
    MetadataTooLarge { bytes: usize, limit: usize },
    TextTooLarge { field_count: usize, bytes: usize },
    FieldsOfPlainText,
    StringAppendedToFields,
    ListEditOfObject,
    ExternalVersionConflict { given: u64, stored: u64 },
    SourceVersionConflict { given: u64, stored: u64 },
    CopyGenerationConflict { given: u64, stored: u64 },
    TokenConflict { actual: LogIndex },
    LostToken(Token),
    ChunksTooLarge(ChunkedSize),
    PutOverUnknownChunks,
    VectorOfStoredText,
    PatchOfNestedPath,
}

impl Output {
    pub(crate) fn into_line_results(self) -> Vec<Option<LineResult>> {
        match self {
            Self::Applied { token, outcomes } => outcomes.into_iter().map(|outcome| Some((token, outcome))).collect(),
            Self::Lines(results) => results,
            _ => Vec::new(),
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("an output has a known length").into()
    }
}

/// Returns the result of each operation of an applied entry, or the error that applies to all of them. Only a write
/// has results.
pub fn decode_output(output: &[u8]) -> Result<Vec<Result<WriteResult>>> {
    let create_dropped_error = || Error::new(ErrorCode::CollectionNotFound, "the collection was dropped");
    let (code, message) = match postcard::from_bytes(output) {
        Ok(Output::Applied { token, outcomes }) => {
            return Ok(outcomes.into_iter().map(|outcome| convert_outcome(outcome, token)).collect());
        }
        Ok(Output::Lines(results)) => {
            let convert_result = |result: Option<LineResult>| {
                result.ok_or_else(create_dropped_error).and_then(|(token, outcome)| convert_outcome(outcome, token))
            };
            return Ok(results.into_iter().map(convert_result).collect());
        }
        Ok(Output::Done) => return Ok(Vec::new()),
        Ok(Output::Dropped) => return Err(create_dropped_error()),
        Ok(Output::IdempotencyConflict) => {
            (ErrorCode::IdempotencyConflict, "the `Idempotency-Key` was already used with another request body")
        }
        Ok(Output::Abandoned) => (ErrorCode::OutcomeUnknown, "the write arrived after its coordinator stopped waiting"),
        Ok(Output::KeyExpired) => {
            (ErrorCode::OutcomeUnknown, "the result of an earlier request with this `Idempotency-Key` has just expired")
        }
        Ok(Output::KeysLost) => (
            ErrorCode::NoQuorum,
            "a forced recovery has lost the idempotency keys from before a reindex, so a write with an `Idempotency-Key` \
             cannot be told from a retry until the old shards are deleted, about 15 minutes after the recovery; this \
             attempt was not applied, and a new write, unlike a retry, may be sent without that header",
        ),
        Ok(Output::Malformed) => (ErrorCode::InvalidRequest, "the write is malformed or does not fit the collection"),
        Err(_) => (ErrorCode::OutcomeUnknown, "the shard's result could not be decoded"),
    };
    Err(Error::new(code, message))
}

fn convert_outcome(outcome: Outcome, token: Token) -> Result<WriteResult> {
    let error = match outcome {
        Outcome::Written(effect) => return Ok(WriteResult { token, effect }),
        Outcome::VersionConflict { expected: PLACEHOLDER_VERSION, .. } => Error::invalid_request(
            "the line was refused at the cluster version of the first request with this `Idempotency-Key`; use a new key",
        ),
        Outcome::VersionConflict { expected, actual: 0 } => Error::new(
            ErrorCode::VersionConflict,
            format!("`if_version` is {expected}, but the document does not exist"),
        ),
        Outcome::VersionConflict { expected, actual } => Error::new(
            ErrorCode::VersionConflict,
            format!("`if_version` is {expected}, but the document has version {actual}"),
        ),
        Outcome::TokenConflict { actual: 0 } => {
            Error::new(ErrorCode::VersionConflict, "`if_version` is a token, but the document does not exist")
        }
        Outcome::TokenConflict { actual } => Error::new(
            ErrorCode::VersionConflict,
            format!("`if_version` is a token, but the document has the later version {actual}"),
        ),
        Outcome::LostToken(lost) => lost.create_loss_error(),
        Outcome::PatchOfAbsentDocument => Error::new(ErrorCode::NotFound, "the document to patch does not exist"),
        Outcome::TextWithoutVector => Error::invalid_request(
            "the document has a vector, so a change of `text` must also give `vector` or `remove_vector`",
        ),
        Outcome::VectorWithoutVersion => {
            Error::invalid_request("a patch of `vector` without `text` requires `if_version`")
        }
        Outcome::VectorOfStoredText => Error::invalid_request(
            "the patch appends or keeps a stored field of `text`, so its `vector` requires `if_version`; to write \
             without reading, put the new text and its vector in `put_chunks`, or give `remove_vector`",
        ),
        Outcome::FieldsOfPlainText => Error::invalid_request(
            "the document's `text` is one string, which a patch of named fields would erase; put the whole document",
        ),
        Outcome::StringAppendedToFields => Error::invalid_request(
            "`append` is a string, but the document's `text` has named fields; name the field to append to",
        ),
        Outcome::ListEditOfObject => Error::invalid_request(
            "a key of `add` or `remove` holds an object in the document's `metadata`, not a list",
        ),
        Outcome::PatchOfNestedPath => Error::invalid_request(
            "a key with a dot names a value inside an object or a list of the document's `metadata`, but a patch changes \
             only top-level keys; send the whole object or list under its top-level key",
        ),
        Outcome::ExternalVersionConflict { given, stored } => Error::new(
            ErrorCode::VersionConflict,
            format!("`external_version` is {given}, but it must be above {stored}, which the document has had"),
        ),
        Outcome::SourceVersionConflict { given, stored } => Error::new(
            ErrorCode::VersionConflict,
            format!("`source_version` is {given}, but version {stored} was already copied"),
        )
        .with_detail(ErrorReason::AlreadyCopied, ErrorDetail::Stored(stored)),
        Outcome::CopyGenerationConflict { given, stored } => Error::new(
            ErrorCode::VersionConflict,
            format!("`copy_generation` is {given}, but generation {stored} has begun; read the document again"),
        )
        .with_detail(ErrorReason::CopyGeneration, ErrorDetail::Stored(stored)),
        Outcome::TextTooLarge { field_count, bytes } => Error::new(
            ErrorCode::TooLarge,
            format!(
                "`text` would have {field_count} fields and {bytes} bytes after the patch, but the limits are \
                 {MAX_TEXT_FIELDS} and {MAX_TEXT_BYTES}"
            ),
        ),
        Outcome::PutOverUnknownChunks => Error::invalid_request(
            "the document has chunks, which this put would remove; upgrade a client of release 0.3.0 or earlier, or give \
             `chunks`, where `[]` removes them, or send the header `Raftsearch-Client-Version: 4`",
        ),
        Outcome::ChunksTooLarge(size) => {
            let cause = size.check().err().map_or("the document would be too large".into(), |error| error.message);
            Error::new(ErrorCode::TooLarge, format!("after the patch, {cause}"))
        }
        Outcome::MetadataTooLarge { bytes, limit } => Error::new(
            ErrorCode::TooLarge,
            format!("`metadata` would have {bytes} bytes after the patch, more than the limit of {limit}"),
        ),
    };
    Err(Error { token: Some(Box::new(token)), ..error })
}
