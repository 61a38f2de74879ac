//! Committed data: how keys and their versions lie in the table, how they are read, and when old ones go.

pub mod ageing;
pub mod counters;
pub mod key;
pub mod totals;
pub mod version;
pub mod view;
