//! Some stories are about what a group does when no shard knows better, or take an answer within milliseconds while
//! every store is cut off. Tallies would end them before that. But a group goes on without tallies while no shard can
//! log any, so their rules are still needed. They are told with the tallies kept from the shards.

use std::cell::Cell;

use anyhow::{Context, Result};
use ledgerline_sim::Sim;

thread_local! {
    static IS_WANTED: Cell<bool> = const { Cell::new(false) };
}

/// For the rest of this test.
pub fn begin() {
    IS_WANTED.set(true);
}

/// Tells the story with a log that has one entry for each sale, and again with the tallies among those.
pub fn and_with_tallies(story: impl Fn() -> Result<()>) -> Result<()> {
    [true, false].into_iter().try_for_each(|is_wanted| {
        IS_WANTED.set(is_wanted);
        story().context(if is_wanted { "without tallies" } else { "with tallies" })
    })
}

pub fn adapt(mut sim: Sim) -> Sim {
    sim.cluster.swallows_tallies = IS_WANTED.get();
    sim
}
