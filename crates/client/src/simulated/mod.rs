//! The whole client, on Tokio's paused clock, against the simulator's cluster of production nodes.
//!
//! Only the API's threads are played, by [`api`]. [`sale`] offers the load, and [`stoppage`] has the tests.

mod api;
mod sale;
mod stoppage;

pub use api::{connect, node_at};
