//! The parts of [`Shared`](crate::Shared), which the gateway, the catalog and the decision groups all use.

pub mod budget;
pub mod dates;
pub mod detours;
pub mod directory;
pub mod numbered;
pub mod open_groups;
pub mod stamper;
pub mod thread_load;
pub mod timers;
pub mod tokens;
pub mod waves;
