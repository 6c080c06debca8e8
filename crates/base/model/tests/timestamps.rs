//! The spellings of timestamps. Segments depend on them, so changing one needs a new format version.

use raftsearch_model::Timestamp;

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
fn a_date_is_a_whole_day_in_utc() {
    for text in ["1970-01-02", "1970/01/02"] {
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
