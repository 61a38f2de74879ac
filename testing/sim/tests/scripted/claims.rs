//! Claims for the best available seats, beside rivals and faults.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::claim::{Claim, ListIn};
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::status::Work;
use ledgerline_model::{
    Condition, Json, Limits, NodeId, Op, Outcome, Reason, Rejection, Transaction, doc, kv, limits,
};
use ledgerline_protocol::{Admin, Request, RequestId, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Setup, Shape, ms, probes, us};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

/// The seats with a space between them, or else the reason.
type Told = Result<String, Reason>;

fn claim_of(count: u32) -> Claim {
    let [partition, from, value] = ["block", "free", "ann"].map(Into::into);
    Claim { partition, count, from, value, list_in: None, release_in: None }
}

fn claim(count: u32) -> Op {
    ops::claim(claim_of(count))
}

fn free(seat: &str) -> Op {
    ops::put("block", seat, "free")
}

fn buy(seat: &str) -> Op {
    let is_free = Some(Condition::Equals("free".into()));
    ops::kv("block", seat, kv::Change::Put("bob".into()), is_free)
}

/// No account is ever opened.
fn bad_payment() -> Op {
    ops::transfer("ann", "gala", 1, None)
}

fn got(seats: &str) -> Told {
    Ok(seats.into())
}

impl Script {
    fn with_seats(mut self, seats: &str) -> Result<Self> {
        self.commit(C0, seats.split(' ').map(free).collect()).map(|()| self)
    }

    fn told(&self, call: RequestId) -> Result<Told> {
        match self.response(call) {
            Some(Response::Decided(Outcome::Aborted { reason, .. })) => Ok(Err(*reason)),
            Some(Response::Decided(_)) => Ok(Ok(self.history.call(call).claimed.join(" "))),
            other => bail!("a claim was told {other:?}"),
        }
    }

    #[track_caller]
    fn expect_told(&self, call: RequestId, wanted: Told) -> Result<()> {
        let (told, line) = (self.told(call), std::panic::Location::caller());
        ensure!(told.as_ref().ok() == Some(&wanted), "{line}: {told:?}, not {wanted:?}");
        Ok(())
    }

    /// Sends it to the leader of that coordinator's group, and waits for so long at most.
    fn ask_in(&mut self, group_of: NodeId, ops: Vec<Op>, patience_ms: u64) -> RequestId {
        let ask = self.led_by(group_of, ops);
        let (call, until) = (self.send(group_of, ask, ms(10_000)), self.now() + ms(patience_ms));
        while self.run_until(until).is_some_and(|ended| ended != call) {}
        call
    }

    #[track_caller]
    fn expect_claim(&mut self, count: u32, wanted: Told) -> Result<()> {
        let call = self.ask_in(C2, vec![claim(count)], 3_000);
        self.expect_told(call, wanted)
    }

    fn restarts(&mut self) -> Result<u64> {
        let group = self.setup.topology.decision_groups()[0].id;
        let work = self.cluster.replica(C2, group).context(LOST_TRACK)?.work;
        let Work::Decision(stats) = work else { bail!(LOST_TRACK) };
        Ok(stats.restarts)
    }
}

#[test]
fn a_lone_claim_gets_the_lowest_run_that_keeps_its_stem_and_its_width() -> Result<()> {
    let mut script = Script::new().with_seats("A-8 A-9 A-10 A-11 B-1 C-2 C-4 E-0 E-01 F G")?;
    script.commit(C0, vec![ops::add("block", "C-3", 1, None, None)])?;
    script.expect_claim(3, Err(Reason::NoneLeft))?;
    script.expect_claim(2, got("A-10 A-11"))?;
    script.expect_claim(2, got("A-8 A-9"))?;
    script.expect_claim(2, Err(Reason::NoneLeft))?;
    script.expect_claim(1, got("B-1"))?;
    script.finish()
}

#[test]
fn a_map_follows_plain_writes() -> Result<()> {
    let mut script = Script::new().with_seats("1 2 3 4")?;
    script.expect_claim(1, got("1"))?;
    script.commit(C0, vec![buy("2"), ops::kv("block", "4", kv::Change::Delete, None)])?;
    script.expect_claim(2, Err(Reason::NoneLeft))?;
    script.commit(C0, vec![free("1"), free("2")])?;
    script.expect_claim(3, got("1 2 3"))?;
    ensure!(script.restarts()? == 0, "a pick was out of date");
    script.finish()
}

#[test]
fn racers_are_given_different_seats_at_once() -> Result<()> {
    let mut script = Script::new().with_seats("1 2 3 4 5 6 7 8 9")?;
    let asks =
        Vec::from_iter((0..6).map(|_| script.transaction(vec![claim(2), ops::put("x", "y", "")])));
    let calls = Vec::from_iter(asks.into_iter().map(|it| script.send(C2, it, ms(5_000))));
    script.run_for(ms(200));
    let mut told = calls.into_iter().map(|it| script.told(it)).collect::<Result<Vec<_>>>()?;
    told.sort();
    let none_left = || Err(Reason::NoneLeft);
    let wanted = [got("1 2"), got("3 4"), got("5 6"), got("7 8"), none_left(), none_left()];
    ensure!(told == wanted, "{told:?}");
    ensure!(script.restarts()? == 0, "they have collided");
    script.finish()
}

/// The row has no run if both rivals commit, nor if both abort.
#[test]
fn a_claim_waits_for_a_sale_that_will_abort_and_a_refund_that_has_committed() -> Result<()> {
    for has_a_map in [false, true] {
        let mut script = Script::new().with_seats("1")?;
        if has_a_map {
            script.expect_claim(2, Err(Reason::NoneLeft))?;
        }
        script.hold(|(_, to), it| it.carries_a_finish() || it.is_prepare() && to == PAYMENTS[0]);
        script.begin(C2, vec![buy("1"), bad_payment()]);
        script.commit_unlogged(C2, vec![free("2")])?;
        script.expect_claim(3, Err(Reason::NoneLeft))?;
        let call = script.ask_in(C2, vec![claim(2)], 200);
        ensure!(script.response(call).is_none(), "it was told {:?}", script.response(call));
        script.release();
        script.run_for(ms(50));
        script.expect_told(call, got("1 2"))?;
        script.finish()?;
    }
    Ok(())
}

/// Seats are freed by a refund, by new rows, and by a write that leaves them as they were.
#[test]
fn a_claim_gets_the_seats_of_a_commit_that_the_shard_has_not_heard_of() -> Result<()> {
    for (has_a_map, was) in [false, true]
        .into_iter()
        .flat_map(|it| [Some("bob"), None, Some("free")].map(|was| (it, was)))
    {
        let mut script = Script::with_two_decision_groups().with_seats("2 5 6 7 8")?;
        script.commit(C0, vec![ops::put("block", was.map_or("x", |_| "1"), was.unwrap_or(""))])?;
        if has_a_map {
            script.expect_claim(5, Err(Reason::NoneLeft))?;
        }
        script.hold(|(from, _), it| it.carries_a_finish() && from == C2 || it.is_page());
        let refund = script.led_by(C2, vec![free("1")]);
        script.decide(C2, refund)?;
        let first = script.ask_in(C0, vec![claim(2)], 30);
        let second = script.ask_in(C0, vec![claim(2)], 30);
        script.expect_told(second, got("5 6"))?;
        script.release();
        script.run_for(ms(50));
        script.expect_told(first, got("1 2"))?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn and_those_of_a_hold_that_has_lapsed() -> Result<()> {
    let mut script = Script::new().with_seats("1 2 3 4")?;
    let hold = ops::claim(Claim { release_in: Some(1), ..claim_of(2) });
    script.commit(C0, vec![hold, ops::set_timer("ann", "cart", 1_000, Vec::new(), "lapsed")])?;
    script.hold(|(_, to), it| it.carries_a_finish() && to == SEATS[0] || it.is_page());
    script.run_for(ms(2_000));
    let call = script.ask_in(C2, vec![claim(2)], 30);
    script.release();
    script.run_for(ms(500));
    script.expect_told(call, got("1 2"))?;
    probes::demand("a pick waits for seats that are being freed")?;
    ensure!(script.restarts()? == 0, "it has not waited with empty hands");
    script.finish()
}

/// The claim that has given up must leave the seats to the next.
#[test]
fn and_those_of_a_refund_that_a_new_shard_leader_has_found_parked() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("1 3 4 6 7")?;
    script.hold(|_, message| message.carries_a_finish());
    let refund = script.led_by(C2, vec![free("2")]);
    script.decide(C2, refund)?;
    script.close_the_group();
    script.lose_held();
    script.change_the_leader_of_seats()?;
    for _ in 0..2 {
        let call = script.ask_in(C0, vec![claim(2)], 5_000);
        script.expect_told(call, Err(Reason::Busy))?;
    }
    script.revive_the_group()?;
    let call = script.ask_in(C0, vec![claim(2)], 5_000);
    script.expect_told(call, got("1 2"))?;
    script.finish()
}

#[test]
fn a_claim_whose_refund_aborts_waits_for_none_that_came_after_it() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("5 6")?;
    script.hold(|(_, to), it| it.is_prepare() && to == PAYMENTS[0]);
    script.ask_in(C2, vec![free("1"), bad_payment()], 15);
    let payment = std::mem::take(&mut script.cluster.held);
    let call = script.ask_in(C0, vec![claim(1)], 15);
    ensure!(script.response(call).is_none(), "it was told {:?}", script.response(call));
    script.ask_in(C0, vec![free("2"), ops::open("bob", false)], 15);
    payment.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.run_for(ms(30));
    script.expect_told(call, got("5"))?;
    script.release();
    script.run_for(ms(100));
    script.expect_claim(1, got("2"))?;
    script.finish()
}

#[test]
fn but_passes_over_no_free_seat_that_a_later_write_leaves_as_it_was() -> Result<()> {
    for others in [vec![], vec![ops::open("ann", false)]] {
        let mut script = Script::with_two_decision_groups().with_seats("2 5")?;
        script.hold(|(_, to), it| it.is_prepare() && to == PAYMENTS[0]);
        script.ask_in(C2, vec![free("1"), bad_payment()], 15);
        let payment = std::mem::take(&mut script.cluster.held);
        let call = script.ask_in(C0, [vec![claim(1)], others].concat(), 15);
        script.ask_in(C0, vec![free("2"), ops::open("bob", false)], 15);
        payment.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
        script.run_for(ms(30));
        script.release();
        script.run_for(ms(100));
        script.expect_told(call, got("2"))?;
        script.finish()?;
    }
    Ok(())
}

/// The payment goes first, so the seats' branch is sent only when their shard has another leader.
#[test]
fn a_deposed_leaders_pick_is_not_kept_for_its_successor() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("3 4")?;
    for _ in 0..6 {
        script.ask_in(C0, vec![claim(2), ops::transfer("ann", "gala", 1, None)], 100);
        script.run_for(ms(20));
    }
    script.commit(C2, vec![ops::open("ann", true), ops::open("gala", false)])?;
    script.cut(&[C0], &SEATS[1..]);
    script.cut(&SEATS[..1], &SEATS[1..]);
    script.cluster.pause(SEATS[0]);
    let shard = script.group_of(SEATS[0]);
    script.await_leader(shard)?;
    let refund = script.led_by(C2, vec![free("1"), free("2")]);
    script.decide(C2, refund)?;
    script.cluster.resume_unaware(SEATS[0], ms(60_000));
    script.hold(|(_, to), it| it.is_prepare() && to == PAYMENTS[0]);
    let call = script.ask_in(C0, vec![claim(2), ops::transfer("ann", "gala", 1, None)], 20);
    script.cluster.crash(SEATS[0]);
    script.cluster.network.heal();
    let finds_the_successor = script.ask_in(C0, vec![ops::put("x", "y", "")], 2_000);
    script.expect_told(finds_the_successor, got(""))?;
    script.release();
    script.run_for(ms(1_000));
    script.expect_told(call, got("1 2"))?;
    script.cluster.start(SEATS[0]);
    script.finish()
}

#[test]
fn a_parked_refund_makes_a_claim_busy_under_every_leader() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("1")?;
    script.hold(|_, message| message.carries_a_finish());
    let refund = script.led_by(C2, vec![free("2")]);
    script.decide(C2, refund)?;
    script.close_the_group();
    script.lose_held();
    script.change_the_leader_of_seats()?;
    for (count, reason) in [(2, Reason::Busy), (3, Reason::NoneLeft)] {
        let call = script.ask_in(C0, vec![claim(count)], 5_000);
        script.expect_told(call, Err(reason))?;
    }
    script.revive_the_group()?;
    let call = script.ask_in(C0, vec![claim(2)], 5_000);
    script.expect_told(call, got("1 2"))?;
    script.finish()
}

#[test]
fn a_new_leader_picks_only_once_it_has_replayed_the_claims_and_refunds() -> Result<()> {
    let mut script = Script::new().with_seats("1 2")?;
    script.hold(|_, message| message.carries_a_finish() || message.is_page());
    script.expect_claim(2, got("1 2"))?;
    script.commit_unlogged(C2, vec![free("3")])?;
    script.commit_unlogged(C2, vec![free("4"), free("5")])?;
    script.cluster.crash(SEATS[0]);
    script.run_for(ms(700));
    let call = script.ask_in(C2, vec![claim(3)], 200);
    ensure!(script.response(call).is_none(), "it was told {:?}", script.response(call));
    script.release();
    script.run_for(ms(1_000));
    script.expect_told(call, got("3 4 5"))?;
    script.expect_claim(1, Err(Reason::NoneLeft))?;
    script.finish()
}

#[test]
fn a_lone_claim_that_is_sent_again_does_not_pass_over_the_seats_of_its_dead_attempt() -> Result<()>
{
    let mut script = Script::new().with_seats("1 2 3 4")?;
    script.hold(|(_, to), it| it.carries_a_finish() || it.is_prepare() && to == PAYMENTS[0]);
    let first = script.begin(C2, vec![claim(2), ops::open("ann", false)]);
    let again = script.history.call(first).ask.clone();
    script.cluster.crash(C2);
    script.lose_held();
    // So that the shard learns of that attempt's end only after the next has picked.
    script.hold(|_, it| it.carries_a_finish() || it.is_page());
    let call = script.send(C0, again, ms(10_000));
    script.run_for(ms(1_000));
    script.release();
    script.run_for(ms(2_000));
    script.expect_told(call, got("1 2"))?;
    probes::demand("a pick is given the run that its last attempt holds")?;
    script.finish()
}

#[test]
fn nor_over_those_that_a_new_shard_leader_has_found_parked() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("1 2 3 4")?;
    script.hold(|(_, to), it| it.carries_a_finish() || it.is_prepare() && to == PAYMENTS[0]);
    let ask = script.led_by(C2, vec![claim(2), ops::open("ann", false)]);
    script.send(C2, ask.clone(), ms(50));
    script.run_for(ms(20));
    script.cluster.crash(C2);
    script.close_the_group();
    script.cluster.start(C2);
    script.lose_held();
    script.change_the_leader_of_seats()?;
    // So that the shard learns of that attempt's end only after the next has asked for seats.
    script.hold(|_, it| it.carries_a_finish());
    script.revive_the_group()?;
    let call = script.send(C0, ask, ms(10_000));
    script.run_for(ms(300));
    script.release();
    script.run_for(ms(2_000));
    script.expect_told(call, got("1 2"))?;
    probes::demand("a pick waits for its last attempt's parked intent")?;
    script.finish()
}

#[test]
fn a_deposed_leader_is_not_believed_that_none_is_left() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("1")?;
    let call = script.ask_in(C0, vec![claim(2)], 100);
    script.expect_told(call, Err(Reason::NoneLeft))?;
    // So that this coordinator never hears of the new leader.
    script.cut(&[C0], &SEATS[1..]);
    script.cut(&SEATS[..1], &SEATS[1..]);
    script.cluster.pause(SEATS[0]);
    let shard = script.group_of(SEATS[0]);
    script.await_leader(shard)?;
    let refund = script.led_by(C2, vec![free("2")]);
    script.decide(C2, refund)?;
    script.cluster.resume_unaware(SEATS[0], ms(60_000));
    let call = script.ask_in(C0, vec![claim(2)], 100);
    ensure!(script.told(call).ok() != Some(Err(Reason::NoneLeft)), "the refund has committed");
    probes::demand("a fenced leader replies")?;
    script.finish()
}

#[test]
fn a_claim_whose_seat_is_bought_by_name_gets_the_next_and_always_says_so() -> Result<()> {
    let mut script = Script::new().with_seats("1 2 3 4")?;
    script.hold(|_, message| message.is_pick());
    let listing = Claim { list_in: Some(ListIn { op: 1, field: "seats".into() }), ..claim_of(2) };
    let order = ops::doc("ann", "1", doc::Change::Put(Json(r#"{"total": 9}"#.into())), None);
    let call = script.begin(C2, vec![ops::claim(listing), order]);
    script.commit_unlogged(C2, vec![buy("1")])?;
    script.run_for(ms(20));
    script.release();
    script.run_for(ms(100));
    script.expect_told(call, got("2 3"))?;
    probes::demand("a claim's seats are gone, and it picks again")?;

    let again = script.history.call(call).ask.clone();
    let id = again.id().context(LOST_TRACK)?;
    script.restart(&[C0, C1, C2]);
    for ask in [again, Ask::Lookup(id), Ask::Resolve(id)] {
        let call = script.send(C1, ask, ms(5_000));
        script.run_for(ms(2_000));
        script.expect_told(call, got("2 3"))?;
    }
    script.finish()
}

#[test]
fn blame_counts_the_operations_as_they_were_sent() -> Result<()> {
    let mut script = Script::new().with_seats("1 2 3")?;
    let sees = |value: &str| {
        ops::kv("block", "3", kv::Change::Check, Some(Condition::Equals(value.into())))
    };
    let ask = script.transaction(vec![claim(3), sees("ann"), sees("free")]);
    let told = script.call(C2, ask, ms(1_000)).and_then(|it| it.outcome());
    let blamed = Outcome::Aborted { reason: Reason::ConditionFailed, op: Some(2) };
    ensure!(told == Some(blamed), "{told:?}");
    script.finish()
}

/// The payer has failed so often that its branch goes first, and so the seats' is never sent.
#[test]
fn an_abort_gives_its_seats_back_though_their_shard_has_only_picked() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("1 2")?;
    for _ in 0..6 {
        let call = script.ask_in(C2, vec![claim(2), bad_payment()], 100);
        script.expect_told(call, Err(Reason::UnknownAccount))?;
        script.run_for(ms(20));
    }
    let staged = script.shard_stats(SEATS[0]).context(LOST_TRACK)?.staged;
    ensure!(staged < 7, "{LOST_TRACK}");
    let call = script.ask_in(C0, vec![claim(2)], 100);
    script.expect_told(call, got("1 2"))?;
    script.finish()
}

fn order(key: &str) -> Op {
    ops::doc("ann", key, doc::Change::Put(Json("{}".into())), None)
}

#[test]
fn a_claim_that_waits_for_a_silent_shard_keeps_no_seats_and_picks_again_once_that_is_back()
-> Result<()> {
    let mut script = Script::new().with_seats("1 2 3 4")?;
    script.commit(C2, vec![order("0")])?;
    script.hold(|(_, to), it| ORDERS.contains(&to) && it.is_prepare());
    script.ask_in(C2, vec![order("1")], 300);
    let doomed = script.ask_in(C2, vec![claim(2), order("2")], 20);
    let sound = script.ask_in(C2, vec![claim(2)], 50);
    script.expect_told(sound, got("1 2"))?;
    script.release();
    script.run_for(ms(200));
    script.expect_told(doomed, got("3 4"))?;
    probes::demand("a claim yields its seats while another branch waits")?;
    script.finish()
}

#[test]
fn nor_does_one_whose_other_branch_is_in_a_queue_that_stands_still() -> Result<()> {
    for (held_ms, told) in [(500, got("3 4")), (2_500, Err(Reason::Busy))] {
        let mut script = Script::with_two_decision_groups().with_seats("1 2 3 4")?;
        script.hold(|(_, to), it| ORDERS.contains(&to) && it.contains("Commit {"));
        let holder = script.led_by(C0, vec![order("1")]);
        script.decide(C0, holder)?;
        let queued = script.ask_in(C2, vec![claim(2), order("1")], 300);
        let sound = script.ask_in(C2, vec![claim(2)], 50);
        script.expect_told(sound, got("1 2"))?;
        script.run_for(ms(held_ms));
        script.release();
        script.run_for(ms(200));
        script.expect_told(queued, told)?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn the_locks_show_marked_seats_claims_that_wait_and_timers_by_their_names() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("1 2")?;
    script.commit(C0, vec![crate::stale_pages::cart("carts", "ann")])?;
    let basis = script.basis(ops::get_timer("carts", "ann"))?;
    script.hold(|_, it| it.is_pick() || it.carries_a_finish());
    for op in [claim(2), claim(1), ops::cancel_timer("carts", "ann")] {
        script.ask_in(C2, vec![op], 20);
    }
    let payment = script.interactive(basis, ops::put("carts", "paid", ""));
    script.send(C0, payment, ms(5_000));
    script.run_for(ms(20));
    let Some(Response::Locks(locks)) = script.cluster.admin(SEATS[0], Admin::Locks { limit: 9 })
    else {
        bail!(LOST_TRACK)
    };
    let seen = Vec::from_iter(locks.iter().map(|it| format!("{:?} {:?}", it.state, it.keys)));
    let wanted = [
        r#"Voted [("block", "1"), ("block", "2")]"#,
        r#"Waiting [("block", "")]"#,
        r#"Voted [("carts", "ann")]"#,
        r#"Waiting [("carts", "ann")]"#,
    ];
    ensure!(seen == wanted, "{seen:?}");
    script.release();
    script.finish()
}

/// That map is more than all the others may hold.
#[test]
fn a_large_map_is_built_to_its_end_beside_claims_in_another_partition() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.backlog_bytes = 256 << 10;
    let examined_bytes = 6_100 * limits::row_bytes("1000-1".len(), "free".len());
    let limits = Limits { examined_bytes, page_bytes: 100, ..Limits::DEFAULT };
    let mut script = Script::with(setup.with_limits(limits)).with_seats("z1 z2")?;
    for thousand in 1..7 {
        script.commit(C0, (0..1_000).map(|it| free(&format!("{thousand}{it:03}-1"))).collect())?;
    }
    let call = script.ask_in(C2, vec![claim(2)], 0);
    while script.response(call).is_none() {
        let other =
            script.transaction(vec![ops::claim(Claim { partition: "box".into(), ..claim_of(1) })]);
        script.send(C2, other, ms(5_000));
        script.run_for(us(200));
    }
    script.expect_told(call, got("z1 z2"))?;
    script.finish()
}

#[test]
fn a_mark_whose_attempt_is_never_heard_of_again_ends_after_three_seconds() -> Result<()> {
    let mut script = Script::with_two_decision_groups().with_seats("1 2")?;
    script.hold(|_, message| message.is_pick());
    script.ask_in(C2, vec![claim(2)], 20);
    let group = script.setup.topology.decision_groups()[0].id;
    script.cluster.silenced.insert(group);
    script.lose_held();
    script.cut(&[C2], &SEATS);
    for told in [Err(Reason::Busy), got("1 2")] {
        let call = script.ask_in(C0, vec![claim(2)], 3_000);
        script.expect_told(call, told)?;
    }
    script.finish()
}

#[test]
fn a_pick_that_begins_no_run_is_not_believed() -> Result<()> {
    for false_pick in [b"seat-9", b"seat-x"] {
        let mut script = Script::new().with_seats("seat-1 seat-2 seat-9")?;
        script.hold(|_, message| message.is_pick());
        let call = script.begin(C2, vec![claim(2)]);
        for (link, mut bytes) in script.lose_held() {
            let at = bytes.windows(6).position(|it| it == b"seat-1").context(LOST_TRACK)?;
            bytes[at..at + 6].copy_from_slice(false_pick);
            script.cluster.release(link, bytes);
        }
        script.run_for(ms(1_000));
        script.expect_told(call, got("seat-1 seat-2"))?;
        script.finish()?;
    }
    Ok(())
}

/// The second id is so old that its gateway lengthens the timer.
#[test]
fn a_hold_lapses_on_time_and_its_seats_are_sold_again() -> Result<()> {
    for age_ms in [0, 30_000] {
        let mut script = Script::new().with_seats("1 2")?;
        let hold = ops::claim(Claim { release_in: Some(1), ..claim_of(2) });
        let ops = vec![hold, ops::set_timer("ann", "cart", 5_000, Vec::new(), "lapsed")];
        let id = script.new_id(-age_ms);
        let ask = script.history.add(Transaction { id, ops, basis: None });
        script.decide(C0, ask)?;
        script.run_for(ms(4_500));
        script.expect_claim(2, Err(Reason::NoneLeft))?;
        script.run_for(ms(2_000));
        script.expect_claim(2, got("1 2"))?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_restored_cluster_names_the_same_seats() -> Result<()> {
    let (script, shelf) = Script::with_short_logs()?;
    let mut script = script.with_seats("1 2 3 4")?;
    // The first is in the archive's base, and the second in its log.
    script.expect_claim(2, got("1 2"))?;
    script.sell_tickets(4)?;
    script.archive_to(&shelf)?;
    script.expect_claim(2, got("3 4"))?;
    script.finish_archive(&shelf).map(drop)
}

#[test]
fn a_block_of_fifty_thousand_is_mapped_without_a_long_turn() -> Result<()> {
    let mut script = Script::new();
    for rows in 0..50 {
        let seats = (0..1_000).map(|it| format!("{:04}-{:02}", rows * 50 + it / 20, it % 20));
        script.commit(C0, seats.map(|it| free(&it)).collect())?;
    }
    script.cluster.checks_turns = true;
    script.expect_claim(21, Err(Reason::NoneLeft))?;
    probes::demand("the build of a map of seats is paused")?;
    script.expect_claim(2, got("0000-00 0000-01"))
}

/// `A7` comes after every seat of the other row, which are many slices of a build.
#[test]
fn a_claim_reads_only_as_much_of_a_block_as_could_change_its_answer() -> Result<()> {
    let mut script = Script::new().with_seats("1 2 A6 A7")?;
    for thousand in 0..5 {
        let seats = (0..1_000).map(|it| format!("A6{thousand}{it:03}"));
        script.commit(C0, seats.map(|it| free(&it)).collect())?;
    }
    script.expect_claim(2, got("1 2"))?;
    ensure!(probes::demand("the build of a map of seats is paused").is_err(), "it has waited");
    script.expect_claim(2, got("A6 A7"))?;
    probes::demand("the build of a map of seats is paused")
}

#[test]
fn a_partition_is_too_large_only_while_it_is_beyond_the_limit() -> Result<()> {
    let limits = Limits { examined_bytes: 1_000, page_bytes: 100, ..Limits::DEFAULT };
    let mut script = Script::with(Setup::steady(Shape::default()).with_limits(limits));
    script.commit(C0, vec![free("1"), ops::put("block", "notes", &"x".repeat(1_000))])?;
    script.expect_claim(1, Err(Reason::TooLarge))?;
    script.commit(C0, vec![ops::put("block", "notes", "")])?;
    script.expect_claim(1, got("1"))?;
    script.finish()
}

/// The partition never has more than four of its six thousands.
#[test]
fn rows_that_were_deleted_behind_a_resting_build_do_not_make_it_too_large() -> Result<()> {
    let examined_bytes = 5_000 * limits::row_bytes("0-000-0".len(), "free".len());
    let limits = Limits { examined_bytes, page_bytes: 100, ..Limits::DEFAULT };
    let mut script = Script::with(Setup::steady(Shape::default()).with_limits(limits));
    let change = |script: &mut Script, thousand: u32, change: fn(&str) -> Op| {
        script.commit(C0, (0..1_000).map(|it| change(&format!("{thousand}-{it:03}-0"))).collect())
    };
    for thousand in 0..2 {
        change(&mut script, thousand, |it| ops::put("block", it, "sold"))?;
        change(&mut script, thousand + 2, free)?;
    }
    script.expect_claim(1, got("2-000-0"))?;
    for thousand in 0..2 {
        change(&mut script, thousand, |it| ops::kv("block", it, kv::Change::Delete, None))?;
        change(&mut script, thousand + 4, free)?;
    }
    script.expect_claim(2, Err(Reason::NoneLeft))?;
    probes::demand("the build of a map of seats begins again")
}

#[test]
fn more_classes_than_a_partition_has_maps_are_all_served() -> Result<()> {
    let mut script = Script::new();
    let classes = Vec::from_iter((100..200).map(|it| it.to_string()));
    script.commit(C0, classes.iter().map(|it| ops::put("block", it, it)).collect())?;
    let claim = |class: &String| vec![ops::claim(Claim { from: class.into(), ..claim_of(1) })];
    let asks = Vec::from_iter(classes.iter().map(|it| script.transaction(claim(it))));
    let calls = Vec::from_iter(asks.into_iter().map(|it| script.send(C2, it, ms(5_000))));
    script.run_for(ms(500));
    probes::demand("a map of seats is dropped")?;
    calls.into_iter().zip(&classes).try_for_each(|(call, it)| script.expect_told(call, got(it)))?;
    script.finish()
}

#[test]
fn a_claim_is_rejected_until_the_upgrade_is_finished() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_first_version(ClusterVersion::OLDEST);
    let mut script = Script::with(setup).with_seats("1")?;
    let call = script.ask_in(C2, vec![claim(1)], 1_000);
    let told = script.response(call);
    let is_rejected =
        matches!(told, Some(Response::Rejected(Rejection::Invalid(it))) if it.field == "ops[0].op");
    ensure!(is_rejected, "{told:?}");
    let (required, active) = (ClusterVersion::CLAIMS, ClusterVersion::CLAIMS);
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(Versions { required, active }).into()));
    script.run_for(ms(500));
    script.expect_claim(1, got("1"))?;
    script.finish()
}

#[test]
fn a_leader_that_has_not_heard_of_the_upgrade_logs_no_claim_without_its_seats() -> Result<()> {
    let shape = Shape { coordinators: 5, decision_groups: 3, ..Shape::default() };
    let setup = Setup::steady(shape).with_first_version(ClusterVersion::OLDEST);
    let mut script = Script::with(setup).with_seats("1")?;
    // It is not in the catalog, so it has layouts only from the others.
    let stale = NodeId(3);
    script.withhold_layouts_from(&[stale]);
    let (required, active) = (ClusterVersion::CLAIMS, ClusterVersion::CLAIMS);
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(Versions { required, active }).into()));
    script.run_for(ms(500));
    let ask = script.led_by(stale, vec![claim(1)]);
    let id = ask.id().context(LOST_TRACK)?;
    let call = script.send(C0, ask, ms(5_000));
    script.run_for(ms(100));
    script.release();
    script.run_for(ms(500));
    script.expect_told(call, got("1"))?;
    let lookup = script.send(C0, Ask::Lookup(id), ms(5_000));
    script.run_for(ms(100));
    script.expect_told(lookup, got("1"))?;
    probes::demand("a claim's commit waits for a later layout")?;
    script.finish()
}

/// The history excuses such a node's rejections, so the check of the five seconds must not excuse the node.
#[test]
fn a_coordinator_that_never_hears_of_the_upgrade_misses_the_five_seconds() -> Result<()> {
    const DEAF: NodeId = NodeId(4);
    let setup = Setup::steady(Shape { coordinators: 5, ..Shape::default() });
    let mut script =
        Script::with(setup.with_first_version(ClusterVersion::OLDEST)).with_seats("1")?;
    script.cluster.hold = Some(Box::new(|(_, to), message| {
        to == DEAF && matches!(message.protocol(), Some(ledgerline_protocol::Message::Layout(_)))
    }));
    let (required, active) = (ClusterVersion::CLAIMS, ClusterVersion::CLAIMS);
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(Versions { required, active }).into()));
    script.run_for(ms(500));
    ensure!(script.cluster.topology_of(DEAF).layout().versions.active < active, LOST_TRACK);

    let told = format!("{:?}", ledgerline_sim::recovery::all_within_five_seconds(&mut script));
    ensure!(told.contains("has not heard of the upgrade"), "{told}");
    script.lose_held();
    script.finish()
}

// Known issue: claim-misses-an-abort
#[test]
#[should_panic(expected = "the best seats are free, and it gets Ok(\"5 6\")")]
fn a_claim_gets_the_seats_of_an_abort_that_the_shard_has_not_heard_of() {
    let mut script = Script::with_two_decision_groups().with_seats("1 2 5 6").unwrap();
    script.hold(|(from, _), it| it.carries_a_finish() && from == C2);
    let rival = script.ask_in(C2, vec![buy("1"), bad_payment()], 1_000);
    assert!(script.told(rival).unwrap().is_err(), "{LOST_TRACK}");
    assert!(script.shard_stats(SEATS[0]).is_some_and(|it| it.holders == 1), "{LOST_TRACK}");
    let call = script.ask_in(C0, vec![claim(2)], 30);
    script.release();
    script.run_for(ms(50));
    let told = script.told(call).unwrap();
    assert!(told == got("1 2"), "the best seats are free, and it gets {told:?}");
}
