//! The whole cluster in one thread, from one seed, under every fault.
//!
//! The nodes are the production [`Node`](ledgerline_node::Node)s. Only what the server owns is
//! replaced: sockets, files and clocks. [`run`] tells the story of a seed; scripted tests drive a
//! [`Sim`] by hand. `docs/testing.md` says how to use both.

mod agenda;
pub mod clients;
pub mod cluster;
mod dice;
mod growth;
mod nemesis;
pub mod recovery;
pub mod runner;
mod setup;
mod sim;

use std::ops::Range;

use anyhow::{Context, Result};

pub use agenda::{Agenda, Time, ms, unix_ms, us};
use clients::Clients;
pub use dice::Dice;
pub use ledgerline_history::History;
use nemesis::Nemesis;
pub use setup::{ORDERS, PAYMENTS, Pace, SEATS, Setup, Shape};
pub use sim::Sim;

/// The seeds from here on have groups of five coordinators, and those below have groups of three.
pub const FIRST_SEED_OF_FIVE: u64 = 5_000_000_000_000;

/// These seeds, and for every third of them one with groups of five.
pub fn seeds_of_both_sizes(seeds: Range<u64>) -> Vec<u64> {
    let has_twin = |seed: &u64| seed.is_multiple_of(3) && *seed < FIRST_SEED_OF_FIVE;
    let twin = |seed| Some(seed).filter(has_twin).map(|seed| FIRST_SEED_OF_FIVE + seed);
    seeds.flat_map(|seed| [Some(seed), twin(seed)]).flatten().collect()
}

/// Forms a random cluster, loads it while breaking it, demands that it recovers, and checks
/// everything that its clients were told.
pub fn run(seed: u64) -> Result<Sim> {
    let mut dice = Dice::new(seed);
    let setup = Setup::random(&mut dice, if seed < FIRST_SEED_OF_FIVE { 3 } else { 5 });
    trace!(Time::ZERO, "{setup:?}");
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    let mut clients = Clients::new(&mut sim, dice.fork());

    let calm_at = sim.now() + dice.span(ms(2_000), ms(24_000));
    let mut nemesis = Nemesis::new(&mut sim.cluster, calm_at, dice.fork());
    clients.plan(sim.now(), calm_at, nemesis.moments());
    while sim.now() < calm_at {
        clients.run_until(&mut sim, nemesis.next_due().min(calm_at));
        nemesis.act(&mut sim.cluster);
    }
    nemesis.end_starved_pause(&mut sim.cluster);
    if dice.percent(5) {
        recovery::waits_with_two_disks_lost(&mut sim, &mut clients, &mut dice)
            .context("waiting while two disks are lost")?;
    }
    recovery::within_five_seconds(&mut sim, &mut dice).context("the five-second bound")?;
    if dice.percent(20) {
        recovery::converges(&mut sim).context("converging")?;
        sim.setup.topology.nodes().for_each(|node| sim.cluster.cut_power(node));
    }
    sim.finish()?;
    Ok(sim)
}

thread_local! {
    /// Whether this thread's run prints every event.
    pub static TRACING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

macro_rules! trace {
    ($now:expr, $($message:tt)*) => {
        if $crate::TRACING.get() {
            println!("{:10.6} {}", $now.as_secs_f64(), format_args!($($message)*));
        }
    };
}
use trace;
