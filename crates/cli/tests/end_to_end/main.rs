//! Tests of the public interface against real `raftsearch` processes, with plain HTTP and JSON.

mod bad_input;
mod bulk;
mod collections;
mod commands;
mod documents;
mod faults;
mod harness;
mod membership;
mod search;
mod system;
