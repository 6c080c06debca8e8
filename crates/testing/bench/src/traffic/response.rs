//! The parts of a search response that are checked on every search. They borrow from the body, and text is skipped.

use raftsearch_model::{Fusion, LogIndex, SearchRequest, ShardId};
use raftsearch_workload::{Corpus, Search, WriteKind};
use serde::Deserialize;

use crate::http::Failure;
use crate::reindexing::Generations;
use crate::write_log::WriteLog;

#[derive(Deserialize)]
pub(super) struct Response<'a> {
    #[serde(borrow)]
    hits: Vec<Hit<'a>>,
    total_shards: u64,
    unreachable_shards: Vec<ShardId>,
}

#[derive(Deserialize)]
struct Hit<'a> {
    id: &'a str,
    tenant: &'a str,
    version: LogIndex,
    score: f64,
    metadata: Metadata<'a>,
}

#[derive(Deserialize)]
struct Metadata<'a> {
    status: &'a str,
}

/// A violation's name and description.
type Violation = (&'static str, String);

impl<'a> Response<'a> {
    pub fn parse(body: &'a [u8]) -> Result<Self, Failure> {
        serde_json::from_slice(body).map_err(|error| Failure::MalformedResponse(format!("search response: {error}")))
    }

    pub fn contains_document(&self, document: u64) -> bool {
        self.hits.iter().any(|hit| hit.id.parse() == Ok(document))
    }

    /// Returns whether the first document of the vector ranking would be on this page of a default hybrid search.
    pub fn has_room_for_nearest_neighbor(&self) -> bool {
        let SearchRequest { limit, fusion: Fusion::ReciprocalRank { k }, .. } = SearchRequest::default() else {
            unreachable!("the default fusion is by rank")
        };
        self.hits.get(limit - 1).is_none_or(|last| last.score < 1.0 / (k + 1.0))
    }

    /// Checks coverage, and each hit's tenant, filter and version. The search began at the write log's `start_time`.
    pub fn check(
        &self,
        search: &Search,
        corpus: &Corpus,
        write_log: &WriteLog,
        generations: &Generations,
        start_time: u64,
    ) -> Result<(), Violation> {
        let Self { hits, total_shards, unreachable_shards } = self;
        if !generations.has_span_size(&search.request.tenant, *total_shards) || !unreachable_shards.is_empty() {
            return Err((
                "partial_search",
                format!("{total_shards} shards, of which {unreachable_shards:?} are unreachable"),
            ));
        }
        for (index, &Hit { id, tenant, version, metadata: Metadata { status }, .. }) in hits.iter().enumerate() {
            let document = id.parse().ok().filter(|&document| corpus.get_tenant(document) == search.tenant);
            let Some(document) = document.filter(|_| tenant == search.request.tenant) else {
                return Err((
                    "wrong_tenant",
                    format!("hit {id} of tenant {tenant} does not belong to the searched tenant"),
                ));
            };
            if hits[..index].iter().any(|earlier| earlier.id == id) {
                return Err(("duplicate_hit", format!("hit {id} is returned twice")));
            }
            if search.request.filter.is_some() && status != "open" {
                return Err(("filter_ignored", format!("hit {id} has status {status}, expected open")));
            }
            if let Some((kind, newer_version)) = write_log.find_superseding_write(document, version, start_time) {
                let name = if kind == WriteKind::Delete { "deleted_hit" } else { "stale_hit" };
                return Err((
                    name,
                    format!("hit {id} has version {version}, but {newer_version} was acknowledged earlier"),
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::Filter;
    use raftsearch_workload::{CorpusKind, CorpusSpec, Write};
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn each_kind_of_wrong_response_is_named() {
        let corpus = Corpus::new(CorpusSpec::new(CorpusKind::Helpdesk, 1000));
        let mut search = corpus.generate_tenant_search(0, 0);
        search.request.filter = Some(Filter::And(Vec::new()));
        let write_log = WriteLog::new(1000);
        for (document, kind) in [(1, WriteKind::Patch), (2, WriteKind::Delete)] {
            write_log
                .settle_write(&Write { index: 0, kind, document, tenant: 0, agent: 0, has_follow_up: false }, Some(9));
        }
        let generations = Generations::default();
        generations.set_generation(0, Some(raftsearch_routing::ShardMap::create_hashed(4)));
        let check = |pointer: &str, value: Value| {
            let hit =
                |id| json!({"id": id, "tenant": "t0000", "version": 9, "score": 1.0, "metadata": {"status": "open"}});
            let mut body = json!({"hits": [hit("0"), hit("1")], "total_shards": 4, "unreachable_shards": []});
            *body.pointer_mut(pointer).unwrap() = value;
            let body = body.to_string();
            let result = Response::parse(body.as_bytes()).unwrap().check(
                &search,
                &corpus,
                &write_log,
                &generations,
                write_log.get_time(),
            );
            result.err().map(|(name, _)| name)
        };
        assert_eq!(check("/total_shards", json!(4)), None);
        assert_eq!(check("/total_shards", json!(3)), Some("partial_search"));
        assert_eq!(check("/unreachable_shards", json!([1])), Some("partial_search"));
        assert_eq!(check("/hits/0/tenant", json!("t0001")), Some("wrong_tenant"));
        assert_eq!(check("/hits/0/id", json!("900")), Some("wrong_tenant"));
        assert_eq!(check("/hits/0/id", json!("1")), Some("duplicate_hit"));
        assert_eq!(check("/hits/0/metadata/status", json!("closed")), Some("filter_ignored"));
        assert_eq!(check("/hits/1/version", json!(8)), Some("stale_hit"));
        assert_eq!(check("/hits/0/id", json!("2")), Some("deleted_hit"));
    }
}
