//! Two-phase commit, with its messages late or lost.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{Condition, NodeId, Outcome, kv};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, PAYMENTS, SEATS, Script};

fn locks(script: &mut Script, node: NodeId) -> usize {
    match script.cluster.admin(node, Admin::Locks { limit: 10 }) {
        Some(Response::Locks(locks)) => locks.len(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_stage_request_that_its_abort_overtook_holds_nothing() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.is_prepare());
    let call = script.begin(C0, vec![ops::take("block", "1", "ann")]);
    let id = script.history.call(call).ask.id().expect("it is a commit");
    script.call(C0, Ask::Resolve(id), ms(100));

    script.release();
    script.run_for(ms(15));
    ensure!(locks(&mut script, SEATS[0]) == 0, "the late request holds the seat");
    script.finish()
}

/// The check is lost with the leader that made it, so its vote must not count, even for a
/// coordinator that has heard of no other leader.
#[test]
pub fn a_branch_that_only_checks_does_not_outlive_a_failover() -> Result<()> {
    for hears_of_it in [true, false] {
        let mut script = Script::with_two_decision_groups();
        script.hold(move |(from, to), message| {
            from == PAYMENTS[0] && message.is_vote()
                || !hears_of_it && to == C2 && message.is_about_who_leads()
        });
        let is_free = ops::kv("block", "1", kv::Change::Check, Some(Condition::Absent));
        let first = script.led_by(C2, vec![is_free, ops::open("ann", false)]);
        let first = script.send(C2, first, ms(10_000));
        script.run_for(ms(15));
        ensure!(locks(&mut script, SEATS[0]) == 1, "{LOST_TRACK}");
        script.cluster.crash(SEATS[0]);
        let seats = script.group_of(SEATS[0]);
        script.await_leader(seats)?;

        let second = script.led_by(C0, vec![ops::take("block", "1", "bob")]);
        let second = script.send(C0, second, ms(10_000));
        script.run_for(ms(15));
        ensure!(script.response(first).is_none(), "{LOST_TRACK}");
        for (link, bytes) in script.lose_held().into_iter().filter(|it| it.0.0 == PAYMENTS[0]) {
            script.cluster.release(link, bytes);
        }
        script.run_for(ms(500));
        let (check, sale) = (script.response(first), script.response(second));
        ensure!(matches!(sale, Some(Response::Decided(Outcome::Committed(_)))), "{sale:?}");
        // Only a coordinator that hears of it makes the check again in time to be ahead of the sale.
        let Some(Response::Decided(check)) = check else { bail!("the check has {check:?}") };
        ensure!(matches!(check, Outcome::Committed(_)) == hears_of_it, "{check:?}");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_commit_is_kept_for_a_shard_that_is_away() -> Result<()> {
    let mut script = Script::forgetful(1);
    script.hold(|(_, to), message| to == PAYMENTS[0] && message.is_finish());
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)])?;
    script.lose_held();
    PAYMENTS.iter().for_each(|&node| script.cluster.crash(node));
    script.run_for(ms(10_000));
    ensure!(script.kept() > Some(0), "it has been let go");
    script.finish()
}

#[test]
fn a_commit_is_kept_until_it_is_in_the_shards_log() -> Result<()> {
    let mut script = Script::forgetful(1);
    // The leader of payments hears of the commit, but from then on cannot replicate anything.
    let mut has_heard = false;
    script.hold(move |(from, to), message| {
        has_heard |= to == PAYMENTS[0] && message.is_finish();
        has_heard && from == PAYMENTS[0] && message.contains("MsgAppend,")
    });
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)])?;
    script.run_for(ms(10_000));
    script.cluster.crash(PAYMENTS[0]);
    script.lose_held();
    script.run_for(ms(2_000));
    script.finish()
}

#[test]
fn a_shard_leader_that_cannot_reach_the_coordinators_still_frees_its_keys() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.is_finish());
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.lose_held();
    script.cut(&SEATS[..1], &[C0, C1, C2]);
    ensure!(locks(&mut script, SEATS[0]) == 1);
    script.run_for(ms(5_000));
    ensure!(locks(&mut script, SEATS[0]) == 0, "the seat is still held");
    script.finish()
}

#[test]
fn a_request_that_committed_is_not_rejected_when_its_id_expires() -> Result<()> {
    let mut script = Script::forgetful(1);
    script.hold(|_, message| message.is_committed_response());
    let receipt = |id: &str| ops::put("receipts-0", id, "0");
    let id = script.new_id(0);
    let ops = vec![receipt(&id.to_string())];
    let ask = script.history.add(ledgerline_model::Transaction { id, ops, basis: None });
    let response = script.call(C0, ask, ms(5_000));
    ensure!(matches!(response, Some(Response::Unavailable(_))), "it was told {response:?}");
    script.lose_held();
    script.finish()
}

#[test]
fn a_stage_request_repeated_in_a_later_term_adds_nothing() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.is_prepare());
    script.begin(C0, vec![ops::add("stock", "sold", 1, None, None)]);
    let (link, copy) = script.cluster.held[0].clone();
    script.release();
    // The commit is logged but stays in its feed, where an inquiry about the copy would find it.
    script.hold(|_, message| message.is_any_survey_answer());
    script.run_for(ms(300));
    ensure!(script.kept() == Some(1), "{LOST_TRACK}");

    // The same node leads again, and remembers nothing of the attempts that it had closed.
    script.cluster.crash(SEATS[0]);
    script.cluster.start(SEATS[0]);
    script.run_for(ms(5_000));
    let seats = script.group_of(SEATS[0]);
    ensure!(script.await_leader(seats)? == SEATS[0], "{LOST_TRACK}");
    let replayed = script.shard_stats(SEATS[0]).map(|stats| stats.replayed);
    ensure!(replayed == Some(0), "{LOST_TRACK}");
    script.cluster.release(link, copy);
    script.run_for(ms(15));
    ensure!(locks(&mut script, SEATS[0]) == 0, "the copy holds the counter");
    script.run_for(ms(1_000));
    script.lose_held();
    script.finish()
}

/// Once the commit is in the log, the copy also gives itself away by the end of its feed.
#[test]
fn nor_does_one_that_comes_before_its_commit_is_logged() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.is_prepare());
    script.begin(C0, vec![ops::add("stock", "sold", 1, None, None)]);
    let (link, copy) = script.cluster.held[0].clone();
    script.release();
    script.hold(|_, message| message.is_finish());
    script.run_for(ms(15));

    // Nobody else finishes a takeover, so the same node is the first to run the commit again.
    script.cluster.crash(SEATS[0]);
    script.hold(|(_, to), it| it.is_any_survey_answer() || it.is_page() && to != SEATS[0]);
    script.cluster.start(SEATS[0]);
    let has_replayed =
        |script: &mut Script| script.shard_stats(SEATS[0]).is_some_and(|it| it.replayed == 1);
    script.until(script.now() + ms(5_000), "it has run the commit again", has_replayed)?;
    script.cluster.release(link, copy);
    script.run_for(ms(15));
    ensure!(locks(&mut script, SEATS[0]) == 0, "the copy holds the counter");
    script.run_for(ms(1_000));
    script.lose_held();
    script.finish()
}

#[test]
fn a_patient_client_does_not_keep_keys_held_through_a_fault() -> Result<()> {
    let mut script = Script::new();
    script.hold(|(from, _), message| from == PAYMENTS[0] && message.is_reply());
    script.begin(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)]);
    script.run_for(ms(5_000));
    ensure!(locks(&mut script, SEATS[0]) == 0, "the seat is still held");
    script.lose_held();
    script.finish()
}

#[test]
fn nor_does_it_take_them_again_from_each_new_leader_of_the_shard() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    script.hold(|(from, _), message| from == PAYMENTS[0] && message.is_reply());
    let bound = script.now() + ms(5_000);
    script.begin(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)]);
    script.run_for(ms(2_500));
    script.cluster.drain(SEATS[0]);
    script.run_for(ms(200));
    let heir = script.await_leader(seats)?;
    ensure!(heir != SEATS[0] && locks(&mut script, heir) == 1, "{LOST_TRACK}");
    let left = bound - script.now();
    script.run_for(left);
    ensure!(locks(&mut script, heir) == 0, "the seat is still held");
    script.lose_held();
    script.finish()
}

#[test]
fn an_attempt_lets_go_when_its_id_expires() -> Result<()> {
    let mut script = Script::forgetful(1);
    script.hold(|_, message| message.is_reply());
    script.begin(C0, vec![ops::take("block", "1", "ann")]);
    script.run_for(ms(2_000));
    ensure!(locks(&mut script, SEATS[0]) == 0, "the seat is still held");
    script.lose_held();
    script.finish()
}

#[test]
fn an_id_can_be_resolved_while_stuck_transactions_fill_the_queue() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.transactions = 8;
    let mut script = Script::with(setup);
    script.hold(|_, message| message.is_prepare());
    let calls = [(); 12].map(|()| script.begin(C0, vec![ops::put("block", "1", "")]));
    let shed = script.history.call(calls[11]).ask.id().expect("it is a commit");
    let response = script.call(C0, Ask::Resolve(shed), ms(100));
    ensure!(matches!(response, Some(Response::Decided(_))), "it was told {response:?}");
    script.release();
    script.finish()
}

#[test]
fn a_patient_commit_does_not_hold_its_keys_through_one_leader_after_another() -> Result<()> {
    let mut script = Script::new();
    PAYMENTS.iter().for_each(|&node| script.cluster.crash(node));
    script.begin(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)]);
    script.run_for(ms(2_500));
    script.cluster.drain(C2);
    script.run_for(ms(500));
    ensure!(locks(&mut script, SEATS[0]) == 1, LOST_TRACK);
    script.run_for(ms(2_000));
    ensure!(locks(&mut script, SEATS[0]) == 0, "the seat is still held");
    script.finish()
}
