//! An even catalog's followers endorse its leader's timestamps to whoever has asked for them.

use std::{cell::RefCell, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::{Membership, NodeId, ReadRequest, Timestamp, Topology};
use ledgerline_protocol::{Request, RequestId, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::network::Link;
use ledgerline_sim::cluster::resumption::WallClock::Behind;
use ledgerline_sim::{Setup, Shape, ms, probes};

use crate::sent::Sent;
use crate::{LOST_TRACK, Script};

/// With the catalog's members, of which the first leads.
fn settled(size: usize) -> (Script, Vec<NodeId>) {
    settled_at(size, ClusterVersion::NEWEST)
}

fn settled_at(size: usize, version: ClusterVersion) -> (Script, Vec<NodeId>) {
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape).with_first_version(version));
    script.run_for(ms(1_000));
    let members = script.setup.topology.group(Topology::CATALOG).members.to_vec();
    (script, members)
}

fn is_endorse(message: &Sent) -> bool {
    message.contains("Endorse {")
}

impl Script {
    fn ask_for_a_snapshot(&mut self, via: NodeId) -> RequestId {
        let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] };
        self.send(via, Ask::Read(read), ms(5_000))
    }

    fn snapshot_given_to(&self, call: RequestId) -> Option<Timestamp> {
        if let Some(Response::Read(it)) = self.response(call) { Some(it.snapshot) } else { None }
    }

    /// The links of such messages, while a read is answered within this many milliseconds.
    fn links_of_a_read(
        &mut self,
        via: NodeId,
        within_ms: u64,
        picks: fn(&Sent) -> bool,
    ) -> Result<Vec<Link>> {
        let links = Rc::new(RefCell::new(Vec::new()));
        let seen = links.clone();
        self.hold(move |link, message| {
            seen.borrow_mut().extend(picks(message).then_some(link));
            false
        });
        let read = self.ask_for_a_snapshot(via);
        self.run_for(ms(within_ms));
        ensure!(self.snapshot_given_to(read).is_some(), "the read is late");
        self.cluster.hold = None;
        Ok(links.take())
    }
}

fn is_about_a_batch(message: &Sent) -> bool {
    message.is_stamp()
        || message.is_stamped()
        || is_endorse(message)
        || message.is_within(Topology::CATALOG) && message.contains("Confirm(")
}

#[test]
fn a_batch_of_twelve_takes_at_most_sixteen_messages() -> Result<()> {
    let (mut script, members) = settled(12);
    script.links_of_a_read(members[5], 10, is_about_a_batch)?;
    let links = script.links_of_a_read(members[5], 10, is_about_a_batch)?;
    ensure!((12..=16).contains(&links.len()), "{links:?}");
    script.finish()
}

#[test]
fn any_seven_of_twelve_give_timestamps_without_waiting_for_an_election() -> Result<()> {
    let (mut script, members) = settled(12);
    let asker = members[11];
    let answers = script.links_of_a_read(asker, 10, |it| it.is_stamped())?;
    ensure!(answers.len() == 11, "{LOST_TRACK}");
    let usual = script.links_of_a_read(asker, 10, |it| it.is_stamped())?;
    for (endorser, _) in usual.into_iter().filter(|it| it.0 != members[0]).take(5) {
        script.cluster.pause(endorser);
    }
    script.links_of_a_read(asker, 20, |_| false).map(drop)
}

/// The first life's range is on its way to the followers. Its answer has come, and the asker is heard no more.
fn with_a_late_range() -> (Script, Vec<NodeId>, RequestId) {
    let (mut script, members) = settled(6);
    let (leader, asker, coordinators) = (members[0], members[1], members.clone());
    script.hold(|_, message| is_endorse(message));
    let read = script.ask_for_a_snapshot(asker);
    script.run_for(ms(4));
    assert!(!script.cluster.held.is_empty(), "{LOST_TRACK}");
    script.hold(move |(from, to), _| from == asker && coordinators.contains(&to));
    script.cut(&[leader], &[asker]);
    script.cluster.thaw(settled(6).0.cluster.freeze(leader), Behind);
    (script, members, read)
}

fn deliver_the_late_range(script: &mut Script, leader: NodeId) {
    for (link, bytes) in Vec::from_iter(script.cluster.held.extract_if(.., |it| it.0.0 == leader)) {
        script.cluster.release(link, bytes);
    }
    script.run_for(ms(20));
}

#[test]
fn no_range_counts_that_a_resumed_leader_has_issued_again_meanwhile() -> Result<()> {
    let (mut script, members, first) = with_a_late_range();
    let second = script.ask_for_a_snapshot(members[2]);
    script.run_for(ms(10));
    ensure!(script.snapshot_given_to(second).is_some(), "{LOST_TRACK}");
    deliver_the_late_range(&mut script, members[0]);
    ensure!(script.snapshot_given_to(first).is_none(), "both lives' timestamps count");
    probes::demand("a range comes to a follower after a higher one")
}

#[test]
fn nor_one_that_lacks_a_fence_which_the_second_life_has_logged() -> Result<()> {
    let (mut script, members, read) = with_a_late_range();
    let shard = script.setup.topology.shards().last().expect("there is one").clone();
    script.cluster.crash(shard.members[0]);
    script.await_entry(members[2])?;
    deliver_the_late_range(&mut script, members[0]);
    ensure!(script.snapshot_given_to(read).is_none(), "timestamps count without the fence");
    probes::demand("a range comes to a follower after a later entry")
}

/// Two shards want fences, and each life logs one. The first life's messages come in order, or without its entry.
#[test]
fn nor_if_the_first_life_has_logged_another_entry_in_its_place() -> Result<()> {
    let fencing = || {
        let (mut script, members) = settled(6);
        let (leader, shards) = (members[0], script.setup.topology.shards().to_vec());
        script.hold(move |(_, to), message| to == leader && message.is_fence());
        shards[1..3].iter().for_each(|it| script.cluster.crash(it.members[0]));
        script.run_for(ms(900));
        (script, members, [shards[1].members, shards[2].members])
    };
    for is_entry_lost in [false, true] {
        let (mut script, members, [one, other]) = fencing();
        let (leader, asker, coordinators) = (members[0], members[1], members.clone());
        script.cluster.has_lost_data = true;
        script.expect_exposure(&members, Topology::CATALOG);
        let fences = script.lose_held();
        let fence = |script: &mut Script, shard: Membership, logger| {
            let end = |it: &mut Script| {
                it.cluster.replica(logger, Topology::CATALOG).map(|it| it.last_index)
            };
            let before = end(script);
            let (link, bytes) =
                fences.iter().rfind(|it| shard.contains(&it.0.0)).context(LOST_TRACK)?;
            script.cluster.release(*link, bytes.clone());
            script.run_for(ms(5));
            ensure!(end(script) == before.map(|it| it + 1), "{LOST_TRACK}");
            Ok(())
        };
        script.hold(move |(from, to), it| {
            from == leader && to != asker || to == leader && it.is_fence()
        });
        fence(&mut script, one, leader)?;
        script.cluster.held.retain(|it| it.0.0 == leader && !is_entry_lost);
        let read = script.ask_for_a_snapshot(asker);
        script.run_for(ms(4));

        script.hold(move |(from, to), it| {
            from == asker && coordinators.contains(&to) || to == leader && it.is_fence()
        });
        script.cut(&[leader], &[asker]);
        script.cluster.thaw(fencing().0.cluster.freeze(leader), Behind);
        fence(&mut script, other, members[2])?;
        deliver_the_late_range(&mut script, leader);
        ensure!(script.snapshot_given_to(read).is_none(), "timestamps count without the fence");
    }
    probes::demand("a range comes to a follower after another life's entry")
}

/// The followers have the entry that finishes it. Only the first life hears so.
#[test]
fn nor_if_the_snapshot_is_from_just_before_the_upgrade_was_finished() -> Result<()> {
    let newest = ClusterVersion::NEWEST;
    let finishing = || {
        let (mut script, members) = settled_at(6, ClusterVersion::OLDEST);
        let change = Change::Upgrade(Versions { required: newest, active: newest });
        script.hold(|_, it| it.is_within(Topology::CATALOG) && it.contains("MsgAppendResponse"));
        script.cluster.ask(members[0], Request::Reshape(change.into()));
        script.run_for(ms(15));
        (script, members)
    };
    let (mut script, members) = finishing();
    let (leader, asker, coordinators) = (members[0], members[1], members.clone());
    script.release();
    script.hold(move |(from, to), _| match from == leader {
        true => to != asker,
        false => from == asker && to != leader && coordinators.contains(&to),
    });
    script.run_for(ms(2));
    let first = script.ask_for_a_snapshot(asker);
    script.run_for(ms(4));
    let has_heard = script.cluster.topology_of(leader).layout().versions.active;
    ensure!(has_heard == newest, "{LOST_TRACK}");

    script.cut(&[leader], &[asker]);
    script.cluster.thaw(finishing().0.cluster.freeze(leader), Behind);
    let coordinators = members.clone();
    script.hold(move |(from, to), _| from == asker && coordinators.contains(&to));
    let second = script.ask_for_a_snapshot(members[2]);
    script.run_for(ms(6));
    ensure!(script.snapshot_given_to(second).is_some(), "{LOST_TRACK}");
    deliver_the_late_range(&mut script, leader);
    let given = [first, second].map(|it| script.snapshot_given_to(it));
    ensure!(given[0].is_none(), "both lives' timestamps count: {given:?}");
    Ok(())
}

/// The leader's first answer is lost, and its second range reaches only the asker.
#[test]
fn an_endorsement_counts_for_no_other_range() -> Result<()> {
    let (mut script, members) = settled(6);
    let leader = members[0];
    script.hold(move |(from, _), message| from == leader && message.is_stamped());
    let read = script.ask_for_a_snapshot(members[1]);
    script.run_for(ms(4));
    script.lose_held();
    script.cut(&[leader], &members[2..]);
    script.run_for(ms(60));
    ensure!(script.snapshot_given_to(read).is_none(), "a range counts that no majority has heard");
    script.cluster.network.heal();
    script.run_for(ms(300));
    ensure!(script.snapshot_given_to(read).is_some(), "it is not asked for again");
    script.finish()
}

#[test]
fn a_follower_endorses_nothing_that_it_has_not_heard_from_the_leader_itself() -> Result<()> {
    let (mut script, members) = settled(6);
    script.cut(&members[..1], &members[5..]);
    script.run_for(ms(2_000));
    for _ in 0..6 {
        let answers = script.links_of_a_read(members[1], 10, |it| it.is_stamped())?;
        ensure!(answers.iter().all(|it| it.0 != members[5]), "a range has gone by a detour");
    }
    script.finish()
}

#[test]
fn until_the_upgrade_is_finished_the_leader_waits_for_a_round_instead() -> Result<()> {
    let (earlier, newest) = (ClusterVersion::OLDEST, ClusterVersion::NEWEST);
    let (mut script, members) = settled_at(6, earlier);
    ensure!(script.links_of_a_read(members[1], 10, is_endorse)?.is_empty());
    script.hold(|_, it| it.is_within(Topology::CATALOG) && it.contains("Confirmed"));
    let read = script.ask_for_a_snapshot(members[1]);
    script.run_for(ms(15));
    ensure!(script.snapshot_given_to(read).is_none(), "timestamps leave unheard");
    script.release();

    let change = Change::Upgrade(Versions { required: newest, active: newest });
    script.cluster.ask(members[0], Request::Reshape(change.into()));
    script.run_for(ms(3_000));
    ensure!(!script.links_of_a_read(members[1], 10, is_endorse)?.is_empty());
    script.finish()
}
