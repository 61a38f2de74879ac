//! A short run of `cargo xtask chaos`. It is a program of its own, so that only other chaos runs share the machine.

use std::time::Duration;

use ledgerline_chaos::Plan;
use ledgerline_local::Shape;

#[test]
fn every_promise_holds_through_half_a_minute_of_faults() -> anyhow::Result<()> {
    ledgerline_chaos::run(&Plan {
        binary: env!("CARGO_BIN_EXE_ledgerline").into(),
        shape: Shape::Small,
        seed: 1,
        duration: Duration::from_secs(30),
    })
}
