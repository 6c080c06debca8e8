//! Compares searches through the public interface with brute force.

mod distributions;
mod estimates;
mod fixture;
mod format;
mod lists;
mod recall;
mod results;
mod sparse;
mod tenant;
mod types;
