//! A planned move meets one lost disk, at each of its stages.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_node::Message;
use ledgerline_protocol as protocol;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::healing::{is_whole_without, removal};
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, LOST_TRACK, SEATS, Script};

const DECISION: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

/// A group of three, of which one follower is to leave.
struct Move {
    script: Script,
    group: GroupId,
    leader: NodeId,
    leaving: NodeId,
    third: NodeId,
}

impl Move {
    fn of(group: GroupId) -> Result<Self> {
        let mut script = Script::with(Setup::steady(Shape::default()).with_spares(1, 1));
        script.sell_seat("0")?;
        script.run_for(ms(3_000));
        let (leader, members) =
            (script.await_leader(group)?, script.cluster.topology.group(group).members);
        let leaving = if group == SHARD { SEATS[1] } else { C1 };
        let third = members.into_iter().find(|&it| it != leader && it != leaving);
        Ok(Self { script, group, leader, leaving, third: third.context(LOST_TRACK)? })
    }

    /// The third replica exchanges nothing with its group, and these nodes do not answer the census.
    fn cut_off_the_third(&mut self, uncounted: Vec<NodeId>) {
        let Self { group, third, .. } = *self;
        self.script.cluster.hold = Some(Box::new(move |(from, to), message| match message {
            Message::Replica(of, _) => *of == group && [from, to].contains(&third),
            Message::Protocol(protocol::Message::Census(_)) => uncounted.contains(&from),
            _ => false,
        }));
    }

    fn order(&mut self) {
        let request = removal(&self.script.cluster.topology, self.leaving, false);
        self.script.cluster.ask(C0, request);
    }

    fn has_begun(&self) -> bool {
        !self.script.cluster.topology.group(self.group).members.contains(&self.leaving)
    }

    fn wipe(&mut self, node: NodeId) {
        self.script.cluster.crash(node);
        self.script.cluster.swap_files(node, self.group, Directory::default());
        self.script.cluster.start(node);
    }

    fn ends_unaided(mut self, sold: &[&str]) -> Result<()> {
        let leaving = self.leaving;
        self.script.wait(ms(20_000), |sim| is_whole_without(&sim.cluster.topology, &[leaving]))?;
        self.script.run_for(ms(1_000));
        self.script.finds_sold(sold)?;
        self.script.finish()
    }
}

/// A leaving node that only the catalog cannot hear is replaced at once, and still holds a copy that counts.
#[test]
fn no_member_moves_while_another_lags() -> Result<()> {
    for group in [Topology::CATALOG, DECISION, SHARD] {
        for seems_silent in [false, true] {
            let mut it = Move::of(group)?;
            it.cut_off_the_third(Vec::from_iter(seems_silent.then_some(it.leaving)));
            it.script.sell_seat("1")?;
            it.script.run_for(ms(3_000));
            it.order();
            it.script.run_for(ms(5_000));
            ensure!(it.script.cluster.topology.is_leaving(it.leaving), "{LOST_TRACK}");
            ensure!(!it.has_begun(), "group {group} has given up one of two copies");
            it.wipe(it.leader);
            it.script.lose_held();
            it.ends_unaided(&["0", "1"])?;
        }
    }
    Ok(())
}

#[test]
fn nor_while_one_hears_its_leader_but_gets_no_entries() -> Result<()> {
    let mut it = Move::of(SHARD)?;
    let third = it.third;
    it.script.hold(move |(_, to), message| to == third && message.contains("Append"));
    it.script.sell_seat("1")?;
    it.script.run_for(ms(1_100));
    it.order();
    it.script.run_for(ms(5_000));
    let replica = it.script.cluster.replica(third, SHARD).context(LOST_TRACK)?;
    ensure!(replica.leader == Some(it.leader), "{LOST_TRACK}");
    ensure!(!it.has_begun(), "the shard has given up one of two copies");
    it.script.lose_held();
    it.ends_unaided(&["0", "1"])
}
