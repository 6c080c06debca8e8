//! Tests of whole simulated clusters with a toy state machine.

mod copies;
mod crashes;
mod divergence;
mod elections;
mod faulty_voters;
mod full_disks;
mod harness;
mod hazards;
mod list_machine;
mod membership;
mod outdated_disks;
mod purge;
mod random_faults;
mod replication;
mod shared_rounds;
mod snapshots;
mod stalls;
