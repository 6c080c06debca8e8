//! The spellings of timestamps. Segments depend on them, so changing one needs a new format version.

use raftsearch_model::Timestamp;
use raftsearch_model::json::decode_filter;

fn normalize_timestamp(text: &str) -> Option<String> {
    Timestamp::parse(text).map(|timestamp| timestamp.to_string())
}

#[test]
fn usual_spellings_name_the_same_instant() {
    for text in [
        "2024-03-15T14:05:00Z",
        "2024-03-15t14:05:00z",
        "2024-03-15 14:05:00",
        "2024-03-15T14:05",
        "2024-03-15T14:05Z",
        "2024-03-15T14:05:00.000",
        "2024-03-15 14:05:00,000",
        "2024-03-15 14:05:00 UTC",
        "2024-03-15 14:05:00 +0000 UTC",
        "2024-03-15 19:35:00 +0530",
        "2024-03-15T19:35:00.000+0530",
        "2024-03-15 19:35 GMT+05:30",
        "2024-03-15 16:05:00+02",
        "2024-03-15 13:35:00 -0030",
        "2024-03-15 10:35:00 -03:30",
        "2024-03-15 02:05:00 PM",
        "2024-03-15 2:05pm",
        "2024/03/15 06:05:00 -0800",
        "2024/3/15 14:05",
        "2024-3-15T14:05:00Z",
        "2024-03-15 09:05:00 EST",
        "2024-03-15 7:05 AM PDT",
        "2024-03-15 22:05:00 +0800 CST",
        "Fri, 15 Mar 2024 09:05:00 EST",
        "Fri, 15 Mar 2024 14:05:00 GMT",
        "15 Mar 2024 15:05 +0100",
    ] {
        assert_eq!(normalize_timestamp(text).as_deref(), Some("2024-03-15T14:05:00Z"), "{text}");
    }
    assert_eq!(normalize_timestamp("2024-03-15 12:05 AM").unwrap(), "2024-03-15T00:05:00Z");
    assert_eq!(normalize_timestamp("2024-03-15 9:05:01.123456789").unwrap(), "2024-03-15T09:05:01.123456789Z");
    assert_eq!(normalize_timestamp("9999-12-31T23:00:00-05:00").unwrap(), "9999-12-31T23:00:00-05:00");
}

#[test]
fn a_leap_second_is_the_last_nanosecond_of_its_minute() {
    for text in ["2016-12-31T23:59:60Z", "2016-12-31 23:59:60", "2016/12/31 18:59:60.5 EST"] {
        assert_eq!(normalize_timestamp(text).as_deref(), Some("2016-12-31T23:59:59.999999999Z"), "{text}");
    }
    // Format version 1 indexes a leap second only at the end of a month.
    assert!(!Timestamp::parse("2024-03-15T23:59:60Z").unwrap().is_rfc3339());
}

#[test]
fn a_date_is_a_whole_day_in_utc() {
    for text in ["1970-01-02", "1970/01/02", "1970-1-2", "1970/1/02"] {
        assert_eq!(Timestamp::parse(text).unwrap().get_period(), 86_400_000_000_000..=172_799_999_999_999);
        assert_eq!(normalize_timestamp(text).unwrap(), "1970-01-02");
    }
}

#[test]
fn invalid_and_ambiguous_spellings_are_not_timestamps() {
    for text in [
        "",
        "2024",
        "2024-03",
        "20240315",
        "1710511500",
        "03/04/2024",
        "2024-02-30",
        "2024-03/15",
        "2024-03-15-001",
        "2024-03-15T",
        "2024-03-15 meeting",
        "2024-03-15 25:00",
        "2024-03-15 14:05 PM",
        "2024-03-15 14:05:00 IST",
        "2024-03-15 14:05:00 +05:",
        "ééééééé: x",
        "now-30d",
    ] {
        assert_eq!(normalize_timestamp(text), None, "{text}");
    }
}

#[test]
fn relative_times_resolve_to_the_ends_of_their_periods() {
    let now_ms = (Timestamp::parse("2024-03-31T10:20:30.5Z").unwrap().get_instant() / 1_000_000) as u64;
    for (operator, bound, expected) in [
        ("$lt", "now", "2024-03-31T10:20:30.5Z"),
        ("$lt", "NOW - 30d", "2024-03-01T10:20:30.5Z"),
        ("$gt", "now-1M", "2024-02-29T10:20:30.5Z"),
        ("$gt", "now-1y-1M+2h-5m+1s", "2023-02-28T12:15:31.5Z"),
        ("$gte", "now-3M/M", "2023-12-01T00:00:00Z"),
        ("$lt", "now/w", "2024-03-25T00:00:00Z"),
        ("$lte", "now+1w/d", "2024-04-07T23:59:59.999999999Z"),
        ("$gt", "now/y", "2024-12-31T23:59:59.999999999Z"),
        ("$eq", "now", "now"),
        ("$lt", "nowhere", "nowhere"),
    ] {
        let parse_filter = |operand| decode_filter(&format!(r#"{{"at": {{"{operator}": "{operand}"}}}}"#)).unwrap();
        let mut filter = parse_filter(bound);
        for unix_time_ms in [now_ms, 0] {
            filter.resolve_times(unix_time_ms).unwrap();
            assert_eq!(filter, parse_filter(expected));
        }
    }
}

#[test]
fn month_resolves_once_to_a_timestamp_and_a_string() {
    let mut filter = decode_filter(r#"{"at": {"$lte": "2024-02"}}"#).unwrap();
    let expected = r#"{"$or": [{"at": {"$lte": "2024-02-29T23:59:59.999999999Z"}},
        {"$and": [{"at": {"$lte": "2024-02"}}, {"$or": [{"at": {"$prefix": "18"}}, {"at": {"$prefix": "19"}},
        {"at": {"$prefix": "20"}}, {"at": {"$prefix": "21"}}, {"at": {"$prefix": "9999"}}]}]}]}"#;
    for _ in 0..2 {
        filter.resolve_times(0).unwrap();
        assert_eq!(filter, decode_filter(expected).unwrap());
    }
}

#[test]
fn an_rfc_2822_offset_below_one_hour_keeps_its_sign_from_version_3_on() {
    use raftsearch_model::FormatVersion::{V2, V3};
    let timestamp = Timestamp::parse("Fri, 15 Mar 2024 14:00:00 -0030").unwrap();
    for (version, expected) in [(V2, "2024-03-15T13:30:00Z"), (V3, "2024-03-15T14:30:00Z")] {
        assert_eq!(timestamp.get_stored_instant(version), Timestamp::parse(expected).unwrap().get_instant());
    }
}
