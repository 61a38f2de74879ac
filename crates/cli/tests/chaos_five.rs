//! As `chaos.rs`, with coordinators in groups of five.

use std::time::Duration;

use ledgerline_chaos::Plan;
use ledgerline_local::Shape;

#[test]
fn every_promise_holds_with_groups_of_five() -> anyhow::Result<()> {
    ledgerline_chaos::run(&Plan {
        binary: env!("CARGO_BIN_EXE_ledgerline").into(),
        shape: Shape::Small.with_coordinator_replicas(Some(5)),
        seed: 5,
        duration: Duration::from_secs(30),
    })
}
