//! Some stories are about what a group does when no shard knows better, or take an answer within milliseconds while
//! every store is cut off. Tallies would end them before that. But a group goes on without tallies while no shard can
//! log any, so their rules are still needed. They are told with the tallies kept from the shards.

use std::cell::Cell;

use ledgerline_sim::Sim;

thread_local! {
    static IS_WANTED: Cell<bool> = const { Cell::new(false) };
}

/// For the rest of this test.
pub fn begin() {
    IS_WANTED.set(true);
}

pub fn adapt(mut sim: Sim) -> Sim {
    sim.cluster.swallows_tallies = IS_WANTED.get();
    sim
}
