//! The on-sale benchmark: loads a workload's accounts, sends its buyers on time whatever the
//! answers, and audits what the system stored against what it told them.
//!
//! `workloads/FORMAT.md` is the specification. [`Bench::run`] is the place to start reading. The
//! system under test is a [`Target`], its processes are [`Servers`], and [`ledgerline`]
//! implements both through the public client.

mod audit;
mod bench;
mod crew;
mod draw;
mod findings;
mod generator;
pub mod ledgerline;
mod load;
mod meter;
mod overrides;
mod part;
mod probe;
mod progress;
mod record;
pub mod report;
mod run;
mod sale;
mod servers;
mod spool;
mod target;
mod watch;
mod workload;

pub use bench::Bench;
pub use findings::{Rule, Violations};
pub use generator::generator_threads;
pub use meter::{Machine, Process, bytes_under};
pub use overrides::Overrides;
pub use part::Part;
pub use record::Clock;
pub use report::Report;
pub use sale::{Account, Places, Sale, Seats, Section, Ticket, Venue, Way};
pub use servers::Servers;
pub use target::{Payment, ReadError, Seat, Sold, StoredOrder, Target, Told, Trace};
pub use watch::Look;
pub use workload::Workload;
