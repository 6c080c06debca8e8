//! The syntax of `--events`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use raftsearch_model::NodeId;

use crate::arguments::{parse_quantity, parse_seconds};

/// Something that happens during a phase.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Event {
    /// The earliest start, from the start of the phase. An event also waits for the one before it.
    pub time: Duration,
    pub action: Action,
    /// The action as it was typed.
    pub label: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Node(NodeAction, NodeId),
    Join(usize),
    Rate(f64),
    Flood(f64),
    Writes(f64),
    Import(u64),
    Reindex(u32),
    Wait,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum NodeAction {
    Kill,
    Stop,
    Start,
    Restart,
    Upgrade,
    RollBack,
    Replace,
    Pause,
    Resume,
    Drain,
    Isolate,
    Starve,
    SlowDisk,
    Heal,
}

impl Action {
    pub fn needs_local_cluster(self) -> bool {
        matches!(self, Self::Node(..) | Self::Join(_))
    }
}

impl FromStr for Event {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (time, label) = text.split_once(':').ok_or_else(|| format!("\"{text}\" is not SECOND:ACTION[:VALUE]"))?;
        let (name, value) = label.split_once(':').unwrap_or((label, ""));
        let parse_integer = || {
            let integer = value.parse::<u64>().ok().filter(|&integer| integer > 0);
            integer.ok_or_else(|| format!("`{name}` needs a positive integer, not \"{value}\""))
        };
        let on_node = |action| parse_integer().map(|node| Action::Node(action, node));
        let action = match name {
            "kill" => on_node(NodeAction::Kill)?,
            "stop" => on_node(NodeAction::Stop)?,
            "start" => on_node(NodeAction::Start)?,
            "restart" => on_node(NodeAction::Restart)?,
            "upgrade" => on_node(NodeAction::Upgrade)?,
            "roll-back" => on_node(NodeAction::RollBack)?,
            "replace" => on_node(NodeAction::Replace)?,
            "pause" => on_node(NodeAction::Pause)?,
            "resume" => on_node(NodeAction::Resume)?,
            "drain" => on_node(NodeAction::Drain)?,
            "isolate" => on_node(NodeAction::Isolate)?,
            "starve" => on_node(NodeAction::Starve)?,
            "slow-disk" => on_node(NodeAction::SlowDisk)?,
            "heal" => on_node(NodeAction::Heal)?,
            "join" => Action::Join(parse_integer()? as usize),
            "rate" => Action::Rate(parse_quantity(value)?),
            "flood" => Action::Flood(parse_quantity(value)?),
            "writes" => Action::Writes(parse_quantity(value)?),
            "import" => Action::Import(parse_integer()?),
            "reindex" => Action::Reindex(parse_integer()?.try_into().unwrap_or(u32::MAX)),
            "wait" if value.is_empty() => Action::Wait,
            _ => return Err(format!("\"{label}\" is not an action; see --help")),
        };
        Ok(Self { time: parse_seconds(time)?, action, label: label.to_owned() })
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.time.as_secs_f64(), self.label)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_have_a_time_an_action_and_a_value() {
        let event: Event = "2.5s:kill:3".parse().unwrap();
        assert_eq!((event.time, event.action), (Duration::from_millis(2500), Action::Node(NodeAction::Kill, 3)));
        for text in ["kill:3", "1:kill", "1:kill:0", "1:rate:NaN", "-1:wait", "1:wait:2", "1:explode:1"] {
            assert!(text.parse::<Event>().is_err(), "{text}");
        }
    }
}
