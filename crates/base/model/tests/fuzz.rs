//! Random input to the token and filter parsers gives a value or a clear error, and never a panic.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use raftsearch_model::json::decode_filter;
use raftsearch_model::{ErrorCode, Filter, Predicate, Token};
use serde_json::{Map, Value};

const KEYS: [&str; 16] =
    ["$eq", "$ne", "$gt", "$gte", "$lt", "$lte", "$in", "$nin", "$exists", "$and", "$or", "$not", "$", "", "a", "a.b"];
/// One byte of a filter's JSON yields at most this many nodes and operands.
const MAX_NODES_PER_BYTE: usize = 1;

fn check_token_text(text: &str) {
    match text.parse::<Token>() {
        Ok(token) => assert_eq!(token.to_string().parse(), Ok(token)),
        Err(error) => assert!(error.code == ErrorCode::InvalidToken && error.message.len() < 512, "{error:?}"),
    }
}

fn count_nodes(filter: &Filter) -> usize {
    1 + match filter {
        Filter::And(filters) | Filter::Or(filters) => filters.iter().map(count_nodes).sum(),
        Filter::Not(filter) | Filter::ElementMatch { filter, .. } => count_nodes(filter),
        Filter::Condition { predicate: Predicate::In(operands), .. } => operands.len(),
        Filter::Condition { .. } | Filter::Id(_) | Filter::Text(_) | Filter::Versioned(..) | Filter::Restriction(_) => {
            0
        }
    }
}

fn check_filter_text(text: &str) {
    match decode_filter(text) {
        Ok(filter) => assert!(count_nodes(&filter) <= text.len() * MAX_NODES_PER_BYTE, "{text}"),
        Err(error) => assert!(matches!(error.code, ErrorCode::InvalidRequest | ErrorCode::TooLarge), "{error:?}"),
    }
}

fn generate_object(values: impl Strategy<Value = Value>) -> impl Strategy<Value = Value> {
    prop::collection::vec((select(&KEYS[..]).prop_map(str::to_owned), values), 0..3)
        .prop_map(|pairs| Value::Object(Map::from_iter(pairs)))
}

/// Returns objects whose operators have operands of any shape, right or wrong.
fn generate_filter_json() -> impl Strategy<Value = String> {
    let scalars = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<u64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        ".{0,8}".prop_map(Value::from),
    ];
    let values = scalars.prop_recursive(5, 24, 3, |inner| {
        prop_oneof![prop::collection::vec(inner.clone(), 0..3).prop_map(Value::from), generate_object(inner)]
    });
    generate_object(values).prop_map(|value| value.to_string())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn any_token_round_trips(collection: u64, shard in 0..4096u32, random: Option<u64>, index: u64) {
        let split_id = random.map(raftsearch_model::SplitId::from_random).unwrap_or_default();
        let token = Token { issuer: collection, shard, split_id, index };
        prop_assert_eq!(token.to_string().parse(), Ok(token));
    }

    #[test]
    fn arbitrary_text_is_a_token_or_invalid(text in "[A-Za-z0-9_=-]{0,60}|.{0,200}") {
        check_token_text(&text);
    }

    #[test]
    fn arbitrary_body_with_a_valid_checksum_is_a_token_or_invalid(
        version in 0..3u8,
        fields in prop::collection::vec(any::<u8>(), 0..40),
    ) {
        let mut bytes = [&[version], &fields[..]].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        check_token_text(&URL_SAFE_NO_PAD.encode(bytes));
    }

    #[test]
    fn arbitrary_operands_give_a_bounded_filter_or_an_error(json in generate_filter_json()) {
        check_filter_text(&json);
    }

    #[test]
    fn damaged_json_gives_a_bounded_filter_or_an_error(json in generate_filter_json(), position: Index, byte: u8) {
        let mut bytes = json.into_bytes();
        let position = position.index(bytes.len());
        check_filter_text(&String::from_utf8_lossy(&bytes[..position]));
        bytes[position] = byte;
        check_filter_text(&String::from_utf8_lossy(&bytes));
    }
}
