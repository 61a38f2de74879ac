//! The story `carts`: timers, currencies and scans in reverse, under every fault.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::{Ask, check::firings};
use ledgerline_model::{Answer, ReadRequest, Topology, timer};
use ledgerline_protocol::Response;

use crate::clients::{Carts, Clients, Extremes, Variations};
use crate::cluster::page_cache::PageCache;
use crate::plots::{spread_out, storm};
use crate::{Dice, Setup, Sim, Story, Time, both, group_size, ms, recovery, trace, unix_ms};

pub fn tell(seed: u64) -> Result<Sim> {
    let mut dice = Dice::new(seed ^ u64::from_be_bytes(*b"...carts"));
    let mut setup = Setup::random(&mut dice, group_size(seed));
    // Small limits are where pages end in every way, but they leave no room for a timer.
    let has_timers = dice.percent(65) || crate::claiming::is_told();
    if !has_timers {
        setup = setup.with_small_limits(&mut dice);
    }
    let hardship = dice.u32(..4);
    if hardship == 0 {
        setup = setup.with_slow_machines(&mut dice);
    }
    trace!(Time::ZERO, "{setup:?}");
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((Story::Carts, seed));
    spread_out(&mut sim, &mut dice);
    for node in sim.setup.topology.nodes().filter(|_| hardship == 1) {
        let cache = PageCache::new(dice.span(ms(100), ms(2_000)), dice.fork());
        sim.cluster.host(node).drive.state().page_cache = Some(cache);
    }
    let told = if has_timers {
        let mut clients = buyers(&mut sim, dice.fork());
        both(storm(&mut sim, &mut clients, &mut dice), await_timers(&mut sim))
    } else {
        let extremes = |topology: &Topology, mut dice: Dice| {
            Variations::of(Extremes::new(topology, dice.fork()), dice)
        };
        let mut clients = Clients::new(&mut sim, extremes, dice.fork()).curious();
        storm(&mut sim, &mut clients, &mut dice)
    };
    both(told, sim.finish())?;
    check_none_is_early(&sim).map(|()| sim)
}

pub fn buyers(sim: &mut Sim, dice: Dice) -> Clients {
    let carts = |topology: &Topology, mut dice: Dice| {
        Variations::of(Carts::new(topology, dice.fork()), dice)
    };
    Clients::new(sim, carts, dice)
}

pub fn check_none_is_early(sim: &Sim) -> Result<()> {
    firings::check_none_is_early(&sim.terms(), &sim.history)
}

/// Every timer must end by firing or failing, if nobody has cancelled it.
pub fn await_timers(sim: &mut Sim) -> Result<()> {
    recovery::converges(sim).context("converging")?;
    let ask = Ask::Read(ReadRequest { snapshot: None, reads: Carts::timers() });
    // Some ids are dated an hour ahead, and so are their timers.
    let soon_ms = unix_ms(sim.now() + recovery::PATIENCE);
    let is_awaited = |it: timer::State| it.failure.is_none() && it.due.0 < soon_ms;
    sim.wait(recovery::PATIENCE, |sim| {
        let response = sim.call(sim.setup.topology.coordinators()[0], ask.clone(), ms(10_000));
        let Some(Response::Read(response)) = response else { bail!("{response:?}") };
        let is_pending =
            |it: &&Answer| matches!(it, Answer::Timer(Some(it)) if is_awaited(it.value));
        let pending = response.results.iter().find(is_pending);
        ensure!(pending.is_none(), "a timer has not fired: {pending:?}");
        Ok(())
    })
}
