//! Random combinations of search options against brute force, on segments, memtables, patches and deletions.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::{Value, json};

use super::brute_force::{Kind, TextSearch, Ticket, Word, compare_values};
use crate::harness::{Resource, TestCluster, get_ids};

const WORDS: [&str; 16] = [
    "refund", "refunds", "refnud", "return", "re", "card", "cart", "care", "cards", "late", "later", "plate", "order",
    "older", "invoice", "zone",
];
const RANK_WINDOW: usize = 20;

struct Fixture {
    random: StdRng,
    nodes: Vec<Resource>,
    tokens: Vec<Value>,
    /// The tickets of the searched tenant.
    tickets: BTreeMap<String, Ticket>,
}

impl Fixture {
    fn choose_word(&mut self) -> &'static str {
        WORDS[self.random.random_range(0..WORDS.len()).min(self.random.random_range(0..WORDS.len() * 2))]
    }

    fn generate_metadata(&mut self) -> Value {
        let mut draw = |count: usize| self.random.random_range(0..count);
        let mut metadata = json!({"status": (["open", "pending", "closed"][draw(3)]), "created": draw(5000)});
        metadata["tags"] =
            (0..draw(3)).map(|_| [json!("a"), json!("b"), json!(1), json!(-2.5)][draw(4)].clone()).collect();
        if draw(20) == 0 {
            metadata["rare"] = json!(draw(30));
        }
        metadata
    }

    fn generate_ticket(&mut self) -> Ticket {
        let names: &[_] = [&["body", "subject"][..], &["body", "subject"], &["body"], &["text"], &[]]
            .choose(&mut self.random)
            .unwrap();
        let mut fields = Vec::new();
        for &name in names {
            fields.push((name, (0..self.random.random_range(0..9)).map(|_| self.choose_word()).collect()));
        }
        let vector = self.random.random_bool(0.9).then(|| [0; 2].map(|_| self.random.random_range(-300..300)));
        Ticket { fields, vector, metadata: self.generate_metadata() }
    }

    /// Puts, patches and deletes `count` random ids below `id_count`, with some writes of another tenant between them.
    fn write_randomly(&mut self, count: usize, id_count: usize) {
        let mut lines = Vec::new();
        for _ in 0..count {
            let id = format!("{}{}", self.random.random_range(0..id_count), ["", "-with-a-long-suffix"][count % 2]);
            let (ticket, action) = (self.generate_ticket(), self.random.random_range(0..10));
            lines.push(match (self.tickets.get_mut(&id), action) {
                (_, 0) => ticket.format_line("other", &id),
                (Some(_), 1..=2) => {
                    self.tickets.remove(&id);
                    json!({"op": "delete", "tenant": "acme", "id": id})
                }
                (Some(old), 3..=7) => {
                    let patch = json!({"status": ticket.metadata["status"], "created": ticket.metadata["created"]});
                    old.metadata.as_object_mut().unwrap().extend(patch.as_object().unwrap().clone());
                    json!({"op": "patch", "tenant": "acme", "id": id, "metadata": patch})
                }
                _ => self.tickets.entry(id.clone()).insert_entry(ticket).get().format_line("acme", &id),
            });
        }
        self.tokens.extend_from_slice(self.nodes[0].load(lines).as_array().unwrap());
    }

    /// Adds a random text and its options to `body`, and returns their meaning.
    fn generate_text(&mut self, body: &mut Value) -> TextSearch {
        let max_edits = *[0, 0, 1, 2].choose(&mut self.random).unwrap();
        let (mut clauses, mut items) = (Vec::new(), Vec::new());
        for _ in 0..self.random.random_range(1..4) {
            let field =
                self.random.random_bool(0.15).then(|| *["subject", "body", "text"].choose(&mut self.random).unwrap());
            let (is_excluded, is_quoted) = (self.random.random_bool(0.15), self.random.random_bool(0.2));
            let is_prefix = self.random.random_bool(0.2);
            let max_edits = if is_excluded || is_quoted { 0 } else { max_edits };
            let mut words: Vec<_> = (0..if is_quoted { 2 } else { 1 })
                .map(|_| Word { text: self.choose_word(), field, is_prefix: false, max_edits })
                .collect();
            words.last_mut().unwrap().is_prefix = is_prefix;
            let mark = |is_present: bool, mark: &'static str| if is_present { mark } else { "" };
            let text = words.iter().map(|word| word.text).collect::<Vec<_>>().join(" ");
            let (field_prefix, quote) = (field.map_or(String::new(), |name| format!("{name}:")), mark(is_quoted, "\""));
            items.push(format!("{}{field_prefix}{quote}{text}{quote}{}", mark(is_excluded, "-"), mark(is_prefix, "*")));
            let kind = if is_quoted || field.is_some() { Kind::Mandatory } else { Kind::Bare };
            clauses.push((if is_excluded { Kind::Excluded } else { kind }, words));
        }
        let all_weights = [
            vec![],
            vec![],
            vec![("subject", 2.5)],
            vec![("subject", 0.5), ("text", 4.0)],
            vec![("body", 0.0), ("text", 0.25)],
        ];
        let weights: BTreeMap<_, _> = all_weights.choose(&mut self.random).unwrap().iter().copied().collect();
        let requires_all = self.random.random_bool(0.3);
        body.as_object_mut().unwrap().extend([
            ("text".into(), json!(items.join(" "))),
            ("syntax".into(), json!("simple")),
            ("operator".into(), json!(if requires_all { "and" } else { "or" })),
            ("fuzziness".into(), json!(max_edits)),
            ("field_weights".into(), json!(weights)),
        ]);
        TextSearch { clauses, requires_all, weights }
    }

    fn check_random_search(&mut self) {
        let mut body = json!({"tenant": "acme", "track_total_hits": true, "facets": ["tags", {"key": "rare", "limit": 3}],
                              "rank_window": RANK_WINDOW, "exact": true});
        let text = self.random.random_bool(0.8).then(|| self.generate_text(&mut body));
        let vector = self.random.random_bool(0.3).then(|| [0; 2].map(|_| self.random.random_range(-9..9)));
        let status = self.random.random_bool(0.4).then_some("open");
        let mut order = Vec::new();
        for _ in 0..*[0, 0, 1, 2].choose(&mut self.random).unwrap() {
            order.push((
                *["created", "tags", "rare", "status"].choose(&mut self.random).unwrap(),
                self.random.random_bool(0.5),
            ));
        }
        body["vector"] = json!(vector);
        body["filter"] = json!(status.map(|status| json!({"status": status})));
        let sort: Vec<_> = order
            .iter()
            .map(|&(key, is_descending)| json!({key: if is_descending { "desc" } else { "asc" }}))
            .collect();
        body["sort"] = json!((!sort.is_empty()).then_some(sort));
        let node = self.nodes.choose(&mut self.random).unwrap();
        body["tokens"] = json!(self.tokens);
        let response = node.search(body.clone()).expect_success();

        let is_in_filter = |ticket: &Ticket| status.is_none_or(|status| ticket.metadata["status"] == status);
        let mut neighbors = BTreeMap::new();
        if let Some(query) = vector {
            let eligible = self
                .tickets
                .iter()
                .filter(|(_, ticket)| is_in_filter(ticket) && text.as_ref().is_none_or(|text| text.allows(ticket)));
            let scores =
                eligible.filter_map(|(id, ticket)| ticket.vector.map(|[x, y]| (-(x * query[0] + y * query[1]), id)));
            let mut scores: Vec<_> = scores.collect();
            scores.sort();
            neighbors =
                scores.into_iter().take(RANK_WINDOW).map(|(score, id)| (id.as_str(), -f64::from(score))).collect();
        }
        let is_match = |ticket: &Ticket| {
            is_in_filter(ticket)
                && text.as_ref().map_or(vector.is_none(), |text| text.matches(ticket, vector.is_some()))
        };
        let mut results: Vec<_> = self
            .tickets
            .iter()
            .filter(|(id, ticket)| is_match(ticket) || neighbors.contains_key(id.as_str()))
            .collect();
        assert_eq!(response["total_hits"], results.len(), "{body}");
        for (key, limit) in [("tags", 10), ("rare", 3)] {
            assert_eq!(
                response["facets"][key],
                count_values(results.iter().map(|result| result.1), key, limit),
                "{body}"
            );
        }

        if !order.is_empty() || (text.is_none() && vector.is_none()) {
            results.sort_by(|left, right| {
                let orders = order.iter().map(|&(key, is_descending)| left.1.compare_by(right.1, key, is_descending));
                orders.fold(std::cmp::Ordering::Equal, std::cmp::Ordering::then)
            });
            let mut ids = get_ids(&response);
            if let Some(last_hit) = response["hits"].as_array().unwrap().last() {
                body["search_after"] = last_hit["cursor"].clone();
                ids.extend(node.search_ids(body.clone()));
            }
            assert_eq!(ids, results.iter().take(20).map(|result| result.0.clone()).collect::<Vec<_>>(), "{body}");
            return;
        }
        let mut keyword_scores = BTreeMap::new();
        if let Some(text) = &text {
            let scores = text.compute_scores(&self.tickets.values().collect::<Vec<_>>());
            let matches = self.tickets.iter().zip(scores).filter(|((_, ticket), _)| is_match(ticket));
            keyword_scores = matches.map(|((id, _), score)| (id.as_str(), score)).collect();
        }
        let hits = response["hits"].as_array().unwrap();
        assert_eq!(hits.len(), results.len().min(10), "{body}");
        let is_hybrid = text.is_some() && vector.is_some();
        check_scores(hits, "keyword_score", &keyword_scores, is_hybrid, &body);
        check_scores(hits, "vector_score", &neighbors, is_hybrid, &body);
    }
}

/// Checks each hit's score, and that it is that of the hit's rank, or within the window of a hybrid search.
fn check_scores(hits: &[Value], field: &str, expected: &BTreeMap<&str, f64>, is_hybrid: bool, body: &Value) {
    let mut ranking: Vec<_> = expected.values().copied().collect();
    ranking.sort_by(|left, right| right.total_cmp(left));
    for (rank, hit) in hits.iter().enumerate() {
        let Some(score) = hit[field].as_f64() else {
            assert!(is_hybrid || expected.is_empty(), "{field} of {hit} in {body}");
            continue;
        };
        let minimum = ranking[if is_hybrid { RANK_WINDOW.min(ranking.len()) - 1 } else { rank }];
        let expected_score = expected.get(hit["id"].as_str().unwrap());
        let is_right = expected_score.is_some_and(|expected| (score - expected).abs() < 1e-9) && score > minimum - 1e-9;
        assert!(is_right, "{field} of {hit} is not {expected_score:?}, or below {minimum}, in {body}");
    }
}

fn count_values<'a>(tickets: impl Iterator<Item = &'a Ticket>, key: &str, limit: usize) -> Value {
    let mut values: Vec<_> = tickets.flat_map(|ticket| ticket.list_values(key)).collect();
    values.sort_by(compare_values);
    let mut groups: Vec<_> = values.chunk_by(|left, right| left == right).collect();
    groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
    groups.iter().take(limit).map(|group| json!({"value": group[0], "count": group.len()})).collect()
}

fn check_shard_count(shard_count: u64, id_count: usize, search_count: usize) {
    let cluster = TestCluster::get_shared();
    let settings = json!({"dimensions": 2, "metric": "dot", "shards": shard_count, "multi_tenant": true});
    let nodes = cluster.create_collection(settings);
    let mut fixture =
        Fixture { random: StdRng::seed_from_u64(shard_count), nodes, tokens: Vec::new(), tickets: BTreeMap::new() };
    // An odd count gives long ids, which a segment stores apart from short ones.
    for write_count in [id_count * 2, id_count / 10 * 2 + 1, id_count / 10 * 2] {
        fixture.write_randomly(write_count, id_count);
        (0..search_count).for_each(|_| fixture.check_random_search());
    }
}

#[test]
fn one_shard_with_large_segments_agrees_with_brute_force() {
    check_shard_count(1, 25_000, 25);
}

#[test]
fn twelve_shards_agree_with_brute_force() {
    check_shard_count(12, 3000, 150);
}

#[test]
fn many_small_shards_agree_with_brute_force() {
    check_shard_count(100, 600, 50);
}
