//! Promises that were only in a machine's memory, when that goes back by a moment. No log or mark has
//! moved, so the proof is in the receipts of those who heard them, and a hint in the machine's clocks.
//! Each case that neither covers is an expected failure, with a twin in which the hypervisor tells.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, Query, ReadRequest, ledger};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::Doubt;
use ledgerline_sim::cluster::network::both_ways;
use ledgerline_sim::cluster::resumption::Hypervisor::{self, Silent};
use ledgerline_sim::cluster::resumption::WallClock::{self, Behind, Right};
use ledgerline_sim::{Time, ms, us};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script, Sent};

/// `C2` leads the first decision group, and `C0` the second and the catalog.
fn settled() -> Script {
    let mut script = Script::with_two_decision_groups();
    script.commit(C2, vec![ops::take("block", "0", "zoe")]).expect("nothing is wrong yet");
    script.run_for(ms(1_000));
    script
}

impl Script {
    fn buy(&mut self, via: NodeId, buyer: &str) -> bool {
        let sale = self.led_by(via, vec![ops::take("block", "1", buyer)]);
        matches!(self.call(via, sale, ms(3_000)), Some(Response::Decided(Outcome::Committed(_))))
    }

    /// The shard's leader votes for a sale, and goes back to before that. It has yet to hear the outcome,
    /// and hears no follower for a while.
    fn forget_a_vote(after: Time, clock: WallClock, hypervisor: Hypervisor) -> Result<Self> {
        let (mut script, leader) = (settled(), SEATS[0]);
        let is_outcome = |message: &Sent| message.is_finish() || message.is_page();
        script.hold(move |(_, to), text| to == leader && is_outcome(text));
        ensure!(script.buy(C2, "ann"), "{LOST_TRACK}");
        script.run_for(after);
        script.lose_held();
        let until = script.now() + ms(150);
        script.cluster.network.clog(&both_ways(&SEATS[..1], &SEATS[1..]), until);
        script.cluster.thaw(settled().cluster.freeze(leader).under(hypervisor), clock);
        Ok(script)
    }
}

#[test]
fn a_shards_leader_whose_vote_was_heard_sells_no_seat_again_however_little_it_goes_back()
-> Result<()> {
    for after in [us(1), ms(20), ms(100), ms(400)] {
        let mut script = Script::forget_a_vote(after, Behind, Silent)?;
        ensure!(!script.buy(C2, "eve"), "it is sold again, {after:?} later");
        script.finish()?;
    }
    Ok(())
}

/// That coordinator has heard nothing from it since the snapshot, and the one that has is slow.
fn sells_no_seat_again_through_another_group(
    clock: WallClock,
    hypervisor: Hypervisor,
) -> Result<()> {
    let mut script = Script::forget_a_vote(ms(5), clock, hypervisor)?;
    let until = script.now() + ms(150);
    script.cluster.network.clog(&both_ways(&SEATS[..1], &[C1, C2]), until);
    ensure!(!script.buy(C0, "eve"), "it is sold again");
    script.finish()
}

#[test]
pub fn a_shards_leader_whose_clock_shows_a_resumption_sells_no_seat_again_through_another_group()
-> Result<()> {
    sells_no_seat_again_through_another_group(Right, Silent)
}

#[test]
fn a_shards_leader_that_nothing_shows_to_be_resumed_sells_no_seat_again_through_another_group() {
    sells_no_seat_again_through_another_group(Behind, Silent).unwrap();
}

#[test]
fn a_shards_leader_whose_hypervisor_tells_sells_no_seat_again_through_another_group() -> Result<()>
{
    sells_no_seat_again_through_another_group(Behind, Hypervisor::TELLS)
}

#[test]
fn a_shards_leader_that_is_resumed_just_after_a_vote_answers_no_read_without_it() -> Result<()> {
    for (via, clock) in [(C2, Behind), (C1, Right)] {
        let mut script = Script::forget_a_vote(ms(5), clock, Silent)?;
        let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] };
        script.call(via, Ask::Read(read), ms(3_000));
        script.finish().with_context(|| format!("{clock:?}"))?;
    }
    Ok(())
}

/// It would give the number of the forgotten attempt to the next, and take the shard's vote for one on that.
#[test]
fn a_decision_leader_that_is_resumed_mistakes_no_vote_for_another() -> Result<()> {
    let mut script = settled();
    let stuck = script.led_by(C2, vec![ops::take("block", "1", "ann"), ops::open("ann", false)]);
    script.hold(|(_, to), message| to == PAYMENTS[0] && message.is_prepare());
    script.send(C2, stuck, ms(1_000));
    script.run_for(ms(2));
    script.lose_held();
    script.cluster.thaw(settled().cluster.freeze(C2), Behind);
    script.buy(C2, "eve");
    script.finish()
}

/// Its count is the only record of the timestamps that it has issued.
fn repeats_no_timestamp(clock: WallClock, hypervisor: Hypervisor) -> Result<()> {
    let mut script = settled();
    script.cut(&[C0], &[C1]);
    let read = || Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
    for _ in 0..4 {
        script.call(C2, read(), ms(100));
    }
    ensure!(script.buy(C2, "ann"), "{LOST_TRACK}");
    script.cluster.network.mend(&both_ways(&[C0], &[C1]));
    let until = script.now() + ms(150);
    script.cluster.network.clog(&both_ways(&[C0], &[C2]), until);
    script.cluster.thaw(settled().cluster.freeze(C0).under(hypervisor), clock);
    script.call(C1, read(), ms(3_000));
    script.finish()
}

#[test]
fn a_catalog_leader_whose_clock_shows_a_resumption_repeats_no_timestamp() -> Result<()> {
    repeats_no_timestamp(Right, Silent)
}

#[test]
fn a_catalog_leader_that_nothing_shows_to_be_resumed_repeats_no_timestamp() {
    repeats_no_timestamp(Behind, Silent).unwrap();
}

#[test]
fn a_catalog_leader_whose_hypervisor_tells_repeats_no_timestamp() -> Result<()> {
    repeats_no_timestamp(Behind, Hypervisor::TELLS)
}

/// `C0` is down. `C1` goes back to before a sale, which only it and the dead `C2` had.
fn helps_nobody_to_forget_a_sale(is_heard_by_a_store: bool, hypervisor: Hypervisor) -> Result<()> {
    let without_c0 = || {
        let mut script = Script::new();
        script.cluster.crash(C0);
        script.run_for(ms(1_500));
        script
    };
    let mut script = without_c0();
    if is_heard_by_a_store {
        let reads =
            vec![ops::read(Query::Ledger(ledger::Query::Balance { account: "ann".into() }))];
        script.call(C1, Ask::Read(ReadRequest { snapshot: None, reads }), ms(100));
    }
    let id = script.sell_and_die()?;
    script.cluster.thaw(without_c0().cluster.freeze(C1).under(hypervisor), Right);
    script.cluster.start(C0);
    script.does_not_deny(C0, id)?;
    script.finish()
}

#[test]
fn a_snapshot_that_only_other_groups_saw_go_further_helps_nobody_to_forget_a_sale() -> Result<()> {
    helps_nobody_to_forget_a_sale(true, Silent)
}

#[test]
fn a_snapshot_that_nobody_present_saw_go_further_helps_nobody_to_forget_a_sale() {
    helps_nobody_to_forget_a_sale(false, Silent).unwrap();
}

#[test]
fn a_snapshot_that_only_its_hypervisor_tells_of_helps_nobody_to_forget_a_sale() -> Result<()> {
    helps_nobody_to_forget_a_sale(false, Hypervisor::TELLS)
}

/// The stores have voted, and the commit record is on its way to the followers. Of those only `C1` will
/// ever get it, and `C2` is then cut off. `C1` is heard by nobody else meanwhile, and no store hears the outcome.
fn about_to_decide() -> (Script, RequestId) {
    let mut script = Script::new();
    script.run_for(ms(1_000));
    script.hold(|(from, _), message| from == C2 && message.is_within(GroupId(1)));
    let sale = script.begin(C2, vec![ops::take("block", "1", "ann")]);
    (script, sale)
}

/// Returns whether the seat is sold to a second buyer. `C1` stands still from the same moment either way.
fn sells_after_a_snapshot(resumed_by: Option<Hypervisor>) -> Result<bool> {
    let (mut script, sale) = about_to_decide();
    let appends = script.lose_held();
    let others = [&[C0], &SEATS[..], &PAYMENTS, &ORDERS].concat();
    script.cut(&[C1, C2], &others);
    if let Some(hypervisor) = resumed_by {
        let to_c1 = appends.into_iter().filter(|(link, _)| link.1 == C1);
        to_c1.for_each(|(link, bytes)| script.cluster.release(link, bytes));
        script.run_for(ms(15));
        let answer = script.response(sale);
        ensure!(matches!(answer, Some(Response::Decided(Outcome::Committed(_)))), "{LOST_TRACK}");
        script.cut(&[C2], &[C1]);
        script.cluster.thaw(about_to_decide().0.cluster.freeze(C1).under(hypervisor), Behind);
    } else {
        script.cut(&[C2], &[C1]);
        script.cluster.pause(C1);
        script.run_for(ms(15));
        script.cluster.resume_unaware(C1, Time::MAX);
    }
    script.cluster.network.mend(&both_ways(&[C1], &others));
    let second = script.transaction(vec![ops::take("block", "1", "eve")]);
    let answer = script.call(C0, second, ms(5_000));
    Ok(matches!(answer, Some(Response::Decided(Outcome::Committed(_)))))
}

/// No machine is harmed and a majority is in touch, so the seat must be on sale again within five seconds.
#[test]
fn a_seat_is_sold_if_the_first_buyers_commit_record_reached_no_follower() -> Result<()> {
    ensure!(sells_after_a_snapshot(None)?, "it is not sold");
    Ok(())
}

/// Every node but `C2` is in the state that it has in the test before.
// Known issue: unseen-snapshot
#[test]
#[should_panic(expected = "it is sold again")]
fn but_not_if_it_reached_one_that_was_then_resumed_from_a_snapshot() {
    crate::untallied::begin();
    assert!(!sells_after_a_snapshot(Some(Silent)).unwrap(), "it is sold again");
}

#[test]
fn nor_if_it_reached_one_whose_hypervisor_then_told_of_a_resumption() -> Result<()> {
    crate::untallied::begin();
    ensure!(!sells_after_a_snapshot(Some(Hypervisor::TELLS))?, "it is sold again");
    Ok(())
}

/// The same on more hosts: another store has logged the tally, and is slow to answer the next leader.
#[test]
fn nor_if_a_store_that_has_its_tally_answers_within_a_second() -> Result<()> {
    let (mut script, sale) = about_to_decide();
    let appends = script.lose_held();
    let others = [&[C0], &SEATS[..], &PAYMENTS, &ORDERS].concat();
    script.cut(&[C1], &others);
    script.cut(&[C2], &others[..4]);
    let to_c1 = appends.into_iter().filter(|(link, _)| link.1 == C1);
    to_c1.for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.until(script.now() + ms(100), "it is told", |it| it.response(sale).is_some())?;
    let answer = script.response(sale);
    ensure!(matches!(answer, Some(Response::Decided(Outcome::Committed(_)))), "{LOST_TRACK}");
    script.cut(&[C2], &[&[C1], &others[..]].concat());
    script.cluster.has_lost_data = true;
    script.cluster.thaw(about_to_decide().0.cluster.freeze(C1), Behind);
    script.cluster.network.mend(&both_ways(&[C1], &others));
    script.hold(|(_, to), sent| !SEATS.contains(&to) && (sent.is_roll_call() || sent.is_tally()));
    let second = script.transaction(vec![ops::take("block", "1", "eve")]);
    let second = script.send(C0, second, ms(5_000));
    script.until(script.now() + ms(3_000), "another leads", |it| {
        it.cluster.held.iter().any(|((from, _), _)| *from != C2)
    })?;
    script.run_for(ms(800));
    script.release();
    script.run_for(ms(5_000));
    let answer = script.response(second);
    ensure!(!matches!(answer, Some(Response::Decided(Outcome::Committed(_)))), "it is sold again");
    ensure!(script.halt_of(GroupId(1)).is_some(), "nobody says why it waits");
    Ok(())
}

/// `C2` leads, and goes back to before a sale that `C0` has, but does not know to be replicated. `C1` lacks it.
/// Before it finds out, `C2` logs other entries in the same term, and so has the longest log.
/// With `one_in_flight`, both followers have an earlier entry that neither knows to be replicated.
fn is_not_elected_on_a_second_life(
    entries: usize,
    finds_out: bool,
    one_in_flight: bool,
) -> Result<()> {
    let without_c1 = || {
        let mut script = Script::new();
        script.run_for(ms(1_000));
        if one_in_flight {
            script.hold(|(_, to), message| to == C2 && message.is_within(GroupId(1)));
            let earlier = script.new_id(0);
            script.send(C2, Ask::Resolve(earlier), ms(100));
            script.run_for(ms(5));
        }
        script.cut(&[C1], &[C0, C2]);
        script
    };
    let mut script = without_c1();
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().context(LOST_TRACK)?;
    let sale = script.send(C2, sale, ms(1_000));
    if one_in_flight {
        script.run_for(ms(8));
        script.cluster.network.cut(&[(C2, C0)]);
        script.release();
    }
    script.hold(|_, message| message.is_finish());
    script.run_for(ms(8));
    let answer = script.response(sale);
    ensure!(matches!(answer, Some(Response::Decided(Outcome::Committed(_)))), "{LOST_TRACK}");
    script.lose_held();
    script.cut(&[C2], &[&[C0], &SEATS[..], &PAYMENTS, &ORDERS].concat());
    script.cluster.pause(C0);
    script.cluster.thaw(without_c1().cluster.freeze(C2), Behind);
    for _ in 0..entries {
        let other = script.new_id(0);
        script.send(C2, Ask::Resolve(other), ms(100));
        script.run_for(ms(10));
    }
    if finds_out {
        script.cluster.expose(C2);
        script.run_for(ms(1));
    } else {
        script.cluster.cut_power(C2);
    }
    script.cluster.start(C2);
    script.cluster.network.heal();
    script.cut(&[C0], &[C1]);
    script.cluster.resume_unaware(C0, ms(0));
    script.run_for(ms(3_000));
    script.does_not_deny(C2, id)?;
    script.finish()
}

#[test]
fn a_resumed_leader_is_not_elected_on_the_entries_of_its_second_life() -> Result<()> {
    for (entries, finds_out) in [(1, true), (3, true), (1, false), (3, false)] {
        is_not_elected_on_a_second_life(entries, finds_out, false)
            .with_context(|| format!("{entries} entries, {finds_out}"))?;
    }
    Ok(())
}

#[test]
fn nor_if_the_third_has_an_entry_that_may_be_of_either_life() -> Result<()> {
    is_not_elected_on_a_second_life(3, true, true)
}

/// The other way round: the first life's entry reached only `C0`, and nobody was told. The second life's was
/// acknowledged with `C1`, but `C2` restarts before it has logged that, and hears `C0` first.
#[test]
fn a_resumed_leader_keeps_the_entries_of_its_second_life_if_they_may_have_been_acknowledged()
-> Result<()> {
    for (after, alone) in [(0, 0), (0, 600), (5, 3_000), (30, 600)] {
        let before = || {
            let mut script = Script::new();
            script.run_for(ms(1_000));
            script
        };
        let mut script = before();
        script.cluster.has_lost_data = true;
        script.cut(&[C2], &[&[C1], &SEATS[..], &PAYMENTS, &ORDERS].concat());
        script.cluster.network.cut(&[(C0, C1), (C0, C2)]);
        let [first, second] = [(); 2].map(|()| script.new_id(0));
        script.send(C2, Ask::Resolve(first), ms(100));
        script.run_for(ms(10));
        script.cluster.pause(C0);
        script.cluster.host(C0).doubt(GroupId(1), Doubt::Harmed);
        script.cluster.host(C0).gone_back.insert(GroupId(1), u32::MAX);
        script.cluster.thaw(before().cluster.freeze(C2), Behind);
        script.cluster.network.heal();
        script.cut(&[C0], &[C1, C2]);
        let told = script.call(C2, Ask::Resolve(second), ms(200));
        ensure!(matches!(told, Some(Response::Decided(_))), "{LOST_TRACK}");
        script.run_for(ms(after));
        script.cluster.crash(C2);
        script.cluster.pause(C1);
        script.cluster.start(C2);
        script.cluster.network.heal();
        script.cluster.resume_unaware(C0, ms(0));
        script.run_for(ms(alone));
        script.cluster.resume_unaware(C1, ms(0));
        script.run_for(ms(6_000));
        let again = script.call(C2, Ask::Lookup(second), ms(3_000));
        ensure!(
            matches!(again, Some(Response::Decided(_))),
            "it was told {told:?}, and now {again:?}"
        );
    }
    Ok(())
}

/// The same with two entries in each life, of which `C1` has only the acknowledged one.
// Known issue: resumed-leader-leaves-no-leader
#[test]
#[should_panic(expected = "the outcome is now Some(Unavailable")]
fn a_group_elects_a_leader_though_each_follower_has_entries_of_another_life() {
    let before = || {
        let mut script = Script::new();
        script.run_for(ms(1_000));
        script
    };
    let propose = |script: &mut Script| {
        let id = script.new_id(0);
        let call = script.send(C2, Ask::Resolve(id), ms(200));
        script.run_for(ms(8));
        (id, call)
    };
    let mut script = before();
    script.cluster.has_lost_data = true;
    script.cut(&[C2], &[&[C1], &SEATS[..], &PAYMENTS, &ORDERS].concat());
    script.cluster.network.cut(&[(C0, C1), (C0, C2)]);
    propose(&mut script);
    propose(&mut script);
    script.cluster.pause(C0);
    script.cluster.thaw(before().cluster.freeze(C2), Behind);
    script.cluster.network.heal();
    script.cut(&[C0], &[C1, C2]);

    script.hold(|(_, to), message| to == C2 && message.is_within(GroupId(1)));
    let (id, call) = propose(&mut script);
    script.cluster.network.cut(&[(C2, C1)]);
    propose(&mut script);
    script.release();
    script.run_for(ms(2));
    assert!(matches!(script.response(call), Some(Response::Decided(_))), "{LOST_TRACK}");

    script.cluster.crash(C2);
    script.cluster.start(C2);
    script.cluster.network.heal();
    script.cluster.resume_unaware(C0, ms(0));
    script.run_for(ms(6_000));
    let again = script.call(C2, Ask::Lookup(id), ms(3_000));
    assert!(matches!(again, Some(Response::Decided(_))), "the outcome is now {again:?}");
}

/// Every node ends as in the test before, but here the first life hears `C0`'s answers. So whichever log is
/// elected, an id loses the outcome that it was told.
#[test]
fn a_group_forgets_neither_life_if_both_were_acknowledged() -> Result<()> {
    crate::untallied::begin();
    let before = || {
        let mut script = Script::new();
        script.run_for(ms(1_000));
        script
    };
    let (mut script, mut told) = (before(), Vec::new());
    script.cluster.has_lost_data = true;
    for (follower, other, reach_it) in [(C0, C1, 2), (C1, C0, 1)] {
        script.cut(&[other], &[follower, C2]);
        script.cut(&[C2], &[&SEATS[..], &PAYMENTS, &ORDERS].concat());
        script.hold(|(_, to), message| to == C2 && message.is_within(GroupId(1)));
        let [(id, call), _] = [1, 2].map(|entry| {
            let id = script.new_id(0);
            let call = script.send(C2, Ask::Resolve(id), ms(200));
            script.run_for(ms(8));
            if entry == reach_it {
                script.cluster.network.cut(&[(C2, follower)]);
            }
            (id, call)
        });
        script.release();
        script.run_for(ms(2));
        ensure!(matches!(script.response(call), Some(Response::Decided(_))), "{LOST_TRACK}");
        told.push(id);
        if follower == C0 {
            script.cluster.thaw(before().cluster.freeze(C2), Behind);
        }
        script.cluster.network.heal();
    }
    script.cluster.crash(C2);
    script.cluster.start(C2);
    script.run_for(ms(6_000));
    for id in told {
        let again = script.call(C2, Ask::Lookup(id), ms(3_000));
        ensure!(!matches!(again, Some(Response::Undecided)), "an outcome is forgotten");
    }
    Ok(())
}

/// There is no second life: the leader stops before it logs anything, and waits to hear from `C0`.
#[test]
fn a_group_elects_a_leader_if_the_hypervisor_ends_the_resumed_leaders_life() -> Result<()> {
    let before = || {
        let mut script = Script::new();
        script.run_for(ms(1_000));
        script
    };
    let propose_two = |script: &mut Script| {
        [(); 2].map(|()| {
            let id = script.new_id(0);
            let call = script.send(C2, Ask::Resolve(id), ms(200));
            script.run_for(ms(8));
            assert!(!matches!(script.response(call), Some(Response::Decided(_))), "it decides");
            id
        })
    };
    let mut script = before();
    script.cut(&[C2], &[&[C1], &SEATS[..], &PAYMENTS, &ORDERS].concat());
    script.cluster.network.cut(&[(C0, C1), (C0, C2)]);
    let first = propose_two(&mut script);
    script.cluster.pause(C0);
    script.cluster.thaw(before().cluster.freeze(C2).under(Hypervisor::TELLS), Behind);
    script.cluster.network.heal();
    script.cut(&[C0], &[C1, C2]);
    let second = propose_two(&mut script);

    script.cluster.crash(C2);
    script.cluster.start(C2);
    script.cluster.network.heal();
    script.cluster.resume_unaware(C0, ms(0));
    for id in first.into_iter().chain(second) {
        script.must_resolve_in_time(id, &[C2])?;
    }
    script.finish()
}
