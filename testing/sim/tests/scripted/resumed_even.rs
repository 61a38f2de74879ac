//! One coordinator is resumed from a snapshot, and no hypervisor or clock shows it. Its groups have an even size, so
//! any two of their majorities share another member.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Outcome, ReadRequest, Topology, TxnId};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::clients::{Clients, Everyday, ops};
use ledgerline_sim::cluster::network::both_ways;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::cluster::resumption::WallClock::Behind;
use ledgerline_sim::{Dice, Setup, Shape, ms, probes};
use ledgerline_storage::Lane;

use crate::{LOST_TRACK, Script};

const GROUP: GroupId = GroupId(1);

/// With the first decision group's members, of which the first leads.
fn settled(size: usize) -> (Script, Vec<NodeId>) {
    let shape =
        Shape { coordinators: size, replicas: size, decision_groups: 2, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    script.run_for(ms(1_000));
    let members = script.setup.topology.group(GROUP).members.to_vec();
    (script, members)
}

impl Script {
    fn stores(&self) -> Vec<NodeId> {
        self.setup.topology.shards().iter().flat_map(|it| it.members).collect()
    }

    fn has_committed(&self, call: RequestId) -> bool {
        matches!(self.response(call), Some(Response::Decided(Outcome::Committed(_))))
    }

    /// Through the other decision group.
    fn sells_to_eve(&mut self, via: NodeId) -> bool {
        let other = self.setup.topology.decision_groups()[1].members[0];
        let sale = self.led_by(other, vec![ops::take("block", "1", "eve")]);
        matches!(self.call(via, sale, ms(5_000)), Some(Response::Decided(Outcome::Committed(_))))
    }
}

/// A bare majority has the sale, and no store has heard of it. One of those is resumed, and as many of the others
/// are cut off as the group can spare.
#[test]
fn a_follower_helps_nobody_to_forget_a_sale() -> Result<()> {
    crate::untallied::begin();
    for size in [6, 12] {
        let about_to_decide = || {
            let (mut script, members) = settled(size);
            let leader = members[0];
            script.hold(move |(from, _), message| from == leader && message.is_within(GROUP));
            let sale = script.led_by(leader, vec![ops::take("block", "1", "ann")]);
            let sale = script.send(leader, sale, ms(1_000));
            script.run_for(ms(15));
            (script, members, sale)
        };
        let (mut script, members, sale) = about_to_decide();
        let (majority, rest) = members.split_at(size / 2 + 1);
        let others = [rest, &script.stores()].concat();
        script.cut(majority, &others);
        for (link, bytes) in script.lose_held().into_iter().filter(|it| majority.contains(&it.0.1))
        {
            script.cluster.release(link, bytes);
        }
        script.run_for(ms(40));
        ensure!(script.has_committed(sale), "{LOST_TRACK}");
        let (away, &[kept, resumed]) = majority.split_last_chunk().context(LOST_TRACK)?;
        script.cluster.network.heal();
        script.cut(away, &[&others[..], &[kept, resumed]].concat());
        script.cut(&[kept], &[resumed]);
        script.cluster.thaw(about_to_decide().0.cluster.freeze(resumed), Behind);
        ensure!(!script.sells_to_eve(rest[0]), "it is sold again, by {size}");
        script.finish()?;
    }
    Ok(())
}

/// The snapshot has the vote. The first life reaches only the stores, and is told to cancel the sale. The second
/// reaches only the coordinators.
#[test]
fn a_leader_commits_nothing_that_it_has_had_a_shard_undo() -> Result<()> {
    crate::untallied::begin();
    let voted = || {
        let (mut script, members) = settled(6);
        let leader = members[0];
        script.hold(move |(_, to), message| to == leader && message.is_stamped());
        let sale = script.led_by(leader, vec![ops::take("block", "1", "ann")]);
        let id = sale.id().expect(LOST_TRACK);
        script.send(leader, sale, ms(1_000));
        script.run_for(ms(5));
        (script, members, id)
    };
    let (mut script, members, id) = voted();
    let (leader, stores) = (members[0], script.stores());
    script.cut(&[leader], &members[1..]);
    script.send(leader, Ask::Resolve(id), ms(100));
    script.run_for(ms(5));
    script.cluster.network.heal();
    script.cut(&[leader], &stores);
    script.cluster.thaw(voted().0.cluster.freeze(leader), Behind);
    script.release();
    script.run_for(ms(20));
    let first = script.call(members[1], Ask::Lookup(id), ms(100));
    ensure!(matches!(first, Some(Response::Decided(Outcome::Committed(_)))), "{LOST_TRACK}");
    ensure!(!script.sells_to_eve(members[1]), "it is sold again");
    script.finish()
}

/// One life of a leader: so many entries reach these followers, who never hear that any is replicated.
/// Returns the ids that were told their outcome.
fn live(script: &mut Script, leader: NodeId, followers: &[NodeId], entries: usize) -> Vec<TxnId> {
    let others = Vec::from_iter(
        script.setup.topology.nodes().filter(|it| *it != leader && !followers.contains(it)),
    );
    script.cluster.network.heal();
    script.cut(&[followers, &[leader]].concat(), &others);
    script.hold(move |(_, to), message| to == leader && message.contains("MsgAppendResponse"));
    let calls = Vec::from_iter((0..entries).map(|_| {
        let id = script.id_led_by(leader);
        let call = script.send(leader, Ask::Resolve(id), ms(200));
        script.run_for(ms(5));
        (id, call)
    }));
    if script.setup.topology.group(GROUP).members.len() > 6 {
        // Its leader puts off its own sync.
        script.run_for(ms(60));
    }
    script.cluster.network.cut(&Vec::from_iter(followers.iter().map(|&it| (leader, it))));
    script.release();
    script.run_for(ms(2));
    let is_told = |call| matches!(script.response(call), Some(Response::Decided(_)));
    calls.into_iter().filter_map(|(id, call)| is_told(call).then_some(id)).collect()
}

/// Returns whether the group has a leader after five seconds.
fn outlasts_two_lives(size: usize, reached: [usize; 2], entries: [usize; 2]) -> Result<bool> {
    let (mut script, members) = settled(size);
    let (leader, (first, rest)) = (members[0], members[1..].split_at(reached[0]));
    script.cluster.has_lost_data = true;
    script.expect_exposure(&members, GROUP);
    let mut told = live(&mut script, leader, first, entries[0]);
    script.cluster.thaw(settled(size).0.cluster.freeze(leader), Behind);
    told.extend(live(&mut script, leader, &rest[..reached[1]], entries[1]));
    ensure!(told.is_empty() == reached.iter().all(|&it| it < size / 2), "{LOST_TRACK}");
    script.cluster.expose(leader);
    script.cluster.network.heal();
    script.run_for(ms(5_000));
    for id in told {
        let again = script.call(members[1], Ask::Lookup(id), ms(500));
        ensure!(!matches!(again, Some(Response::Undecided)), "an outcome is forgotten");
    }
    Ok(script.cluster.leader(GROUP).is_some())
}

#[test]
fn a_group_forgets_no_outcome_though_its_followers_have_entries_of_two_lives() -> Result<()> {
    crate::untallied::begin();
    for reached in [[3, 1], [1, 3], [3, 2], [2, 3]] {
        for entries in [[1, 1], [1, 2], [2, 1]] {
            outlasts_two_lives(6, reached, entries).context(format!("{reached:?} {entries:?}"))?;
        }
    }
    Ok(())
}

/// Only the first life's followers can see that the two differ, and they are too few to elect one of themselves.
#[test]
fn and_elects_a_leader() {
    crate::untallied::begin();
    assert!(outlasts_two_lives(6, [4, 1], [2, 1]).unwrap(), "{LOST_TRACK}");
    assert!(outlasts_two_lives(6, [3, 2], [2, 1]).unwrap(), "nobody leads");
    probes::demand("a candidate pleads for the last vote").unwrap();
}

/// Whichever life has the longer log, and whether or not one follower has heard from neither.
#[test]
fn however_the_two_lives_have_divided_the_followers() -> Result<()> {
    crate::untallied::begin();
    let of_six = [[3, 2], [2, 3], [2, 2], [4, 1], [1, 4], [3, 1], [1, 3]].map(|it| (6, it));
    let of_twelve = [[6, 5], [5, 6], [5, 5]].map(|it| (12, it));
    for (size, reached) in of_six.into_iter().chain(of_twelve) {
        for entries in [[1, 1], [1, 2], [2, 1]] {
            let case = format!("of {size}: {reached:?} {entries:?}");
            let has_a_leader = outlasts_two_lives(size, reached, entries).context(case.clone())?;
            ensure!(has_a_leader, "nobody leads, {case}");
        }
    }
    Ok(())
}

/// One follower tells two others of the first life's entries, loses them in a crash, and helps the second to a majority.
#[test]
fn but_not_on_the_word_of_a_follower_that_had_yet_to_sync() -> Result<()> {
    crate::untallied::begin();
    let (mut script, members) = settled(6);
    let (leader, first, fickle, second) = (members[0], &members[1..3], members[3], &members[4..]);
    script.cluster.has_lost_data = true;
    script.expect_exposure(&members, GROUP);
    script.cluster.stall(fickle, &[Lane::Log]);
    live(&mut script, leader, &members[1..4], 2);
    script.restart(first);
    script.run_for(ms(20));
    script.cut(first, &[fickle]);
    script.cluster.crash(fickle);
    script.cluster.stall(fickle, &[]);
    script.cluster.start(fickle);

    script.cluster.thaw(settled(6).0.cluster.freeze(leader), Behind);
    script.cluster.network.heal();
    script.cut(&members[1..3], &[&[leader], &members[3..]].concat());
    script.run_for(ms(120));
    let told = live(&mut script, leader, &members[3..], 1);
    ensure!(!told.is_empty(), "{LOST_TRACK}");
    script.cluster.expose(leader);
    script.cluster.network.heal();
    let all = Vec::from_iter(script.setup.topology.nodes());
    script.cut(&[leader, fickle], &all);
    script.run_for(ms(5_000));
    let holders = second.iter().filter_map(|&node| script.cluster.replica(node, GROUP));
    let intact = holders.filter(|it| it.standing == Standing::Sound && it.leader.is_none());
    ensure!(intact.count() == 2, "the entry that was acknowledged has given way");
    script.cluster.network.heal();
    script.run_for(ms(5_000));
    let again = script.call(second[0], Ask::Lookup(told[0]), ms(500));
    ensure!(!matches!(again, Some(Response::Undecided)), "an outcome is forgotten");
    Ok(())
}

/// One follower gives the first life a majority, and comes back on this disk. It has so many milliseconds to rejoin
/// through the second life, which then finds out. Returns the members, and an outcome that the first life told.
fn with_an_old_disk_too(
    size: usize,
    is_empty: bool,
    rejoins_ms: u64,
) -> (Script, Vec<NodeId>, TxnId) {
    crate::untallied::begin();
    let ((mut script, members), half) = (settled(size), size / 2);
    let (leader, fickle) = (members[0], members[half]);
    script.cluster.has_lost_data = true;
    script.expect_exposure(&members, GROUP);
    let old = script.cluster.host(fickle).drive.state().directory(GROUP).copy();
    let told = *live(&mut script, leader, &members[half..], 1).first().expect(LOST_TRACK);
    script.cluster.cut_power(fickle);
    script.cluster.swap_files(fickle, GROUP, if is_empty { Directory::default() } else { old });
    script.cluster.start(fickle);

    script.cluster.thaw(settled(size).0.cluster.freeze(leader), Behind);
    script.cluster.network.heal();
    let rest =
        Vec::from_iter(script.setup.topology.nodes().filter(|it| !members[..=half].contains(it)));
    script.cut(&members[..half], &rest);
    script.run_for(ms(rejoins_ms));
    live(&mut script, leader, &members[1..=half], 2);
    script.cluster.expose(leader);
    script.cluster.network.heal();
    (script, members, told)
}

/// Half of the group has the second life's entries, though the first had a majority.
#[test]
fn nor_if_one_of_that_half_has_come_back_on_an_old_disk() {
    for (size, is_empty) in [(6, true), (6, false), (12, true), (12, false)] {
        let (mut script, members, told) = with_an_old_disk_too(size, is_empty, 700);
        let all = Vec::from_iter(script.setup.topology.nodes());
        script.cut(&members[..1], &all);
        script.run_for(ms(5_000));
        let again = script.call(members[1], Ask::Lookup(told), ms(500));
        assert!(!matches!(again, Some(Response::Undecided)), "an outcome is forgotten");
    }
}

/// The first life has told an outcome. While the followers dispute without the former leader, their links come and go,
/// and one of them restarts, or comes back on an old or empty disk.
fn harm_a_witness(seed: u64) -> Result<()> {
    crate::untallied::begin();
    let (mut dice, (mut script, members)) = (Dice::new(seed).fork(), settled(6));
    let (leader, all) = (members[0], Vec::from_iter(script.setup.topology.nodes()));
    let harmed = dice.pick(&members[1..]);
    let old = script.cluster.host(harmed).drive.state().directory(GROUP).copy();
    script.cluster.has_lost_data = true;
    script.expect_exposure(&members, GROUP);
    let told = live(&mut script, leader, &members[1..4], dice.usize(1..=2));
    script.cluster.thaw(settled(6).0.cluster.freeze(leader), Behind);
    live(&mut script, leader, &members[4..], dice.usize(1..=3));
    script.cluster.expose(leader);
    let harmed_in = dice.usize(..8);
    for round in 0..8 {
        script.cluster.network.heal();
        script.cut(&[leader], &all);
        for _ in 0..dice.usize(..4) {
            script.cut(&[dice.pick(&members)], &[dice.pick(&members)]);
        }
        if round == harmed_in {
            script.cluster.cut_power(harmed);
            let files = [None, Some(old.copy()), Some(Directory::default())];
            if let Some(files) = files.into_iter().nth(dice.usize(..3)).flatten() {
                script.cluster.swap_files(harmed, GROUP, files);
            }
            script.cluster.start(harmed);
        }
        script.run_for(dice.span(ms(1), ms(200)));
    }
    script.cluster.network.heal();
    script.cut(&[leader], &all);
    script.run_for(ms(3_000));
    for id in told {
        let again = script.call(members[1], Ask::Lookup(id), ms(500));
        ensure!(!matches!(again, Some(Response::Undecided)), "an outcome is forgotten");
    }
    Ok(())
}

#[test]
fn nor_if_a_witness_is_harmed_during_the_election() -> Result<()> {
    crate::compound_failures::for_each_seed(0..8, harm_a_witness)
}

/// The two that have gone back take the longer log for their floor, and elect it.
// Known issue: unseen-snapshot
#[test]
#[should_panic(expected = "an outcome is forgotten")]
fn a_group_forgets_no_outcome_if_the_resumed_leader_rejoins_beside_an_empty_disk() {
    let (mut script, members, told) = with_an_old_disk_too(6, true, 0);
    script.run_for(ms(5_000));
    let again = script.call(members[1], Ask::Lookup(told), ms(500));
    assert!(!matches!(again, Some(Response::Undecided)), "an outcome is forgotten");
}

#[test]
fn it_does_if_the_first_lifes_entries_are_known_to_be_replicated() -> Result<()> {
    after_a_life_that_was_replicated()?.0.finish()
}

/// One that has restarted is no witness, so nobody can plead for the last vote.
#[test]
fn and_then_one_of_that_lifes_followers_may_restart() -> Result<()> {
    let (mut script, members) = after_a_life_that_was_replicated()?;
    script.restart(&members[3..4]);
    script.finish()
}

fn after_a_life_that_was_replicated() -> Result<(Script, Vec<NodeId>)> {
    let (mut script, members) = settled(6);
    let (leader, (first, second)) = (members[0], members.split_at(4));
    script.cluster.has_lost_data = true;
    script.expect_exposure(&members, GROUP);
    script.cut(first, second);
    for seat in ["1", "2", "3"] {
        let sale = script.led_by(leader, vec![ops::take("block", seat, "ann")]);
        script.decide(leader, sale)?;
    }
    let nodes = Vec::from_iter(script.setup.topology.nodes());
    script.cut(&[leader], &nodes);
    script.run_for(ms(2));
    script.cluster.thaw(settled(6).0.cluster.freeze(leader), Behind);
    live(&mut script, leader, second, 1);
    Ok((script, members))
}

/// Only reads have had the first life's timestamps, so no log shows them.
#[test]
fn the_catalogs_leader_repeats_no_timestamp_that_a_read_has_had() -> Result<()> {
    let (mut script, _) = settled(6);
    let members = script.setup.topology.group(Topology::CATALOG).members;
    let read = || Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
    script.cut(&members[..1], &members[2..]);
    for _ in 0..4 {
        script.call(members[1], read(), ms(20));
    }
    script.cluster.network.heal();
    script.cut(&members[..1], &members[1..2]);
    script.cluster.thaw(settled(6).0.cluster.freeze(members[0]), Behind);
    script.call(members[2], read(), ms(3_000));
    script.finish()
}

/// Under load, a leader goes back by a moment. Its two lives reach different nodes, chosen at random.
fn resume_a_leader_among_cuts(group: GroupId, seed: u64) -> Result<()> {
    let loaded = || {
        let (mut script, _) = settled(6);
        let mut dice = Dice::new(seed);
        let mut clients = Clients::new(&mut script, Everyday::new, dice.fork());
        let (now, snapshot) = (script.now(), script.now() + dice.span(ms(100), ms(200)));
        clients.plan(now, now + ms(600), &[snapshot]);
        clients.run_until(&mut script, snapshot);
        (script, clients, dice)
    };
    let (mut script, mut clients, mut dice) = loaded();
    let topology = script.setup.topology.clone();
    let node = topology.group(group).members[0];
    let (first, second): (Vec<_>, Vec<_>) =
        topology.nodes().filter(|&it| it != node).partition(|_| dice.bool());
    script.cut(&[node], &second);
    let until = script.now() + dice.span(ms(2), ms(80));
    clients.run_until(&mut script, until);
    script.cut(&[node], &first);
    clients.run_until(&mut script, until + ms(2));
    script.cluster.network.mend(&both_ways(&[node], &second));
    script.cluster.has_lost_data = true;
    topology.groups_of(node).for_each(|group| script.expect_exposure(&group.members, group.id));
    script.cluster.thaw(loaded().0.cluster.freeze(node), Behind);
    clients.run_until(&mut script, until + ms(600));
    script.finish()
}

#[test]
fn a_decision_leader_may_be_resumed_under_load_among_random_cuts() -> Result<()> {
    let seeds = std::env::var("RESUMPTIONS").map_or(Ok(4), |it| it.parse())?;
    let failed =
        (0..seeds).filter_map(|it| Some((it, resume_a_leader_among_cuts(GROUP, it).err()?)));
    let failed = Vec::from_iter(failed.map(|(seed, error)| format!("seed {seed}: {error:#}")));
    ensure!(failed.is_empty(), "{}", failed.join("\n"));
    Ok(())
}

#[test]
fn a_shards_or_the_catalogs_leader_may_be_resumed_under_load_among_random_cuts() -> Result<()> {
    (0..8).try_for_each(|seed| {
        resume_a_leader_among_cuts(GroupId([0, 3, 4, 5][seed % 4]), seed as u64).context(seed)
    })
}
