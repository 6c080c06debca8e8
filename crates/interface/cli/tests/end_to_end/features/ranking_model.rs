//! Boosts, groups, fusion and buckets by brute force, written from their documentation.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::brute_force::Ticket;

/// The Unix time of 2024-01-01T00:00:00Z.
pub const YEAR_START: i64 = 1_704_067_200;
pub const DAY_SECONDS: i64 = 86_400;
const MONTH_LENGTHS: [i64; 12] = [31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];

/// Whether a document is of the shared tenant, and its id. Ties are broken in this order.
pub type Key = (bool, String);

#[derive(Clone)]
pub struct TimedTicket {
    pub ticket: Ticket,
    /// By metadata key, the Unix times in seconds that its values stand for.
    pub times: BTreeMap<&'static str, Vec<i64>>,
}

/// Returns the month and the day of the month, both from 0, of a time in 2024.
fn split_date(time: i64) -> (usize, i64) {
    let (mut month, mut day) = (0, (time - YEAR_START) / DAY_SECONDS);
    while day >= MONTH_LENGTHS[month] {
        (month, day) = (month + 1, day - MONTH_LENGTHS[month]);
    }
    (month, day)
}

/// Writes a time in 2024, with `separator` before the hour and without an offset.
pub fn format_time(time: i64, separator: char) -> String {
    let ((month, day), second) = (split_date(time), time % DAY_SECONDS);
    let (hour, minute, second) = (second / 3600, second / 60 % 60, second % 60);
    format!("2024-{:02}-{:02}{separator}{hour:02}:{minute:02}:{second:02}", month + 1, day + 1)
}

/// Returns the buckets of a histogram in the zone +05:30.
pub fn count_intervals(tickets: &[&TimedTicket], key: &str, interval: &str) -> Value {
    let find_start = |&time: &i64| {
        let local = time + 19_800;
        let midnight = local - local % DAY_SECONDS;
        match interval {
            "day" => midnight,
            // The year starts on a Monday.
            "week" => midnight - (midnight - YEAR_START) % (7 * DAY_SECONDS),
            _ => midnight - split_date(local).1 * DAY_SECONDS,
        }
    };
    let mut counts = BTreeMap::new();
    for ticket in tickets {
        let starts: BTreeSet<_> = ticket.times[key].iter().map(find_start).collect();
        starts.into_iter().for_each(|start| *counts.entry(start).or_insert(0) += 1);
    }
    counts
        .into_iter()
        .map(|(start, count)| json!({"value": format_time(start, 'T') + "+05:30", "count": count}))
        .collect()
}

pub enum Boost {
    Status(&'static str, f64),
    IdPrefix(&'static str, f64),
    Recency { key: &'static str, half_life_days: i64, origin: i64, weight: f64 },
}

impl Boost {
    pub fn format_json(&self) -> Value {
        match self {
            Self::Status(status, weight) => json!({"filter": {"status": status}, "weight": weight}),
            Self::IdPrefix(prefix, weight) => json!({"filter": {"$id": {"$prefix": prefix}}, "weight": weight}),
            Self::Recency { key, half_life_days, origin, weight } => json!({"recency": key, "weight": weight,
                "half_life": format!("{half_life_days}d"), "origin": format_time(*origin, 'T') + "Z"}),
        }
    }

    pub fn compute_factor(&self, id: &str, ticket: &TimedTicket) -> f64 {
        match *self {
            Self::Status(status, weight) if ticket.ticket.metadata["status"] == status => weight,
            Self::IdPrefix(prefix, weight) if id.starts_with(prefix) => weight,
            Self::Recency { key, half_life_days, origin, weight } => {
                ticket.times[key].iter().max().map_or(1.0, |time| {
                    1.0 + (weight - 1.0)
                        * 0.5f64.powf((origin - time).max(0) as f64 / (half_life_days * DAY_SECONDS) as f64)
                })
            }
            _ => 1.0,
        }
    }
}

#[derive(Clone)]
pub struct Hit<'a> {
    pub key: &'a Key,
    /// Equal for the documents of one group.
    pub group: String,
    pub score: f64,
}

/// Sorts `hits`, and keeps the first of each group.
pub fn rank_hits(mut hits: Vec<Hit>) -> Vec<Hit> {
    hits.sort_by(|left, right| right.score.partial_cmp(&left.score).unwrap().then(left.key.cmp(right.key)));
    let mut groups = BTreeSet::new();
    hits.retain(|hit| groups.insert(hit.group.clone()));
    hits
}

/// Fuses the ranks up to `window` by reciprocal rank. A group's document is that with the better position inside the
/// windows, or else that of `keyword`.
pub fn fuse_rankings<'a>(keyword: &[Hit<'a>], vector: &[Hit<'a>], window: usize) -> Vec<Hit<'a>> {
    let mut ranked: Vec<_> =
        [keyword, vector].into_iter().flat_map(|hits| (0..hits.len()).map(move |index| (hits, index))).collect();
    ranked.sort_by_key(|&(_, index)| index.min(window));
    let mut fused = BTreeMap::new();
    for (hits, index) in ranked {
        let hit = &hits[index];
        let rank = 1 + hits.partition_point(|other| other.score > hit.score);
        if rank <= window {
            fused.entry(&hit.group).or_insert_with(|| Hit { score: 0.0, ..hit.clone() }).score +=
                1.0 / (60 + rank) as f64;
        }
    }
    rank_hits(fused.into_values().collect())
}
