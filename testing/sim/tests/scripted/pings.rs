//! A cluster with so many groups that its leaders ping each other in turns.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_node::Message;
use ledgerline_sim::cluster::network::Limp;
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, Script};

const SLOW_LINK: Limp = Limp { delay: ms(60), loss_per_thousand: 0 };

impl Script {
    /// Twelve decision groups of five, and fifty shards. `rounds` shifts whose turn it is.
    fn wide(rounds: u32) -> Self {
        let shards = [17, 17, 16];
        let shape = Shape {
            coordinators: 12,
            replicas: 5,
            decision_groups: 12,
            shards,
            ..Shape::default()
        };
        let mut script = Self::with(Setup::steady(shape));
        script.run_for(ms(2_000) + ms(200) * rounds);
        script
    }

    /// Pings, pongs and the rest, over the next two seconds.
    fn signals_a_second(&mut self) -> u32 {
        let signals = Rc::new(Cell::new(0));
        let count = signals.clone();
        self.cluster.hold = Some(Box::new(move |_, message: &Message| {
            count.update(|it| it + u32::from(matches!(message, Message::Placement(..))));
            false
        }));
        self.run_for(ms(2_000));
        signals.get() / 2
    }

    fn every_leader(&mut self) -> Vec<Option<NodeId>> {
        let topology = self.setup.topology.clone();
        topology.groups().iter().map(|group| self.cluster.leader(group.id)).collect()
    }

    fn moved_since(&mut self, before: &[Option<NodeId>]) -> usize {
        self.every_leader().iter().zip(before).filter(|(now, then)| now != then).count()
    }
}

#[test]
fn pings_stay_few_when_every_leader_is_slow_and_when_a_shard_is_down() -> Result<()> {
    let mut script = Script::wide(0);
    let (topology, leaders) = (script.setup.topology.clone(), script.every_leader());
    let idle = script.signals_a_second();

    topology.shards()[0].members.into_iter().for_each(|node| script.cluster.crash(node));
    script.run_for(ms(3_000));
    let bereft = script.signals_a_second();
    ensure!(script.moved_since(&leaders) == 1, "a leader gave way for a shard that nobody reaches");

    let mut script = Script::wide(0);
    topology.nodes().for_each(|node| script.cluster.network.limp(node, SLOW_LINK));
    script.run_for(ms(2_000));
    let slow = script.signals_a_second();
    println!("{idle} when idle, {bereft} without a shard, {slow} when slow");
    ensure!(idle < 5_000 && bereft < 10_000 && slow < 12_000);
    Ok(())
}

#[test]
fn a_limping_leader_goes_within_two_seconds_though_it_pings_few() -> Result<()> {
    for is_shard in [false, true] {
        let mut script = Script::wide(0);
        let (topology, leaders) = (script.setup.topology.clone(), script.every_leader());
        let group = if is_shard { &topology.shards()[3] } else { &topology.decision_groups()[3] };
        script.cluster.network.limp(group.members[0], SLOW_LINK);
        script.run_for(ms(2_000));
        ensure!(script.cluster.leader(group.id).is_some_and(|it| it != group.members[0]));
        ensure!(script.moved_since(&leaders) == 1, "others have moved too");
    }
    Ok(())
}

#[test]
fn a_cut_that_holds_up_a_sale_is_found_without_waiting_for_its_turn() -> Result<()> {
    for rounds in 0..7 {
        let mut script = Script::wide(rounds);
        let topology = script.setup.topology.clone();
        let leader = topology.decision_groups()[3].members[0];
        script.cut(&[leader], &[topology.shards()[0].members[0]]);
        let block = ops::partition_in(&topology.stores()[0], 0, "block");
        let (sale, began) = (script.led_by(leader, vec![ops::put(&block, "1", "")]), script.now());
        script.decide(C0, sale)?;
        let took = script.now() - began;
        println!("it took {took:?}");
        ensure!(took < ms(2_000));
    }
    Ok(())
}
