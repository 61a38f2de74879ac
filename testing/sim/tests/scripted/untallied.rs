//! Some stories are about what a group does when no shard knows better, or take an answer within milliseconds while
//! every store is cut off. Tallies would end them before that. But a group goes on without tallies while no shard can
//! log any, so their rules are still needed. They are told with the tallies kept from the shards.

use std::cell::Cell;

use anyhow::{Context, Result};
use ledgerline_sim::Sim;

use crate::retelling::retell;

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

// With tallies, these end well even without the rule that each is about. So they are told both ways.
retell! {
    after begin();
    forgotten::a_late_answer_that_also_shows_a_loss_halts_the_group_before_it_moves_on,
    gone_back::a_shards_leader_that_is_resumed_just_after_a_sale_does_not_sell_it_again,
    losses::a_deposed_shard_leader_does_not_end_a_roll_call,
    losses::a_roll_call_after_a_reboot_waits_for_every_shard,
    losses::a_shard_without_a_leader_answers_a_roll_call_through_its_replicas,
    overload::nor_do_many_payers_who_are_refused_once_each,
    refounding::nor_does_one_that_ran_on_while_most_of_its_group_rebooted,
    reshaping::nor_do_they_while_that_stores_nodes_are_down,
}
