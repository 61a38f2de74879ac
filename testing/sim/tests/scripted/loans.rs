//! Followers that are lent to their groups' threads, to apply their entries there.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, ReadRequest, Timestamp};
use ledgerline_node::Message;
use ledgerline_protocol::pledge::AboutPledges;
use ledgerline_protocol::{Message::Coordinator, Response, ToCoordinator, Tuning, codec};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes, us};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, Script};

/// Every follower is lent for every entry, however idle its node is.
pub fn lending(setup: Setup) -> Setup {
    Setup { tuning: Tuning { lends_when_busy: 0.0, lent_entry_bytes: 0, ..setup.tuning }, ..setup }
}

impl Script {
    fn sell_in_the_group_of(&mut self, leader: NodeId, seat: usize) -> Result<Timestamp> {
        let sale = self.led_by(leader, vec![ops::take("block", &seat.to_string(), "ann")]);
        match self.call(leader, sale, ms(5_000)) {
            Some(Response::Decided(Outcome::Committed(at))) => Ok(at),
            other => bail!("expected a commit, not {other:?}"),
        }
    }
}

#[test]
fn followers_of_eleven_groups_apply_apart_and_then_lead_with_every_outcome() -> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, decision_groups: 11, ..Shape::default() };
    let mut script = Script::with(lending(Setup::steady(shape)));
    let topology = script.setup.topology.clone();
    let leaders = Vec::from_iter(topology.decision_groups().iter().map(|it| it.members[0]));
    for (seat, &leader) in leaders.iter().cycle().take(44).enumerate() {
        script.sell_in_the_group_of(leader, seat)?;
    }
    ensure!(probes::demand("a follower is lent to its group's thread").is_ok(), "none was lent");
    leaders[..5].iter().for_each(|&node| script.cluster.crash(node));
    for group in topology.decision_groups() {
        script.await_leader(group.id)?;
    }
    script.commit(leaders[10], vec![ops::take("block", "44", "eve")])?;
    script.finish()
}

#[test]
fn a_starved_thread_holds_up_one_sale_for_a_tick_and_no_other() -> Result<()> {
    let mut script = Script::with(lending(Setup::steady(Shape::default())));
    script.sell_in_the_group_of(C2, 0)?;
    script.run_for(ms(500));
    [C0, C1].into_iter().for_each(|node| script.cluster.stall(node, &[Lane::Apply]));
    let mut slow = Vec::new();
    for seat in 1..40 {
        let began = script.now();
        script.sell_in_the_group_of(C2, seat)?;
        slow.extend(Some(script.now() - began).filter(|&it| it > ms(20)));
    }
    ensure!(slow.len() <= 1 && slow.iter().all(|&it| it < ms(45)), "sales took {slow:?}");
    ensure!(script.cluster.leader(GroupId(1)) == Some(C2), "the leader has changed");
    [C0, C1].into_iter().for_each(|node| script.cluster.stall(node, &[]));
    script.finish()
}

#[test]
fn a_lent_follower_hears_that_its_leader_is_gone_after_that_leaders_last_message() -> Result<()> {
    let mut script = Script::with(lending(Setup::steady(Shape::default())));
    script.sell_in_the_group_of(C2, 0)?;
    script.run_for(ms(500));
    [C0, C1].into_iter().for_each(|node| script.cluster.stall(node, &[Lane::Apply]));
    script.sell_in_the_group_of(C2, 1)?;
    // Its entry tells the followers to apply the last, and the heartbeats or entries after that must wait.
    for seat in ["2", "3", "4"] {
        let sale = script.led_by(C2, vec![ops::take("block", seat, "ann")]);
        script.send(C2, sale, ms(5_000));
        script.run_for(ms(4));
    }
    probes::demand("an input waits for a lent replica")?;
    // After a crash the dice might give a second hint.
    script.cluster.pause(C2);
    [C0, C1].into_iter().for_each(|node| script.cluster.hint_gone(C2, node));
    script.until(script.now() + ms(150), "another leads", |script| {
        script.cluster.replica(C0, GroupId(1)).and_then(|it| it.leader).is_some_and(|it| it != C2)
    })?;
    script.cluster.crash(C2);
    [C0, C1].into_iter().for_each(|node| script.cluster.stall(node, &[]));
    script.finish()
}

/// `C1` is down, so `C0` has acknowledged every sale that a buyer has heard of.
#[test]
fn a_notary_whose_replica_is_lent_still_names_every_commit_that_it_has_acknowledged() -> Result<()>
{
    let mut script = Script::with(lending(Setup::steady(Shape::default())));
    script.cluster.crash(C1);
    script.run_for(ms(1_500));
    // The sieve is not shown what a notary says, so all of them pass through here.
    script.hold(|link, message| link == (C0, C2) && !message.is_between_replicas());
    let (mut told, mut answers) = (Timestamp::default(), 0);
    for seat in 0..60 {
        let sale = script.led_by(C2, vec![ops::take("block", &seat.to_string(), "ann")]);
        let (sale, before) = (script.send(C2, sale, ms(1_000)), told);
        // Some pauses outlast the heartbeat that tells the follower to apply the sale.
        for step in 0..100 + (seat % 4) * 100 {
            if step % 3 == 0 {
                let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", "none")] };
                script.send(C2, Ask::Read(read), ms(1_000));
            }
            script.run_for(us(200));
            for (link, bytes) in std::mem::take(&mut script.cluster.held) {
                if let Some(newest) = named_by_a_notary(&codec::decode(&bytes)?) {
                    ensure!(newest >= told, "the notary names {newest}, though {told} was told");
                    answers += 1;
                }
                script.cluster.release(link, bytes);
            }
            if let Some(Response::Decided(Outcome::Committed(at))) = script.response(sale) {
                told = *at;
            }
        }
        ensure!(told > before, "{LOST_TRACK}");
    }
    ensure!(answers > 500, "{LOST_TRACK}");
    script.cluster.hold = None;
    script.finish()
}

fn named_by_a_notary(message: &Message) -> Option<Timestamp> {
    let Coordinator(ToCoordinator::Pledges(about)) = message.protocol()? else { return None };
    match &**about {
        AboutPledges::Stamped { notary, .. } | AboutPledges::Endorsed { notary, .. } => {
            Some(notary.newest)
        }
        _ => None,
    }
}

/// How long it takes until a sale has gone through in every group: after a shard's leader dies, and after a power cut.
fn recovery_times(decision_groups: usize) -> Result<[Duration; 2]> {
    let shape = Shape { coordinators: 12, replicas: 12, decision_groups, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    let (topology, mut seats) = (script.setup.topology.clone(), 0..);
    let mut sell_in_all = |script: &mut Script| {
        let (began, mut calls) = (script.now(), Vec::new());
        for (group, seat) in topology.decision_groups().iter().zip(&mut seats) {
            let sale = vec![ops::take("block", &seat.to_string(), "ann")];
            let sale = script.led_by(group.members[0], sale);
            calls.push(script.send(group.members[0], sale, ms(5_000)));
        }
        script.until(began + ms(5_000), "all are sold", |script| {
            calls.retain(|&it| {
                !matches!(script.response(it), Some(Response::Decided(Outcome::Committed(_))))
            });
            calls.is_empty()
        })?;
        anyhow::Ok(script.now() - began)
    };
    sell_in_all(&mut script)?;
    script.run_for(ms(6_000));
    let seats_leader = script.await_leader(topology.stores()[0].shards[0])?;
    script.cluster.crash(seats_leader);
    // Otherwise the dice decide whether its election waits for a lease, which takes longer than all the rest.
    topology.nodes().for_each(|node| script.cluster.hint_gone(seats_leader, node));
    let takeover = sell_in_all(&mut script)?;
    script.cluster.start(seats_leader);
    script.run_for(ms(2_000));
    topology.nodes().for_each(|node| script.cluster.cut_power(node));
    topology.nodes().for_each(|node| script.cluster.start(node));
    script.run_for(ms(10));
    let restart = sell_in_all(&mut script)? + ms(10);
    script.finish()?;
    Ok([takeover, restart])
}

#[test]
fn eleven_groups_get_over_a_shards_failure_and_a_power_cut_about_as_soon_as_four() -> Result<()> {
    let (four, eleven) = (recovery_times(4)?, recovery_times(11)?);
    println!("four groups took {four:?}, and eleven {eleven:?}");
    ensure!(eleven[0] <= four[0] + ms(100) && eleven[1] <= four[1] + ms(500), "eleven are slower");
    Ok(())
}
