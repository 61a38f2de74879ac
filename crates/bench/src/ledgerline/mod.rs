//! Ledgerline as the system under test, through its public client.

mod callers;
mod cluster;
mod consent;
mod fault;
mod meeting;
mod schema;
mod target;
mod watcher;

pub use callers::{Address, Callers, Manners};
pub use cluster::Cluster;
pub use fault::Fault;
pub use schema::Schema;
pub use target::Connection;
