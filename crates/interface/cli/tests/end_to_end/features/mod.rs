//! Tests of the optional parts of a search, and of the requests that read or delete many documents.

mod brute_force;
mod data;
mod deletion_text;
mod deletions;
mod examples;
mod filters;
mod random_filters;
mod random_ranking;
mod randomized;
mod ranking_model;
mod ranking_options;
mod text_matching;
mod ticket_text;
mod user_reports;
