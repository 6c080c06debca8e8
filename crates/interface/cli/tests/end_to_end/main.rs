//! Tests of the public interface against real `raftsearch` processes, with plain HTTP and JSON.

mod access;
mod backup;
mod bad_input;
mod bench;
mod bulk;
mod client;
mod collections;
mod commands;
mod disks;
mod documents;
mod faults;
mod features;
mod format;
mod format_archive;
mod harness;
mod health;
mod import;
mod membership;
mod operation;
mod ranking;
mod recovery;
mod relevance;
mod routes;
mod search;
mod system;
mod verify;
