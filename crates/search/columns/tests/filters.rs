//! Filters, sort keys and facets, on parsed rows and on columns, against a direct evaluation on JSON.

use std::cmp::Ordering;

use proptest::prelude::*;
use proptest::sample::select;
use raftsearch_blockfile::Section;
use raftsearch_columns::{
    ColumnsReader, ColumnsWriter, CompiledFilter, DocumentFilter, FacetCounts, FacetKey, ParsedRow, SortInputs,
    SortOrder,
};
use raftsearch_model::FormatVersion::{self, V1, V2, V3};
use raftsearch_model::json::decode_metadata;
use raftsearch_model::{Direction, Filter, Metadata, Predicate, Scalar, SortField};
use raftsearch_oracle::{SortedDocument, compare_documents, matches_filter};
use serde_json::{Value, json};

/// RFC 3339 timestamps and their order as instants, which differs from their order as text.
const TIMESTAMPS: [(&str, u32); 5] = [
    ("1969-12-31T23:59:59Z", 0),
    ("2024-03-01T01:00:00+02:00", 1),
    ("2024-02-29T23:00:00Z", 1),
    ("2024-02-29T23:00:00.000000001Z", 2),
    ("2024-02-29T20:00:00-08:00", 3),
];

fn list_scalars() -> Vec<Value> {
    let values = json!([
        null,
        true,
        false,
        0,
        -0.0,
        1,
        2,
        2.0,
        2.5,
        -2.5,
        -3,
        1e300,
        -1e300,
        5e-324,
        9_007_199_254_740_992_u64,
        9_007_199_254_740_993_u64,
        9_007_199_254_740_992.0,
        -9_007_199_254_740_993_i64,
        1_700_000_000_000_000_001_u64,
        1_700_000_000_000_000_002_u64,
        i64::MIN,
        i64::MIN + 1,
        i64::MIN as f64,
        i64::MAX,
        i64::MAX as f64,
        u64::MAX - 1,
        u64::MAX,
        u64::MAX as f64,
        "",
        "2",
        "open",
        "open\u{0}",
        "opened",
        "é",
        "2024-03-01",
        "2024-02-29",
        "2024-02-29 23:00",
        "2024/03/01 04:30:00 +0530",
        "2024-02-29 23:59:59.999999999",
        "Fri, 01 Mar 2024 00:00:00 GMT",
        "2024-02-29 notes",
        "2024-02-30T00:00:00Z",
        "x".repeat(300),
    ]);
    values.as_array().unwrap().iter().cloned().chain(TIMESTAMPS.map(|(text, _)| text.into())).collect()
}

fn convert_scalar(value: &Value) -> Option<Scalar> {
    Some(match value {
        Value::Null => Scalar::Null,
        Value::Bool(value) => Scalar::Boolean(*value),
        Value::Number(number) => number.as_i128().map_or(Scalar::Float(number.as_f64()?), Scalar::Integer),
        Value::String(text) => Scalar::String(text.clone()),
        Value::Array(_) | Value::Object(_) => return None,
    })
}

fn compare_scalars(left: &Scalar, right: &Scalar, is_range: bool) -> Option<Ordering> {
    let find_instant = |text: &str| TIMESTAMPS.iter().find(|entry| is_range && entry.0 == text).map(|entry| entry.1);
    match (left, right) {
        (Scalar::Null, Scalar::Null) => Some(Ordering::Equal),
        (Scalar::Boolean(left), Scalar::Boolean(right)) => Some(left.cmp(right)),
        (Scalar::Integer(left), Scalar::Integer(right)) => Some(left.cmp(right)),
        (Scalar::Float(left), Scalar::Float(right)) => left.partial_cmp(right),
        (Scalar::Integer(left), Scalar::Float(right)) => {
            Some(left.cmp(&(right.trunc() as i128)).then(0.0.partial_cmp(&right.fract())?))
        }
        (Scalar::Float(_), Scalar::Integer(_)) => compare_scalars(right, left, is_range).map(Ordering::reverse),
        (Scalar::String(left), Scalar::String(right)) => match (find_instant(left), find_instant(right)) {
            (Some(left), Some(right)) => Some(left.cmp(&right)),
            _ => Some(left.cmp(right)),
        },
        _ => None,
    }
}

/// Returns whether `test` holds for any value at `path` below `value`, or for any element of such a value.
fn test_path(value: &Value, path: &[&str], test: &impl Fn(&Value) -> bool) -> bool {
    (path.is_empty() && test(value))
        || match value {
            Value::Array(elements) => elements.iter().any(|element| test_path(element, path, test)),
            Value::Object(object) => object.iter().any(|(key, child)| {
                path.strip_prefix(&key.split('.').collect::<Vec<_>>()[..])
                    .is_some_and(|rest| test_path(child, rest, test))
            }),
            _ => false,
        }
}

/// Evaluates `filter` by the rules of version 1.
fn evaluate_on_json(filter: &Filter, row: &Value) -> bool {
    match filter {
        Filter::And(filters) => filters.iter().all(|filter| evaluate_on_json(filter, row)),
        Filter::Or(filters) => filters.iter().any(|filter| evaluate_on_json(filter, row)),
        Filter::Not(filter) => !evaluate_on_json(filter, row),
        Filter::Condition { key, predicate } => test_path(row, &key.split('.').collect::<Vec<_>>(), &|value| {
            let compare = |operand, is_range| compare_scalars(&convert_scalar(value)?, operand, is_range);
            match predicate {
                Predicate::Exists => true,
                Predicate::In(operands) => {
                    operands.iter().any(|operand| compare(operand, false) == Some(Ordering::Equal))
                }
                Predicate::Greater(operand) => compare(operand, true).is_some_and(Ordering::is_gt),
                Predicate::GreaterOrEqual(operand) => compare(operand, true).is_some_and(Ordering::is_ge),
                Predicate::Less(operand) => compare(operand, true).is_some_and(Ordering::is_lt),
                Predicate::LessOrEqual(operand) => compare(operand, true).is_some_and(Ordering::is_le),
                Predicate::Prefix(prefix) => value.as_str().is_some_and(|text| text.starts_with(prefix)),
            }
        }),
        Filter::Id(_)
        | Filter::Text(_)
        | Filter::Versioned(..)
        | Filter::Restriction(_)
        | Filter::ElementMatch { .. } => {
            unreachable!("columns do not evaluate {filter:?}")
        }
    }
}

fn convert_metadata(row: &Value) -> Metadata {
    Metadata::from_object(row.as_object().unwrap())
}

fn write_section(rows: &[Value], version: FormatVersion) -> Vec<u8> {
    let [bytes, parsed_bytes] = [false, true].map(|is_parsed| {
        let (mut writer, mut bytes) = (ColumnsWriter::new(version), Vec::new());
        for metadata in rows.iter().map(convert_metadata) {
            writer.push_row(&metadata, is_parsed.then(|| ParsedRow::new(&metadata)).as_ref());
        }
        writer.finish(&mut bytes).map(|()| bytes).unwrap()
    });
    assert!(bytes == parsed_bytes);
    bytes
}

fn open_sections(rows: &[Value]) -> [ColumnsReader; 3] {
    [V1, V2, V3].map(|version| ColumnsReader::open(Section::from_bytes(write_section(rows, version))).unwrap())
}

fn compile_filter(filter: &Filter, rules: FormatVersion) -> CompiledFilter {
    let DocumentFilter::Columns(compiled) = DocumentFilter::new(filter, rules) else { panic!("{filter:?}") };
    compiled
}

/// Checks the rules of each version on the sections of each version.
fn check_filters(rows: &[Value], filters: &[Filter]) {
    let readers = open_sections(rows);
    let (parsed_rows, trees): (Vec<_>, Vec<_>) =
        rows.iter().map(convert_metadata).map(|metadata| (ParsedRow::new(&metadata), metadata.to_tree())).unzip();
    for (filter, rules) in filters.iter().flat_map(|filter| [(filter, V1), (filter, V2)]) {
        let compiled = compile_filter(filter, rules);
        let expected: Vec<_> = match rules {
            V1 => rows.iter().map(|row| evaluate_on_json(filter, row)).collect(),
            _ => trees.iter().map(|tree| matches_filter(filter, "", tree)).collect(),
        };
        assert_eq!(parsed_rows.iter().map(|row| row.matches(&compiled)).collect::<Vec<_>>(), expected, "{filter:?}");
        for range in [0..rows.len(), rows.len() / 3..rows.len() * 3 / 4] {
            let mut expected_mask = vec![0; range.len().div_ceil(64)];
            for (bit, &is_match) in expected[range.clone()].iter().enumerate() {
                expected_mask[bit / 64] |= u64::from(is_match) << (bit % 64);
            }
            for reader in &readers {
                let mut mask = vec![u64::MAX; expected_mask.len()];
                reader.evaluate(&compiled, range.start as u32..range.end as u32, &mut mask).unwrap();
                assert_eq!(mask, expected_mask, "{filter:?} on {range:?}");
            }
        }
    }
}

fn list_predicates(operand: &Scalar) -> [Predicate; 5] {
    let create_equality = |operand| Predicate::In(vec![operand]);
    [create_equality, Predicate::Greater, Predicate::GreaterOrEqual, Predicate::Less, Predicate::LessOrEqual]
        .map(|create| create(operand.clone()))
}

fn list_comparisons(key: &str, operands: &[Value]) -> Vec<Filter> {
    let predicates = operands.iter().filter_map(convert_scalar).flat_map(|operand| list_predicates(&operand));
    predicates.map(|predicate| Filter::Condition { key: key.into(), predicate }).collect()
}

#[test]
fn every_pair_of_boundary_values_compares_exactly() {
    let rows: Vec<_> = list_scalars().iter().map(|value| json!({"a": value})).chain([json!({})]).collect();
    check_filters(&rows, &list_comparisons("a", &list_scalars()));
}

fn compute_sort_key(order: &SortOrder, row: &Value) -> Vec<u8> {
    let mut key = Vec::new();
    order.compute_key(&ParsedRow::new(&convert_metadata(row)), SortInputs::default(), &mut key);
    key
}

#[test]
fn sort_keys_order_every_pair_of_boundary_values() {
    let rows: Vec<_> = list_scalars().iter().map(|value| json!({"a": value})).chain([json!({})]).collect();
    for direction in [Direction::Ascending, Direction::Descending] {
        let fields = [SortField { key: "a".into(), direction }];
        let order = SortOrder::new(&fields, V2);
        let keys: Vec<_> =
            rows.iter().map(|row| (compute_sort_key(&order, row), convert_metadata(row).to_tree())).collect();
        for (left_key, left) in &keys {
            for (right_key, right) in &keys {
                let [first, second] = [left, right].map(|metadata| SortedDocument { id: "", score: 0.0, metadata });
                assert_eq!(left_key.cmp(right_key), compare_documents(&fields, first, second), "{left:?}, {right:?}");
            }
        }
    }
}

#[test]
fn sort_key_of_version_1_is_accepted_only_if_it_keeps_its_position() {
    let fields = [SortField { key: "k".into(), direction: Direction::Ascending }];
    let [old, new] = [V1, FormatVersion::LATEST].map(|version| SortOrder::new(&fields, version));
    for row in list_scalars().into_iter().chain([json!("2024-03-03")]).map(|value| json!({"k": value})) {
        let [old_key, new_key] = [&old, &new].map(|order| compute_sort_key(order, &row));
        assert!(old.accepts_key(&old_key) && new.accepts_key(&new_key), "{row}");
        assert_eq!(new.accepts_key(&old_key), old_key == new_key, "{row}");
    }
}

#[test]
fn sort_keys_of_version_1_order_types_and_then_values() {
    let rank_type = |scalar: &Scalar| match scalar {
        Scalar::Null => 0,
        Scalar::Boolean(_) => 1,
        Scalar::Integer(_) | Scalar::Float(_) => 2,
        Scalar::String(text) => 4 - u8::from(TIMESTAMPS.iter().any(|entry| entry.0 == text)),
    };
    for direction in [Direction::Ascending, Direction::Descending] {
        let order = SortOrder::new(&[SortField { key: "a".into(), direction }], V1);
        let values = list_scalars().into_iter();
        let keys: Vec<_> = values
            .map(|value| (compute_sort_key(&order, &json!({"a": value})), convert_scalar(&value).unwrap()))
            .collect();
        for (left_key, left) in &keys {
            assert!(*left_key < compute_sort_key(&order, &json!({})));
            for (right_key, right) in &keys {
                let expected =
                    rank_type(left).cmp(&rank_type(right)).then_with(|| compare_scalars(left, right, true).unwrap());
                let expected = if direction == Direction::Ascending { expected } else { expected.reverse() };
                assert_eq!(left_key.cmp(right_key), expected, "{left:?} and {right:?}");
            }
        }
    }
}

#[test]
fn facets_return_the_values_that_were_written_up_to_their_limits() {
    let count_values = |values: Value| {
        let mut counts = FacetCounts::default();
        counts.add_parsed_row(FacetKey::new("a"), &ParsedRow::new(&convert_metadata(&json!({"a": values}))));
        counts.select_most_frequent(1)
    };
    for value in list_scalars() {
        let (returned, count) = count_values(json!([value, value])).unwrap().remove(0);
        assert_eq!(
            (compare_scalars(&returned, &convert_scalar(&value).unwrap(), false), count),
            (Some(Ordering::Equal), 1)
        );
    }
    assert!(count_values((0..100_000).collect()).is_some());
    assert!(count_values((0..100_001).collect()).is_none());
    assert!(count_values((0..5).map(|number| number.to_string().repeat(1 << 20)).collect()).is_none());
}

#[test]
fn ordinals_of_every_width_are_evaluated() {
    for value_count in [255, 256, 65_535, 65_536] {
        let rows: Vec<_> = (0..value_count).map(|number| json!({"a": number * 7919 % value_count})).collect();
        check_filters(&rows, &list_comparisons("a", &[json!(0), json!(value_count - 1)]));
    }
}

#[test]
fn sparse_keys_take_space_in_proportion_to_their_values() {
    let rows: Vec<_> = (0..5000).map(|number| json!({format!("key{number}"): number})).collect();
    assert!(write_section(&rows, V2).len() < 64 * rows.len());
    check_filters(&rows, &list_comparisons("key2500", &[json!(2500)]));
}

#[test]
fn long_columns_of_few_values_agree_with_json() {
    for row_count in [1023, 1024, 1536, 2001] {
        let create_row = |number: u64| match number * number % 11 {
            0 => json!({}),
            remainder => json!({"a": remainder}),
        };
        let rows: Vec<_> = (0..row_count).map(create_row).collect();
        check_filters(&rows, &list_comparisons("a", &[json!(1), json!(2), json!(4), json!(9)]));
    }
}

#[test]
fn long_columns_of_many_values_agree_with_json() {
    let create_row = |number: u64| match number % 50 {
        0 => json!({}),
        _ => json!({"a": number * 7919 % 3001, "list": [number % 700, number % 13]}),
    };
    let rows: Vec<_> = (0..9000).map(create_row).collect();
    for key in ["a", "list"] {
        let mut filters = list_comparisons(key, &[0, 15, 16, 17, 650, 3000].map(|operand| json!(operand)));
        filters.extend([3, 20, 2000].map(|count| {
            let predicate = Predicate::In((0..count).map(|number| Scalar::Integer(number * 5)).collect());
            Filter::Condition { key: key.into(), predicate }
        }));
        check_filters(&rows, &filters);
    }
}

#[test]
fn no_damaged_byte_causes_a_panic() {
    let rows: Vec<_> = (0..20).map(|number| json!({"a": number % 3, "b": [number, "x"]})).collect();
    let filter = Filter::Or(["a", "b"].iter().flat_map(|key| list_comparisons(key, &[json!(1)])).collect());
    let (section, filter) = (write_section(&rows, V2), compile_filter(&filter, V2));
    let mut error_count = 0;
    for (offset, byte) in (0..section.len()).flat_map(|offset| [(offset, 0), (offset, 0x7f), (offset, 0xff)]) {
        let mut damaged = section.clone();
        damaged[offset] = byte;
        let reader = ColumnsReader::open(Section::from_bytes(damaged));
        error_count += usize::from(reader.and_then(|reader| reader.evaluate(&filter, 2..19, &mut [0])).is_err());
    }
    assert!(error_count > 0);
}

fn generate_object(values: impl Strategy<Value = Value>) -> impl Strategy<Value = Value> {
    prop::collection::btree_map(select(&["a", "b", "a.b"][..]), values, 0..4).prop_map(|object| json!(object))
}

fn generate_rows() -> impl Strategy<Value = Vec<Value>> {
    let nested_value = select(list_scalars()).prop_recursive(2, 8, 3, |inner| {
        prop_oneof![prop::collection::vec(inner.clone(), 0..3).prop_map(Value::Array), generate_object(inner)]
    });
    prop_oneof![
        prop::collection::vec(generate_object(select(list_scalars())), 0..200),
        prop::collection::vec(generate_object(nested_value), 0..100),
    ]
}

fn generate_filter() -> impl Strategy<Value = Filter> {
    let scalar = select(list_scalars().iter().filter_map(convert_scalar).collect::<Vec<_>>());
    let predicate = prop_oneof![
        1 => Just(Predicate::Exists),
        1 => select(&["", "open", "2024-02", "é"][..]).prop_map(|prefix| Predicate::Prefix(prefix.into())),
        2 => prop::collection::vec(scalar.clone(), 0..30).prop_map(Predicate::In),
        5 => (scalar, 0..5usize).prop_map(|(operand, index)| list_predicates(&operand)[index].clone()),
    ];
    let condition = (select(&["a", "b", "a.b", "b.a.b", "c"][..]), predicate)
        .prop_map(|(key, predicate)| Filter::Condition { key: key.into(), predicate });
    condition.prop_recursive(3, 8, 3, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..3).prop_map(Filter::And),
            prop::collection::vec(inner.clone(), 0..3).prop_map(Filter::Or),
            inner.prop_map(|filter| Filter::Not(Box::new(filter))),
        ]
    })
}

proptest! {
    #[test]
    fn integers_of_128_bits_stay_exact(
        bits in prop_oneof![any::<i128>(), select(vec![i128::MIN, i128::MAX])],
        shift in prop_oneof![Just(0), 0..70],
        distance in -3000..3000_i128,
    ) {
        let number = (bits >> shift).saturating_add(distance % 3);
        let json = format!(r#"{{"0":["\\",1.5e+300,"\"99999999999999999999999",18446744073709551615],"a":{number}}}"#);
        let metadata = decode_metadata(&json).unwrap().merge_patch(&Metadata::default());
        prop_assert_eq!(metadata.as_json(), json);
        let (row, mut counts) = (ParsedRow::new(&metadata), FacetCounts::default());
        counts.add_parsed_row(FacetKey::new("a"), &row);
        prop_assert_eq!(counts.select_most_frequent(2).unwrap(), [(Scalar::Integer(number), 1)]);
        let integers = [0, 1, -1, distance, distance << 60].map(|step| Scalar::Integer(number.saturating_add(step)));
        for predicate in integers.iter().chain([&Scalar::Float(number as f64)]).flat_map(list_predicates) {
            let filter = Filter::Condition { key: "a".into(), predicate };
            let expected = matches_filter(&filter, "", &metadata.to_tree());
            prop_assert_eq!(row.matches(&compile_filter(&filter, V2)), expected, "{:?}", filter);
        }
    }

    #[test]
    fn columns_give_the_sort_keys_and_facets_of_parsed_rows(
        mut rows in generate_rows(),
        is_descending: bool,
        rules in select(&[V1, V2][..]),
        section_index in 0..2_usize,
    ) {
        rows.extend(["a", "b"].map(|suffix| json!({"a": "y".repeat(2000) + suffix})));
        let reader = open_sections(&rows)[section_index].clone();
        let direction = if is_descending { Direction::Descending } else { Direction::Ascending };
        let order = SortOrder::new(&["a", "a.b"].map(|key| SortField { key: key.into(), direction }), rules);
        let keys: Vec<_> = rows.iter().map(|row| compute_sort_key(&order, row)).collect();
        let (mut key, mut mask) = (Vec::new(), vec![0; rows.len().div_ceil(64)]);
        let (mut expected_counts, mut counts) = (FacetCounts::default(), FacetCounts::default());
        for row in (0..rows.len()).rev().step_by(2) {
            order.read_key(&reader, row as u32, SortInputs::default(), &mut key).unwrap();
            prop_assert_eq!(&key, &keys[row]);
            if let Some(filter) = order.create_cutoff_filter(&key) {
                let mut earlier_rows = (0..).zip(&keys).filter(|(_, other)| **other <= key);
                prop_assert!(earlier_rows.all(|(other, _)| reader.matches(&filter, other).unwrap()));
            }
            expected_counts.add_parsed_row(FacetKey::new("a"), &ParsedRow::new(&convert_metadata(&rows[row])));
            mask[row / 64] |= 1 << (row % 64);
        }
        counts.add_rows(FacetKey::new("a"), &reader, 0..rows.len() as u32, &mask).unwrap();
        prop_assert_eq!(counts, expected_counts);
    }

    #[test]
    fn random_filters_agree_with_json(rows in generate_rows(), filters in prop::collection::vec(generate_filter(), 20)) {
        check_filters(&rows, &filters);
    }
}
