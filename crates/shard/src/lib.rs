//! A replica's state machine: commands, versions, deduplication and checkpoints.

#![expect(dead_code, reason = "the state machine follows")]

mod command;
mod output;

pub use command::{AttemptId, Command, Idempotency, Stamper, may_write_key};
pub use output::decode_output;
