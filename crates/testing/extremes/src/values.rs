//! Texts, metadata, vectors and filters of a given size, in the shapes that cost most.

use rand::prelude::*;
use serde_json::{Value, json};

/// Returns a count up to `max`: often 1 or `max`, and else uniform in its logarithm.
pub(crate) fn sample_count(random: &mut StdRng, max: usize) -> usize {
    match random.random_range(0..10) {
        0..2 => max.min(1),
        2..5 => max,
        _ => ((max as f64).powf(random.random()) as usize).min(max),
    }
}

pub(crate) fn choose<T: Clone>(random: &mut StdRng, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}

/// Concatenates the results of `create_part` for as long as they fit `max_bytes` and `max_count`.
fn join_parts(
    max_bytes: usize,
    max_count: usize,
    separator: &str,
    mut create_part: impl FnMut(usize) -> String,
) -> String {
    let mut output = String::new();
    for index in 0..max_count {
        let part = create_part(index);
        if output.len() + separator.len() + part.len() > max_bytes {
            break;
        }
        output.extend([if index == 0 { "" } else { separator }, &part]);
    }
    output
}

/// Returns text that needs no JSON escapes, drawn from `term_count` words.
pub(crate) fn sample_text(random: &mut StdRng, max_bytes: usize, term_count: u32) -> String {
    let (shape, separator) = (random.random_range(0..7), choose(random, &[" ", " ", " ", "", ".", "-", "_", "'"]));
    join_parts(max_bytes, usize::MAX, separator, |_| {
        let number = random.random_range(0..term_count);
        match shape {
            0 => "a".to_owned(),
            1 => choose(random, &["a", "b", "refund", "Rückerstattung"]).to_owned(),
            2 => format!("{number:x}"),
            3 => (0..5).map(|position| char::from(b'a' + (number / 26_u32.pow(position) % 26) as u8)).collect(),
            4 => char::from_u32(0x4e00 + number % term_count.isqrt().min(20_000)).into_iter().collect(),
            5 => choose(random, &["\u{fdfa}", "e\u{301}\u{301}", "😡", "<b>", "&amp;"]).to_owned(),
            _ => "\u{fdfa}".to_owned(),
        }
    })
}

/// Returns a JSON object of at most `max_bytes` bytes and 190,000 values.
pub(crate) fn sample_metadata(random: &mut StdRng, max_bytes: usize) -> String {
    let Some(max_bytes) = max_bytes.checked_sub(16) else { return format!(r#"{{"k":{}}}"#, random.random::<u8>()) };
    let salt = choose(random, &[0, 1]) * random.random::<u32>() as usize;
    let create_list =
        |count, create: &dyn Fn(usize) -> String| format!(r#"{{"k":[{}]}}"#, join_parts(max_bytes, count, ",", create));
    match random.random_range(0..6) {
        0 => format!(r#"{{"k":"{}"}}"#, sample_text(random, max_bytes, u32::MAX)),
        1 => format!("{{{}}}", join_parts(max_bytes, 190_000, ",", |index| format!(r#""{:x}":1"#, salt + index))),
        2 => create_list(190_000, &|_| "0".to_owned()),
        3 => create_list(190_000, &|index| (salt + index).to_string()),
        4 => create_list(190_000, &|index| format!(r#""{}-01-01T00:00:00Z""#, 1000 + index % 9000)),
        _ => create_list(3000, &|index| format!("{}{index}{}", r#"{"k":"#.repeat(60), "}".repeat(60))),
    }
}

pub(crate) fn sample_vector(random: &mut StdRng, dimensions: usize) -> Value {
    (0..dimensions).map(|_| random.random_range(1..10)).collect()
}

pub(crate) fn sample_filter(random: &mut StdRng) -> Value {
    let condition_count = sample_count(random, 1000);
    let operand_count = sample_count(random, 90_000 / condition_count);
    let shape = random.random_range(0..4);
    let create_condition = |index: usize| match shape {
        0 => json!({"k": {"$in": (index..index + operand_count).collect::<Vec<_>>()}}),
        1 => json!({"k": {"$gt": index}}),
        2 => json!({"k": {"$ne": "x".repeat(operand_count * 10)}}),
        _ => json!({format!("{index:x}"): {"$exists": true}}),
    };
    json!({choose(random, &["$and", "$or"]): (0..condition_count).map(create_condition).collect::<Value>()})
}
