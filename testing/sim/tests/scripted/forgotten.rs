//! Coordinators on old disks have forgotten more than commits: fences, terms, and the timestamps of reads.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{GroupId, NodeId, Outcome, ReadRequest, Term, Topology, kv};
use ledgerline_node::Message;
use ledgerline_protocol::{
    Admin, Message::Coordinator, Response, ToCoordinator::SurveyedByLeader, codec,
};
use ledgerline_sim::cluster::{Cluster, network::both_ways};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

const GROUP: GroupId = GroupId(1);
const COORDINATORS: [NodeId; 3] = [C0, C1, C2];

impl Script {
    fn restart_leaders(&mut self, group: GroupId, count: usize) -> Result<()> {
        for _ in 0..count {
            let leader = self.await_leader(group)?;
            self.restart(&[leader]);
        }
        self.run_for(ms(2_000));
        Ok(())
    }

    fn term_of(&mut self, node: NodeId) -> Result<Term> {
        Ok(self.cluster.replica(node, GROUP).context(LOST_TRACK)?.term)
    }
}

/// The group has lost no commit, only the fence of the shard's second leader. That one has sold the seat
/// through the other group, and freed another, while the first leader slept. A refusal needs no timestamp,
/// so the catalog's fence does not stop that.
#[test]
fn a_restored_decision_group_takes_no_vote_from_a_deposed_shard_leader() -> Result<()> {
    for (has_a_leader, elects_again) in [(true, false), (true, true), (false, false)] {
        let mut script = Script::with_two_decision_groups();
        script.sell_seat("0")?;
        let backup = script.back_up(GROUP);
        script.cluster.pause(SEATS[0]);
        script.cut(&SEATS[..1], &[&SEATS[1..], &COORDINATORS].concat());
        script.run_for(ms(2_000));
        let refund = ops::kv("block", "0", kv::Change::Delete, None);
        let sale = script.led_by(C0, vec![ops::take("block", "1", "ann"), refund]);
        script.decide(C0, sale)?;
        script.run_for(ms(500));
        if !has_a_leader {
            script.cut(&SEATS[1..2], &SEATS[2..]);
        }
        script.hold(|(from, _), message| SEATS.contains(&from) && message.is_about_who_leads());
        script.swap(GROUP, backup, Cluster::cut_power);
        script.run_for(ms(3_000));
        script.cluster.hold = None;
        script.cut(&SEATS[1..], &COORDINATORS);
        script.restart_leaders(GROUP, elects_again.into())?;
        script.await_leader(GROUP)?;

        script.cluster.network.mend(&both_ways(&SEATS[..1], &COORDINATORS));
        script.cluster.resume(SEATS[0], ms(0));
        script.hold(|_, message| message.is_stamped());
        let free = script.led_by(C2, vec![ops::take("block", "0", "bob")]);
        let sale = script.led_by(C2, vec![ops::take("block", "1", "bob")]);
        script.send(C2, free, ms(2_000));
        script.run_for(ms(150));
        script.release();
        let response = script.call(C2, sale, ms(2_000));
        let is_sold = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
        ensure!(!is_sold, "it is sold twice");
        script.finish()?;
    }
    Ok(())
}

/// The shards' leaders ignore whoever has an earlier term than they have heard of.
#[test]
pub fn a_decision_group_that_is_restored_to_an_earlier_term_commits_again() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    script.restart_leaders(GROUP, 4)?;
    script.swap(GROUP, backup, Cluster::cut_power);
    script.run_for(ms(2_000));
    script.sell_seat("1")?;
    script.finish()
}

/// Only a read has had a timestamp of its later terms. The shard votes only for commits above that.
#[test]
fn a_catalog_that_is_restored_to_before_a_read_commits_again_and_above_it() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    let backup = script.back_up(Topology::CATALOG);
    script.restart_leaders(Topology::CATALOG, 4)?;
    let read = Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "2")] });
    let Some(Response::Read(_)) = script.call(C0, read, ms(1_000)) else { bail!("no read") };
    script.swap(Topology::CATALOG, backup, Cluster::cut_power);
    script.run_for(ms(2_000));
    script.sell_seat("2")?;
    script.finish()
}

/// The decision group goes back too, and the power cuts have taken the catalog further than it allows for.
/// The shard forgets the read only after the roll calls. Before version 18 the catalog asks no shard itself.
#[test]
fn a_snapshot_outlasts_coordinators_that_are_restored_to_long_before_it() -> Result<()> {
    let read = |script: &mut Script, snapshot| {
        let ask = Ask::Read(ReadRequest { snapshot, reads: vec![ops::get("block", "2")] });
        let Some(Response::Read(read)) = script.call(C0, ask, ms(1_000)) else { bail!("no read") };
        Ok(read)
    };
    let cut_power = |script: &mut Script, times| {
        for _ in 0..times {
            COORDINATORS.into_iter().for_each(|node| script.cluster.cut_power(node));
            script.start_all_for(2_000);
        }
    };
    for version in [ClusterVersion::OLDEST, ClusterVersion::NEWEST] {
        let mut script = Script::with(Setup::steady(Shape::default()).with_first_version(version));
        script.sell_seat("1")?;
        let backups = [Topology::CATALOG, GROUP].map(|group| (group, script.back_up(group)));
        cut_power(&mut script, 3);
        let first = read(&mut script, None)?;
        backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
        // No reminder is on its way when they start again.
        script.run_for(ms(100));
        script.start_all_for(2_000);
        script.restart(&SEATS);
        script.sell_seat("2")?;
        cut_power(&mut script, 3);
        let second = read(&mut script, Some(first.snapshot))?;
        ensure!(first.results == second.results, "the snapshot has changed");
    }
    Ok(())
}

/// The replica that was vouched for has run ever since, and has missed the sale that is then lost.
#[test]
fn a_vouch_does_not_excuse_a_later_loss() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    script.sell_seat("1")?;
    script.swap(GROUP, backup, Cluster::cut_power);
    script.vouch_once_halted(GROUP)?;
    script.begin(C0, vec![ops::put("block", "2", "bob")]);
    script.run_for(ms(4_000));
    script.vouch(script.group_of(SEATS[0]));
    script.sell_seat("3")?;
    let vouched = script.await_leader(GROUP)?;
    let others = Vec::from_iter(COORDINATORS.into_iter().filter(|&it| it != vouched));

    let backup = script.back_up(GROUP);
    script.cut(&[vouched], &COORDINATORS);
    script.run_for(ms(2_000));
    let sale = script.transaction(vec![ops::take("block", "4", "dee")]);
    let id = sale.id().expect("it is a commit");
    script.decide(others[0], sale)?;
    script.run_for(ms(500));
    others.iter().for_each(|&node| script.cluster.cut_power(node));
    for (node, files) in script.setup.topology.group(GROUP).members.into_iter().zip(backup) {
        if node != vouched {
            script.cluster.swap_files(node, GROUP, files);
            script.cluster.start(node);
        }
    }
    script.cluster.heal();
    script.run_for(ms(3_000));
    script.denies_no_sale(id)
}

/// The same, but the shard's leader restarts too. A read is not logged, so nobody remembers it.
#[test]
fn a_snapshot_outlasts_a_restored_catalog_though_nobody_remembers_it() {
    let mut script = Script::new();
    let read = |script: &mut Script, snapshot| {
        let ask = Ask::Read(ReadRequest { snapshot, reads: vec![ops::get("block", "2")] });
        let Some(Response::Read(read)) = script.call(C0, ask, ms(1_000)) else { panic!("no read") };
        read
    };
    script.sell_seat("1").unwrap();
    let backup = script.back_up(Topology::CATALOG);
    script.restart_leaders(Topology::CATALOG, 4).unwrap();
    let first = read(&mut script, None);
    script.restart(&SEATS);
    script.swap(Topology::CATALOG, backup, Cluster::cut_power);
    script.run_for(ms(2_000));
    script.sell_seat("2").unwrap();
    script.restart_leaders(Topology::CATALOG, 5).unwrap();
    let second = read(&mut script, Some(first.snapshot));
    assert!(first.results == second.results, "the snapshot has changed");
}

#[test]
fn so_does_one_that_was_read_while_no_decision_group_could_log() {
    outlasts_unlogged_terms(4, &SEATS);
}

#[test]
fn and_one_that_was_read_sixty_terms_later_though_every_store_restarts() {
    outlasts_unlogged_terms(60, &[SEATS, PAYMENTS, ORDERS].concat());
}

// Known issue: restored-catalog-changes-snapshots
#[test]
#[should_panic(expected = "the snapshot has changed")]
fn and_one_that_was_read_after_more_terms_than_the_catalog_allows_for() {
    outlasts_unlogged_terms(140, &[SEATS, PAYMENTS, ORDERS].concat());
}

fn outlasts_unlogged_terms(terms: usize, restarted: &[NodeId]) {
    let mut script = Script::new();
    let read = |script: &mut Script, snapshot| {
        let ask = Ask::Read(ReadRequest { snapshot, reads: vec![ops::get("block", "2")] });
        let Some(Response::Read(read)) = script.call(C0, ask, ms(1_000)) else { panic!("no read") };
        read
    };
    let backup = script.back_up(Topology::CATALOG);
    script.hold(|_, message| message.is_within(GROUP));
    script.restart_leaders(Topology::CATALOG, terms).unwrap();
    let first = read(&mut script, None);
    script.restart(restarted);
    script.swap(Topology::CATALOG, backup, Cluster::cut_power);
    script.lose_held();
    script.run_for(ms(2_000));
    script.sell_seat("2").unwrap();
    script.restart_leaders(Topology::CATALOG, terms + 1).unwrap();
    let second = read(&mut script, Some(first.snapshot));
    assert!(first.results == second.results, "the snapshot has changed");
}

/// The shards answer the roll call only after an operator has excused them.
#[test]
fn a_restored_decision_group_commits_on_a_shard_that_names_its_later_term_too_late() {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    script.restart_leaders(GROUP, 4).unwrap();
    script.hold(|_, message| message.is_any_survey_answer());
    script.swap(GROUP, backup, Cluster::cut_power);
    script.run_for(ms(2_000));
    script.vouch_for_rebooted(&COORDINATORS);
    script.await_leader(GROUP).unwrap();
    script.release();
    script.run_for(ms(5_000));
    assert!(script.sell_seat("1").is_ok(), "the shard ignores the group");
}

/// Another leader would serve until it had the same answer, so this one stays until the loss is accepted.
#[test]
pub fn a_late_answer_that_also_shows_a_loss_halts_the_group_before_it_moves_on() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(GROUP);
    script.restart_leaders(GROUP, 4)?;
    let id = script.sell_seat("1")?;
    let leader = script.await_leader(GROUP)?;
    let later_term = script.term_of(leader)?;
    script.hold(|_, message| message.is_any_survey_answer());
    script.swap(GROUP, backup, Cluster::cut_power);
    script.run_for(ms(2_000));
    script.vouch_for_rebooted(&COORDINATORS);
    let leader = script.await_leader(GROUP)?;
    script.release();
    script.run_for(ms(200));
    script.denies_no_sale(id)?;
    ensure!(script.cluster.replica(leader, GROUP).is_some_and(|it| it.halt().is_some()));
    ensure!(script.term_of(leader)? < later_term, "it did not wait");

    script.cluster.admin(leader, Admin::Vouch(GROUP));
    script.run_for(ms(2_000));
    ensure!(script.term_of(leader)? > later_term, "the shards still ignore it");
    Ok(())
}

#[test]
fn a_store_that_keeps_naming_later_terms_deposes_each_coordinator_only_once() -> Result<()> {
    sells_though_a_store_names_terms_later_by(1_000)
}

// Known issue: false-term-holds-up-decisions
#[test]
#[should_panic(expected = "expected a commit")]
fn so_does_one_that_names_terms_which_only_a_vouch_could_reach() {
    sells_though_a_store_names_terms_later_by(3_000).unwrap();
}

fn sells_though_a_store_names_terms_later_by(lie: u64) -> Result<()> {
    let mut script = Script::new();
    script.hold(|(from, _), message| ORDERS.contains(&from) && message.is_surveyed_by_leader());
    let leader = script.await_leader(GROUP)?;
    script.cluster.admin(leader, Admin::Drain);
    for _ in 0..1_000 {
        for (link, bytes) in std::mem::take(&mut script.cluster.held) {
            let mut answer = codec::decode(&bytes)?;
            let Message::Protocol(Coordinator(SurveyedByLeader { nonce, memory, .. })) =
                &mut answer
            else {
                bail!(LOST_TRACK)
            };
            memory.group_term = Term(memory.group_term.max(nonce.term).0 + lie);
            script.cluster.release(link, codec::encode(&answer));
        }
        script.run_for(ms(10));
    }
    script.sell_seat("1")?;
    let leader = script.await_leader(GROUP)?;
    let term = script.term_of(leader)?;
    ensure!((1..=COORDINATORS.len() as u64).contains(&(term.0 / lie)), "it is in {term:?}");
    script.cluster.hold = None;
    script.finish()
}

/// The shards' leaders restart, so none of them names the later term. The other coordinators still know it.
#[test]
fn a_restored_decision_group_is_found_again_by_the_coordinators_outside_it() -> Result<()> {
    let shape = Shape { coordinators: 8, decision_groups: 4, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    let topology = script.setup.topology.clone();
    let group = &topology.decision_groups()[3];
    let backup = script.back_up(group.id);
    script.restart_leaders(group.id, 4)?;
    // So that the leader which they remember is not the one that will lead.
    script.cluster.admin(group.members[0], Admin::Drain);
    script.run_for(ms(1_000));
    script.swap(group.id, backup, Cluster::cut_power);
    script.restart(&Vec::from_iter(topology.shards().iter().flat_map(|it| it.members)));
    script.run_for(ms(4_000));
    for &via in topology.coordinators() {
        let sale = script.led_by(group.members[0], vec![ops::put("block", "1", "ann")]);
        script.decide(via, sale).with_context(|| format!("through {via}"))?;
    }
    script.finish()
}
