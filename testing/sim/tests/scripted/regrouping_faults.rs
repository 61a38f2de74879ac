//! Machines fail at each stage of a growth, and clocks are wrong at its date.

use std::thread;

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::GrowthStage;
use ledgerline_model::{GroupId, NodeId, Outcome, Term, Topology};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Response, ToCoordinator, TxnKey, codec};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::healing::removal;
use ledgerline_sim::regrouping::growth_to;
use ledgerline_sim::{Setup, Shape, ms, us};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const OLD: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

type Fault = fn(&mut Script) -> Result<()>;

fn rank(stage: GrowthStage) -> usize {
    match stage {
        GrowthStage::Forming => 0,
        GrowthStage::Joined => 1,
        GrowthStage::Proposed { .. } => 2,
        GrowthStage::Switched { .. } => 3,
    }
}

/// The fault comes so many milliseconds after that stage has begun. Then the growth must end by itself.
fn strike(size: usize, (stage, delay): (usize, u64), fault: Fault) -> Result<()> {
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    let mut setup = Setup::steady(shape).with_spares(2, 2);
    setup.tuning.replace_after = ms(3_000);
    let mut script = Script::seeded(setup, delay);
    let mut asks = script.tickets_dated(0);
    script.decide_all(C0, &asks)?;
    script.run_for(ms(1_500));
    let (began, mut sent) = (script.now(), Vec::new());
    script.cluster.ask(C0, growth_to(2));
    while script.growth().is_none_or(|it| rank(it.stage) < stage) {
        ensure!(script.now() < began + ms(10_000), LOST_TRACK);
        script.run_for(ms(1));
    }
    sent.extend(script.offer_tickets(0));
    script.run_for(ms(delay));
    // These are about as late as a first proposal's date.
    sent.extend(script.offer_tickets(3_000));
    fault(&mut script)?;
    for ahead_ms in [0, 3_000, 0] {
        script.run_for(ms(700));
        sent.extend(script.offer_tickets(ahead_ms));
    }
    let last = script.end_the_growth().context("ending the growth")?;
    asks.push(script.sale_in(last, "new"));
    asks.push(script.sale_in(OLD, "old"));
    let via = *script.cluster.topology.coordinators().last().context(LOST_TRACK)?;
    script.decide_all(via, &asks).context("selling")?;
    sent.into_iter().for_each(|it| _ = script.send(via, it, ms(1_000)));
    script.run_for(ms(500));
    script.finish()
}

impl Script {
    /// The history's checkers see to it that each gets one outcome.
    fn offer_tickets(&mut self, ahead_ms: i64) -> Vec<Ask> {
        let asks = self.tickets_dated(ahead_ms);
        for (ask, via) in asks.iter().zip([C0, C1, C2].into_iter().cycle()) {
            self.send(via, ask.clone(), ms(1_000));
        }
        asks
    }

    fn member_of_the_new_group(&self, at: usize) -> Result<NodeId> {
        let group = self.growth().context(LOST_TRACK)?.last();
        Ok(self.cluster.topology.group(group).members[at])
    }

    /// Each store node then has the groups as joined, and no later layout.
    fn join_and_withhold_the_switch(&mut self) -> Result<()> {
        let shards = self.cluster.topology.shards().iter();
        let stores = Vec::from_iter(shards.flat_map(|it| it.members));
        self.begin_to_grow(2)?;
        while stores.iter().any(|&it| self.cluster.topology_of(it).decision_groups().len() < 2) {
            self.run_for(us(100));
        }
        self.withhold_layouts_from(&stores);
        Ok(())
    }
}

/// Each with the sizes of group that outlast it.
const FAULTS: [(&str, &[usize], Fault); 7] = [
    ("a power cut", &[3, 5, 6, 12], |script| {
        script.cut_all_power();
        script.start_all_but(&[]);
        Ok(())
    }),
    ("a power cut that kills a member", &[6], |script| {
        let node = script.member_of_the_new_group(0)?;
        script.cut_all_power();
        script.start_all_but(&[node]);
        Ok(())
    }),
    ("a member that is gone for good", &[3, 6], |script| {
        let node = script.member_of_the_new_group(0)?;
        script.cluster.cut_power(node);
        Ok(())
    }),
    ("a member that loses its disk", &[3, 6], |script| {
        let node = script.member_of_the_new_group(1)?;
        script.cluster.cut_power(node);
        for group in script.cluster.topology.clone().groups_of(node) {
            script.cluster.swap_files(node, group.id, Directory::default());
        }
        script.cluster.host(node).layout = None;
        script.cluster.start(node);
        Ok(())
    }),
    ("a member that is removed", &[3], |script| {
        let request = removal(&script.cluster.topology, script.member_of_the_new_group(1)?, false);
        script.cluster.ask(C0, request);
        Ok(())
    }),
    ("a shard that is refounded", &[3, 6], |script| {
        SEATS.into_iter().for_each(|it| script.cluster.cut_power(it));
        script.start_all_but(&SEATS[..1]);
        Ok(())
    }),
    ("a shard that has one replica left", &[3], |script| {
        SEATS[1..].iter().for_each(|&it| script.cluster.cut_power(it));
        Ok(())
    }),
];

#[test]
fn a_growth_ends_whatever_fails_as_it_forms_or_proposes_its_date() -> Result<()> {
    for (name, sizes, fault) in FAULTS {
        for moment in [(0, 20), (2, 5)] {
            strike(sizes[0], moment, fault).with_context(|| format!("{name} at {moment:?}"))?;
        }
    }
    Ok(())
}

#[test]
#[ignore = "it takes a minute or two of one core"]
fn and_at_any_other_moment_with_groups_of_any_size() -> Result<()> {
    let forming = [0, 4, 10, 40, 100, 160, 260].map(|it| (0, it));
    let later = [(1, 0), (2, 0), (2, 15), (3, 0), (3, 2_990)];
    let sweep = |name: &str, size: usize, fault| {
        let failure = |moment| {
            let error = strike(size, moment, fault).err()?;
            Some(format!("{name}, of {size}, at {moment:?}: {error:#}"))
        };
        let failures = Vec::from_iter(forming.into_iter().chain(later).filter_map(failure));
        failures.iter().for_each(|it| println!("{it}"));
        failures.len()
    };
    let failures: usize = thread::scope(|scope| {
        let mut sweeps = Vec::new();
        for (name, sizes, fault) in FAULTS {
            sweeps.extend(sizes.iter().map(|&size| scope.spawn(move || sweep(name, size, fault))));
        }
        sweeps.into_iter().map(|it| it.join().expect("no node panics")).sum()
    });
    ensure!(failures == 0, "{failures} have failed");
    Ok(())
}

#[test]
fn wrong_clocks_give_no_id_a_second_outcome() -> Result<()> {
    for wrong in [&[C0][..], &[C0, C1, C2]] {
        for jump_ms in [-2_500, 600_000] {
            for stage in [0, 2] {
                let mut script = Script::new();
                let mut asks = script.tickets_dated(0);
                script.decide_all(C0, &asks)?;
                script.begin_to_grow(3)?;
                script.until(script.now() + ms(5_000), "the stage has begun", |it| {
                    it.growth().is_some_and(|it| rank(it.stage) >= stage)
                })?;
                wrong.iter().for_each(|&it| script.cluster.host(it).clocks.jump_ms = jump_ms);
                let context = format!("{wrong:?} by {jump_ms} at {stage}");
                for round in 0..8 {
                    asks.extend(script.offer_tickets([0, jump_ms][round % 2]));
                    script.run_for(ms(600));
                }
                script.await_switch().context(context.clone())?;
                for id in asks.iter().filter_map(Ask::id) {
                    script.send(C1, Ask::Resolve(id), ms(1_000));
                }
                script.run_for(ms(1_000));
                script.finish().context(context)?;
            }
        }
    }
    Ok(())
}

/// No shard has heard of the switch, so none could show that the coordinators have forgotten it.
#[test]
fn shards_that_lack_the_switch_vote_for_no_sale_that_old_disks_would_cancel() -> Result<()> {
    let mut script = Script::new();
    script.sell_tickets(1)?;
    let backups = [Topology::CATALOG, OLD].map(|group| (group, script.back_up(group)));
    script.join_and_withhold_the_switch()?;
    let last = script.end_the_growth()?;
    let sale = script.sale_in(last, "1");
    let id = sale.id().context(LOST_TRACK)?;
    let told = script.call(C0, sale, ms(1_000));
    script.run_for(ms(500));

    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    for node in [C0, C1, C2] {
        script.cluster.swap_files(node, last, Directory::default());
    }
    script.lose_held();
    script.start_all_for(1_000);
    match told {
        Some(Response::Decided(Outcome::Committed(_))) => script.does_not_deny(C0, id),
        _ => Ok(()),
    }
}

#[test]
fn a_new_groups_sale_goes_on_once_its_shard_has_the_switch() -> Result<()> {
    let mut script = Script::new();
    script.join_and_withhold_the_switch()?;
    let last = script.end_the_growth()?;
    let sale = script.sale_in(last, "1");
    let call = script.send(C0, sale, ms(5_000));
    script.run_for(ms(300));
    script.lose_held();
    script.run_for(ms(1_000));
    let told = script.response(call);
    ensure!(matches!(told, Some(Response::Decided(Outcome::Committed(_)))), "it is told {told:?}");
    script.finish()
}

/// A reboot also takes the witnesses, which would show that the disks were once in use.
#[test]
fn a_new_group_whose_machines_all_reboot_on_empty_disks_does_not_form_again() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 6, ..Shape::default() }));
    let last = script.grow(2)?;
    let members = script.cluster.topology.group(last).members.three();
    script.cluster.has_lost_data = true;
    for node in members {
        script.cluster.cut_power(node);
        script.cluster.swap_files(node, last, Directory::default());
    }
    script.start_all_for(10_000);
    ensure!(script.cluster.leader(Topology::CATALOG).is_some(), LOST_TRACK);
    let terms = members.map(|node| script.cluster.replica(node, last).map(|it| it.term));
    ensure!(terms == [Some(Term(0)); 3], "it has formed again: {terms:?}");
    Ok(())
}

/// The leader lacks the switch, so it takes the id for its own. It is new enough to take the id for its predecessor's.
#[test]
fn a_store_cannot_have_a_new_groups_sale_aborted_as_an_orphan() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 5, ..Shape::default() }));
    let stale = [NodeId(3), NodeId(4)];
    script.begin_to_grow(2)?;
    script.run_for(ms(50));
    script.withhold_layouts_from(&stale);
    let last = script.end_the_growth()?;
    let sale = script.sale_in(last, "1");
    let id = sale.id().context(LOST_TRACK)?;
    script.decide(C0, sale)?;
    script.cluster.drain(C2);
    script.run_for(ms(3_000));
    let leader = script.await_leader(OLD)?;
    ensure!(stale.contains(&leader), LOST_TRACK);

    let store = script.cluster.topology.group(SHARD).members[0];
    let names = ToCoordinator::Orphans(OLD, vec![TxnKey { id, app: <_>::default() }]);
    script.cluster.release((store, leader), codec::encode(&Message::Protocol(names.into())));
    script.run_for(ms(500));
    let reached = protocol::probe::take();
    ensure!(
        !reached.contains("an id that an earlier leader left is aborted"),
        "it has two outcomes"
    );
    script.release();
    script.finish()
}

// Known issue: added-groups-outcome-is-forgotten
#[test]
#[should_panic(expected = "a sale that was called cancelled has committed")]
fn old_disks_forget_no_cancellation_of_a_new_group_though_the_shards_lack_the_switch() {
    let mut script = Script::new();
    script.sell_tickets(1).unwrap();
    let backups = [Topology::CATALOG, OLD].map(|group| (group, script.back_up(group)));
    script.join_and_withhold_the_switch().unwrap();
    let last = script.end_the_growth().unwrap();
    let sale = script.sale_in(last, "1");
    let told = script.call(C0, Ask::Resolve(sale.id().unwrap()), ms(3_000));
    let was_cancelled = matches!(told, Some(Response::Decided(Outcome::Aborted { .. })));

    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    for node in [C0, C1, C2] {
        script.cluster.swap_files(node, last, Directory::default());
    }
    script.lose_held();
    script.start_all_for(3_000);
    let has_committed = script.decide(C0, sale).is_ok();
    assert!(!(was_cancelled && has_committed), "a sale that was called cancelled has committed");
}
