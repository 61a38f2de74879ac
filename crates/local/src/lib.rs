//! Lays out a cluster, and runs one as child processes on this machine.
//!
//! ```no_run
//! # use ledgerline_local::{LocalCluster, Shape};
//! # fn main() -> anyhow::Result<()> {
//! let cluster = LocalCluster::start("ledgerline".as_ref(), None, &Shape::Small)?;
//! let leader = cluster.topology().decision_groups()[0].members[0];
//! cluster.kill(leader);
//! cluster.start_node(leader)?;
//! cluster.wait_ready()?;
//! # Ok(()) }
//! ```

mod cluster;
mod cores;
mod health;
mod layout;
mod narration;
mod plan;
mod ports;
mod resumption;
mod shape;
mod spares;
mod survival;

pub use cluster::{LocalCluster, replace_file};
pub use cores::{Cores, GeneratorShare};
pub use layout::{Host, Layout, StoreLayout};
pub use plan::{Plan, Wishes};
pub use resumption::Resumption;
pub use shape::Shape;
pub use survival::Survival;
