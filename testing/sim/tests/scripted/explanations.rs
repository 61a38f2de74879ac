//! What coordinators note of a slow or refused transaction names its true cause.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Op, Reason, TxnId, doc};
use ledgerline_protocol::notes::{Course, Names, Notes, Wait};
use ledgerline_protocol::{Admin, RequestId, Response, TxnKey};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};
use ledgerline_storage::Lane;

use crate::{LOST_TRACK, PAYMENTS, SEATS, Script};

const DECISION: GroupId = GroupId(1);
const VOTE: usize = 1;
const LOG: usize = 3;
const TALLY: usize = 4;

/// With its decision leader, and after one commit.
fn of_sizes(test: impl Fn(&mut Script, NodeId) -> Result<()>) -> Result<()> {
    [3, 12].into_iter().try_for_each(|replicas| {
        let shape = Shape { coordinators: replicas, replicas, ..Shape::default() };
        let mut script = Script::with(Setup::steady(shape));
        let leader = script.await_leader(DECISION)?;
        script.commit(leader, vec![ops::put("other", "1", "ann")])?;
        test(&mut script, leader)?;
        script.finish()
    })
}

fn sale(buyer: &str) -> Vec<Op> {
    vec![ops::take("gala", "12", buyer), ops::open(buyer, false)]
}

fn longest(course: &Course) -> Option<usize> {
    (0..course.steps_us.len()).max_by_key(|&it| course.steps_us[it])
}

impl Script {
    fn id_in(&self, call: RequestId) -> Result<TxnId> {
        self.history.call(call).ask.id().context(LOST_TRACK)
    }

    fn notes_on(&mut self, node: NodeId, call: RequestId) -> Result<Notes> {
        let txn = TxnKey { id: self.id_in(call)?, app: <_>::default() };
        match self.cluster.admin(node, Admin::Notes(txn)) {
            Some(Response::Notes(notes)) => Ok(*notes),
            other => anyhow::bail!("it answers {other:?}"),
        }
    }

    fn course_of(&mut self, node: NodeId, call: RequestId) -> Result<Course> {
        self.notes_on(node, call)?.course.context("its course is not noted")
    }

    fn replicas_of(&self, shard: usize) -> (GroupId, Vec<NodeId>) {
        let shard = &self.setup.topology.shards()[shard];
        (shard.id, shard.members.to_vec())
    }
}

#[test]
fn a_quick_commit_and_a_lost_race_leave_no_notes() -> Result<()> {
    of_sizes(|script, leader| {
        for buyer in ["ann", "bob"] {
            let call = script.begin(leader, sale(buyer));
            script.run_for(ms(500));
            ensure!(script.history.call(call).answer.is_some(), "{LOST_TRACK}");
            ensure!(script.notes_on(leader, call)? == Notes::default());
        }
        Ok(())
    })
}

#[test]
fn a_frozen_shard_is_blamed_and_so_is_the_holder_of_a_key() -> Result<()> {
    of_sizes(|script, leader| {
        let ((seats, _), (payments, frozen)) = (script.replicas_of(0), script.replicas_of(1));
        frozen.iter().for_each(|&it| script.cluster.pause(it));
        let holder = script.begin(leader, sale("ann"));
        let waiter = script.begin(leader, vec![ops::take("gala", "12", "bob")]);
        script.run_for(ms(4_000));
        frozen.iter().for_each(|&it| script.cluster.resume(it, ms(0)));

        let notes = script.notes_on(leader, holder)?;
        let (blamed, course) = notes.blamed.zip(notes.course).context("nothing is noted")?;
        ensure!((blamed.reason, blamed.shard) == (Reason::Unavailable, payments), "{blamed:?}");
        ensure!(course.is_silent && longest(&course) == Some(VOTE), "{course:?}");

        let notes = script.notes_on(leader, waiter)?;
        let (blamed, course) = notes.blamed.zip(notes.course).context("nothing is noted")?;
        let names = Some(Names { partition: "gala".into(), key: Some("12".into()) });
        ensure!((blamed.reason, blamed.shard, &blamed.names) == (Reason::Busy, seats, &names));
        let holder = TxnKey { id: script.id_in(holder)?, app: <_>::default() };
        let wait = (seats, Wait::Key(names, Some(holder), 1));
        ensure!(course.wait.as_deref() == Some(&wait), "the holder is not named: {course:?}");
        Ok(())
    })
}

#[test]
fn a_short_wait_for_a_key_is_not_blamed_for_a_long_one_for_a_shard() -> Result<()> {
    of_sizes(|script, leader| {
        let ((payments, slow), (_, holding)) = (script.replicas_of(1), script.replicas_of(2));
        slow.iter().chain(&holding).for_each(|&it| script.cluster.pause(it));
        let order = ops::doc("bob", "1", doc::Change::Delete, None);
        script.begin(leader, vec![ops::put("gala", "12", "bob"), order]);
        script.run_for(ms(10));
        let call =
            script.begin(leader, vec![ops::put("gala", "12", "ann"), ops::open("ann", false)]);
        script.run_for(ms(90));
        holding.iter().for_each(|&it| script.cluster.resume(it, ms(0)));
        script.run_for(ms(130));
        slow.iter().for_each(|&it| script.cluster.resume(it, ms(0)));
        script.run_for(ms(1_000));
        let course = script.course_of(leader, call)?;
        ensure!(course.slowest == Some(payments) && course.wait.is_none(), "{course:?}");
        Ok(())
    })
}

#[test]
fn the_members_whose_disks_are_slow_are_named() -> Result<()> {
    of_sizes(|script, leader| {
        let members = script.setup.topology.group(DECISION).members;
        let followers = members.iter().copied().filter(|&it| it != leader);
        let slow = Vec::from_iter(followers.take(members.len() / 2 + 1));
        slow.iter().for_each(|&it| script.cluster.stall(it, &[Lane::Log]));
        let call = script.begin(leader, sale("ann"));
        script.run_for(ms(150));
        slow.iter().for_each(|&it| script.cluster.stall(it, &[]));
        script.run_for(ms(500));
        let course = script.course_of(leader, call)?;
        ensure!(longest(&course) == Some(LOG) && course.late == slow, "{slow:?}: {course:?}");
        Ok(())
    })
}

#[test]
fn a_wait_for_the_shards_disks_is_noted_though_the_decision_was_quick() -> Result<()> {
    of_sizes(|script, leader| {
        let slow = Vec::from_iter((0..3).flat_map(|it| script.replicas_of(it).1));
        slow.iter().for_each(|&it| script.cluster.stall(it, &[Lane::Log]));
        let call = script.begin(leader, sale("ann"));
        script.run_for(ms(150));
        slow.iter().for_each(|&it| script.cluster.stall(it, &[]));
        script.run_for(ms(500));
        let course = script.course_of(leader, call)?;
        ensure!(longest(&course) == Some(TALLY) && course.tallier.is_some(), "{course:?}");
        Ok(())
    })
}

#[test]
fn a_shard_that_loses_its_leader_is_blamed_for_the_wait() -> Result<()> {
    let mut script = Script::new();
    let leader = script.await_leader(DECISION)?;
    script.commit(leader, vec![ops::put("other", "1", "ann")])?;
    script.cluster.pause(PAYMENTS[0]);
    let call = script.begin(leader, sale("ann"));
    script.run_for(ms(3_000));
    script.cluster.resume(PAYMENTS[0], ms(0));
    let course = script.course_of(leader, call)?;
    let [seats, payments] = [SEATS[0], PAYMENTS[0]].map(|it| script.group_of(it));
    ensure!(course.attempts > 1 && seats != payments, "{LOST_TRACK}");
    ensure!(course.slowest == Some(payments) && longest(&course) == Some(VOTE), "{course:?}");
    script.finish()
}
