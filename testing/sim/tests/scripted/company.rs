//! Coordinators whose threads are full of many groups' ticks.

use anyhow::{Result, ensure};
use ledgerline_model::{NodeId, Outcome};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes, us};

use crate::Script;

impl Script {
    /// Each gateway has a buyer every 2 ms. Every tenth is too late for its seat, and has a branch to undo.
    fn sell_steadily_via(
        &mut self,
        gateways: &[NodeId],
        millis: usize,
        calls: &mut Vec<RequestId>,
    ) {
        for &gateway in gateways.iter().cycle().take(millis / 2 * gateways.len()) {
            let number = calls.len();
            let seat = if number % 10 == 9 { number - 9 } else { number };
            let take = ops::take(&format!("block-{}", seat % 97), &seat.to_string(), "sold");
            let sale = self.led_by(gateway, vec![take, ops::open(&format!("{number}"), false)]);
            calls.push(self.send(gateway, sale, ms(5_000)));
            self.run_for(us(2_000 / gateways.len() as u64));
        }
    }
}

#[test]
fn full_threads_take_long_ticks_and_every_buyer_is_answered_though_a_leader_dies() -> Result<()> {
    let shape = Shape {
        coordinators: 12,
        replicas: 12,
        decision_groups: 6,
        shards: [16, 16, 0],
        ..Shape::default()
    };
    let mut script = Script::with(Setup::steady(shape));
    let topology = script.setup.topology.clone();
    let leaders = Vec::from_iter(topology.decision_groups().iter().map(|it| it.members[0]));
    script.run_for(ms(500));
    script.cluster.packets.cost = us(150);
    let mut calls = Vec::new();
    script.sell_steadily_via(&leaders, 1_600, &mut calls);
    probes::demand("a tick is long, since the thread is full of many groups' ticks")?;

    script.sell_steadily_via(&leaders[1..], 100, &mut calls);
    script.run_for(ms(400));
    script.cluster.crash(leaders[0]);
    script.sell_steadily_via(&leaders[1..], 200, &mut calls);
    script.run_for(ms(1_000));
    let outcomes = calls.iter().filter_map(|&it| match script.response(it) {
        Some(Response::Decided(outcome)) => Some(matches!(outcome, Outcome::Committed(_))),
        _ => None,
    });
    let (count, sold) =
        outcomes.fold((0, 0), |(count, sold), it| (count + 1, sold + usize::from(it)));
    ensure!((count, sold) == (calls.len(), count - count / 10), "{sold} of {count} are sold");
    script.cluster.packets.cost = us(0);
    script.finish()
}
