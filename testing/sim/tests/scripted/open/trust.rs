//! One team's machine must get no power over another team's store.

use ledgerline_model::{
    Answer, Condition, GroupId, Json, NodeId, Outcome, Query, Timestamp, doc, ledger,
};
use ledgerline_node::Message;
use ledgerline_protocol::Message::Layout;
use ledgerline_protocol::{AboutLayout, LayoutMark, Response, Timer, codec};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use super::{COORDINATORS, DECISION};
use crate::timers::{as_a_vote, fire_with_a_false_vote, with_false_votes};
use crate::{C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

fn balance(script: &mut Script, account: &str) -> Option<i64> {
    let query = Query::Ledger(ledger::Query::Balance { account: account.into() });
    let Ok(Answer::Balance(balance)) = script.read_one(ops::read(query)) else {
        panic!("{LOST_TRACK}")
    };
    balance
}

/// The cluster began with seats alone, so that is its own timers' registrar.
#[test]
fn a_store_that_is_its_own_registrar_cannot_fire_a_cancelled_timer_in_another() {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(3));
    script.order_a_ledger();
    assert!(script.comes_true_within(ms(3_000), Script::has_a_ledger), "{LOST_TRACK}");
    script.run_for(ms(500));
    script.commit(C2, vec![ops::open("ann", true), ops::open("held", false)]).unwrap();
    let undo = vec![ops::transfer("held", "ann", 30, None)];
    let set = ops::set_timer("ann", "cart", 1_000, undo, "cart");
    let later = set.action.later().to_vec();
    let ask = script.transaction(vec![set, ops::transfer("ann", "held", 30, None)]);
    let (set_by, partition, key) = ((ask.id().unwrap(), 0), "ann".into(), "cart".into());
    script.decide(C2, ask).unwrap();

    script.hold(|_, sent| sent.contains("is_cancelled: true"));
    script.commit(C2, vec![ops::cancel_timer("ann", "cart")]).unwrap();
    script.run_for(ms(1_500));
    script.lose_held();
    let timer = Timer { set_by, partition, key, after_ms: 1_000, ops: later };
    fire_with_a_false_vote(&mut script, &timer).unwrap();
    let held = balance(&mut script, "held");
    assert!(held == Some(30), "the ledger has refunded a cart that was paid for");
}

#[test]
fn a_name_that_is_set_again_by_a_plan_from_before_the_second_store_can_be_cancelled() {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(3));
    let set = || vec![ops::set_timer("ann", "cart", 600_000, vec![], "cart")];
    let cancel = || vec![ops::cancel_timer("ann", "cart")];
    script.run_for(ms(3_000));
    script.hold(|(from, _), sent| from == C1 && sent.contains("CommitPlan"));
    script.begin(C1, set());
    script.order_a_ledger();
    assert!(script.comes_true_within(ms(3_000), Script::has_a_ledger), "{LOST_TRACK}");
    script.run_for(ms(500));
    script.commit(C2, set()).unwrap();
    script.commit(C2, cancel()).unwrap();
    script.release();
    script.run_for(ms(500));
    script.commit(C2, cancel()).unwrap();
}

#[test]
fn an_unregistered_cart_that_lapses_once_firings_are_noted_cannot_be_paid_for_and_another_can() {
    let setup = Setup::steady(Shape::default()).with_obsolete_version(12);
    let mut script = Script::with(setup);
    script.commit(C2, vec![ops::open("ann", true), ops::open("gala", false)]).unwrap();
    for (key, after_ms) in [("cart", 2_000), ("another", 600_000)] {
        script.commit(C2, vec![ops::set_timer("ann", key, after_ms, vec![], key)]).unwrap();
    }
    script.finish_the_upgrade().unwrap();
    script.run_for(ms(3_000));
    let payment = |key| vec![ops::cancel_timer("ann", key), ops::transfer("ann", "gala", 30, None)];
    let lies = with_false_votes(&mut script, |it| _ = it.begin(C2, payment("cart"))).unwrap();
    assert!(lies > 0, "{LOST_TRACK}");
    assert!(balance(&mut script, "gala") == Some(0), "a cart that had lapsed has been paid for");
    script.commit(C2, payment("another")).unwrap();
}

// Known issue: lying-store-fires-a-cancelled-timer
#[test]
#[should_panic(expected = "a cart that had lapsed has been paid for")]
fn a_store_cannot_have_a_lapsed_cart_paid_for_though_its_timer_was_never_registered() {
    let setup = Setup::steady(Shape::default()).with_obsolete_version(12);
    let mut script = Script::with(setup);
    script.commit(C2, vec![ops::open("ann", true), ops::open("gala", false)]).unwrap();
    script.commit(C2, vec![ops::set_timer("ann", "cart", 2_000, vec![], "cart")]).unwrap();
    script.run_for(ms(3_000));
    script.finish_the_upgrade().unwrap();
    let timer = script.read_one(ops::get_timer("ann", "cart")).unwrap();
    assert!(timer == Answer::Timer(None), "{LOST_TRACK}");
    let payment = vec![ops::cancel_timer("ann", "cart"), ops::transfer("ann", "gala", 30, None)];
    with_false_votes(&mut script, |it| _ = it.begin(C2, payment)).unwrap();
    assert!(balance(&mut script, "gala") == Some(0), "a cart that had lapsed has been paid for");
}

// Known issue: lying-spare-holds-up-decisions
#[test]
#[should_panic(expected = "an idle spare's word has stopped all sales")]
fn a_spare_that_claims_a_later_layout_stops_no_sale() {
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(1, 0));
    let spare = script.cluster.topology.spares().next().expect(LOST_TRACK);
    script.cluster.hold = Some(Box::new(move |(_, to), message| {
        to == spare && matches!(message, Message::Protocol(Layout(AboutLayout::RollCall(..))))
    }));
    script.reboot_together(&COORDINATORS);
    let mut lies = 0;
    for _ in 0..3_000 {
        for ((from, to), bytes) in std::mem::take(&mut script.cluster.held) {
            let Ok(Message::Protocol(Layout(AboutLayout::RollCall(group, nonce)))) =
                codec::decode(&bytes)
            else {
                panic!("{LOST_TRACK}")
            };
            let mark = LayoutMark { version: Timestamp(1 << 50), last_open: GroupId(9) };
            let lie = Message::Protocol(Layout(AboutLayout::Present(group, nonce, mark)));
            script.cluster.release((to, from), codec::encode(&lie));
            lies += 1;
        }
        script.run_for(ms(1));
    }
    assert!(lies > 0, "{LOST_TRACK}");
    assert!(script.sells_in_time(), "an idle spare's word has stopped all sales");
}

// Known issue: store-node-disrupts-other-stores
#[test]
#[should_panic(expected = "one store keeps the decision group changing leader")]
fn a_store_that_answers_only_followers_does_not_keep_deposing_decision_leaders() {
    let (mut script, mut leaders) = (Script::new(), Vec::new());
    for _ in 0..200 {
        let leader = script.await_leader(DECISION).unwrap();
        leaders.push(leader);
        script.cluster.network.heal();
        script.cut(&ORDERS, &[leader]);
        script.run_for(ms(100));
    }
    leaders.dedup();
    // Each may try once, and the first may come back.
    let most = COORDINATORS.len() + 1;
    assert!(
        leaders.len() <= most,
        "one store keeps the decision group changing leader: {leaders:?}"
    );
}

/// The ledger is the registrar of the seats' timers. The store of orders is honest.
// Known issue: two-liars-fire-a-cancelled-timer
#[test]
#[should_panic(expected = "a cancelled timer has deleted an order in an honest store")]
fn a_timers_shard_and_its_registrar_together_cannot_fire_it_once_it_is_cancelled() {
    let keeps_the_order = |liars: &[NodeId]| {
        let mut script = Script::new();
        let order = |change, when| ops::doc("ann", "order", change, when);
        let undo = vec![order(doc::Change::Delete, None)];
        let set = ops::set_timer("ann", "cart", 1_000, undo, "cart");
        let later = set.action.later().to_vec();
        let ask = script.transaction(vec![set, order(doc::Change::Put(Json("{}".into())), None)]);
        let (set_by, partition, key) = ((ask.id().unwrap(), 0), "ann".into(), "cart".into());
        script.decide(C2, ask).unwrap();
        script.pay_unnoticed().unwrap();
        script.run_for(ms(1_500));
        script.lose_held();

        let liars = liars.to_vec();
        script.hold(move |(from, _), sent| liars.contains(&from) && sent.contains("Refused"));
        let timer = Timer { set_by, partition, key, after_ms: 1_000, ops: later };
        script.offer_timer(SEATS[0], &timer, false);
        for _ in 0..40 {
            script.run_for(ms(5));
            for (link, refusal) in std::mem::take(&mut script.cluster.held) {
                script.cluster.release(link, as_a_vote(&refusal).unwrap());
            }
        }
        let check = order(doc::Change::Delete, Some(Condition::Present));
        let ask = script.transaction(vec![check]);
        match script.call(C2, ask, ms(5_000)) {
            Some(Response::Decided(Outcome::Committed(_))) => true,
            Some(Response::Decided(Outcome::Aborted { reason, .. })) if !reason.is_transient() => {
                false
            }
            other => panic!("{LOST_TRACK}: {other:?}"),
        }
    };
    assert!(keeps_the_order(&SEATS), "{LOST_TRACK}");
    let is_kept = keeps_the_order(&[SEATS, PAYMENTS].concat());
    assert!(is_kept, "a cancelled timer has deleted an order in an honest store");
}
