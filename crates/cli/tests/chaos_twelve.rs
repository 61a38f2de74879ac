//! Twelve coordinators with the default groups, under load, and without five of them. It is a program of its
//! own, so that only other chaos runs share the machine.

use std::time::Duration;

use ledgerline_chaos::Plan;
use ledgerline_local::{Layout, Shape};

#[test]
fn seven_of_twelve_coordinators_sell_and_resolve_within_five_seconds() -> anyhow::Result<()> {
    let as_in_release_0_4 = Layout { decision_groups: 11, ..Shape::Medium.layout() };
    [Shape::Custom(as_in_release_0_4), Shape::Medium].into_iter().try_for_each(run)
}

fn run(shape: Shape) -> anyhow::Result<()> {
    ledgerline_chaos::run_without_minorities(&Plan {
        binary: env!("CARGO_BIN_EXE_ledgerline").into(),
        shape,
        seed: 12,
        // One round, which has every fault.
        duration: Duration::from_secs(10),
    })
}
