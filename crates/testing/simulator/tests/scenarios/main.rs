//! Scripted scenarios, most of them after faults that users of other systems have reported.
//!
//! Besides its own assertions, each one ends with convergence, equal digests and a check of its whole history.

mod access;
mod availability;
mod bulk;
mod checkpoint_damage;
mod chunks;
mod congestion;
mod damage;
mod deletions;
mod durability;
mod feed;
mod forced_recovery;
mod full_disks;
mod harness;
mod health;
mod interrupted_recovery;
mod load_balancing;
mod loading;
mod membership;
mod memory;
mod metadata_requests;
mod outdated_metadata;
mod partial_partition;
mod purge;
mod ranking;
mod read_floods;
mod readiness;
mod rebalancing;
mod reindex;
mod reindex_faults;
mod restore;
mod restore_end;
mod shared_calls;
mod shared_tenant;
mod single_replica_moves;
mod split_pause;
mod split_recovery;
mod split_support;
mod stalls;
mod text_settings;
mod time_slots;
mod upgrade;
mod visibility;
