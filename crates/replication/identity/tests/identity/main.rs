//! Start-up of simulated nodes with empty, old, copied, damaged and full disks.

mod bootstrap;
mod cluster;
mod damage;
mod duplicates;
mod rollback;
mod versions;
