//! Plausible mistakes in a deletion by query destroy nothing.

use reqwest::Method;
use serde_json::json;

use super::filters::{find_ids, format_days_ago, load_metadata};
use crate::harness::{LATEST_VERSION, TestCluster, generate_tickets};

#[test]
fn a_deletion_needs_every_word_and_whole_identifiers_in_both_versions() {
    for mut cluster in [1, LATEST_VERSION].into_iter().filter_map(TestCluster::start_release) {
        let collection = cluster.create_collection(json!({"dimensions": 1, "analyzer": "english"})).remove(0);
        cluster.upgrade_all_nodes();
        let texts = [
            "Mail from John.Smith@gmail.com.",
            "Mail from jane.doe@gmail.com",
            "john.smith@example.com asked about gmail.com",
            "Mail from mary-john.smith@gmail.com",
            "Parcel not received",
            "Parcel received",
            "Order ORD-1234",
            "Order ORD-1234-B",
        ];
        collection.load((1..).zip(texts).map(|(id, text)| json!({"id": id.to_string(), "text": text})));
        collection
            .post("/delete_by_query", json!({"text": "Jo 98765 43210", "operator": "or"}))
            .expect_invalid("one number");
        collection.post("/delete_by_query", json!({"text": "parcel", "fuzziness": 1})).expect_invalid("`fuzziness`");
        for (body, remaining_ids) in [
            (json!({"text": "ord-12 ord-14 john.Smith C#", "operator": "or"}), "1 2 3 4 5 6 7 8"),
            (json!({"text": "john.smith@gmail.com", "operator": "or"}), "2 3 4 5 6 7 8"),
            (json!({"text": "parcel order"}), "2 3 4 5 6 7 8"),
            (json!({"text": "not received"}), "2 3 4 6 7 8"),
            (json!({"text": "ORD-1234"}), "2 3 4 6 8"),
            (json!({"text": "parcel order", "operator": "or"}), "2 3 4"),
        ] {
            collection.post("/delete_by_query", body.clone()).expect_success();
            assert_eq!(find_ids(&collection, "filter", json!({})), remaining_ids, "{body}");
        }
    }
}

#[test]
fn a_deletion_needs_identifiers_as_written_in_both_versions() {
    for mut cluster in [1, LATEST_VERSION].into_iter().filter_map(TestCluster::start_release) {
        let collection = cluster.create_collection(json!({"dimensions": 1})).remove(0);
        cluster.upgrade_all_nodes();
        let texts = ["proj-12", "PROJ-1-2", "Müller@x.de", "muller@x.de"];
        collection.load((1..).zip(texts).map(|(id, text)| json!({"id": id.to_string(), "text": text})));
        for (text, remaining_ids) in [("PROJ-12", "2 3 4"), ("müller@x.de", "2 4")] {
            collection.post("/delete_by_query", json!({"text": text})).expect_success();
            assert_eq!(find_ids(&collection, "filter", json!({})), remaining_ids, "{text}");
        }
    }
}

#[test]
fn a_deletion_by_age_spares_recent_documents() {
    let cluster = TestCluster::get_shared();
    let collection =
        load_metadata(&cluster, json!([1, 364, 366].map(|days| json!({"created": format_days_ago(days)}))));
    let delete_before = |bound| collection.post("/delete_by_query", json!({"filter": {"created": {"$lt": bound}}}));
    delete_before("now-365").expect_invalid("relative time");
    for (bound, expected_count) in [("last year", 0), ("31/12/2020", 0), ("now-365d", 1)] {
        assert_eq!(delete_before(bound).expect_success()["deleted"], expected_count, "{bound}");
    }
    assert_eq!(find_ids(&collection, "filter", json!({})), "1 2");
}

#[test]
fn conditions_that_spare_nothing_are_refused() {
    let cluster = TestCluster::get_shared();
    let metadata = [1, 2, 3].map(|priority| json!({"priority": priority, "at": "2024-03-15", "f": [{"id": 1}]}));
    let collection = load_metadata(&cluster, json!(metadata));
    for (filter, fragment) in [
        (json!({"id": {"$nin": ["1", "2"]}}), "`$id` filters by id"),
        (json!({"prority": {"$ne": 1}}), "`prority`"),
        (json!({"priority": 1, "hold": {"$exists": false}}), "`hold`"),
        (json!({"$or": [{"priority": 1}, {"owner": null}]}), "`owner`"),
        (json!({"owner": {"$in": [null, "kim"]}}), "`owner`"),
        (json!({"owner": {"$lte": null}}), "`owner`"),
        (json!({"$not": {"metadata.priority": {"$gte": 2}}}), "`metadata.priority`"),
        (json!({"f": {"$elemMatch": {"ID": {"$ne": 1}}}}), "`f.ID`"),
        (json!({"f": {"$not": {"$elemMatch": {"ID": 1}}}}), "`f.ID`"),
        (json!({"priority": {"$ne": "1"}}), "a string"),
        (json!({"priority": {"$not": {"$prefix": "1"}}}), "a string"),
        (json!({"priority": {"$not": {"$gte": "2024"}}}), "a timestamp"),
        (json!({"at": {"$not": {"$gte": "last year"}}}), "other than a timestamp"),
        (json!({"at": {"$not": {"$gte": 1_700_000_000}}}), "a number"),
        (json!({"$id": {"$nin": []}}), "empty list"),
        (json!({"$id": {"$prefix": ""}}), "empty prefix"),
        (json!({"$or": [{}, {"priority": 1}]}), "empty object"),
        (json!({"$and": []}), "non-empty"),
        (json!({"priority": {}}), "operators"),
    ] {
        collection.post("/delete_by_query", json!({"filter": filter})).expect_invalid(fragment);
    }
    for text in ["", " ", "*", "?!"] {
        collection.post("/delete_by_query", json!({"text": text, "filter": {}})).expect_invalid("no searchable word");
    }
    collection.post("/delete_by_query", json!({"text": "-12345", "syntax": "simple"})).expect_invalid("only excludes");
    for body in [r#"{"filter": {"priority": 1, "priority": {"$gt": 0}}}"#, r#"{"filter": {"a": 1}, "filter": {}}"#] {
        collection.send_raw(Method::POST, "/delete_by_query", body).expect_invalid("`filter`");
    }
    assert_eq!(find_ids(&collection, "filter", json!({})), "1 2 3");

    let negations = json!({"at": {"$not": {"$gte": "now-1d"}}, "f": {"$elemMatch": {"id": {"$nin": [2, "x"]}}}});
    let preview = collection.post("/delete_by_query", json!({"filter": negations, "dry_run": true}));
    assert_eq!(preview.expect_success()["matched"], 3);
    let delete = |filter| collection.post("/delete_by_query", json!({"filter": filter})).expect_success();
    assert_eq!(delete(json!({"$id": {"$nin": ["1", "2"]}}))["deleted"], 1);
    assert_eq!([0, 1].map(|_| delete(json!({"priority": {"$ne": 3}}))["deleted"].take()), [2, 0]);
}

#[test]
fn a_dry_run_counts_every_match_and_deletes_nothing() {
    let cluster = TestCluster::get_shared();
    let collection = cluster.create_collection(json!({"dimensions": 2, "shards": 2})).remove(0);
    collection.load(generate_tickets(10_010));
    let delete = |dry_run| {
        let body = json!({"text": "ticket", "filter": {"$id": {"$ne": "000"}}, "dry_run": dry_run});
        collection.post("/delete_by_query", body).expect_success()
    };
    let preview = delete(true);
    assert_eq!([&preview["deleted"], &preview["matched"]], [0, 10_009]);
    assert_eq!(preview["sample_ids"], json!(Vec::from_iter((1..=10).map(|number| format!("{number:03}")))));
    assert_eq!(delete(false)["deleted"], 10_009);
}

#[test]
fn a_filter_deletes_the_documents_of_every_release_by_the_latest_rules() {
    for version in 1..=LATEST_VERSION {
        let Some(mut cluster) = TestCluster::start_release(version) else { continue };
        let values = ["2023-06-01", "2023-06", "2024-06-01", "", "03/15/2025", "19.03.2025"];
        let collection = load_metadata(&cluster, json!(values.map(|value| json!({"at": value, "sent": "2023-01-01"}))));
        cluster.upgrade_all_nodes();
        let preview = |filter| collection.post("/delete_by_query", json!({"filter": filter, "dry_run": true}));
        for (filter, expected_count) in [
            (json!({"deleted_at": {"$ne": null}}), 0),
            (json!({"at": {"$lt": "2024-01"}}), 2),
            (json!({"at": {"$lt": "2024-01-01"}}), 1),
            (json!({"sent": {"$not": {"$gte": "2024"}}}), 6),
        ] {
            assert_eq!(preview(filter.clone()).expect_success()["matched"], expected_count, "{filter} at {version}");
        }
        preview(json!({"at": {"$lt": "2024"}})).expect_invalid("a year or a string");
    }
}
