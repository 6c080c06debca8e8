//! Start-up of simulated nodes with empty, old, copied, damaged and full disks.

mod bootstrap;
mod clones;
mod cluster;
mod damage;
mod duplicates;
mod rollback;
mod versions;
