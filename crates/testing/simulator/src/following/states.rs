//! The states that the documents of a source have had, against which those of its standby are checked.

use std::collections::BTreeMap;

use raftsearch_model::{Content, DocumentKey};

/// A document's content after one write.
struct State {
    content: Option<Content>,
    /// The Unix time of the acknowledgment, unless the write is in flight.
    acknowledgment_time: Option<u64>,
}

#[derive(Default)]
struct DocumentStates {
    /// The states after the initial absence. One client writes them in order.
    states: Vec<State>,
    /// The fewest of them that the standby can have passed.
    observed_count: usize,
}

#[derive(Default)]
pub(super) struct SourceStates(BTreeMap<DocumentKey, DocumentStates>);

impl SourceStates {
    pub fn begin_write(&mut self, key: &DocumentKey, content: Option<Content>) {
        self.0.entry(key.clone()).or_default().states.push(State { content, acknowledgment_time: None });
    }

    /// Ends the last write of `key`, which was refused unless it has an `acknowledgment_time`.
    pub fn finish_write(&mut self, key: &DocumentKey, acknowledgment_time: Option<u64>) {
        let states = &mut self.0.entry(key.clone()).or_default().states;
        let last = states.pop().filter(|_| acknowledgment_time.is_some());
        states.extend(last.map(|state| State { acknowledgment_time, ..state }));
    }

    /// Checks that each document of `contents` has a state of its source that follows those of earlier calls, and those that were
    /// acknowledged before the Unix time `replicated_until`.
    pub fn check_standby(
        &mut self,
        contents: &BTreeMap<DocumentKey, Content>,
        replicated_until: u64,
    ) -> Result<(), String> {
        if let Some(key) = contents.keys().find(|key| !self.0.contains_key(key)) {
            return Err(format!("the standby has {key:?}, which its source never had"));
        }
        for (key, DocumentStates { states, observed_count }) in &mut self.0 {
            let is_due = |state: &&State| state.acknowledgment_time.is_some_and(|time| time < replicated_until);
            let (due_count, actual) = (states.iter().take_while(is_due).count(), contents.get(key));
            let get_content = |count: usize| states[..count].last().and_then(|state| state.content.as_ref());
            *observed_count = (due_count.max(*observed_count)..=states.len()).find(|&count| get_content(count) == actual).ok_or_else(|| {
                let expected = Vec::from_iter(states.iter().map(|state| state.content.as_ref().map(|it| &it.text)));
                format!(
                    "the standby has {key:?} as {actual:?}, but had passed {observed_count} and should have passed {due_count} of \
                     the states {expected:?}"
                )
            })?;
        }
        Ok(())
    }
}
