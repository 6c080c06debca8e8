//! Tests of the index against a simple model, on a simulated disk.

mod combined;
mod concurrency;
mod corruption;
mod deferral;
mod disk_search;
mod generator;
mod histories;
mod interruption;
mod keyword_index;
mod limits;
mod memory;
mod model;
mod replica;
mod shared_files;
mod space;
mod storage;
mod tenant_index;
mod text_scan;
mod versions;
