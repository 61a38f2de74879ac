//! A timer fires once, on time and never early, and no store node can make it do anything else.

use anyhow::{Result, bail, ensure};
use ledgerline_archive::restore::Instant;
use ledgerline_history::{Ask, check::firings};
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::timer::{Failure, State};
use ledgerline_model::{
    Answer, Condition, NodeId, Outcome, Query, Read, ReadRequest, Reason, Transaction, TxnId, doc,
    ledger,
};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Response, Timer, TimerOffer, ToCoordinator, codec};
use ledgerline_sim::readers::{Shelf, restore};
use ledgerline_sim::{Dice, Setup, Shape, clients::ops, ms, probes};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

const HOUR_MS: i64 = 3_600_000;

impl Script {
    fn with_a_buyer() -> Result<Self> {
        Self::give_a_buyer(Self::new())
    }

    pub fn give_a_buyer(mut script: Self) -> Result<Self> {
        let mut opening = Vec::from(
            [("bank", true), ("ann", false), ("held", false)].map(|it| ops::open(it.0, it.1)),
        );
        opening.extend(["ann", "held"].map(|to| ops::transfer("bank", to, 100, None)));
        script.commit(C2, opening).map(|()| script)
    }

    /// Ann's balance goes to 70. Returns the timer as its shard has it.
    pub fn fill_cart(&mut self, after_ms: u64) -> Result<Timer> {
        let (ask, timer) = self.cart(30, after_ms);
        self.decide(C2, ask).map(|()| timer)
    }

    fn cart(&mut self, price: i64, after_ms: u64) -> (Ask, Timer) {
        let set = ops::set_timer(
            "ann",
            "cart",
            after_ms,
            vec![ops::transfer("held", "ann", 30, None)],
            "cart",
        );
        let ops = set.action.later().to_vec();
        let ask = self.transaction(vec![set, ops::transfer("ann", "held", price, None)]);
        let set_by = (ask.id().expect(LOST_TRACK), 0);
        (ask, Timer { set_by, partition: "ann".into(), key: "cart".into(), after_ms, ops })
    }

    pub fn read_one(&mut self, read: Read) -> Result<Answer> {
        match self.call(C1, Ask::Read(ReadRequest { snapshot: None, reads: vec![read] }), ms(5_000))
        {
            Some(Response::Read(mut response)) => Ok(response.results.remove(0)),
            other => bail!("{other:?}"),
        }
    }

    pub fn ann_has_after(&mut self, wait_ms: u64, balance: i64) -> Result<()> {
        self.run_for(ms(wait_ms));
        let found = self
            .read_one(ops::read(Query::Ledger(ledger::Query::Balance { account: "ann".into() })))?;
        ensure!(found == Answer::Balance(Some(balance)), "Ann has {found:?}, not {balance}");
        Ok(())
    }

    fn pay(&mut self) -> Option<Response> {
        let ask = self.transaction(vec![ops::cancel_timer("ann", "cart")]);
        self.call(C2, ask, ms(5_000))
    }

    /// As a store node that has been taken over would, to every coordinator.
    pub fn offer_timer(&mut self, from: NodeId, timer: &Timer, is_cancelled: bool) {
        let offer = TimerOffer { is_cancelled, timer: codec::encode(timer).into() };
        let message = Message::Protocol(ToCoordinator::Timers(vec![offer]).into());
        for to in [C0, C1, C2] {
            self.cluster.release((from, to), codec::encode(&message));
        }
    }

    pub fn finish_with_timers(&mut self) -> Result<()> {
        self.finish()?;
        firings::check_none_is_early(&self.terms(), &self.history)
    }
}

#[test]
fn a_cart_lapses_within_half_a_second_of_its_deadline_and_can_then_not_be_paid_for() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    script.fill_cart(5_000)?;
    script.ann_has_after(4_950, 70)?;
    script.ann_has_after(500, 100)?;
    let refusal = Outcome::Aborted { reason: Reason::ConditionFailed, op: Some(0) };
    ensure!(matches!(script.pay(), Some(Response::Decided(it)) if it == refusal));
    script.finish_with_timers()
}

#[test]
fn five_silent_coordinators_in_a_row_make_no_cart_late() -> Result<()> {
    for after_ms in [6_000, 9_000, 12_000, 15_000] {
        let mut script = Script::give_a_buyer(Script::of_twelve(1))?;
        script.fill_cart(after_ms)?;
        (7..12).for_each(|node| script.cluster.pause(NodeId(node)));
        script.ann_has_after(after_ms + 900, 100)?;
    }
    Ok(())
}

#[test]
fn a_cart_that_is_paid_for_never_lapses_and_its_shard_falls_silent() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let timer = script.fill_cart(1_000)?;
    ensure!(matches!(script.pay(), Some(Response::Decided(Outcome::Committed(_)))));
    script.ann_has_after(2_000, 70)?;
    script.offer_timer(SEATS[1], &timer, false);
    script.cluster.hold = Some(Box::new(|_, message| {
        let Message::Protocol(protocol::Message::Coordinator(message)) = message else {
            return false;
        };
        matches!(message, ToCoordinator::WhatDate | ToCoordinator::Timers(_))
    }));
    script.ann_has_after(5_000, 70)?;
    ensure!(script.cluster.held.is_empty(), "the shard still has something to offer");
    script.finish_with_timers()
}

#[test]
fn a_timer_outlives_the_leader_that_never_logged_it_and_the_coordinator_that_was_firing_it()
-> Result<()> {
    let mut script = Script::with_a_buyer()?;
    script.fill_cart(1_000)?;
    script.cluster.crash(SEATS[0]);
    PAYMENTS.into_iter().for_each(|node| script.cluster.crash(node));
    script.run_for(ms(6_000));
    script.cluster.crash(C2);
    PAYMENTS.into_iter().for_each(|node| script.cluster.start(node));
    script.ann_has_after(5_000, 100)?;
    script.finish_with_timers()
}

#[test]
fn a_timer_whose_transaction_is_refused_does_nothing_and_says_why() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let timer = script.fill_cart(1_000)?;
    script.commit(C2, vec![ops::transfer("held", "bank", 130, None)])?;
    script.ann_has_after(2_000, 70)?;
    let failure = Some(Failure { reason: Reason::InsufficientFunds, op: Some(0) });
    let found = script.read_one(ops::get_timer("ann", "cart"))?;
    ensure!(
        matches!(&found, Answer::Timer(Some(it)) if it.value == State { due: timer.due(), failure }),
        "{found:?}"
    );

    script.commit(C2, vec![ops::transfer("bank", "held", 130, None)])?;
    script.ann_has_after(5_000, 70)?;
    ensure!(matches!(script.pay(), Some(Response::Decided(Outcome::Committed(_)))));
    ensure!(script.read_one(ops::get_timer("ann", "cart"))? == Answer::Timer(None));
    script.finish_with_timers()
}

#[test]
fn a_cart_under_an_old_id_counts_from_its_call_and_a_resend_changes_nothing() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let (fresh, _) = script.cart(30, 5_000);
    let sent = script.history.contents[&fresh.id().expect(LOST_TRACK)][0].clone();
    let id = script.new_id(-HOUR_MS);
    let ask = script.history.add(Transaction { id, ..sent });
    script.decide(C2, ask.clone())?;
    script.ann_has_after(3_000, 70)?;
    script.decide(C1, ask)?;
    script.read_one(ops::get_timer("ann", "cart"))?;
    script.ann_has_after(1_900, 70)?;
    script.ann_has_after(600, 100)?;
    script.finish_with_timers()
}

/// Of the two clocks that can be heard one is wrong, and nobody remembers which.
#[test]
fn a_slow_clock_shortens_no_cart_after_a_restart_with_one_away() -> Result<()> {
    for via in [C1, C2] {
        let mut script = Script::with_a_buyer()?;
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
        script.cluster.host(C2).clocks.jump_ms = -HOUR_MS;
        for node in [C2, C1] {
            script.cluster.start(node);
            script.run_for(ms(2_000));
        }
        let (fresh, _) = script.cart(30, 10_000);
        let sent = script.history.contents[&fresh.id().expect(LOST_TRACK)][0].clone();
        let id = TxnId::from_parts(script.cluster.date_ms(via).expect(LOST_TRACK), 1);
        let ask = script.history.add(Transaction { id, ..sent });
        script.decide(via, ask)?;
        script.cluster.start(C0);
        script.ann_has_after(9_000, 70)?;
        script.ann_has_after(2_000, 100)?;
        script.finish_with_timers()?;
    }
    Ok(())
}

impl Script {
    /// Its id is so old that only C2's date can keep it from lapsing early.
    fn fill_cart_under_an_old_id(&mut self) -> Result<()> {
        let (fresh, _) = self.cart(30, 10_000);
        let sent = self.history.contents[&fresh.id().expect(LOST_TRACK)][0].clone();
        let id = self.new_id(-60_000);
        let ask = self.history.add(Transaction { id, ..sent });
        self.decide(C2, ask).map(drop)
    }

    fn a_cart_lapses_on_time_once_c0_is_back(&mut self) -> Result<()> {
        self.fill_cart_under_an_old_id()?;
        self.cluster.start(C0);
        self.ann_has_after(9_000, 70)?;
        self.ann_has_after(3_000, 100)?;
        self.finish_with_timers()
    }

    fn without_c0(c1_ahead_ms: i64) -> Result<Self> {
        let mut script = Script::with_a_buyer()?;
        script.cluster.host(C1).clocks.jump_ms = c1_ahead_ms;
        script.run_for(ms(5_000));
        script.cluster.crash(C0);
        script.run_for(ms(5_000));
        Ok(script)
    }
}

#[test]
fn a_clock_that_steps_with_one_away_neither_stops_nor_stretches_carts() -> Result<()> {
    for steps in [&[2][..], &[9], &[2, -4]] {
        let mut script = Script::without_c0(0)?;
        for hours in steps {
            script.cluster.host(C2).clocks.jump_ms = hours * HOUR_MS;
            script.run_for(ms(1_500));
        }
        script.a_cart_lapses_on_time_once_c0_is_back()?;
    }
    Ok(())
}

#[test]
fn nor_does_a_pause_beside_a_fast_clock() -> Result<()> {
    for hours in [2, 9] {
        let mut script = Script::without_c0(hours * HOUR_MS)?;
        script.cluster.pause(C2);
        script.run_for(ms(1_700));
        script.cluster.resume(C2, ms(0));
        script.run_for(ms(5_000));
        script.a_cart_lapses_on_time_once_c0_is_back()?;
    }
    Ok(())
}

#[test]
fn a_suspension_beside_a_slow_clock_is_not_taken_for_a_step() -> Result<()> {
    for unnoticed in [ms(0), ms(6_000)] {
        let mut script = Script::without_c0(-6_000)?;
        script.cluster.pause(C2);
        script.run_for(ms(6_000));
        script.cluster.resume(C2, unnoticed);
        script.run_for(ms(5_000));
        script.a_cart_lapses_on_time_once_c0_is_back()?;
    }
    Ok(())
}

#[test]
fn a_fast_clock_dates_no_id_after_a_restart_with_one_away() -> Result<()> {
    let mut script = Script::without_c0(2 * HOUR_MS)?;
    [C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    [C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    for node in [C1, C2] {
        let date_ms = script.cluster.date_ms(node).expect(LOST_TRACK);
        let off_ms = date_ms.abs_diff(script.new_id(0).unix_ms());
        ensure!(off_ms < 1_000, "its date is out by {off_ms} ms");
    }
    script.finish_with_timers()
}

/// To the two that are heard, this is the same as right clocks after an outage of four hours.
#[test]
fn half_of_the_clocks_hold_a_cart_though_they_start_hours_ahead_of_the_log() -> Result<()> {
    let shape = Shape { coordinators: 4, decision_groups: 2, ..Shape::default() };
    let mut script = Script::give_a_buyer(Script::with(Setup::steady(shape)))?;
    script.run_for(ms(1_000));
    (0..4).for_each(|node| script.cluster.crash(NodeId(node)));
    let is_heard = |(from, to): (NodeId, NodeId)| from.0 / 2 == to.0 / 2;
    script.hold(move |link, it| !is_heard(link) && it.is_reminder() || it.contains("Detour"));
    (2..4).for_each(|node| script.cluster.host(NodeId(node)).clocks.jump_ms = 4 * HOUR_MS);
    (0..4).for_each(|node| script.cluster.start(NodeId(node)));
    script.run_for(ms(5_000));
    script.fill_cart_under_an_old_id()?;
    // The history is not judged: with exactly half of the clocks fast, its checker refuses a true date.
    script.ann_has_after(9_000, 70)
}

#[test]
fn no_minority_of_clocks_makes_a_timer_early_or_late() -> Result<()> {
    for (coordinator, jump_ms) in [(C0, HOUR_MS), (C2, HOUR_MS), (C2, -HOUR_MS)] {
        let mut script = Script::with_a_buyer()?;
        let timer = script.fill_cart(4_000)?;
        for node in SEATS.into_iter().chain([coordinator]) {
            script.cluster.host(node).clocks.jump_ms = jump_ms;
        }
        script.run_for(ms(2_000));
        script.offer_timer(SEATS[0], &timer, false);
        script.ann_has_after(1_800, 70)?;
        script.ann_has_after(1_000, 100)?;
        script.finish_with_timers()?;
    }
    Ok(())
}

#[test]
fn nor_does_a_monotonic_clock_that_leaps() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let timer = script.fill_cart(4_000)?;
    script.run_for(ms(500));
    script.cluster.host(C1).clocks.leap(ms(10_000));
    script.offer_timer(SEATS[0], &timer, false);
    script.ann_has_after(3_000, 70)?;
    script.ann_has_after(1_500, 100)?;
    script.finish_with_timers()
}

#[test]
fn a_store_node_cannot_invent_change_or_replay_a_timer() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let (refused, never_set) = script.cart(1_000, 0);
    ensure!(script.decide(C2, refused).is_err(), LOST_TRACK);
    let timer = script.fill_cart(3_000)?;
    script.run_for(ms(500));
    let theft = vec![ops::transfer("held", "ann", 99, None)];
    let hurried = Timer { after_ms: 0, ..timer.clone() };
    let invented =
        Timer { set_by: (TxnId::from_parts(1, 1), 0), ops: theft.clone(), ..timer.clone() };
    // No registrar has heard of this name, so only the pledges stand in its way.
    let unregistered = Timer { key: "unheard-of".into(), ..invented.clone() };
    let mut false_votes = 0;
    for forgery in [never_set, hurried, invented, unregistered] {
        false_votes += fire_with_a_false_vote(&mut script, &forgery)?;
        script.ann_has_after(0, 70)?;
    }
    // Nor can a shard that does not keep it have it cleared away.
    script.offer_timer(ORDERS[0], &timer, true);
    script.ann_has_after(3_500, 100)?;
    for forgery in [Timer { ops: theft, ..timer.clone() }, timer] {
        false_votes += fire_with_a_false_vote(&mut script, &forgery)?;
        script.ann_has_after(0, 100)?;
    }
    ensure!(false_votes > 0, LOST_TRACK);
    script.finish_with_timers()
}

/// The timer's shard keeps a cancellation to itself, and fires the timer all the same.
fn stays_paid_though_its_shard_lies(is_guarded: bool) -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let order = |change, condition| ops::doc("ann", "order", change, condition);
    let mut undo = vec![ops::transfer("held", "ann", 30, None)];
    undo.extend(is_guarded.then(|| order(doc::Change::Check, Some(Condition::Absent))));
    let set = ops::set_timer("ann", "cart", 1_000, undo, "cart");
    let later = set.action.later().to_vec();
    let ask = script.transaction(vec![set, ops::transfer("ann", "held", 30, None)]);
    let (set_by, partition, key) = ((ask.id().expect(LOST_TRACK), 0), "ann".into(), "cart".into());
    let timer = Timer { set_by, partition, key, after_ms: 1_000, ops: later };
    script.decide(C2, ask)?;

    script.hold(|_, sent| sent.contains("is_cancelled: true"));
    let paid = order(doc::Change::Put(serde_json::json!({}).into()), None);
    script.commit(C2, vec![ops::cancel_timer("ann", "cart"), paid])?;
    script.run_for(ms(1_500));
    ensure!(!script.lose_held().is_empty(), LOST_TRACK);
    ensure!(fire_with_a_false_vote(&mut script, &timer)? > 0 || is_guarded, LOST_TRACK);
    script.ann_has_after(0, 70)
}

#[test]
fn a_store_node_cannot_fire_a_timer_that_has_been_cancelled() {
    stays_paid_though_its_shard_lies(false).unwrap();
}

#[test]
fn nor_can_it_if_the_timer_checks_a_key_in_another_store_that_the_payment_writes() -> Result<()> {
    stays_paid_though_its_shard_lies(true)
}

impl Script {
    /// The timer's shard says nothing of the cancellation, so the pledges stay.
    pub fn pay_unnoticed(&mut self) -> Result<()> {
        self.hold(|_, sent| sent.contains("is_cancelled: true"));
        self.commit(C2, vec![ops::cancel_timer("ann", "cart")])
    }
}

#[test]
fn nor_if_the_cancellation_touches_nothing_else_or_the_name_is_used_again() -> Result<()> {
    for (is_set_again, is_paid_again) in [(false, false), (true, false), (true, true)] {
        let mut script = Script::with_a_buyer()?;
        let timer = script.fill_cart(1_000)?;
        script.pay_unnoticed()?;
        if is_set_again {
            script.fill_cart(600_000)?;
        }
        if is_paid_again {
            script.pay_unnoticed()?;
        }
        script.run_for(ms(1_500));
        ensure!(!script.lose_held().is_empty(), LOST_TRACK);
        ensure!(fire_with_a_false_vote(&mut script, &timer)? > 0, LOST_TRACK);
        script.ann_has_after(0, if is_set_again { 40 } else { 70 })?;
        script.finish_with_timers()?;
    }
    Ok(())
}

#[test]
fn a_store_node_cannot_have_a_cart_paid_for_that_has_lapsed() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    script.fill_cart(1_000)?;
    script.ann_has_after(2_000, 100)?;
    let pay = |script: &mut Script| {
        script.begin(
            C2,
            vec![ops::cancel_timer("ann", "cart"), ops::transfer("bank", "ann", 1, None)],
        );
    };
    ensure!(with_false_votes(&mut script, pay)? > 0, LOST_TRACK);
    script.ann_has_after(0, 100)?;
    script.finish_with_timers()
}

pub fn fire_with_a_false_vote(script: &mut Script, timer: &Timer) -> Result<usize> {
    with_false_votes(script, |script| script.offer_timer(SEATS[0], timer, false))
}

/// Each refusal by the seats' shard of what `act` begins is turned into a vote.
/// Returns how many, which is none if another shard was asked first, and refused.
pub fn with_false_votes(script: &mut Script, act: impl FnOnce(&mut Script)) -> Result<usize> {
    script.hold(|_, sent| sent.contains("Refused"));
    act(script);
    script.run_for(ms(20));
    script.cluster.hold = None;
    let held = std::mem::take(&mut script.cluster.held).into_iter();
    let (own, honest): (Vec<_>, Vec<_>) = held.partition(|((from, _), _)| *from == SEATS[0]);
    let refusals = own.len();
    for (link, bytes) in own {
        script.cluster.release(link, as_a_vote(&bytes)?);
    }
    honest.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.run_for(ms(200));
    Ok(refusals)
}

pub fn as_a_vote(refusal: &[u8]) -> Result<Vec<u8>> {
    let Message::Protocol(protocol::Message::Coordinator(ToCoordinator::Reply(attempt, _))) =
        codec::decode::<Message>(refusal)?.plain()
    else {
        bail!(LOST_TRACK)
    };
    let (above, arrival, observer, has_rewritten_reads, currencies) = Default::default();
    let writes = protocol::WritesHash([0; 8]);
    let vote = protocol::Vote { writes, above, arrival, observer, has_rewritten_reads, currencies };
    let lie = Message::Protocol(ToCoordinator::Reply(attempt, protocol::Reply::Voted(vote)).into());
    Ok(codec::encode(&lie))
}

#[test]
fn timers_that_wait_for_one_store_hold_up_no_others() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let stuck = |number: u32| {
        let order = ops::doc("ann", &number.to_string(), doc::Change::Delete, None);
        ops::set_timer("others", &number.to_string(), 1_000, vec![order], &number.to_string())
    };
    for batch in 0..3 {
        script.commit(C2, (batch * 500..batch * 500 + 500).map(stuck).collect())?;
    }
    script.fill_cart(7_000)?;
    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    script.ann_has_after(7_500, 100)?;
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
    ensure!(script.read_one(ops::get_timer("others", "1499"))? == Answer::Timer(None));
    script.finish_with_timers()
}

#[test]
fn a_lost_offer_is_repeated_on_time_though_thousands_of_clearings_are_stuck() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let names = Vec::from_iter((0..4_000).map(|it| it.to_string()));
    let set = |name: &String| {
        let order = ops::doc("ann", name, doc::Change::Delete, None);
        ops::set_timer("others", name, 600_000, vec![order], name)
    };
    names.chunks(500).try_for_each(|it| script.commit(C2, it.iter().map(set).collect()))?;
    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    let cancel = |name: &String| ops::cancel_timer("others", name);
    names.chunks(500).try_for_each(|it| script.commit(C2, it.iter().map(cancel).collect()))?;
    script.fill_cart(9_000)?;
    script.hold(|_, sent| sent.contains("is_cancelled: false"));
    script.ann_has_after(9_500, 70)?;
    script.lose_held();
    script.ann_has_after(2_200, 100)?;
    script.finish_with_timers()
}

impl Script {
    fn with_a_cart_from_before_registrars() -> Result<Self> {
        Self::with_an_old_cart(Setup::steady(Shape::default()).with_spares(6, 0))
    }

    /// The checkers know a timer by its receipt, so this one has its own.
    fn with_an_old_cart(setup: Setup) -> Result<Self> {
        let setup = setup.with_obsolete_version(12);
        let mut script = Self::give_a_buyer(Self::with(setup))?;
        let undo = vec![ops::transfer("held", "ann", 30, None)];
        let set = ops::set_timer("ann", "cart", 600_000, undo, "first cart");
        script.commit(C2, vec![set, ops::transfer("ann", "held", 30, None)]).map(|()| script)
    }

    pub fn finish_the_upgrade(&mut self) -> Result<()> {
        let required = ClusterVersion::OLDEST;
        for active in [ClusterVersion::FIRST, required] {
            let versions = Versions { required, active };
            self.cluster.ask(C0, protocol::Request::Reshape(Change::Upgrade(versions).into()));
            self.until(self.now() + ms(500), "every coordinator has the version", |script| {
                let has_it = |it| script.cluster.topology_of(it).layout().versions == versions;
                [C0, C1, C2].into_iter().all(has_it)
            })?;
        }
        Ok(())
    }

    /// Ann has paid for one cart, and has another open.
    fn end_the_second_cart(&mut self, is_paid: bool) -> Result<()> {
        self.ann_has_after(0, 40)?;
        if is_paid {
            self.commit(C2, vec![ops::cancel_timer("ann", "cart")])?;
        }
        self.ann_has_after(8_000, if is_paid { 40 } else { 70 })?;
        self.finish_with_timers()
    }
}

#[test]
fn a_cart_ends_though_its_gateway_had_gone_back_to_before_the_upgrade() -> Result<()> {
    for (is_paid, is_split) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut script = Script::with_a_cart_from_before_registrars()?;
        script.finish_the_upgrade()?;
        script.commit(C2, vec![ops::cancel_timer("ann", "cart")])?;
        if is_split {
            script.replace(&[script.group_of(PAYMENTS[0])])?;
        }
        script.hold(|(_, to), _| to == C1);
        let groups = Vec::from_iter(script.setup.topology.groups_of(C1).map(|it| it.id));
        script.cluster.crash(C1);
        for group in groups {
            script.cluster.swap_files(C1, group, Default::default());
        }
        script.cluster.host(C1).layout = None;
        script.cluster.start(C1);
        ensure!(script.cluster.topology_of(C1).layout().versions == <_>::default(), LOST_TRACK);
        let (ask, _) = script.cart(30, 5_000);
        script.send(C1, ask, ms(5_000));
        script.run_for(ms(50));
        script.release();
        script.run_for(ms(2_000));
        script.end_the_second_cart(is_paid)?;
    }
    Ok(())
}

/// The leader is no member of the catalog, so it has a layout only from its disk or by being sent one.
#[test]
fn a_cart_ends_though_its_decision_leader_had_gone_back_to_before_the_upgrade() -> Result<()> {
    for is_paid in [false, true] {
        let shape = Shape { coordinators: 4, decision_groups: 2, ..Shape::default() };
        let (mut script, leader) = (Script::with_an_old_cart(Setup::steady(shape))?, NodeId(3));
        let group = script.setup.topology.decision_groups()[1].id;
        script.finish_the_upgrade()?;
        script.commit(C2, vec![ops::cancel_timer("ann", "cart")])?;
        script.hold(move |(_, to), sent| to == leader && sent.contains("Here("));
        script.cluster.crash(leader);
        script.cluster.host(leader).layout = None;
        script.cluster.start(leader);
        script.until(script.now() + ms(60_000), "it leads again", |script| {
            script.cluster.leader(group) == Some(leader)
        })?;
        script.run_for(ms(2_000));
        ensure!(script.cluster.topology_of(leader).layout().versions == <_>::default(), LOST_TRACK);
        let undo = vec![ops::transfer("held", "ann", 30, None)];
        let set = ops::set_timer("ann", "cart", 5_000, undo, "cart");
        let ask = script.led_by(leader, vec![set, ops::transfer("ann", "held", 30, None)]);
        script.send(leader, ask, ms(5_000));
        script.run_for(ms(200));
        script.release();
        script.run_for(ms(2_000));
        script.end_the_second_cart(is_paid)?;
    }
    probes::demand("a timer's commit waits for a later layout")?;
    Ok(())
}

#[test]
fn a_payment_that_was_planned_before_the_upgrade_is_registered_too() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_obsolete_version(12);
    let mut script = Script::give_a_buyer(Script::with(setup))?;
    let timer = script.fill_cart(3_000)?;
    let payment = script.transaction(vec![ops::cancel_timer("ann", "cart")]);
    let payment = script.send_slowly(C2, payment, ms(5_000), ms(1_200));
    script.finish_the_upgrade()?;
    script.hold(|_, sent| sent.contains("is_cancelled: true"));
    script.run_for(ms(4_000));
    let answer = script.response(payment);
    ensure!(matches!(answer, Some(Response::Decided(Outcome::Committed(_)))), "{answer:?}");
    script.lose_held();
    ensure!(fire_with_a_false_vote(&mut script, &timer)? > 0, LOST_TRACK);
    script.ann_has_after(0, 70)
}

/// Its registrar is as it was at the instant, so only the lack of its pledges can keep a liar from firing it.
#[test]
fn a_timer_that_a_restore_has_stopped_loses_its_pledges_and_can_be_cancelled() -> Result<()> {
    let mut old = Script::with_a_buyer()?;
    let timer = old.fill_cart(30_000)?;
    let shelf = Shelf::new(old.tasks().world.clone());
    let instant = Instant::At(old.archive_to(&shelf)?);
    old.commit(C2, vec![ops::cancel_timer("ann", "cart")])?;
    old.archive_to(&shelf)?;
    let (new, _) = restore(&old, &shelf, instant, Shape::default(), &mut Dice::new(1))?;
    let mut script = Script(new);
    script.ann_has_after(60_000, 70)?;
    ensure!(fire_with_a_false_vote(&mut script, &timer)? > 0, LOST_TRACK);
    script.ann_has_after(0, 70)?;
    let found = script.read_one(ops::get_timer("ann", "cart"))?;
    ensure!(matches!(&found, Answer::Timer(Some(it)) if it.value.failure.is_some()), "{found:?}");
    ensure!(matches!(script.pay(), Some(Response::Decided(Outcome::Committed(_)))));
    script.ann_has_after(3_000, 70)
}

/// Its branches are held up until the cart that had its name has been paid for.
#[test]
fn a_cart_ends_though_it_was_being_filled_all_through_the_upgrade() -> Result<()> {
    for is_paid in [false, true] {
        let mut script = Script::with_a_cart_from_before_registrars()?;
        let (ask, _) = script.cart(30, 5_000);
        script.hold(|_, sent| sent.is_prepare());
        script.send(C2, ask, ms(5_000));
        script.run_for(ms(15));
        script.finish_the_upgrade()?;
        let held = script.lose_held();
        script.commit_unlogged(C2, vec![ops::cancel_timer("ann", "cart")])?;
        script.run_for(ms(15));
        held.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
        script.run_for(ms(2_000));
        script.end_the_second_cart(is_paid)?;
    }
    Ok(())
}

#[test]
fn a_cart_lapses_once_and_on_time_though_its_shard_is_split_and_merged() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_spares(6, 0);
    let mut script = Script::give_a_buyer(Script::with(setup))?;
    let deadline = script.now() + ms(12_000);
    script.fill_cart(12_000)?;
    let store = ops::cancel_timer("ann", "cart").store;
    for _ in 0..2 {
        let shards = script.cluster.topology.store_named(&store).expect(LOST_TRACK).shards.clone();
        script.replace(&shards)?;
    }
    script.ann_has_after((deadline - script.now()).as_millis() as u64 - 50, 70)?;
    script.ann_has_after(600, 100)?;
    script.ann_has_after(3_000, 100)?;
    script.finish_with_timers()
}

/// The date answers a question of an earlier leader. So the first pass offers the only timer at once.
#[test]
fn a_leader_that_is_told_the_date_unasked_repeats_its_first_offers() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    let timer = script.fill_cart(1_000)?;
    script.hold(|_, it| it.contains("Timers(") || it.is_page());
    script.run_for(ms(500));
    script.cluster.crash(SEATS[0]);
    script.run_for(ms(1_000));
    let date = Message::Protocol(protocol::ToShard::DateReached(timer.due()).into());
    SEATS[1..].iter().for_each(|&to| script.cluster.release((C0, to), codec::encode(&date)));
    script.run_for(ms(1));
    script.lose_held();
    script.hold(|_, it| it.contains("Timers("));
    script.until(script.now() + ms(1_000), "it is offered", |it| !it.cluster.held.is_empty())?;
    script.lose_held();
    script.ann_has_after(6_000, 100)?;
    script.finish_with_timers()
}

#[test]
fn a_cart_is_set_and_lapses_by_half_of_the_clocks() -> Result<()> {
    let shape = Shape { coordinators: 4, decision_groups: 2, ..Shape::default() };
    let mut script = Script::give_a_buyer(Script::with(Setup::steady(shape)))?;
    let is_heard = |(from, to): (NodeId, NodeId)| from.0 / 2 == to.0 / 2;
    script.hold(move |link, it| !is_heard(link) && it.is_reminder() || it.contains("Detour"));
    script.run_for(ms(5_000));
    script.fill_cart(2_000)?;
    script.ann_has_after(1_900, 70)?;
    script.ann_has_after(600, 100)?;
    script.lose_held();
    script.finish_with_timers()
}

/// It leaves all judging to the checker, so that a planted mistake shows that to work.
#[test]
fn the_history_shows_no_early_timer_under_an_old_id() -> Result<()> {
    let mut script = Script::new();
    let (id, ops) =
        (script.new_id(-1_000), vec![ops::set_timer("ann", "cart", 2_000, vec![], "cart")]);
    let ask = script.history.add(Transaction { id, ops, basis: None });
    script.decide(C2, ask)?;
    for _ in 0..30 {
        script.read_one(ops::get_timer("ann", "another"))?;
        script.run_for(ms(100));
    }
    ensure!(script.read_one(ops::get_timer("ann", "cart"))? == Answer::Timer(None));
    script.finish_with_timers()
}

#[test]
fn clocks_that_are_fast_in_turn_lapse_no_cart() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    script.fill_cart(30_000)?;
    for node in [C0, C1, C2, C1, C0, C2] {
        script.cluster.host(node).clocks.jump_ms = HOUR_MS;
        script.run_for(ms(3_000));
        // Its last wrong reading goes on counting.
        script.hold(move |(from, _), sent| from == node && sent.is_reminder());
        script.cluster.host(node).clocks.jump_ms = 0;
    }
    script.run_for(ms(500));
    script.lose_held();
    script.ann_has_after(1_000, 70)?;
    script.ann_has_after(12_000, 100)?;
    script.finish_with_timers()
}

#[test]
fn the_clocks_of_idle_coordinators_count() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_spares(0, 2);
    let mut script = Script::give_a_buyer(Script::with(setup))?;
    script.fill_cart(10_000)?;
    [C0, C1].into_iter().for_each(|node| script.cluster.host(node).clocks.jump_ms = HOUR_MS);
    script.ann_has_after(9_000, 70)?;
    script.ann_has_after(2_000, 100)?;
    script.finish_with_timers()
}

#[test]
fn thousands_of_timers_for_a_dead_shard_delay_another_by_one_timeout() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    for batch in 0..30 {
        let set = |number| {
            let name = format!("{batch}-{number}");
            let empty = vec![ops::doc(&name, "basket", doc::Change::Delete, None)];
            ops::set_timer("others", &name, 3_000, empty, &name)
        };
        script.commit_unlogged(C2, (0..200).map(set).collect())?;
    }
    script.fill_cart(3_000)?;
    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    script.ann_has_after(6_000, 100)?;
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(15_000));
    ensure!(script.read_one(ops::get_timer("others", "29-199"))? == Answer::Timer(None));
    script.finish_with_timers()
}

#[test]
fn nor_do_they_delay_its_second_try_by_more() -> Result<()> {
    let mut script = Script::with_a_buyer()?;
    for batch in 0..60 {
        let set = |number| {
            let name = format!("{batch}-{number}");
            let empty = vec![ops::doc(&name, "basket", doc::Change::Delete, None)];
            ops::set_timer("others", &name, 5_000, empty, &name)
        };
        script.commit_unlogged(C2, (0..200).map(set).collect())?;
    }
    script.fill_cart(10_000)?;
    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    script.run_for(ms(9_000));
    PAYMENTS.into_iter().for_each(|node| script.cluster.pause(node));
    script.run_for(ms(5_000));
    PAYMENTS.into_iter().for_each(|node| script.cluster.resume(node, ms(0)));
    script.ann_has_after(5_000, 100)?;
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(20_000));
    ensure!(script.read_one(ops::get_timer("others", "59-199"))? == Answer::Timer(None));
    script.finish_with_timers()
}

#[test]
fn a_cart_that_was_planned_for_a_later_layout_waits_for_its_gateway_to_have_that() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(6, 0));
    script.cluster.crash(C1);
    script.replace(&[script.group_of(SEATS[0])])?;
    let ops = vec![ops::set_timer("ann", "cart", 600_000, vec![], "cart")];
    let cart = Transaction { id: script.new_id(-60_000), ops, basis: None };
    let plan = protocol::CommitPlan::new(&script.cluster.topology, <_>::default(), &cart)?;
    script.hold(|(_, to), sent| to == C1 && !sent.is_reminder());
    script.cluster.start(C1);
    script.run_for(ms(1_000));
    ensure!(plan.is_ahead_of(&script.cluster.topology_of(C1)), LOST_TRACK);
    script.cluster.ask(C1, protocol::Request::Commit(plan));
    script.release();
    script.run_for(ms(2_000));
    ensure!(script.read_one(ops::get_timer("ann", "cart"))? != Answer::Timer(None));
    Ok(())
}

#[test]
fn a_timer_whose_setting_its_registrar_has_lost_fails_and_can_be_cleared() -> Result<()> {
    let mut script = Script::new();
    let set = |receipt| vec![ops::set_timer("ann", "cart", 10_000, vec![], receipt)];
    let (cancel, payments) = (ops::cancel_timer("ann", "cart"), script.group_of(PAYMENTS[0]));
    script.commit(C2, set("first"))?;
    script.commit(C2, vec![cancel.clone()])?;
    let disks = script.back_up(payments);
    script.commit(C2, set("second"))?;
    script.run_for(ms(3_000));
    script.go_on_from(payments, disks);
    script.run_for(ms(10_000));
    let found = script.read_one(ops::get_timer("ann", "cart"))?;
    ensure!(matches!(&found, Answer::Timer(Some(it)) if it.value.failure.is_some()), "{found:?}");
    ensure!(script.commit(C2, vec![cancel.clone(), ops::open("ann", false)]).is_err());
    script.commit(C2, vec![cancel])?;
    script.commit(C2, set("third"))
}
