//! Some stories are about what a group does when no shard knows better, or take an answer within milliseconds while
//! every store is cut off. Tallies would end them before that. But a group goes on without tallies while no shard can
//! log any, so their rules are still needed. They are told with the tallies kept from the shards.

use std::cell::Cell;

use anyhow::{Context, Result, ensure};
use ledgerline_model::{Outcome, Reason, doc::Change};
use ledgerline_protocol::Response;
use ledgerline_sim::{Sim, clients::ops, ms};

use crate::retelling::retell;
use crate::{C0, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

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

#[test]
fn refused_buyers_cost_no_store_a_byte_of_log_but_for_the_tallies() -> Result<()> {
    begin();
    let mut script = Script::new();
    script.commit(C0, vec![ops::open("ann", true), ops::open("gala", false)])?;
    let checkout = |order: &str| {
        let (seat, payment) =
            (ops::take("block", "1", order), ops::transfer("ann", "gala", 30, None));
        vec![seat, payment, ops::doc("ann", order, Change::Put(serde_json::json!({}).into()), None)]
    };
    script.commit(C0, checkout("first"))?;
    let logged = |script: &mut Script| {
        script.run_for(ms(2_000));
        let nodes = [SEATS, PAYMENTS, ORDERS].concat().into_iter();
        Vec::from_iter(nodes.map(|node| {
            let group = script.group_of(node);
            script.cluster.replica(node, group).expect(LOST_TRACK).storage.log_bytes
        }))
    };
    let before = logged(&mut script);
    let mut calls = Vec::new();
    for buyer in 0..203 {
        let ask = script.transaction(checkout(&buyer.to_string()));
        calls.push(script.send(C2, ask, ms(5_000)));
        // The first three go to every store, and the rest come all at once.
        script.run_for(ms(if buyer < 3 { 100 } else { 0 }));
    }
    let after = logged(&mut script);
    ensure!(before.iter().all(|&it| it > 0) && after == before, "{before:?} became {after:?}");
    for answer in calls.into_iter().map(|it| script.response(it)) {
        let Some(Response::Decided(Outcome::Aborted { reason, .. })) = answer else {
            panic!("{answer:?}")
        };
        ensure!(*reason == Reason::ConditionFailed, "{reason:?}");
    }
    script.finish()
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
