//! Some stories are about what a group does when no shard knows better, or take an answer within milliseconds while
//! every store is cut off. Tallies would end them before that. But a group goes on without tallies while no shard can
//! log any, so their rules are still needed. They are told at a version without tallies.

use std::cell::Cell;

use ledgerline_model::layout::ClusterVersion;
use ledgerline_sim::Setup;

thread_local! {
    static IS_WANTED: Cell<bool> = const { Cell::new(false) };
}

/// For the rest of this test.
pub fn begin() {
    IS_WANTED.set(true);
}

pub fn adapt(setup: Setup) -> Setup {
    let earlier = ClusterVersion(ClusterVersion::TALLIES.0 - 1);
    if IS_WANTED.get() { setup.with_first_version(earlier) } else { setup }
}
