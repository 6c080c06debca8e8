//! Each check of the history checker accepts a right history and rejects a wrong one.

use std::time::Duration;

use raftsearch_analyzer::Analyzer;
use raftsearch_model::WriteEffect::{Created, Deleted, Updated};
use raftsearch_model::{
    Change, ChangesPage, Chunk, CollectionSettings, Consistency, Content, Cursor, Document, DocumentChange,
    DocumentKey, EPOCH_SHIFT, Edit, Error, ErrorCode, FeedCursor, FeedPosition, Hit, LogIndex, Metadata, Metric,
    Operation, Result, SearchRequest, SearchResponse, Text, Token, WriteEffect, WriteResult, hash_hit_id,
};
use raftsearch_oracle::{Call, Condition, Event, FeedReader, History, Oracle, ViolationKind, check_history};
use raftsearch_routing::ShardMap;

const TENANT: &str = "acme";
const SPLIT: Condition = Condition::Split { generation: 0, parent: 0 };

fn create_key(id: &str) -> DocumentKey {
    DocumentKey::new(TENANT, id)
}

fn create_content(number: usize) -> Content {
    Content {
        text: Some(Text::Plain("refund ".repeat(number))),
        vector: Some(vec![1.0, number as f32].into()),
        metadata: Metadata::from_stored_json(format!(r#"{{"write":{number}}}"#)),
        chunks: Vec::new(),
    }
}

fn create_document(id: &str, number: usize, version: LogIndex) -> Document {
    Document { key: create_key(id), version, content: create_content(number) }
}

fn create_operation(id: &str, change: Change) -> Operation {
    Operation { key: create_key(id), change, if_version: None }
}

fn create_put(id: &str, number: usize) -> Operation {
    create_operation(id, Change::Put(create_content(number)))
}

fn create_patch(id: &str, number: usize) -> Operation {
    create_operation(id, Change::Patch(Content { metadata: create_content(number).metadata, ..Content::default() }))
}

fn create_field_patch(id: &str) -> Operation {
    let text = Some(Text::Fields(vec![("subject".to_owned(), "refund".to_owned())]));
    create_operation(id, Change::Patch(Content { text, ..create_content(2) }))
}

fn create_delete(id: &str) -> Operation {
    create_operation(id, Change::Delete)
}

fn create_token(index: LogIndex) -> Token {
    Token { issuer: 1, shard: 0, split_id: Default::default(), index }
}

fn succeed(index: LogIndex, effect: WriteEffect) -> Result<WriteResult> {
    Ok(WriteResult { token: create_token(index), effect })
}

fn fail<T>(code: ErrorCode) -> Result<T> {
    Err(Error::new(code, ""))
}

/// Builds a history of one shard, in which each request ends before the next one starts.
#[derive(Clone)]
struct Builder(History);

impl Builder {
    /// Starts with document `a`, which write 1 created as version 1.
    fn new() -> Self {
        let settings = CollectionSettings {
            dimensions: 2,
            vector_type: Default::default(),
            metric: Metric::Cosine,
            shards: 1,
            replicas: 3,
            multi_tenant: true,
            routing: Default::default(),
            analyzer: "standard".to_owned(),
            analyzer_version: Analyzer::CURRENT_VERSION,
            max_shard_documents: None,
            field_weights: Default::default(),
        };
        Self(History::new(settings)).write(create_put("a", 1), succeed(1, Created))
    }

    fn push(mut self, call: Call) -> Self {
        let start = Duration::from_secs(2 * self.0.events.len() as u64);
        self.0.push(Event { start, end: start + Duration::from_secs(1), call });
        self
    }

    /// Records `condition` from the second `start` to the second `end`. Event `n` lasts from `2 * n` to `2 * n + 1`.
    fn add_period(mut self, condition: Condition, start: u64, end: u64) -> Self {
        self.0.begin_period(condition, Duration::from_secs(start));
        self.0.end_period(condition, Duration::from_secs(end));
        self
    }

    /// Makes the last request concurrent with the one before it.
    fn overlap(mut self) -> Self {
        let [.., earlier, later] = &mut self.0.events[..] else { panic!("there is only one event") };
        (later.start, earlier.end) = (earlier.start, later.end);
        self
    }

    fn send(self, key: Option<&str>, lines: Vec<(Operation, Result<WriteResult>)>) -> Self {
        let (is_bulk, idempotency_key) = (lines.len() > 1, key.map(str::to_owned));
        let (operations, results) = lines.into_iter().unzip();
        self.push(Call::Write { operations, is_bulk, idempotency_key, result: Some(Ok(results)) })
    }

    fn write(self, operation: Operation, result: Result<WriteResult>) -> Self {
        self.send(None, vec![(operation, result)])
    }

    fn write_with_key(self, operation: Operation, result: Result<WriteResult>) -> Self {
        self.send(Some("key"), vec![(operation, result)])
    }

    fn write_unknown(self, operation: Operation) -> Self {
        self.write(operation, fail(ErrorCode::OutcomeUnknown))
    }

    fn get(self, document: Document) -> Self {
        self.push(Call::Get { key: document.key.clone(), result: Some(Ok(document)) })
    }

    fn get_absent(self, id: &str) -> Self {
        self.push(Call::Get { key: create_key(id), result: Some(fail(ErrorCode::NotFound)) })
    }

    /// Adds a keyword search that ranked `documents` correctly at `position`.
    fn search(self, consistency: Consistency, position: LogIndex, documents: &[Document]) -> Self {
        let text = Some("refund".to_owned());
        let request =
            SearchRequest { tenant: TENANT.to_owned(), text, consistency, include_vector: true, ..Default::default() };
        let ranked = Oracle::new(&self.0.settings).unwrap().rank(&request, documents).into_iter();
        let hits = ranked.map(|hit| {
            let document = documents.iter().find(|document| document.key.id == hit.id).unwrap().clone();
            Hit::new(document, hit.score, hit.keyword_score, None)
        });
        let positions = Some(vec![(0, position)]);
        let response = SearchResponse {
            profile: None,
            hits: hits.collect(),
            total_shards: 1,
            unchecked_shards: Vec::new(),
            unreachable_shards: vec![],
            positions,
            total_hits: None,
            facets: vec![],
            cursor: None,
        };
        self.push(Call::Search { request, result: Some(Ok(response)) })
    }

    fn edit_search(mut self, edit: impl FnOnce(&mut SearchRequest, &mut SearchResponse)) -> Self {
        match &mut self.0.events.last_mut().unwrap().call {
            Call::Search { request, result: Some(Ok(response)) } => edit(request, response),
            call => panic!("{call:?} is not a search"),
        }
        self
    }

    #[track_caller]
    fn assert_accepted(&self) {
        let verdict = check_history(&self.0);
        assert_eq!((verdict.violations, verdict.undecided_events), (vec![], vec![]));
    }

    #[track_caller]
    fn assert_rejected(&self, kind: ViolationKind) {
        let violations = check_history(&self.0).violations;
        assert!(violations.iter().any(|violation| violation.kind == kind), "expected {kind:?} in {violations:#?}");
    }
}

#[test]
fn a_read_must_see_every_acknowledged_write() {
    let history = Builder::new().write(create_put("a", 2), succeed(2, Updated));
    history.clone().get(create_document("a", 2, 2)).assert_accepted();
    history.clone().get(create_document("a", 1, 1)).overlap().assert_accepted();
    history.clone().get(create_document("a", 1, 1)).assert_rejected(ViolationKind::StaleRead);
    history.get_absent("a").assert_rejected(ViolationKind::StaleRead);
}

#[test]
fn a_read_must_not_see_a_later_write() {
    let history = Builder::new().get(create_document("a", 2, 2)).write(create_put("a", 2), succeed(2, Updated));
    history.assert_rejected(ViolationKind::WriteOrder);
    history.overlap().assert_accepted();
    let history = Builder::new().get_absent("a").write(create_delete("a"), succeed(2, Deleted));
    history.assert_rejected(ViolationKind::StaleRead);
    history.overlap().assert_accepted();
}

#[test]
fn versions_follow_real_time_and_are_distinct() {
    let history = Builder::new().write(create_put("b", 2), succeed(5, Created));
    history.clone().write(create_put("c", 3), succeed(4, Created)).overlap().assert_accepted();
    history.clone().write(create_put("c", 3), succeed(4, Created)).assert_rejected(ViolationKind::WriteOrder);
    history.write(create_put("c", 3), succeed(5, Created)).overlap().assert_rejected(ViolationKind::WriteOrder);
}

#[test]
fn an_unknown_outcome_may_take_effect_late_but_is_not_reverted() {
    let (old, new) = (create_document("a", 1, 1), create_document("a", 2, 7));
    let history = Builder::new().write_unknown(create_put("a", 2)).get(old.clone()).get(new);
    history.assert_accepted();
    history.clone().get(old.clone()).assert_rejected(ViolationKind::StaleRead);
    history.get(create_document("a", 2, 9)).assert_rejected(ViolationKind::Idempotency);
    let history = Builder::new().write_unknown(create_delete("a")).get(old.clone()).get_absent("a");
    history.assert_accepted();
    history.get(old).assert_rejected(ViolationKind::StaleRead);
}

#[test]
fn an_unknown_outcome_needs_an_unused_index() {
    let history = Builder::new().write_unknown(create_delete("a"));
    history.clone().write(create_put("a", 2), succeed(3, Created)).assert_accepted();
    history.write(create_put("a", 2), succeed(2, Created)).assert_rejected(ViolationKind::WriteResult);
}

#[test]
fn a_refused_write_must_not_take_effect() {
    for code in [ErrorCode::NoQuorum, ErrorCode::Overloaded, ErrorCode::DiskFull] {
        let history = Builder::new().write(create_put("a", 2), fail(code)).add_period(Condition::Overload, 2, 3);
        history.clone().get(create_document("a", 1, 1)).assert_accepted();
        history.get(create_document("a", 2, 2)).assert_rejected(ViolationKind::RefusedWriteApplied);
        Builder::new().write(create_delete("a"), fail(code)).get_absent("a").assert_rejected(ViolationKind::StaleRead);
    }
}

#[test]
fn exactly_one_compare_and_set_succeeds() {
    let create_update = |number| Operation { if_version: Some(1.into()), ..create_put("a", number) };
    let history = Builder::new().write(create_update(2), succeed(2, Updated));
    history.clone().write(create_update(3), fail(ErrorCode::VersionConflict)).overlap().assert_accepted();
    history.write(create_update(3), succeed(3, Updated)).overlap().assert_rejected(ViolationKind::WriteResult);
    let history = Builder::new().write(create_update(2), fail(ErrorCode::VersionConflict));
    history.assert_rejected(ViolationKind::WriteResult);
}

#[test]
fn a_retry_returns_the_first_result_and_applies_nothing() {
    let history = Builder::new().write_with_key(create_put("a", 2), succeed(2, Updated));
    let history = history.write(create_delete("a"), succeed(3, Deleted));
    history.clone().write_with_key(create_put("a", 2), succeed(2, Updated)).get_absent("a").assert_accepted();
    history.clone().write_with_key(create_put("a", 3), fail(ErrorCode::IdempotencyConflict)).assert_accepted();
    for number in [2, 3] {
        let retried = history.clone().write_with_key(create_put("a", number), succeed(4, Created));
        retried.assert_rejected(ViolationKind::Idempotency);
    }
    history.get(create_document("a", 2, 4)).assert_rejected(ViolationKind::Idempotency);
}

#[test]
fn a_refusal_speaks_of_its_own_attempt() {
    let history = Builder::new().write_with_key(create_put("a", 2), fail(ErrorCode::OutcomeUnknown));
    let history = history.write_with_key(create_put("a", 2), fail(ErrorCode::NoQuorum));
    history.get(create_document("a", 2, 2)).assert_accepted();
    let history = Builder::new().write_with_key(create_put("a", 2), fail(ErrorCode::NoQuorum));
    let history = history.write(create_put("b", 3), succeed(3, Created));
    history.write_with_key(create_put("a", 2), succeed(2, Updated)).assert_rejected(ViolationKind::WriteOrder);
}

#[test]
fn bulk_lines_apply_in_order() {
    let lines = vec![
        (create_delete("a"), succeed(2, Deleted)),
        (create_patch("a", 2), fail(ErrorCode::NotFound)),
        (create_put("a", 3), succeed(2, Created)),
        (create_put("a", 4), succeed(2, Updated)),
    ];
    let history = Builder::new().send(None, lines);
    history.clone().get(create_document("a", 4, 2)).assert_accepted();
    history.get(create_document("a", 3, 2)).assert_rejected(ViolationKind::MixedContent);
    let lines = vec![(create_put("a", 2), fail(ErrorCode::Overloaded)), (create_put("a", 3), succeed(2, Updated))];
    Builder::new().send(None, lines).assert_rejected(ViolationKind::UnexpectedResponse);
}

#[test]
fn text_vector_and_metadata_are_of_one_version() {
    let mut mixed = create_document("a", 2, 2);
    mixed.content.vector = create_content(1).vector;
    let history = Builder::new().write(create_put("a", 2), succeed(2, Updated));
    history.clone().get(mixed.clone()).assert_rejected(ViolationKind::MixedContent);
    history.search(Consistency::Local, 2, &[mixed]).assert_rejected(ViolationKind::MixedContent);
    Builder::new().get(create_document("a", 9, 2)).assert_rejected(ViolationKind::MixedContent);
}

#[test]
fn a_patch_may_follow_an_unknown_put_that_nobody_saw() {
    let create_patched = |number| {
        let content = Content { metadata: create_content(3).metadata, ..create_content(number) };
        Document { content, ..create_document("a", 3, 3) }
    };
    let history = Builder::new().write_unknown(create_put("a", 2)).write(create_patch("a", 3), succeed(3, Updated));
    history.clone().get(create_patched(1)).assert_accepted();
    history.clone().get(create_patched(2)).assert_accepted();
    history.clone().get(create_patched(4)).assert_rejected(ViolationKind::MixedContent);
    history.get(create_patched(1)).get(create_patched(2)).assert_rejected(ViolationKind::MixedContent);
}

#[test]
fn only_a_local_search_may_return_a_deleted_or_superseded_hit() {
    let old = [create_document("a", 1, 1)];
    for (operation, effect) in [(create_delete("a"), Deleted), (create_put("a", 2), Updated)] {
        let history = Builder::new().write(operation, succeed(2, effect));
        history.clone().search(Consistency::Local, 1, &old).assert_accepted();
        history.clone().search(Consistency::Validated, 1, &old).overlap().assert_accepted();
        history.clone().search(Consistency::Validated, 1, &old).assert_rejected(ViolationKind::StaleHit);
        history.search(Consistency::Local, 2, &old).assert_rejected(ViolationKind::NotAPrefix);
    }
    Builder::new().search(Consistency::Local, 0, &old).assert_rejected(ViolationKind::NotAPrefix);
}

#[test]
fn tokens_and_linearizable_searches_reach_their_writes() {
    let (history, old) = (Builder::new().write(create_put("b", 2), succeed(2, Created)), [create_document("a", 1, 1)]);
    history.clone().search(Consistency::Linearizable, 1, &old).assert_rejected(ViolationKind::StaleSearch);
    let history = history.search(Consistency::Validated, 1, &old);
    history.clone().edit_search(|request, _| request.tokens.push(create_token(1))).assert_accepted();
    let history = history.edit_search(|request, _| request.tokens.push(create_token(2)));
    history.assert_rejected(ViolationKind::TokenIgnored);
}

#[test]
fn a_shard_is_covered_or_named() {
    let history = Builder::new().search(Consistency::Validated, 1, &[]);
    let history = history.edit_search(|_, response| response.positions = Some(Vec::new()));
    history.assert_rejected(ViolationKind::ShardDropped);
    let history = history.edit_search(|_, response| response.unreachable_shards.push(0));
    history.assert_rejected(ViolationKind::ShardDropped);
    let history = history.edit_search(|request, _| request.allow_partial = true);
    history.assert_accepted();
    history.edit_search(|request, _| request.tokens.push(create_token(1))).assert_rejected(ViolationKind::TokenIgnored);
}

#[test]
fn a_failed_search_names_its_shards_unless_the_node_does_not_know_the_collection() {
    let add_failure =
        |error| Builder::new().push(Call::Search { request: SearchRequest::default(), result: Some(Err(error)) });
    let error = Error::new(ErrorCode::ShardsUnreachable, "no majority of the metadata group");
    add_failure(Error { unreachable_shards: vec![0], ..error.clone() }).assert_accepted();
    let without_metadata = add_failure(Error { code: ErrorCode::NoQuorum, ..error.clone() });
    without_metadata.add_period(Condition::MetadataOutage, 2, 3).assert_accepted();
    for unreachable_shards in [vec![1], vec![0, 0]] {
        add_failure(Error { unreachable_shards, ..error.clone() }).assert_rejected(ViolationKind::UnexpectedResponse);
    }
    let without_token = Error { code: ErrorCode::TokenNotReached, unreachable_shards: vec![0], ..error.clone() };
    add_failure(without_token).assert_rejected(ViolationKind::UnexpectedResponse);
    add_failure(error).assert_rejected(ViolationKind::UnexpectedResponse);
    add_failure(Error::new(ErrorCode::CollectionNotFound, "")).assert_rejected(ViolationKind::UnexpectedResponse);
}

#[test]
fn a_failed_search_names_only_the_split_of_a_shard_that_it_needs() {
    let add_failure = |shard| {
        let message = format!("shard {shard} of collection \"main\" has not finished its split by the deadline");
        let result = Some(Err(Error::new(ErrorCode::NoQuorum, message)));
        create_split_history()
            .0
            .add_period(SPLIT, 2, 3)
            .push(Call::Search { request: SearchRequest::default(), result })
    };
    add_failure(0).assert_accepted();
    add_failure(3).assert_rejected(ViolationKind::UnexpectedResponse);
}

/// Returns a write, a read, a search and a page of the feed that have failed with `error`.
fn list_failed_calls(error: &Error) -> [Call; 4] {
    let (operations, result) = (vec![create_put("a", 2)], Some(Ok(vec![Err(error.clone())])));
    [
        Call::Write { operations, is_bulk: false, idempotency_key: None, result },
        Call::Get { key: create_key("a"), result: Some(Err(error.clone())) },
        Call::Search { request: SearchRequest::default(), result: Some(Err(error.clone())) },
        FeedReader::new(None, false).apply_response(Err(error.clone()), &[]).unwrap().remove(0),
    ]
}

#[test]
fn an_error_names_a_cause_only_in_a_period_of_it() {
    let cases = [
        (Condition::Overload, ErrorCode::Overloaded, ""),
        (Condition::MetadataOutage, ErrorCode::NoQuorum, "the node cannot reach a majority of the metadata group"),
        (Condition::MetadataOutage, ErrorCode::NoQuorum, "the node has not joined its cluster yet"),
        (SPLIT, ErrorCode::NoQuorum, "shard 0 of collection \"main\" has not finished its split"),
        (Condition::Reindex { generation: 1 }, ErrorCode::NoQuorum, "it has not finished the switch of its reindex"),
    ];
    for (condition, code, message) in cases {
        for call in list_failed_calls(&Error::new(code, message)) {
            let history = Builder::new().push(call);
            history.assert_rejected(ViolationKind::FalseCause);
            history.clone().add_period(condition, 3, 4).assert_accepted();
            history.clone().add_period(condition, 0, 0).assert_rejected(ViolationKind::FalseCause);
            history.clone().add_period(condition, 4, 5).assert_rejected(ViolationKind::FalseCause);
            for (other, ..) in cases.into_iter().filter(|(other, ..)| *other != condition) {
                history.clone().add_period(other, 2, 3).assert_rejected(ViolationKind::FalseCause);
            }
        }
    }
}

#[test]
fn a_backlog_of_writes_explains_no_overloaded_read() {
    let [write, reads @ ..] = list_failed_calls(&Error::new(ErrorCode::Overloaded, ""));
    let history = Builder::new().add_period(Condition::WriteBacklog, 0, 9);
    history.clone().push(write).assert_accepted();
    reads.into_iter().for_each(|read| history.clone().push(read).assert_rejected(ViolationKind::FalseCause));
}

#[test]
fn a_parent_is_named_only_until_its_split_and_a_child_only_from_then_on() {
    let add_failure = |shard, split_time| {
        let error = Error { unreachable_shards: vec![shard], ..Error::new(ErrorCode::ShardsUnreachable, "") };
        create_split_history().0.add_period(SPLIT, split_time, split_time).push(Call::FailedRead { error })
    };
    [(0, 4), (0, 2), (1, 2), (2, 0)].into_iter().for_each(|(shard, time)| add_failure(shard, time).assert_accepted());
    for (shard, time) in [(0, 0), (1, 4), (3, 0)] {
        add_failure(shard, time).assert_rejected(ViolationKind::FalseCause);
    }
    // A node that is cut off does not learn of the split.
    add_failure(0, 0).add_period(Condition::MetadataOutage, 0, 2).assert_accepted();

    let history = create_split_history().0.search(Consistency::Local, 1, &[]).edit_search(|request, response| {
        (request.allow_partial, response.unreachable_shards, response.positions) = (true, vec![0], Some(Vec::new()));
    });
    history.clone().add_period(SPLIT, 2, 2).assert_accepted();
    history.add_period(SPLIT, 0, 0).assert_rejected(ViolationKind::FalseCause);
}

#[test]
fn an_edit_removes_exactly_its_chunks() {
    let create_chunks = |ids: &[&str]| ids.iter().map(|&id| Chunk::new(id, Some("refund".to_owned()), None)).collect();
    let put = Change::Put(Content { chunks: create_chunks(&["x", "y"]), ..create_content(2) });
    let content = Content { metadata: create_content(3).metadata, ..Content::default() };
    let edit = Edit { content, removed_chunks: vec!["x".to_owned()], ..Edit::default() };
    let history = Builder::new().write(create_operation("a", put), succeed(2, Updated));
    let history = history.write(create_operation("a", Change::Edit(Box::new(edit))), succeed(3, Updated));
    let add_read = |ids| {
        let content = Content { metadata: create_content(3).metadata, chunks: create_chunks(ids), ..create_content(2) };
        history.clone().get(Document { content, ..create_document("a", 3, 3) })
    };
    add_read(&["y"]).assert_accepted();
    [&["x", "y"][..], &[]].into_iter().for_each(|ids| add_read(ids).assert_rejected(ViolationKind::MixedContent));
}

#[test]
fn a_search_never_sees_another_tenant() {
    let history = Builder::new().search(Consistency::Validated, 1, &[create_document("a", 1, 1)]);
    let history = history.edit_search(|request, _| request.tenant = "globex".to_owned());
    history.assert_rejected(ViolationKind::ForeignDocument);
}

#[test]
fn hits_equal_the_ranking_at_the_position() {
    let documents = [create_document("a", 1, 1), create_document("b", 2, 2)];
    let history = Builder::new().write(create_put("b", 2), succeed(2, Created));
    history.clone().search(Consistency::Local, 2, &documents[..1]).assert_rejected(ViolationKind::WrongRanking);
    let history = history.search(Consistency::Local, 2, &documents);
    history.assert_accepted();
    history.clone().edit_search(|_, response| response.hits.reverse()).assert_rejected(ViolationKind::WrongRanking);
    let history = history.edit_search(|_, response| response.hits[0].keyword_score = Some(0.5));
    history.assert_rejected(ViolationKind::WrongRanking);
}

#[test]
fn unknown_outcomes_may_show_only_in_the_statistics() {
    let mut history = Builder::new();
    let mut documents = vec![create_document("a", 1, 1)];
    for (id, number) in [("b", 2), ("c", 3)] {
        let content = Content { text: Some(Text::Plain("parcel".to_owned())), ..create_content(number) };
        history = history.write_unknown(create_operation(id, Change::Put(content.clone())));
        documents.push(Document { content, ..create_document(id, number, 0) });
    }
    for count in 1..=3 {
        history.clone().search(Consistency::Local, 3, &documents[..count]).assert_accepted();
    }
    history.search(Consistency::Local, 1, &documents).assert_rejected(ViolationKind::WrongRanking);
}

#[test]
fn a_failed_read_names_the_shard_of_its_key() {
    let mut history = Builder::new();
    (history.0.settings.shards, history.0.events) = (2, Vec::new());
    let add_failure = |code, unreachable_shards| {
        let error = Error { unreachable_shards, ..Error::new(code, "") };
        history.clone().push(Call::Get { key: create_key("a"), result: Some(Err(error)) })
    };
    let shard = ShardMap::create_hashed(2).find_shard(&create_key("a"));
    add_failure(ErrorCode::ShardsUnreachable, vec![shard]).assert_accepted();
    for shards in [vec![], vec![1 - shard], vec![0, 1]] {
        add_failure(ErrorCode::ShardsUnreachable, shards).assert_rejected(ViolationKind::UnexpectedResponse);
    }
    add_failure(ErrorCode::NoQuorum, vec![]).assert_rejected(ViolationKind::UnexpectedResponse);
}

#[test]
fn a_cursor_lists_exactly_the_hits_so_far() {
    let create_cursor =
        |ids: &[&str]| Cursor { sort_key: ids.iter().flat_map(|id| hash_hit_id(id)).collect(), id: String::new() };
    let add_page = |cursor| {
        let history = Builder::new().search(Consistency::Validated, 1, &[create_document("a", 1, 1)]);
        history.edit_search(|request, response| {
            (request.limit, request.search_after, response.cursor) = (1, Some(create_cursor(&["b"])), cursor);
        })
    };
    add_page(Some(create_cursor(&["b", "a"]))).assert_accepted();
    add_page(None).assert_rejected(ViolationKind::WrongCursor);
    for ids in [&["a"][..], &["b"], &["b", "c"], &["b", "a", "c"]] {
        add_page(Some(create_cursor(ids))).assert_rejected(ViolationKind::WrongCursor);
    }
}

#[test]
fn results_of_version_1_for_a_field_patch_are_rejected() {
    for (id, result) in [("a", succeed(2, Updated)), ("absent", fail(ErrorCode::InvalidRequest))] {
        Builder::new().write(create_field_patch(id), result).assert_rejected(ViolationKind::WriteResult);
    }
}

#[test]
fn many_undecided_events_are_a_violation() {
    let add_unknown_put = |history: Builder, number| history.write_unknown(create_put("b", number));
    let history = (2..300).fold(Builder::new(), add_unknown_put);
    let add_wrong_search = |history: Builder, _| history.search(Consistency::Local, 1000, &[]);
    let verdict = check_history(&add_wrong_search(history.clone(), 0).0);
    assert_eq!((verdict.violations, verdict.undecided_events.len()), (vec![], 1));
    (0..4).fold(history, add_wrong_search).assert_rejected(ViolationKind::TooManyUndecided);
}

#[test]
fn a_retry_of_an_applied_field_patch_is_not_refused() {
    let add_attempt = |history: Builder, result| history.write_with_key(create_field_patch("a"), result);
    let applied = add_attempt(Builder::new(), succeed(2, Updated));
    add_attempt(applied, fail(ErrorCode::InvalidRequest)).assert_rejected(ViolationKind::Idempotency);
}

/// Returns a last page of the change feed, whose cursor follows `version`.
fn create_feed_page(reader: &FeedReader, version: LogIndex, changes: Vec<DocumentChange>) -> Result<ChangesPage> {
    let (tenant, positions) = (reader.tenant.clone(), vec![FeedPosition::after_version(version)]);
    let cursor = FeedCursor {
        collection: 1,
        first_group: 1,
        split_digest: Default::default(),
        tenant,
        next_shard: 0,
        positions,
        last_entries: Vec::new(),
        version_3_hashes: Vec::new(),
    };
    Ok(ChangesPage { changes, cursor, has_more: false })
}

#[test]
fn a_feed_cursor_expires_only_if_a_purge_may_have_erased_an_unread_deletion() {
    let add_expiry = |tenant: &str, version, has_purges| {
        let mut reader = FeedReader::new(Some(tenant.to_owned()), has_purges);
        reader.apply_response(create_feed_page(&reader, version, vec![]), &[])?;
        reader.apply_response(fail(ErrorCode::CursorExpired), &[])?;
        let calls = reader.apply_response(create_feed_page(&reader, 2, vec![]), &[]);
        let history = Builder::new().write(create_delete("a"), succeed(2, Deleted));
        calls.map(|calls| calls.into_iter().fold(history, Builder::push))
    };
    add_expiry(TENANT, 1, true).unwrap().assert_accepted();
    assert!(add_expiry(TENANT, 1, false).is_err());
    add_expiry(TENANT, 2, true).unwrap().assert_rejected(ViolationKind::UnexpectedResponse);
    add_expiry("globex", 1, true).unwrap().assert_rejected(ViolationKind::UnexpectedResponse);
}

#[test]
fn a_forced_recovery_expires_only_a_feed_cursor_of_an_earlier_epoch() {
    let is_accepted = |old_version, new_version| {
        let mut reader = FeedReader::new(None, false);
        reader.has_forced_recovery = true;
        reader.apply_response(create_feed_page(&reader, old_version, vec![]), &[]).unwrap();
        reader.apply_response(fail(ErrorCode::CursorExpired), &[]).unwrap();
        reader.apply_response(create_feed_page(&reader, new_version, vec![]), &[]).is_ok()
    };
    let recovered_version = 1 << 50;
    assert!(is_accepted(1, recovered_version));
    assert!(!is_accepted(1, 2));
    assert!(!is_accepted(recovered_version, recovered_version + 1));
}

#[test]
fn a_failed_feed_page_names_only_shards_of_its_cursor() {
    let mut reader = FeedReader::new(None, false);
    reader.apply_response(create_feed_page(&reader, 1, vec![]), &[]).unwrap();
    for (shard, is_accepted) in [(0, true), (1, false)] {
        let mut error = Error::new(ErrorCode::ShardsUnreachable, "");
        error.unreachable_shards = vec![shard];
        assert_eq!(reader.apply_response(Err(error), &[]).is_ok(), is_accepted);
    }
}

#[test]
fn a_feed_neither_omits_nor_repeats_a_change_nor_returns_a_400() {
    let (mut reader, keys) = (FeedReader::new(None, false), [create_key("a")]);
    let first_page = create_feed_page(&reader, 1, vec![DocumentChange::Written(create_document("a", 1, 1))]);
    let empty_page = create_feed_page(&reader, 2, vec![]);
    let history =
        reader.apply_response(first_page.clone(), &keys).unwrap().into_iter().fold(Builder::new(), Builder::push);
    history.assert_accepted();
    let history = history.write(create_delete("a"), succeed(2, Deleted));
    let history = reader.apply_response(empty_page, &keys).unwrap().into_iter().fold(history, Builder::push);
    history.assert_rejected(ViolationKind::StaleRead);
    assert!(reader.apply_response(first_page, &keys).is_err());
    assert!(reader.apply_response(fail(ErrorCode::InvalidRequest), &keys).is_err());
}

/// Returns the history of [`Builder::new`] with a later split, and the ids of a document in each of the shards 1 and 2.
fn create_split_history() -> (Builder, [&'static str; 2]) {
    let mut ids = ["b", "c"];
    ids.sort_by_key(|id| create_key(id).compute_hash());
    let shard_map = ShardMap::create_hashed(1);
    let cut = shard_map.get_layout().compute_key(None, create_key(ids[1]).compute_hash()).unwrap();
    let shard_map = shard_map.split_at(cut, 10, Default::default()).unwrap();
    let mut history = Builder::new();
    history.0.splits.insert(0, [(0, [1, 2].map(|child| (child, shard_map.get_range(child))))].into());
    (history, ids)
}

fn succeed_in_shard(shard: u32, index: LogIndex) -> Result<WriteResult> {
    Ok(WriteResult { token: Token { shard, ..create_token(index) }, effect: Created })
}

#[test]
fn a_parent_orders_the_writes_that_its_split_later_separates() {
    let (history, [lower, upper]) = create_split_history();
    let history = history.write(create_put(lower, 2), succeed(3, Created));
    let write_upper = |index| history.clone().write(create_put(upper, 3), succeed(index, Created));
    write_upper(4).assert_accepted();
    write_upper(2).overlap().assert_accepted();
    write_upper(2).assert_rejected(ViolationKind::WriteOrder);
    write_upper(3).overlap().assert_rejected(ViolationKind::WriteOrder);
}

#[test]
fn lines_of_one_request_take_effect_together_in_a_parent() {
    let (history, [lower, upper]) = create_split_history();
    let send = |results: [_; 2]| {
        history.clone().send(None, [create_put(lower, 2), create_put(upper, 3)].into_iter().zip(results).collect())
    };
    send([succeed(2, Created), succeed(2, Created)]).assert_accepted();
    send([succeed(2, Created), succeed(3, Created)]).assert_rejected(ViolationKind::WriteOrder);
    let unknown =
        send([fail(ErrorCode::OutcomeUnknown), fail(ErrorCode::OutcomeUnknown)]).get(create_document(lower, 2, 2));
    let unknown = unknown.write(create_put("a", 4), succeed(3, Updated));
    unknown.clone().get(create_document(upper, 3, 2)).assert_accepted();
    unknown.get_absent(upper).assert_rejected(ViolationKind::StaleRead);
}

#[test]
fn only_lines_of_the_same_request_share_a_revealed_index_after_a_reindex() {
    let (mut history, [lower, upper]) = create_split_history();
    history.0.reindexes.push(history.0.settings.clone());
    let first_index = (1 << EPOCH_SHIFT) + 1;
    let history = history.write(create_put("a", 2), succeed(first_index, Updated));
    let lines = [create_put(lower, 3), create_put(upper, 4)].map(|line| (line, fail(ErrorCode::OutcomeUnknown)));
    // The index of the first line is the only one at which the second can have created its document.
    let update_upper = |history: Builder| {
        history
            .get(create_document(lower, 3, first_index + 1))
            .write(create_put(upper, 5), succeed(first_index + 2, Updated))
    };
    update_upper(history.clone().send(None, lines.to_vec())).assert_accepted();
    let [first_line, second_line] = lines;
    let separate_requests = history.clone().send(None, vec![first_line.clone()]).send(None, vec![second_line.clone()]);
    update_upper(separate_requests).assert_rejected(ViolationKind::WriteResult);
    // A write that precedes that index cannot have seen the line.
    let earlier_update = history.send(None, vec![first_line, second_line]);
    let earlier_update = earlier_update.write(create_put(upper, 5), succeed(first_index + 1, Updated));
    earlier_update.get(create_document(lower, 3, first_index + 2)).assert_rejected(ViolationKind::WriteResult);
}

#[test]
fn children_have_separate_logs_that_follow_their_parents() {
    let (history, [lower, upper]) = create_split_history();
    let history = history.write(create_put(lower, 2), succeed_in_shard(1, 5));
    history.clone().write(create_put(upper, 3), succeed_in_shard(2, 4)).assert_accepted();
    history
        .clone()
        .write(create_put(upper, 3), succeed_in_shard(1, 6))
        .assert_rejected(ViolationKind::UnexpectedResponse);
    history.write(create_put(upper, 3), succeed(6, Created)).assert_rejected(ViolationKind::UnexpectedResponse);
}
