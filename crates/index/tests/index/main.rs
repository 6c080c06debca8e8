//! Tests of the index against a simple model, on a simulated disk.

mod generator;
mod histories;
mod model;
mod replica;
