//! A decision group's followers apply only the commits' heads. Whoever needs a body must still find the right one.

use anyhow::{Result, ensure};
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::{GroupId, Json, NodeId, Op, Outcome, Transaction, doc};
use ledgerline_protocol::{Request, Response};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, Script, Sent};

const DECISION: GroupId = GroupId(1);

/// Each has bodies of other lengths.
pub fn checkout(seat: usize, order_bytes: usize) -> Vec<Op> {
    let order = doc::Change::Put(Json(format!(r#""{}""#, "x".repeat(order_bytes + seat))));
    let seat = seat.to_string();
    vec![ops::take("block", &seat, &seat.repeat(3)), ops::doc("ann", &seat, order, None)]
}

impl Script {
    pub fn seats_nodes(&self) -> Vec<NodeId> {
        let topology = &self.setup.topology;
        topology.group(topology.stores()[0].shards[0]).members.to_vec()
    }

    pub fn stall_the_seats_logs(&mut self) {
        self.seats_nodes().into_iter().for_each(|node| self.cluster.stall(node, &[Lane::Log]));
    }

    /// The shard restarts with none of those sales in its log, and halts unless each body gives the writes that it voted for.
    pub fn have_the_seats_replay(&mut self, sales: u64) -> Result<()> {
        let nodes = self.seats_nodes();
        for &node in &nodes {
            self.cluster.crash(node);
            self.cluster.stall(node, &[]);
            self.cluster.start(node);
        }
        self.await_leader(DECISION)?;
        let heir = self.await_leader(self.group_of(nodes[0]))?;
        let replayed = self.shard_stats(heir).map(|stats| stats.replayed);
        ensure!(replayed == Some(sales), "{replayed:?} of {sales} sales were run again");
        Ok(())
    }
}

#[test]
fn seven_followers_of_twelve_unpack_no_body_until_a_takeover_asks_and_then_have_them_all()
-> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    (0..5).try_for_each(|seat| script.commit(C0, checkout(seat, 100)))?;
    script.stall_the_seats_logs();
    (5..25).try_for_each(|seat| script.commit_unlogged(C0, checkout(seat, 100)))?;
    ensure!(probes::demand("an annex is unpacked").is_err(), "a follower has unpacked bodies");

    let leader = script.await_leader(DECISION)?;
    let others = (0..12).map(NodeId).filter(|&it| it != leader).take(4);
    others.chain([leader]).for_each(|node| script.cluster.crash(node));
    script.have_the_seats_replay(20)?;
    probes::demand("an annex is unpacked")?;
    script.finish()
}

/// Its record takes no effect, but its bodies lie ahead of the next commit's.
#[test]
fn a_commit_finds_its_bodies_behind_those_of_an_id_that_expired_in_the_same_entry() -> Result<()> {
    let mut script = Script::forgetful(4);
    script.run_for(ms(10_000));
    script.stall_the_seats_logs();
    // The horizon passes the id in the log, but the leader cannot apply that before the votes come.
    let is_an_entry = |it: &Sent| it.is_within(DECISION) && it.contains("MsgAppend,");
    script.hold(move |_, message| message.is_vote() || is_an_entry(message));
    let id = script.new_id(-3_900);
    let old = script.history.add(Transaction { id, ops: checkout(1, 50), basis: None });
    script.send(C2, old, ms(10_000));
    // If both came at once, the new id would be prepared first, and its bodies would lie ahead.
    script.run_for(ms(2));
    let new = script.begin(C2, checkout(2, 100));
    script.run_for(ms(1_500));
    script.lose_held();
    script.hold(move |_, message| is_an_entry(message));
    script.run_for(ms(600));
    script.release();
    script.run_for(ms(400));
    probes::demand("an id expires on its way to the log")?;
    let response = script.response(new);
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{LOST_TRACK}");
    script.have_the_seats_replay(1)?;
    script.finish()
}

/// The seats' own bodies would fit in one page.
#[test]
fn small_bodies_among_another_shards_large_ones_are_unpacked_a_few_at_a_time() -> Result<()> {
    let mut script = Script::new();
    script.stall_the_seats_logs();
    (0..80).try_for_each(|seat| script.commit_unlogged(C0, checkout(seat, 200_000)))?;
    script.cluster.crash(C2);
    script.have_the_seats_replay(80)?;
    probes::demand("a page ends because its bodies took long to unpack")?;
    script.finish()
}

#[test]
fn a_takeover_reads_commits_from_before_and_after_the_upgrade_that_brought_heads() -> Result<()> {
    let first = ClusterVersion::OLDEST;
    let mut script = Script::with(Setup::steady(Shape::default()).with_first_version(first));
    script.stall_the_seats_logs();
    (0..3).try_for_each(|seat| script.commit_unlogged(C0, checkout(seat, 100)))?;
    let (required, active) = (ClusterVersion::HEADS, ClusterVersion::HEADS);
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(Versions { required, active }).into()));
    script.run_for(ms(100));
    (3..6).try_for_each(|seat| script.commit_unlogged(C0, checkout(seat, 100)))?;
    for node in [C0, C1, C2] {
        script.cluster.crash(node);
        script.cluster.start(node);
    }
    script.have_the_seats_replay(6)?;
    probes::demand("an annex is unpacked")?;
    script.finish()
}
