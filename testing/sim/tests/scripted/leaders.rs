//! Forming groups, electing leaders, and finding them.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::{Admin, Request, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::Cluster;
use ledgerline_sim::cluster::network::{Weather, both_ways};
use ledgerline_sim::{Dice, Setup, Shape, Sim, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, PAYMENTS, SEATS, Script};

#[test]
fn a_bootstrap_that_was_interrupted_can_be_repeated() -> Result<()> {
    for seed in 0..300 {
        let mut dice = Dice::new(seed);
        let shape = Shape { shards: [1, 0, 0], ..Shape::default() };
        let mut sim = Sim::new(Setup::steady(shape), dice.fork());
        sim.cluster.network.weather = Weather::random(&mut dice);
        for _ in 0..dice.scale(1, 64) {
            let group = dice.pick(sim.setup.topology.groups());
            let node = dice.pick(&group.members);
            match dice.u32(..8) {
                0 => dice.pick(&[Cluster::crash, Cluster::cut_power])(&mut sim.cluster, node),
                1 => sim.cluster.host(node).drive.state().fuse = Some(dice.u32(..12)),
                2 | 3 => sim.cluster.start(node),
                _ => drop(sim.cluster.admin(node, Admin::Bootstrap(group.id))),
            }
            sim.run_for(dice.span(ms(1), ms(100)));
        }
        sim.cluster.heal();
        sim.setup.topology.nodes().for_each(|node| sim.cluster.start(node));
        sim.bootstrap().and_then(|()| sim.finish()).with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
fn after_a_power_cut_the_preferred_leaders_are_back_at_once() -> Result<()> {
    let mut script = Script::new();
    let topology = script.setup.topology.clone();
    script.run_for(ms(200));
    topology.nodes().for_each(|node| script.cluster.cut_power(node));
    topology.nodes().for_each(|node| script.cluster.start(node));
    script.until(script.now() + ms(400), "each group has its preferred leader", |script| {
        topology.groups().iter().all(|it| script.cluster.leader(it.id) == Some(it.members[0]))
    })?;
    script.finish()
}

/// By the third time, both followers have been found slow not long before.
#[test]
fn a_leader_whose_disk_stalls_hands_over_every_time() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    for _ in 0..4 {
        let leader = script.await_leader(seats)?;
        script.cluster.stall(leader, &[Lane::Log]);
        script.commit(C0, vec![ops::put("block", "1", "")])?;
        ensure!(script.cluster.leader(seats) != Some(leader), "it still leads");
        script.cluster.stall(leader, &[]);
        script.run_for(ms(200));
    }
    script.finish()
}

/// Nothing can be replicated without the leader's own disk, so it never sees itself outvoted.
#[test]
fn a_stalled_leader_hands_over_though_a_follower_needs_a_snapshot_from_it() -> Result<()> {
    let (mut script, [leader, _, behind]) = (Script::forgetful(60), SEATS);
    script.cluster.crash(behind);
    for _ in 0..5 {
        script.commit(C0, vec![ops::put("block", "1", "")])?;
        script.run_for(ms(100));
    }
    script.cluster.stall(leader, &[Lane::Log, Lane::Checkpoint, Lane::Copy, Lane::Cleanup]);
    script.cluster.start(behind);
    script.commit(C0, vec![ops::put("block", "1", "")])?;
    script.finish()
}

#[test]
fn a_replica_can_stand_for_election_straight_after_a_snapshot() -> Result<()> {
    let (mut script, [leader, _, behind]) = (Script::forgetful(60), SEATS);
    script.cluster.crash(behind);
    script.commit(C0, vec![ops::put("block", "1", "")])?;
    script.run_for(ms(200));
    script.cluster.start(behind);
    script.run_for(ms(300));
    let seats = script.group_of(leader);
    let replica = script.cluster.replica(behind, seats).context("it is down")?;
    ensure!(replica.storage.snapshots_installed == 1, "{LOST_TRACK}");
    script.cut(&[behind], &SEATS);
    script.run_for(ms(2_000));
    script.finish()
}

/// Clients would otherwise go on sending through the last leader, and be stuck if that is cut off.
#[test]
fn an_idle_coordinator_learns_of_a_decision_leader_whose_announcement_it_missed() -> Result<()> {
    let mut script = Script::new();
    let group = script.setup.topology.decision_groups()[0].id;
    script.hold(|_, message| message.is_about_who_leads());
    script.cluster.crash(C2);
    let leader = script.await_leader(group)?;
    script.run_for(ms(100));
    script.lose_held();
    script.run_for(ms(1_000));
    for node in [C0, C1] {
        let Some(Response::Leaders(view, _)) = script.cluster.ask(node, Request::Leaders) else {
            anyhow::bail!("{node} does not say who leads");
        };
        ensure!(view[usize::from(group.0)] == Some(leader), "{node} believes {view:?}");
    }
    script.finish()
}

#[test]
fn a_new_leader_is_found_though_its_announcement_is_lost_and_clients_are_impatient() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.is_about_who_leads());
    script.cluster.crash(SEATS[0]);
    let seats = script.group_of(SEATS[0]);
    script.await_leader(seats)?;
    script.lose_held();
    let mut attempts = (0..10).map(|_| {
        let ask = script.transaction(vec![ops::put("block", "1", "")]);
        format!("{:?}", script.call(C0, ask, ms(200)))
    });
    ensure!(attempts.any(|response| response.contains("Committed")), "nothing commits");
    script.finish()
}

#[test]
fn a_shard_is_not_handed_back_to_a_leader_that_cannot_reach_the_coordinators() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    script.cluster.crash(SEATS[0]);
    let leader = script.await_leader(seats)?;
    script.cut(&[SEATS[0]], &[C0, C1, C2]);
    script.cluster.start(SEATS[0]);
    for _ in 0..50 {
        script.run_for(ms(100));
        ensure!(script.cluster.leader(seats) == Some(leader), "it was handed back");
    }
    script.cluster.heal();
    let is_back = |script: &mut Script| script.cluster.leader(seats) == Some(SEATS[0]);
    script.until(script.now() + ms(1_000), "it is handed back", is_back)?;
    script.finish()
}

#[test]
fn a_preferred_leader_with_a_slow_disk_is_not_handed_its_group_again_and_again() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    script.cluster.crash(SEATS[0]);
    let leader = script.await_leader(seats)?;
    let term = |script: &mut Script| script.cluster.replica(leader, seats).map(|it| it.term);
    let before = term(&mut script);
    script.cluster.host(SEATS[0]).disk_delay = ms(400);
    script.cluster.start(SEATS[0]);
    for _ in 0..20 {
        script.commit(C0, vec![ops::put("block", "1", "")])?;
        script.run_for(ms(500));
    }
    ensure!(term(&mut script) == before, "there were elections");
    script.finish()
}

#[test]
fn a_leader_whose_disk_stays_slow_hands_over_though_the_others_were_slow_before() -> Result<()> {
    // The first is never so slow that it counts as stalled. The second is, now and then.
    [200, 400].into_iter().try_for_each(each_leader_in_turn_is_slow)
}

fn each_leader_in_turn_is_slow(delay_ms: u64) -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    for _ in SEATS {
        let leader = script.await_leader(seats)?;
        script.cluster.host(leader).disk_delay = ms(delay_ms);
        for _ in 0..20 {
            script.commit_unlogged(C0, vec![ops::put("block", "1", "")])?;
            script.run_for(ms(100));
        }
        ensure!(script.await_leader(seats)? != leader, "{leader} still leads");
        script.cluster.host(leader).disk_delay = ms(0);
        script.run_for(ms(500));
    }
    script.finish()
}

#[test]
fn a_slow_leader_does_not_stop_work_to_wait_for_an_heir_that_needs_a_snapshot() -> Result<()> {
    let (mut script, [leader, draining, behind]) = (Script::forgetful(60), SEATS);
    // The leader finds its disk slow while nobody would take over.
    script.cluster.drain(draining);
    script.cluster.drain(behind);
    script.run_for(ms(100));
    script.cluster.stall(leader, &[Lane::Log]);
    script.begin(C0, vec![ops::put("block", "1", "")]);
    script.await_entry(draining)?;
    script.run_for(ms(450));
    script.cluster.stall(leader, &[]);

    script.cluster.crash(behind);
    script.commit(C0, vec![ops::put("block", "2", "")])?;
    script.run_for(ms(200));
    script.hold(|_, message| message.contains("Chunk"));
    script.cluster.start(behind);
    script.run_for(ms(200));
    script.commit(C0, vec![ops::put("block", "3", "")])?;
    script.release();
    script.finish()
}

#[test]
fn a_leader_does_not_keep_handing_over_to_an_heir_that_is_deaf() -> Result<()> {
    let (mut script, [leader, other, deaf]) = (Script::forgetful(60), SEATS);
    script.cluster.network.cut(&[(leader, deaf), (other, deaf)]);
    script.hold(move |link, message| link == (deaf, leader) && message.contains("PreVote"));
    script.run_for(ms(1_500));
    let (link, bytes) = script.lose_held().remove(0);
    // It is heard all the time, and says that it is fit.
    for step in 0..30 {
        script.cluster.release(link, bytes.clone());
        script.run_for(ms(100));
        if step == 0 {
            script.cluster.drain(leader);
        }
    }
    let group = script.group_of(leader);
    let heir = script.cluster.leader(group);
    ensure!(heir == Some(other), "{heir:?} leads");
    script.finish()
}

/// Otherwise its farewell, which only the other follower logs, would make that one the better heir.
#[test]
fn nor_does_it_if_the_deaf_one_is_the_only_heir_that_is_fit() -> Result<()> {
    let (mut script, [leader, other, deaf]) = (Script::new(), SEATS);
    script.cluster.network.cut(&[(leader, deaf), (other, deaf)]);
    script.hold(move |link, message| link == (deaf, leader) && message.contains("PreVote"));
    script.cluster.drain(other);
    script.run_for(ms(2_500));
    let (link, bytes) = script.lose_held().remove(0);
    script.hold(move |link, message| link == (leader, deaf) && message.contains("TimeoutNow"));
    script.cluster.drain(leader);
    for _ in 0..30 {
        script.cluster.release(link, bytes.clone());
        script.run_for(ms(100));
    }
    ensure!(script.cluster.held.is_empty(), "it has been told to take over");
    let group = script.group_of(leader);
    let status = script.cluster.replica(leader, group).context(LOST_TRACK)?;
    ensure!(status.serving && status.term.0 == 1, "the leader has given up its term");
    script.finish()
}

/// The leader of `group` keeps its followers, and loses its links to `lost`.
fn commits_though_cut_off(group: impl Fn(&Topology) -> GroupId, lost: &[NodeId]) -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { coordinators: 5, ..Shape::default() }));
    let group = group(&script.setup.topology);
    let leader = script.await_leader(group)?;
    script.cut(&[leader], lost);
    script.run_for(ms(2_500));
    for _ in 0..10 {
        script.commit(NodeId(4), vec![ops::put("block", "1", "")])?;
        script.run_for(ms(1_000));
    }
    script.finish()
}

/// Of five coordinators, the first three have the catalog and the last three the decision group.
#[test]
fn a_leader_that_is_partly_cut_off_hands_over() -> Result<()> {
    let nodes = |numbers: std::ops::Range<u16>| Vec::from_iter(numbers.map(NodeId));
    let decision = |topology: &Topology| topology.decision_groups()[0].id;
    commits_though_cut_off(decision, &nodes(0..2)).context("from the catalog")?;
    commits_though_cut_off(decision, &nodes(5..8)).context("from a shard")?;
    commits_though_cut_off(|it| it.shards()[0].id, &nodes(0..5)).context("from the coordinators")
}

#[test]
fn nobody_hands_over_because_another_group_is_down_or_slow() -> Result<()> {
    let mut script = Script::new();
    let terms = |script: &mut Script| {
        let statuses = [C2, SEATS[0]].map(|node| script.cluster.status(node));
        Vec::from_iter(statuses.into_iter().flatten().flat_map(|it| it.replicas).map(|it| it.term))
    };
    let before = terms(&mut script);
    PAYMENTS.iter().for_each(|&node| script.cluster.crash(node));
    script.run_for(ms(5_000));
    PAYMENTS.iter().for_each(|&node| script.cluster.start(node));
    for _ in 0..5 {
        script.run_for(ms(1_000));
        let until = script.now() + ms(3_000);
        script.cluster.network.clog(&both_ways(&PAYMENTS, &[C0, C1, C2]), until);
        script.run_for(ms(3_000));
    }
    script.run_for(ms(1_000));
    ensure!(terms(&mut script) == before, "there were elections");
    script.finish()
}

#[test]
fn an_idle_group_is_not_handed_to_a_preferred_leader_whose_disk_has_not_been_tried() -> Result<()> {
    let mut script = Script::new();
    let seats = script.group_of(SEATS[0]);
    script.cluster.crash(SEATS[0]);
    let leader = script.await_leader(seats)?;
    script.cluster.start(SEATS[0]);
    script.run_for(ms(500));
    script.cluster.host(SEATS[0]).disk_delay = ms(2_000);
    for _ in 0..80 {
        script.run_for(ms(100));
        ensure!(script.cluster.leader(seats) == Some(leader), "it has lost its leader");
    }
    script.finish()
}

#[test]
fn a_shard_leader_that_reaches_no_coordinator_hands_over_though_a_group_is_down() -> Result<()> {
    let shape = Shape { coordinators: 5, decision_groups: 2, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    let shard = script.setup.topology.shards()[0].clone();
    // That leaves the first decision group its majority, and not the second.
    [0, 4].into_iter().for_each(|node| script.cluster.crash(NodeId(node)));
    script.cut(&shard.members[..1], &Vec::from_iter((0..5).map(NodeId)));
    script.run_for(ms(3_000));
    let leader = script.cluster.replica(shard.members[0], shard.id).and_then(|it| it.leader);
    ensure!(leader != Some(shard.members[0]), "it still leads");
    script.finish()
}
