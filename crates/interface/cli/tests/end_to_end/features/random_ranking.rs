//! Random combinations of boosts, groups, buckets and a shared tenant against brute force.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use serde_json::{Value, json};

use super::brute_force::{Kind, TextSearch, Ticket, Word};
use super::ranking_model::*;
use crate::harness::{Resource, TestCluster};

const WORDS: [&str; 10] = ["refund", "card", "late", "order", "refunds", "invoice", "zone", "cart", "plate", "older"];
/// The searched tenant, the shared one, and one that must have no effect. All use the same ids.
const TENANTS: [&str; 3] = ["acme", "articles", "other"];
/// Keys with Unix seconds, with RFC 3339, and with lists of all spellings among other values.
const TIME_KEYS: [&str; 3] = ["created", "updated", "events"];
const RANK_WINDOW: usize = 20;
const PAGE_SIZE: usize = 7;

struct Fixture {
    random: StdRng,
    nodes: Vec<Resource>,
    tokens: Vec<Value>,
    tickets: BTreeMap<Key, TimedTicket>,
    id_count: usize,
}

/// The meaning of a request.
struct Search {
    text: Option<TextSearch>,
    vector: Option<[i32; 2]>,
    min_similarity: Option<f64>,
    is_filtered: bool,
    is_shared: bool,
    boosts: Vec<Boost>,
    group_key: Option<&'static str>,
}

impl Fixture {
    fn choose<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).unwrap()
    }

    fn choose_word(&mut self) -> &'static str {
        WORDS[self.random.random_range(0..WORDS.len()).min(self.random.random_range(0..WORDS.len()))]
    }

    fn generate_time(&mut self) -> i64 {
        YEAR_START + self.random.random_range(0..360 * DAY_SECONDS)
    }

    fn generate_ticket(&mut self) -> TimedTicket {
        let mut times = BTreeMap::new();
        for (key, counts) in TIME_KEYS.into_iter().zip([&[1][..], &[1, 1, 1, 0], &[0, 1, 2, 3]]) {
            times.insert(key, (0..self.choose(counts)).map(|_| self.generate_time()).collect::<Vec<_>>());
        }
        let mut events = vec![json!("never")];
        for &time in &times["events"] {
            let spellings =
                [json!(time), json!(time * 1000), json!(format_time(time, ' ')), json!(format_time(time, 'T') + "Z")];
            events.push(spellings.choose(&mut self.random).unwrap().clone());
        }
        let tags: Vec<_> = (0..self.random.random_range(0..3)).map(|_| self.random.random_range(0..40)).collect();
        let metadata = json!({
            "status": self.choose(&["open", "pending", "closed"]),
            "thread": self.random.random_bool(0.9).then(|| self.random.random_range(0..self.id_count / 8)),
            "tags": tags,
            "created": times["created"][0],
            "updated": times["updated"].first().map(|&time| format_time(time, 'T') + "Z"),
            "events": events,
        });
        let mut generate_words = || (0..self.random.random_range(0..12)).map(|_| self.choose_word()).collect();
        let fields = vec![("body", generate_words()), ("subject", generate_words())];
        let vector = self.random.random_bool(0.9).then(|| [0; 2].map(|_| self.random.random_range(-300..300)));
        TimedTicket { ticket: Ticket { fields, vector, metadata }, times }
    }

    fn write_randomly(&mut self, count: usize) {
        let mut lines = Vec::new();
        for _ in 0..count {
            let (tenant, id) =
                (self.choose(&[0, 0, 0, 0, 1, 1, 2]), self.random.random_range(0..self.id_count).to_string());
            let (key, tenant, new) = ((tenant == 1, id.clone()), TENANTS[tenant], self.generate_ticket());
            lines.push(match (self.tickets.get_mut(&key), self.random.random_range(0..10)) {
                _ if tenant == TENANTS[2] => new.ticket.format_line(tenant, &id),
                (Some(_), 0..=1) => {
                    self.tickets.remove(&key);
                    json!({"op": "delete", "tenant": tenant, "id": id})
                }
                (Some(old), 2..=6) => {
                    (old.ticket.metadata, old.times) = (new.ticket.metadata, new.times);
                    json!({"op": "patch", "tenant": tenant, "id": id, "metadata": old.ticket.metadata})
                }
                _ => self.tickets.entry(key).insert_entry(new).get().ticket.format_line(tenant, &id),
            });
        }
        self.tokens.extend_from_slice(self.nodes[0].load(lines).as_array().unwrap());
    }

    fn generate_text(&mut self, body: &mut Value) -> TextSearch {
        let (mut clauses, mut items) = (Vec::new(), Vec::new());
        let is_plain = self.random.random_bool(0.5);
        for _ in 0..self.random.random_range(1..4) {
            let (prefix, suffix) = if is_plain { ("", "") } else { self.choose(&[("", ""), ("", "*"), ("-", "")]) };
            let word = Word { text: self.choose_word(), field: None, is_prefix: suffix == "*", max_edits: 0 };
            items.push(format!("{prefix}{}{suffix}", word.text));
            clauses.push((if prefix == "-" { Kind::Excluded } else { Kind::Bare }, vec![word]));
        }
        let weights = BTreeMap::from_iter((!is_plain && self.random.random_bool(0.3)).then_some(("subject", 2.5)));
        body["text"] = json!(items.join(" "));
        if !is_plain {
            (body["syntax"], body["field_weights"]) = (json!("simple"), json!(weights));
        }
        TextSearch { clauses, requires_all: false, weights }
    }

    fn generate_boost(&mut self) -> Boost {
        let weight = self.choose(&[0.13, 1.07, 2.3, 37.0]);
        match self.random.random_range(0..5) {
            0 => Boost::IdPrefix("12", weight),
            1 => Boost::Status("open", weight),
            _ => {
                let (key, half_life_days) = (self.choose(&TIME_KEYS), self.choose(&[20, 90]));
                Boost::Recency { key, half_life_days, origin: YEAR_START + 340 * DAY_SECONDS, weight }
            }
        }
    }

    fn generate_search(&mut self) -> (Value, Search) {
        let mut body = json!({"tenant": TENANTS[0], "rank_window": RANK_WINDOW, "limit": PAGE_SIZE, "exact": true});
        let (has_text, has_vector) = self.choose(&[(true, false), (true, false), (false, true), (true, true)]);
        let search = Search {
            text: has_text.then(|| self.generate_text(&mut body)),
            vector: has_vector.then(|| [0; 2].map(|_| self.random.random_range(-9..9))),
            min_similarity: (has_vector && self.random.random_bool(0.2)).then_some(900.0),
            is_filtered: self.random.random_bool(0.3),
            is_shared: self.random.random(),
            boosts: (0..self.choose(&[0, 1, 1, 2, 3])).map(|_| self.generate_boost()).collect(),
            group_key: self.choose(&[None, None, None, Some("thread"), Some("thread"), Some("tags"), Some("status")]),
        };
        body["vector"] = json!(search.vector);
        body["min_vector_score"] = json!(search.min_similarity);
        body["filter"] = json!(search.is_filtered.then(|| json!({"status": {"$ne": "pending"}})));
        body["shared_tenant"] = json!(search.is_shared.then_some(TENANTS[1]));
        body["boosts"] = search.boosts.iter().map(Boost::format_json).collect();
        body["group_by"] = json!(search.group_key);
        body["tokens"] = json!(self.tokens);
        (body, search)
    }

    /// Returns the matches with their keyword scores, and the vector ranking.
    fn score_tickets(&self, search: &Search) -> (Vec<Hit<'_>>, Vec<Hit<'_>>) {
        let searched: Vec<_> = self.tickets.iter().filter(|(key, _)| search.is_shared || !key.0).collect();
        let tickets: Vec<_> = searched.iter().map(|(_, timed)| &timed.ticket).collect();
        let keyword_scores = search.text.as_ref().map(|text| text.compute_scores(&tickets));
        let (mut matches, mut neighbors) = (Vec::new(), Vec::new());
        for (index, (key, timed @ TimedTicket { ticket, .. })) in searched.into_iter().enumerate() {
            if search.is_filtered && ticket.metadata["status"] == "pending" {
                continue;
            }
            let factor: f64 = search.boosts.iter().map(|boost| boost.compute_factor(&key.1, timed)).product();
            let value =
                search.group_key.and_then(|name| ticket.list_values(name).into_iter().find(|value| !value.is_null()));
            let group = value.map_or_else(|| format!("{key:?}"), |value| format!("{} {value}", key.0));
            let create_hit = |score: f64| Hit {
                key,
                group: group.clone(),
                score: if score < 0.0 { score / factor } else { score * factor },
            };
            if search.text.as_ref().is_some_and(|text| text.matches(ticket, search.vector.is_some())) {
                matches.push(create_hit(keyword_scores.as_ref().unwrap()[index]));
            }
            if let Some(([x, y], query)) = ticket.vector.zip(search.vector)
                && let similarity = f64::from(x * query[0] + y * query[1])
                && search.min_similarity.is_none_or(|minimum| similarity >= minimum)
                && search.text.as_ref().is_none_or(|text| text.allows(ticket))
            {
                neighbors.push(create_hit(similarity));
            }
        }
        (matches, rank_hits(neighbors))
    }

    fn check_random_search(&mut self) {
        let (mut body, search) = self.generate_search();
        let (time_key, interval) = (self.choose(&TIME_KEYS), self.choose(&["day", "week", "month"]));
        let (has_facets, node) = (self.random.random_bool(0.4), self.random.random_range(0..self.nodes.len()));
        if has_facets {
            body["track_total_hits"] = json!(true);
            body["facets"] = json!([
                {"key": time_key, "name": "histogram", "interval": interval, "time_zone": "+05:30"},
                {"key": "updated", "ranges": [{"to": "2024-03"}, {"name": "summer", "from": "2024-06-01", "to": "2024-09-01"}]},
                {"key": "tags", "ranges": [{"from": 9.5, "to": 20}, {"from": 15}, {"from": 99}]},
            ]);
        }
        let response = self.nodes[node].search(body.clone()).expect_success();
        let (matches, all_neighbors) = self.score_tickets(&search);
        let neighbors = all_neighbors[..RANK_WINDOW.min(all_neighbors.len())].to_vec();
        if has_facets {
            let keys: BTreeSet<_> = matches.iter().chain(&neighbors).map(|hit| hit.key).collect();
            let tickets: Vec<_> = keys.iter().map(|&key| &self.tickets[key]).collect();
            assert_eq!(response["total_hits"], tickets.len(), "{body}");
            assert_eq!(response["facets"], count_buckets(&tickets, time_key, interval), "{body}");
        }
        let mut expected = rank_hits(matches);
        if search.vector.is_some() {
            expected =
                if search.text.is_some() { fuse_rankings(&expected, &all_neighbors, RANK_WINDOW) } else { neighbors };
        }
        let mut hits = response["hits"].as_array().unwrap().clone();
        if !response["cursor"].is_null() {
            let (field, value) =
                if has_facets { ("offset", json!(PAGE_SIZE)) } else { ("search_after", response["cursor"].clone()) };
            body[field] = value;
            let page = self.nodes[(node + 1) % self.nodes.len()].search(body.clone()).expect_success();
            hits.extend_from_slice(page["hits"].as_array().unwrap());
        }
        expected.truncate(2 * PAGE_SIZE);
        let expected_keys: Vec<_> = expected.iter().map(|hit| hit.key.clone()).collect();
        assert_eq!(hits.iter().map(parse_key).collect::<Vec<_>>(), expected_keys, "{body}");
        for (hit, expected) in hits.iter().zip(expected) {
            let error = (hit["score"].as_f64().unwrap() - expected.score).abs();
            assert!(error <= 1e-9 * expected.score.abs(), "{hit} lacks the score {} in {body}", expected.score);
            assert_eq!(hit["metadata"]["created"], self.tickets[expected.key].ticket.metadata["created"]);
        }
    }

    /// Pages of a sort order with many ties must pass from one tenant to the other and back.
    fn check_sorted_pages(&self) {
        let (mut expected, mut keys) = (Vec::from_iter(&self.tickets), Vec::new());
        expected.retain(|(key, _)| key.1.starts_with("11"));
        expected.sort_by(|left, right| left.1.ticket.compare_by(&right.1.ticket, "status", true));
        let mut body = json!({"tenant": TENANTS[0], "shared_tenant": TENANTS[1], "filter": {"$id": {"$prefix": "11"}},
                              "sort": [{"status": "desc"}], "limit": expected.len() / 9 + 1, "tokens": self.tokens});
        while let Some(hits @ [.., last]) =
            self.nodes[1].search(body.clone()).expect_success()["hits"].as_array().map(Vec::as_slice)
        {
            keys.extend(hits.iter().map(parse_key));
            body["search_after"] = last["cursor"].clone();
        }
        assert_eq!(keys, expected.into_iter().map(|(key, _)| key.clone()).collect::<Vec<_>>());
    }

    /// Wider windows of a hybrid search may choose another document of a group that an earlier page has returned.
    fn check_deep_grouped_pages(&self) {
        let mut body = json!({"tenant": TENANTS[0], "shared_tenant": TENANTS[1], "text": "zone", "vector": [1, 2],
                              "group_by": "thread", "rank_window": 5, "limit": 9, "tokens": self.tokens});
        let mut groups = BTreeSet::new();
        for _ in 0..6 {
            let page = self.nodes[2].search(body.clone()).expect_success();
            for hit in page["hits"].as_array().unwrap() {
                let thread = hit["metadata"]["thread"].as_u64();
                groups.insert(json!([hit["tenant"], thread, thread.is_none().then_some(&hit["id"])]).to_string());
            }
            body["search_after"] = page["cursor"].clone();
        }
        assert_eq!(groups.len(), 54);
    }
}

fn parse_key(hit: &Value) -> Key {
    assert_ne!(hit["tenant"], TENANTS[2]);
    (hit["tenant"] == TENANTS[1], hit["id"].as_str().unwrap().to_owned())
}

fn count_buckets(tickets: &[&TimedTicket], time_key: &str, interval: &str) -> Value {
    let count_days = |name: &str, days: std::ops::Range<i64>| {
        let is_inside = |time: &i64| days.contains(&((time - YEAR_START) / DAY_SECONDS));
        json!({"value": name, "count": tickets.iter().filter(|ticket| ticket.times["updated"].iter().any(is_inside)).count()})
    };
    let count_tags = |name: &str, tags: std::ops::Range<i64>| {
        let has_tag = |timed: &TimedTicket| {
            timed.ticket.list_values("tags").iter().any(|tag| tags.contains(&tag.as_i64().unwrap()))
        };
        json!({"value": name, "count": tickets.iter().filter(|ticket| has_tag(ticket)).count()})
    };
    json!({
        "histogram": count_intervals(tickets, time_key, interval),
        "updated": [count_days("..2024-03", 0..60), count_days("summer", 152..244)],
        "tags": [count_tags("9.5..20", 10..20), count_tags("15..", 15..99), count_tags("99..", 99..100)],
    })
}

fn check_shard_count(shard_count: u64, id_count: usize, search_count: usize) {
    let cluster = TestCluster::get_shared();
    // With one replica, several nodes answer each search, under different statistics.
    let replicas = if shard_count == 12 { 3 } else { 1 };
    let settings =
        json!({"dimensions": 2, "metric": "dot", "shards": shard_count, "replicas": replicas, "multi_tenant": true});
    let nodes = cluster.create_collection(settings);
    let mut fixture = Fixture {
        random: StdRng::seed_from_u64(shard_count),
        nodes,
        tokens: Vec::new(),
        tickets: BTreeMap::new(),
        id_count,
    };
    for write_count in [id_count * 3, id_count / 4] {
        fixture.write_randomly(write_count);
        (0..search_count).for_each(|_| fixture.check_random_search());
        fixture.check_sorted_pages();
        fixture.check_deep_grouped_pages();
    }
}

#[test]
fn one_shard_with_large_segments_agrees_with_brute_force() {
    check_shard_count(1, 12_000, 60);
}

#[test]
fn twelve_replicated_shards_agree_with_brute_force() {
    check_shard_count(12, 1500, 150);
}

#[test]
fn five_hundred_twelve_shards_agree_with_brute_force() {
    check_shard_count(512, 1500, 100);
}
