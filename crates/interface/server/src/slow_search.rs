//! What the log says about a slow search. It leaves out the text and every value, which may be personal data.

use std::fmt::Write;

use raftsearch_model::{Consistency, IncludedChunks, SearchProfile, SearchRequest, Syntax};

/// The name of a field of a search, and whether a request uses it.
type OptionTest = (&'static str, fn(&SearchRequest) -> bool);

const OPTIONS: &[OptionTest] = &[
    ("vector", |request| request.vector.is_some()),
    ("similar_to", |request| request.similar_to.is_some()),
    ("exact", |request| request.exact),
    ("min_vector_score", |request| request.min_vector_score.is_some()),
    ("filter", |request| request.filter.is_some()),
    ("hidden_fields", |request| !request.hidden_fields.is_empty()),
    ("prefix", |request| request.text_options.prefix),
    ("fuzziness", |request| request.text_options.fuzziness != Default::default()),
    ("field_weights", |request| request.text_options.field_weights.is_some()),
    ("language", |request| request.language.is_some()),
    ("sort", |request| request.sort.is_some()),
    ("search_after", |request| request.search_after.is_some()),
    ("track_total_hits", |request| request.track_total_hits),
    ("facets", |request| !request.facets.is_empty()),
    ("boosts", |request| !request.boosts.is_empty()),
    ("group_by", |request| request.group_by.is_some()),
    ("shared_tenant", |request| request.shared_tenant.is_some()),
    ("highlight", |request| request.highlight.is_some()),
    ("include_vector", |request| request.include_vector),
    ("include_chunks", |request| request.include_chunks != IncludedChunks::None),
    ("allow_partial", |request| request.allow_partial),
];

/// The options of a search. Every search creates them before it is known to be slow, so that allocates nothing.
pub(crate) struct SearchShape {
    text_bytes: usize,
    page_end: usize,
    rank_window: usize,
    token_count: usize,
    syntax: Syntax,
    consistency: Consistency,
    is_used: [bool; OPTIONS.len()],
}

impl SearchShape {
    pub fn new(request: &SearchRequest) -> Self {
        Self {
            text_bytes: request.text.as_ref().map_or(0, String::len),
            page_end: request.get_page_end(),
            rank_window: request.rank_window,
            token_count: request.tokens.len(),
            syntax: request.text_options.syntax,
            consistency: request.consistency,
            is_used: std::array::from_fn(|index| OPTIONS[index].1(request)),
        }
    }

    fn format_options(&self) -> String {
        let Self { text_bytes, page_end, rank_window, token_count, syntax, consistency, is_used } = self;
        let mut text = format!(
            "text_bytes={text_bytes} page_end={page_end} rank_window={rank_window} tokens={token_count} syntax={syntax:?} \
             consistency={consistency:?}"
        )
        .to_lowercase();
        for ((name, _), _) in OPTIONS.iter().zip(is_used).filter(|(_, is_used)| **is_used) {
            write!(text, " {name}").expect("a string accepts every write");
        }
        text
    }
}

/// The fields of a slow search's line.
#[derive(Clone)]
pub(crate) struct SlowSearch {
    pub tenant: String,
    pub options: String,
    /// The milliseconds of each stage that has taken any.
    pub stages_ms: String,
    /// The call with the longest round trip.
    pub slowest_call: Option<String>,
}

impl SlowSearch {
    pub fn new(tenant: String, shape: &SearchShape, profile: &SearchProfile) -> Self {
        let stages = profile.stages.iter_stages().filter(|&(_, milliseconds)| milliseconds > 0.0);
        let stages = Vec::from_iter(stages.map(|(stage, milliseconds)| format!("{}={milliseconds}", stage.get_name())));
        let slowest_call =
            profile.nodes.iter().max_by(|left, right| left.round_trip_ms.total_cmp(&right.round_trip_ms));
        let slowest_call = slowest_call.map(|call| {
            format!(
                "node={} stage={} answered={} queue_ms={} run_ms={} round_trip_ms={}",
                call.node,
                call.stage.get_name(),
                call.answered,
                call.queue_ms,
                call.run_ms,
                call.round_trip_ms
            )
        });
        Self { tenant, options: shape.format_options(), stages_ms: stages.join(" "), slowest_call }
    }
}
