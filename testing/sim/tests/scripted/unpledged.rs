//! Pledges would make these stories end well even without the rule that each is about. But notaries forget when
//! they restart, so those rules are still needed. Here each story is told again with the pledges and
//! the tallies kept from those who would hold them.

use std::cell::Cell;

use ledgerline_sim::Sim;

use crate::retelling::retell;

thread_local! {
    static IS_RETOLD: Cell<bool> = const { Cell::new(false) };
}

pub fn adapt(mut sim: Sim) -> Sim {
    sim.cluster.swallows_pledges = IS_RETOLD.get();
    sim.cluster.swallows_tallies |= IS_RETOLD.get();
    sim
}

retell! {
    after IS_RETOLD.set(true);
    commit::a_branch_that_only_checks_does_not_outlive_a_failover,
    deposed::a_shard_leader_answers_no_read,
    deposed::a_shard_leader_answers_no_read_under_the_next_catalog_leader,
    deposed::a_shard_leader_answers_no_read_while_the_catalog_leader_is_behind_its_followers,
    deposed::a_shard_leader_refuses_nothing,
    forgotten::a_decision_group_that_is_restored_to_an_earlier_term_commits_again,
    forks::newer_disks_that_have_served_in_the_same_term_do_not_give_way_to_an_old_one,
    gone_back::a_catalog_leader_that_is_resumed_from_a_snapshot_repeats_no_timestamp,
    resumed::a_shards_leader_whose_clock_shows_a_resumption_sells_no_seat_again_through_another_group,
    takeover::a_fenced_leader_is_not_told_what_became_of_its_votes,
    woken::a_follower_that_was_paused_with_a_farewell_does_not_rely_on_it,
}
