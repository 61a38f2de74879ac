//! Decision groups are added, and something goes wrong at the worst moment.

use std::{cell::Cell, iter, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_archive::restore::Instant;
use ledgerline_history::Ask;
use ledgerline_model::layout::{Growth, GrowthStage};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Outcome, Term, Topology, Transaction, limits};
use ledgerline_node::Message;
use ledgerline_protocol::growth::AboutGrowth;
use ledgerline_protocol::{self as protocol, Admin, Response, ToCoordinator, Tuning};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::{network::Link, platter::Directory};
use ledgerline_sim::readers::{Consumer, Shelf, restore, restore_and_check};
use ledgerline_sim::regrouping::growth_to;
use ledgerline_sim::{Dice, Setup, Shape, ms, probes, unix_ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script, forgetful};

const OLD: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

fn is_about_layout(message: &Message) -> bool {
    matches!(message.protocol(), Some(protocol::Message::Layout(_)))
}

fn about_growth(message: &Message) -> Option<&AboutGrowth> {
    match message.protocol()? {
        protocol::Message::Coordinator(ToCoordinator::Growth(it)) => Some(it),
        _ => None,
    }
}

fn is_committed(response: Option<Response>) -> bool {
    matches!(response, Some(Response::Decided(Outcome::Committed(_))))
}

impl Script {
    pub fn growth(&self) -> Option<Growth> {
        self.cluster.topology.layout().growths.last().cloned()
    }

    pub fn begin_to_grow(&mut self, count: usize) -> Result<()> {
        let before = self.growth();
        self.cluster.ask(C0, growth_to(count));
        self.until(self.now() + ms(2_000), "it has begun", |it| it.growth() != before)
    }

    /// Returns the date of the switch.
    pub fn await_switch(&mut self) -> Result<u64> {
        self.wait(ms(30_000), |sim| {
            let growth = sim.cluster.topology.layout().growths.last();
            growth.and_then(Growth::switch_ms).with_context(|| format!("it is {growth:?}"))
        })
    }

    /// Returns the last group, once new ids go to it.
    pub fn end_the_growth(&mut self) -> Result<GroupId> {
        let left = self.await_switch()?.saturating_sub(unix_ms(self.now()));
        self.run_for(ms(left + 10));
        Ok(self.growth().context(LOST_TRACK)?.last())
    }

    pub fn grow(&mut self, count: usize) -> Result<GroupId> {
        self.begin_to_grow(count)?;
        self.end_the_growth()
    }

    pub fn sale_in(&mut self, group: GroupId, seat: &str) -> Ask {
        let topology = self.cluster.topology.clone();
        let mut ids = iter::repeat_with(|| self.new_id(0)).take(1_000);
        let id = ids.find(|&id| topology.decision_group_of(id) == group).expect(LOST_TRACK);
        self.history.add(Transaction {
            id,
            ops: vec![ops::take("block", seat, "ann")],
            basis: None,
        })
    }

    /// With so many ids, some would have another home after any growth.
    pub fn tickets_dated(&mut self, ahead_ms: i64) -> Vec<Ask> {
        let ticket = |_| {
            let (id, ops) = (self.new_id(ahead_ms), vec![ops::add("gala", "sold", 1, None, None)]);
            self.history.add(Transaction { id, ops, basis: None })
        };
        (0..8).map(ticket).collect()
    }

    pub fn decide_all(&mut self, via: NodeId, asks: &[Ask]) -> Result<()> {
        asks.iter().try_for_each(|it| self.decide(via, it.clone()))
    }

    pub fn withhold_layouts_from(&mut self, nodes: &[NodeId]) {
        let nodes = nodes.to_vec();
        let sieve = move |(_, to): Link, it: &Message| nodes.contains(&to) && is_about_layout(it);
        self.cluster.hold = Some(Box::new(sieve));
    }

    /// Every coordinator comes back on its disk from before the groups were added. Returns a sale of the last group.
    pub fn go_back_to_before_a_growth(&mut self) -> Result<Ask> {
        self.sell_tickets(1)?;
        let backups = [Topology::CATALOG, OLD].map(|group| (group, self.back_up(group)));
        let last = self.grow(2)?;
        let sale = self.sale_in(last, "1");
        self.decide(C0, sale.clone())?;
        self.run_for(ms(500));
        backups.into_iter().for_each(|(group, backup)| self.restore_with_layout(group, backup));
        for node in [C0, C1, C2] {
            self.cluster.swap_files(node, last, Directory::default());
        }
        self.start_all_for(3_000);
        Ok(sale)
    }
}

/// The history's checkers see to it that each resend and lookup gets the first outcome.
#[test]
fn every_id_keeps_its_outcome_through_two_growths() -> Result<()> {
    let (mut script, mut asks) = (Script::new(), Vec::new());
    for count in [2, 3] {
        asks.extend([-60_000, 0, 8_000].into_iter().flat_map(|it| script.tickets_dated(it)));
        script.decide_all(C0, &asks)?;
        let last = script.grow(count)?;
        probes::demand("a proposed date is not beyond every id")?;
        let sale = script.sale_in(last, &count.to_string());
        asks.push(sale);
        script.decide_all(C1, &asks)?;
    }
    for id in asks.iter().filter_map(Ask::id) {
        ensure!(is_committed(script.call(C2, Ask::Lookup(id), ms(1_000))), "{id} is forgotten");
    }
    script.finish()
}

#[test]
fn so_does_one_that_is_dated_ahead_and_only_on_the_disk() -> Result<()> {
    let mut script = Script::with(forgetful(3_600));
    // The switch is some seconds ahead in any case.
    let asks = [8_000, 30_000].map(|it| script.tickets_dated(it)).concat();
    script.decide_all(C0, &asks)?;
    script.sell_tickets(20)?;
    script.restart(&[C0, C1, C2]);
    script.run_for(ms(1_500));
    script.grow(3)?;
    script.decide_all(C1, &asks)?;
    script.finish()
}

#[test]
fn and_one_that_is_still_under_way_when_its_group_ratifies_the_date() -> Result<()> {
    let mut script = Script::new();
    let asks = script.tickets_dated(20_000);
    script.hold(|_, message| message.is_vote());
    asks.iter().for_each(|it| _ = script.send(C2, it.clone(), ms(30_000)));
    script.begin_to_grow(3)?;
    let from_ms = script.await_switch()?;
    script.release();
    let latest_ms = asks.iter().filter_map(Ask::id).map(|it| it.unix_ms()).max();
    ensure!(Some(from_ms) > latest_ms, "the date is before an id that was under way");
    script.finish()
}

#[test]
fn an_id_beyond_a_proposed_date_waits_for_its_home() -> Result<()> {
    let mut script = Script::new();
    let is_for_a_new_group = |it: &Message| matches!(about_growth(it), Some(AboutGrowth::Ratify { group, .. }) if *group != OLD);
    script.cluster.hold = Some(Box::new(move |_, it| is_for_a_new_group(it)));
    script.begin_to_grow(3)?;
    script.until(script.now() + ms(5_000), "the old group has ratified", |it| {
        !it.cluster.held.is_empty()
    })?;
    let asks = script.tickets_dated(10_000);
    let calls = Vec::from_iter(asks.iter().map(|it| script.send(C1, it.clone(), ms(5_000))));
    script.run_for(ms(300));
    script.release();
    script.end_the_growth()?;
    probes::demand("a call's id gets another home")?;
    ensure!(calls.iter().all(|&it| is_committed(script.response(it).cloned())), "one has failed");
    script.decide_all(C0, &asks)?;
    script.finish()
}

#[test]
fn a_date_is_given_up_before_any_sale_waits_for_it() -> Result<()> {
    let mut script = Script::new();
    script.cluster.hold = Some(Box::new(|_, it| about_growth(it).is_some()));
    script.begin_to_grow(3)?;
    for _ in 0..100 {
        let ticket = script.transaction(vec![ops::add("gala", "sold", 1, None, None)]);
        ensure!(is_committed(script.call(C1, ticket, ms(100))), "a sale has waited");
        script.run_for(ms(100));
    }
    probes::demand("a proposed date is given up")?;
    script.release();
    script.end_the_growth()?;
    script.finish()
}

#[test]
fn a_leader_that_lacks_the_layout_cancels_no_sale_of_a_new_group() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 5, ..Shape::default() }));
    let (stale, gateway) = ([NodeId(3), NodeId(4)], NodeId(3));
    script.begin_to_grow(2)?;
    script.run_for(ms(50));
    script.withhold_layouts_from(&stale);
    let last = script.end_the_growth()?;
    let sale = script.sale_in(last, "1");
    script.decide(C0, sale.clone())?;
    script.cluster.drain(C2);
    script.does_not_deny(gateway, sale.id().context(LOST_TRACK)?)?;
    probes::demand("a decision leader waits for the layout that its group has ratified")?;
    script.release();
    script.finish()
}

#[test]
fn a_shards_leader_that_lacks_the_layout_does_not_sell_a_new_groups_seat_again() -> Result<()> {
    for mends_at_once in [false, true] {
        let mut script = Script::new();
        script.withhold_layouts_from(&SEATS[1..]);
        let last = script.grow(2)?;
        script.cut(&SEATS[..1], &SEATS[1..]);
        let sale = script.sale_in(last, "1");
        script.decide(C0, sale)?;
        script.cluster.crash(SEATS[0]);
        let again = script.sale_in(OLD, "1");
        let call = script.send(C0, again, ms(5_000));
        script.run_for(ms(if mends_at_once { 700 } else { 3_000 }));
        let reached = protocol::probe::take();
        ensure!(reached.contains("a shard lacks the layout for a fence's answer"), LOST_TRACK);
        script.release();
        script.run_for(ms(2_000));
        ensure!(!is_committed(script.response(call).cloned()), "the seat is sold twice");
        probes::demand("a takeover hears of another decision group")?;
        script.finish()?;
    }
    Ok(())
}

/// The takeover comes after the group's roll call, and before the shards must heed the group.
#[test]
fn a_new_group_has_the_fence_of_a_leader_that_never_asked_it() -> Result<()> {
    let mut script = Script::new();
    let is_census = |it: &Message| matches!(it.protocol(), Some(protocol::Message::Census(_)));
    script.cluster.hold = Some(Box::new(move |_, it| is_census(it)));
    script.begin_to_grow(2)?;
    let group = script.growth().context(LOST_TRACK)?.last();
    script.await_leader(group)?;
    script.run_for(ms(1_500));
    script.cluster.crash(SEATS[0]);
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    ensure!(script.growth().is_some_and(|it| it.stage == GrowthStage::Forming), LOST_TRACK);
    let leader = script.await_leader(SHARD)?;
    let term = script.cluster.replica(leader, SHARD).context(LOST_TRACK)?.term;
    script.release();
    let fence = Rc::new(Cell::new(Term(0)));
    let named = fence.clone();
    script.cluster.hold = Some(Box::new(move |_, message| {
        if let Some(AboutGrowth::Ratified { group: it, dowry, .. }) = about_growth(message)
            && *it == group
        {
            named.set(dowry.fences[SHARD]);
        }
        false
    }));
    script.await_switch()?;
    ensure!(fence.get() == term, "the group has the fence {}, and not {term}", fence.get());
    script.finish()
}

#[test]
fn coordinators_from_before_a_growth_cancel_no_sale_of_a_new_group() -> Result<()> {
    let mut script = Script::new();
    let id = script.go_back_to_before_a_growth()?.id().context(LOST_TRACK)?;
    script.does_not_deny(C0, id)?;

    // An operator copies a store node's layout to one coordinator. The new group has lost all its disks.
    script.cluster.host(C1).layout = script.cluster.host(SEATS[0]).layout.clone();
    script.restart(&[C1]);
    script.does_not_deny(C0, id)
}

#[test]
fn shards_drop_a_growth_whose_loss_is_accepted_with_the_next_layout() -> Result<()> {
    let mut script = Script::new();
    script.go_back_to_before_a_growth()?;
    for group in [OLD, Topology::CATALOG, OLD] {
        [C0, C1, C2]
            .into_iter()
            .for_each(|node| _ = script.cluster.admin(node, Admin::Vouch(group)));
        script.run_for(ms(2_000));
    }
    script.cluster.ask(C0, growth_to(2));
    script.run_for(ms(2_000));
    script.cluster.crash(SEATS[0]);
    script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")])
}

/// It has had no outcome since, so no shard can expose it. Its first leader gets the layout, and the next does not.
#[test]
fn an_old_group_on_disks_from_before_the_proposal_logs_it_again() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 5, ..Shape::default() }));
    let (stale, gateway) = ([NodeId(3), NodeId(4)], NodeId(3));
    script.sell_tickets(1)?;
    let backup = script.back_up(OLD);
    let last = script.grow(2)?;
    let sale = script.sale_in(last, "1");
    script.decide(C0, sale.clone())?;
    script.restore_with_layout(OLD, backup);
    script.withhold_layouts_from(&stale);
    script.start_all_for(4_000);
    ensure!(script.cluster.leader(OLD) == Some(C2), LOST_TRACK);
    script.cluster.drain(C2);
    script.does_not_deny(gateway, sale.id().context(LOST_TRACK)?)?;
    probes::demand("a decision leader waits for the layout that its group has ratified")
}

#[test]
fn a_new_group_that_loses_every_disk_does_not_form_again() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 6, ..Shape::default() }));
    let last = script.grow(2)?;
    let members = script.cluster.topology.group(last).members.three();
    script.cluster.has_lost_data = true;
    for node in members {
        script.cluster.crash(node);
        script.cluster.swap_files(node, last, Directory::default());
    }
    script.start_all_for(10_000);
    ensure!(script.cluster.leader(Topology::CATALOG).is_some(), LOST_TRACK);
    let replicas = members.map(|node| script.cluster.replica(node, last));
    let states = replicas.map(|it| it.map(|it| (it.term, it.standing)));
    let is_lost = |it| matches!(it, &Some((Term(0), Standing::Suspect { lost: true, .. })));
    ensure!(states.iter().all(is_lost), "it is taken for new: {states:?}");
    Ok(())
}

#[test]
fn a_catalog_that_has_forgotten_the_layout_waits_for_the_new_groups_too() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 6, ..Shape::default() }));
    script.sell_tickets(1)?;
    let backup = script.back_up(Topology::CATALOG);
    let last = script.grow(2)?;
    script.cluster.silenced.insert(last);
    let others = [3, 4, 5].map(NodeId);
    script.restore_with_layout(Topology::CATALOG, backup);
    script.withhold_layouts_from(&[C0, C1, C2]);
    script.start_all_for(2_000);
    script.release();
    script.run_for(ms(3_000));
    ensure!(script.cluster.topology_of(C0).decision_groups().len() == 2, LOST_TRACK);
    let sale = script.sale_in(OLD, "1");
    ensure!(!is_committed(script.call(others[0], sale, ms(2_000))), "it has not asked the group");
    script.cluster.silenced.clear();
    script.run_for(ms(3_000));
    script.commit(C0, vec![ops::take("block", "2", "bob")])
}

#[test]
fn shards_that_were_split_before_or_after_a_growth_take_over_and_are_restored() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(12));
    let shelf = Shelf::new(script.tasks().world.clone());
    script.sell_tickets(3)?;
    script.replace(&[SHARD])?;
    script.archive_to(&shelf)?;
    script.keep_archiving(&shelf);
    script.grow(3)?;
    for splits in [true, false] {
        script.sell_tickets(20)?;
        let topology = script.cluster.topology.clone();
        let shard = topology.stores()[0].shard_of("gala");
        script.restart(&topology.group(shard).members);
        script.sell_tickets(20)?;
        if splits {
            script.replace(&[shard])?;
        }
    }
    ensure!(script.finish_archive(&shelf)? == 1, "the archive has a gap");
    let archive = shelf.clone();
    script.tasks().kill_all();
    script
        .complete(async move { archive.archive_during(async |it| it.take_base().await).await })??;
    restore_and_check(&script, &shelf, Instant::Latest, &mut Dice::new(2)).map(drop)
}

/// Groups of twelve keep no whole entries unless they have a hold.
#[test]
fn a_consumer_and_an_archiver_that_are_away_during_a_growth_keep_their_places() -> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, decision_groups: 2, ..Shape::default() };
    let setup = Setup::steady(shape);
    let tuning = Tuning {
        checkpoint_log_bytes: 32 << 10,
        catch_up_bytes: 1 << 10,
        parcel_bytes: 1,
        ..setup.tuning
    };
    let mut script = Script::with(Setup { tuning, ..setup });
    let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
    let shelf = Shelf::new(world.clone());
    script.tasks().spawn(consumer.clone().follow(world.clone()));
    script.archive_to(&shelf)?;
    script.keep_archiving(&shelf);
    script.sell_tickets(5)?;
    script.tasks().kill_all();
    script.grow(4)?;
    script.sell_tickets(120)?;
    script.tasks().spawn(consumer.clone().follow(world));
    script.keep_archiving(&shelf);
    ensure!(script.finish_archive(&shelf)? == 1, "the archive has a gap");
    consumer.check(&mut script)?;
    ensure!(consumer.expiries() == 0, "the consumer has lost its place");
    Ok(())
}

/// The new group logs only ticks and elections meanwhile, but more than any group keeps unasked.
#[test]
fn a_consumer_that_is_away_during_a_slow_growth_keeps_its_place() -> Result<()> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_log_bytes: 256, catch_up_bytes: 64, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
    script.tasks().spawn(consumer.clone().follow(world.clone()));
    script.sell_tickets(5)?;
    script.run_for(ms(2_000));
    script.tasks().kill_all();
    let sieve = |_, it: &Message| matches!(about_growth(it), Some(AboutGrowth::Ratify { .. }));
    script.cluster.hold = Some(Box::new(sieve));
    script.begin_to_grow(2)?;
    script.run_for(ms(60_000));
    for _ in 0..5 {
        script.restart(&[C0, C1, C2]);
        script.run_for(ms(2_000));
    }
    script.lose_held();
    script.end_the_growth()?;
    script.sell_tickets(20)?;
    script.tasks().spawn(consumer.clone().follow(world));
    consumer.check(&mut script)?;
    ensure!(consumer.expiries() == 0, "the consumer has lost its place");
    Ok(())
}

/// Half of their calls go to a coordinator that has yet to hear that the group has joined.
#[test]
fn readers_that_lack_the_layout_miss_no_commit_of_a_new_group() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_spares(0, 6);
    let mut script = Script::with(setup);
    let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
    let shelf = Shelf::new(world.clone());
    script.archive_to(&shelf)?;
    script.tasks().spawn(consumer.clone().follow(world));
    script.keep_archiving(&shelf);
    script.begin_to_grow(2)?;
    script.run_for(ms(50));
    let topology = script.cluster.topology.clone();
    let mut idle = topology.coordinators().to_vec();
    idle.retain(|&it| topology.is_idle(it));
    script.withhold_layouts_from(&idle);
    script.end_the_growth()?;
    for _ in 0..20 {
        script.sell_tickets(2)?;
        script.run_for(ms(200));
    }
    script.release();
    ensure!(script.finish_archive(&shelf)? == 1, "the archive has a gap");
    consumer.check(&mut script)
}

#[test]
fn a_restored_cluster_switches_only_beyond_the_ids_that_it_may_have_lost() -> Result<()> {
    let (mut old, shelf) = Script::with_short_logs()?;
    old.archive_to(&shelf)?;
    let (new, _) = restore(&old, &shelf, Instant::Latest, Shape::default(), &mut Dice::new(1))?;
    let mut script = Script(new);
    script.run_for(ms(3_000));
    script.begin_to_grow(2)?;
    let least_ms = unix_ms(old.now() + limits::ID_AHEAD);
    ensure!(script.await_switch()? > least_ms, "a new group could deny a lost commit");
    Ok(())
}
