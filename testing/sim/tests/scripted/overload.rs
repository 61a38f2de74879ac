//! Who is served, and who is turned away.

use anyhow::{Result, ensure};
use ledgerline_model::{Outcome, Transaction};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C2, SEATS, Script};

fn narrow() -> Script {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.attempts = 8;
    Script::with(setup)
}

/// Sends so many old ids and then so many fresh ones, all at once. Returns how many of each commit.
fn offer(script: &mut Script, old: usize, fresh: usize) -> [usize; 2] {
    let calls = [(old, -1_000), (fresh, 0)].map(|(count, ahead_ms)| {
        let send = |_| {
            let id = script.new_id(ahead_ms);
            let ops = vec![ops::put("block", &id.to_string(), "")];
            let ask = script.history.add(Transaction { id, ops, basis: None });
            script.send(C2, ask, ms(5_000))
        };
        (0..count).map(send).collect::<Vec<_>>()
    });
    script.run_for(ms(1_000));
    let committed =
        |&call: &_| matches!(script.response(call), Some(Response::Decided(Outcome::Committed(_))));
    calls.map(|calls| calls.into_iter().filter(committed).count())
}

#[test]
fn a_burst_waits_its_turn_but_after_an_overload_old_ids_give_way_for_a_time() -> Result<()> {
    let mut script = narrow();
    let burst = offer(&mut script, 10, 10);
    ensure!(burst == [10, 10], "of a burst, {burst:?} committed");
    let flood = offer(&mut script, 0, 200);
    ensure!((1..100).contains(&flood[1]), "of a flood, {flood:?} committed");
    let aftermath = offer(&mut script, 20, 1);
    ensure!(aftermath == [1, 1], "just after it, {aftermath:?} committed");
    script.run_for(ms(10_000));
    let later = offer(&mut script, 10, 10);
    ensure!(later == [10, 10], "of a later burst, {later:?} committed");
    script.finish()
}

/// More come back than the queue holds. After an overload, the next lot would get one place.
fn old_ids_get_the_spare_room(mut script: Script) -> Result<()> {
    let crowd = offer(&mut script, 200, 0);
    ensure!((1..100).contains(&crowd[0]), "of the crowd, {crowd:?} committed");
    let [old, fresh] = offer(&mut script, 20, 1);
    ensure!(old > 1 && fresh == 1, "{old} old ids committed, and {fresh} fresh");
    script.finish()
}

#[test]
fn those_who_waited_through_a_power_cut_are_not_held_back() -> Result<()> {
    let mut script = narrow();
    let topology = script.setup.topology.clone();
    topology.nodes().for_each(|node| script.cluster.cut_power(node));
    topology.nodes().for_each(|node| script.cluster.start(node));
    script.run_for(ms(2_000));
    old_ids_get_the_spare_room(script)
}

#[test]
fn nor_are_those_who_waited_for_a_shard() -> Result<()> {
    let mut script = narrow();
    SEATS.iter().for_each(|&node| script.cluster.pause(node));
    ensure!(offer(&mut script, 0, 10) == [0, 0], "the shard is away");
    SEATS.iter().for_each(|&node| script.cluster.resume(node, ms(0)));
    script.run_for(ms(2_000));
    old_ids_get_the_spare_room(script)
}
