//! The documents that reads and hits showed, and the writes that produced them.

use std::collections::BTreeMap;

use raftsearch_model::{Consistency, Document, DocumentKey, ErrorCode, LogIndex};

use super::classes::KeyClasses;
use super::outages::is_read_outage;
use super::register::{describe_state, is_author};
use super::searches::Search;
use super::writes::{Outcome, Write};
use super::{Call, Verdict, ViolationKind};

/// One document, or its absence, in a response.
#[derive(Clone, Copy, Debug)]
pub(super) struct Read<'a> {
    pub event: usize,
    pub key: &'a DocumentKey,
    pub document: Option<&'a Document>,
    /// For a hit, the position of its shard.
    pub position: Option<LogIndex>,
    /// Whether the state must have been current at some instant during the request.
    pub is_current: bool,
}

/// Returns what the gets of the history and the hits of `searches` showed.
pub(super) fn collect_reads<'a>(
    classes: &KeyClasses<'a>,
    searches: &[Search<'a>],
    verdict: &mut Verdict,
) -> Vec<Read<'a>> {
    let history = classes.history;
    let mut reads = Vec::new();
    for (event, call) in history.events.iter().map(|event| &event.call).enumerate() {
        let Call::Get { key, result: Some(result) } = call else { continue };
        let read = Read { event, key, document: result.as_ref().ok(), position: None, is_current: true };
        let has_key = |shard| history.is_key_in_shard(key, shard);
        match result {
            Ok(document) if document.key != *key => {
                verdict.report(ViolationKind::ForeignDocument, event, format!("{key:?} returned {:?}", document.key));
            }
            Ok(_) => reads.push(read),
            Err(error) if error.code == ErrorCode::NotFound => reads.push(read),
            Err(error) if is_read_outage(error, has_key) => {}
            Err(error) => {
                verdict.report(ViolationKind::UnexpectedResponse, event, format!("{key:?} returned {error:?}"))
            }
        }
    }
    for search in searches {
        for document in search.response.hits.iter().map(|hit| &hit.document) {
            reads.push(Read {
                event: search.event,
                key: &document.key,
                document: Some(document),
                position: search.positions[classes.get_class(&document.key) as usize],
                is_current: search.request.consistency != Consistency::Local,
            });
        }
    }
    reads
}

/// Gives each write with an unknown outcome the log index at which a read saw it. Reports and removes the reads of
/// versions that no write can have produced.
pub(super) fn locate_unknown_writes(writes: &mut [Write<'_>], reads: &mut Vec<Read<'_>>, verdict: &mut Verdict) {
    let mut writes_by_key = BTreeMap::<&DocumentKey, Vec<usize>>::new();
    let mut has_author = BTreeMap::<(&DocumentKey, LogIndex), bool>::new();
    for (number, write) in writes.iter().enumerate() {
        for key in write.list_keys() {
            writes_by_key.entry(key).or_default().push(number);
            has_author.extend(write.index.map(|index| ((key, index), true)));
        }
    }
    reads.retain(|read| {
        let Some(document) = read.document else { return true };
        *has_author.entry((read.key, document.version)).or_insert_with(|| {
            let candidates = writes_by_key.get(read.key).map_or(&[][..], Vec::as_slice);
            let result = locate_author(writes, candidates, document);
            result
                .map_err(|(kind, cause)| {
                    let message = format!("{:?} has {}, {cause}", read.key, describe_state(Some(document)));
                    verdict.report(kind, read.event, message);
                })
                .is_ok()
        })
    });
}

fn locate_author(
    writes: &mut [Write<'_>],
    candidates: &[usize],
    document: &Document,
) -> Result<(), (ViolationKind, String)> {
    // Trying the unknown outcomes first keeps the cost independent of the length of the history.
    let is_unknown = |&number: &usize| writes[number].outcome == Outcome::Unknown;
    let mut ordered = candidates.iter().copied().filter(is_unknown).chain(candidates.iter().copied());
    let author = ordered.find(|&number| writes[number].operations.iter().any(|line| is_author(line, document)));
    let Some(author) = author else { return Err((ViolationKind::MixedContent, "which no write sent".to_owned())) };
    let write = &mut writes[author];
    match (&write.outcome, write.index) {
        (Outcome::Unknown, index) if index.is_none_or(|index| index == document.version) => {
            write.index = Some(document.version);
            Ok(())
        }
        (_, Some(index)) => {
            Err((ViolationKind::Idempotency, format!("but event {} also wrote that at index {index}", write.event)))
        }
        (outcome, None) => {
            Err((ViolationKind::RefusedWriteApplied, format!("from event {}, which was {outcome:?}", write.event)))
        }
    }
}
