//! The requests and responses of version 1.
//!
//! The lists never change, except that a field of a later version is named after a `;` with its value at version 1.

mod codec;

use bytes::Bytes;
use compact_str::CompactString;
use raftsearch_columns::FacetCounts;
use raftsearch_index::{
    Candidate, Candidates, Extension, KeywordCandidate, KeywordQuery, Neighbor, Query, RowAddress, SortQuery,
    Statistics, Summary, TenantQuery, VectorQuery,
};
use raftsearch_model::{
    Cursor, Direction, Document, DocumentKey, ExportedDocuments, Filter, Fingerprint, FormatVersion, Predicate, Scalar,
    SortField,
};
use raftsearch_textquery::{Clause, Role, TermPattern, TextQuery};

pub use self::codec::Frozen;
use self::codec::{freeze_derived, freeze_enums, freeze_structs};
use crate::messages::*;

freeze_derived!(bool, u8, u32, u64, usize, i128, f32, f64, (), String, CompactString, Bytes);
freeze_derived!(Document, DocumentKey, FacetCounts, Fingerprint);

freeze_structs! {
    SearchCall { collection, shards, minimum_indexes, wait_ms, is_validated, pin, query; is_batched: false }
    Query { tenant, keyword, vector, filter, extension; options: None, language_term: None, version: FormatVersion::V1 }
    KeywordQuery { terms, limit, statistics }
    VectorQuery { vector, limit, window, exact }
    Statistics { document_count, total_length, document_frequencies }
    Extension { text, excluded_id, sort, facet_keys, tenants; facet_buckets: Vec::new() }
    TextQuery { patterns, is_scored, clauses, field_weights; synonyms: Vec::new(), hidden_fields: Vec::new() }
    TermPattern { term, prefix, max_edits, field }
    Clause { role, words; alternatives: Vec::new() }
    SortQuery { fields, after, limit }
    SortField { key, direction }
    Cursor { sort_key, id }
    TenantQuery { after, limit }

    SearchReply { omissions, positions, votes, pin, candidates }
    Candidates { statistics, keyword, vector, summary }
    KeywordCandidate { candidate, length, term_frequencies }
    Candidate { view, row, id, score; details: None }
    RowAddress { source, row }
    Summary { match_count, facets, sorted, neighbors, tenants }
    Neighbor { sort_key, facets }

    ConfirmCall { collection, fetches, include_vector, tenant, checks; shared_tenant: None }
    Fetch { pin, rows }
    Check { shard, position, ids, returns_documents }
    ConfirmReply { documents, votes }

    ExportCall { collection, shard, since, start }
    ExportReply { position, document_count, documents, next }
    ExportedDocuments { changed, unchanged }

    LeaderReply { index, output, document }
    ReplicaReport { shard, is_leader, is_ready, applied_index, document_count, digest }
}

freeze_enums! {
    Request {
        0 => Search(call),
        1 => Confirm(call),
        2 => Leader { group, action },
        3 => Describe { collection, with_digest },
        4 => Export(call),
        5 => Purge { collection, indexes, is_final },
    }
    Response {
        0 => Search(reply),
        1 => Confirm(reply),
        2 => Leader(result),
        3 => Describe(reports),
        4 => Export(reply),
        5 => Purge(result),
        6 => Dropped,
        7 => Overloaded,
        8 => TooLarge,
    }
    Omission { 0 => Unavailable, 1 => Lagging }
    Vote { 0 => Current { configuration_index, voter_count }, 1 => Stale { applied_index }, 2 => Undecided, 3 => Abstain }
    ExportStart { 0 => New { minimum_index }, 1 => Continue { export, row } }
    LeaderAction { 0 => Propose(entry), 1 => ReadIndex, 2 => Get(key) }
    Refusal { 0 => NotLeader(hint), 1 => NoQuorum, 2 => Overloaded, 3 => DiskFull, 4 => Unknown }

    Filter { 0 => And(filters), 1 => Or(filters), 2 => Not(filter), 3 => Condition { key, predicate } }
    Predicate {
        0 => Exists,
        1 => In(values),
        2 => Greater(value),
        3 => GreaterOrEqual(value),
        4 => Less(value),
        5 => LessOrEqual(value),
    }
    Scalar { 0 => Null, 1 => Boolean(value), 2 => Integer(value), 3 => Float(value), 4 => String(value) }
    Role { 0 => Optional, 1 => Required, 2 => Mandatory, 3 => Excluded }
    Direction { 0 => Ascending, 1 => Descending }
}

/// Version 1 has a variant index of 0 before the fields.
impl Frozen for Pin {
    fn write_to(&self, output: &mut Vec<u8>) -> Option<()> {
        (0u8, self.expiry, self.id).write_to(output)
    }

    fn read_from(input: &mut &[u8]) -> Option<Self> {
        let (variant, expiry, id) = <(u8, u64, u64)>::read_from(input)?;
        (variant == 0).then_some(Self { expiry, id, lease: None })
    }
}
