//! A cluster over three regions: what a checkout waits for, and for how long a loss or a move stops the sales.

use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_model::{Json, Outcome, doc};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::regions::{
    GATHERING, Loss, ZONES, destroy_disks, gathered, new_homes, nodes_in,
};
use ledgerline_sim::{Dice, Setup, Shape, Sim, TRACING, Time, clients::ops, ms, us};

use crate::{C0, LOST_TRACK, Script};

const USUAL: [u64; 3] = [12, 60, 70];
/// Of the catalog and of each decision group.
const SIZES: [usize; 2] = [6, 12];

/// A checkout, and when it was sent.
type Sale = (RequestId, Time);

impl Script {
    fn at_home(size: usize, round_trips_ms: [u64; 3]) -> Result<Self> {
        TRACING.set(std::env::var_os("SIM_TRACE").is_some());
        let shape =
            Shape { coordinators: size, replicas: size, decision_groups: 2, ..Shape::default() };
        let mut setup = Setup::steady(shape).with_homes(&["east", "mid"]);
        // Parcels are then made as soon as they may be.
        (setup.tuning.parcel_bytes, setup.tuning.catch_up_bytes) = (1, 32 << 10);
        let mut script = Self(Sim::stretched(setup, round_trips_ms, Dice::new(0))?);
        script.wait(GATHERING, |sim| gathered(&mut sim.cluster, None))?;
        Ok(script)
    }

    /// Each buyer calls its group's leader, as a client that knows the layout does, or else a coordinator in `mid`.
    fn sell_steadily(&mut self, lasts: Duration, gap: Duration) -> Vec<Sale> {
        let (topology, end, mut sales) =
            (self.setup.topology.clone(), self.now() + lasts, Vec::new());
        while self.now() < end {
            let key = self.history.calls.len().to_string();
            let body = Json(format!(r#""{key:x>300}""#));
            let order = ops::doc(&key, "order", doc::Change::Put(body), None);
            let ask = self.transaction(vec![
                ops::take(&key, "seat", "sold"),
                ops::open(&key, false),
                order,
            ]);
            let group = topology.decision_group_of(ask.id().expect("it is a commit"));
            let via = self.cluster.leader(group).unwrap_or(crate::C1);
            sales.push((self.send(via, ask, ms(4_000)), self.now()));
            self.run_for(gap);
        }
        sales
    }

    /// When each that has committed was sent and answered.
    fn times(&self, sales: &[Sale]) -> Vec<(Time, Time)> {
        let times = sales.iter().filter_map(|&(call, sent)| match self.history.call(call).answer {
            Some((at, Response::Decided(Outcome::Committed(_)))) => Some((sent, at.at)),
            _ => None,
        });
        times.collect()
    }

    /// The median and the 99th percentile, at 2,000 checkouts a second.
    fn waits(&mut self) -> Result<[Duration; 2]> {
        self.sell_steadily(ms(400), us(500));
        let sales = self.sell_steadily(ms(300), us(500));
        self.run_for(ms(500));
        let mut waits = Vec::from_iter(self.times(&sales).iter().map(|it| it.1 - it.0));
        ensure!(waits.len() == sales.len(), "only {} of {} commit", waits.len(), sales.len());
        waits.sort_unstable();
        Ok([50, 99].map(|percent| waits[waits.len() * percent / 100]))
    }

    /// The longest time after `since` in which none of these commits.
    fn pause(&self, sales: &[Sale], since: Time) -> Duration {
        let ends = self.times(sales).into_iter().map(|it| it.1);
        let mut ends = Vec::from_iter(ends.chain([since, self.now()]));
        ends.sort_unstable();
        ends.windows(2).map(|it| it[1] - it[0]).max().unwrap_or(Duration::MAX)
    }
}

#[test]
fn a_checkout_takes_three_trips_to_the_nearest_region_and_none_to_the_far_one() -> Result<()> {
    for size in SIZES {
        for round_trips in [USUAL, [70, 200, 210]] {
            let [median, p99] = Script::at_home(size, round_trips)?.waits()?;
            let three_trips = ms(3 * round_trips[0]);
            println!("{size} coordinators at {round_trips:?}: median {median:?}, p99 {p99:?}");
            ensure!(median >= three_trips, "{median:?} is too little for three round trips");
            ensure!(
                median < three_trips + ms(12) && p99 < three_trips + ms(18),
                "{size} coordinators at {round_trips:?} take {median:?}, and {p99:?} at worst"
            );
        }
    }
    Ok(())
}

#[test]
fn sales_go_on_soon_after_any_region_falls_silent() -> Result<()> {
    for (size, zone) in SIZES.into_iter().flat_map(|size| ZONES.map(|zone| (size, zone))) {
        let mut script = Script::at_home(size, USUAL)?;
        script.sell_steadily(ms(500), ms(10));
        Loss::Pause.strike(&mut script.cluster, zone);
        let since = script.now();
        let mut sales = script.sell_steadily(ms(1_500), ms(10));
        // That is too soon for a hand-back, so the elections have chosen them.
        let terms = gathered(&mut script.cluster, Some(zone))?;
        sales.extend(script.sell_steadily(ms(1_500), ms(10)));
        let pause = script.pause(&sales, since);
        println!("{size} coordinators without {zone}: {pause:?}");
        ensure!(pause < ms(1_500), "{size} coordinators pause for {pause:?} without {zone}");
        ensure!(
            gathered(&mut script.cluster, Some(zone))? == terms,
            "the leaders have moved again"
        );
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_planned_move_is_quick_even_to_the_far_region_and_the_leaders_then_stay() -> Result<()> {
    for size in SIZES {
        let mut script = Script::at_home(size, USUAL)?;
        for homes in [["mid", "east"], ["west", "mid"]] {
            let (since, mut sales) = (script.now(), Vec::new());
            script.cluster.ask(C0, new_homes(&homes));
            while script.setup.topology.layout().homes != homes
                || gathered(&mut script.cluster, None).is_err()
            {
                ensure!(script.now() < since + GATHERING, "the leaders are not in {}", homes[0]);
                sales.extend(script.sell_steadily(ms(100), ms(20)));
            }
            let (took, terms) = (script.now() - since, gathered(&mut script.cluster, None)?);
            sales.extend(script.sell_steadily(ms(4_000), ms(20)));
            let pause = script.pause(&sales, since);
            println!("{size} coordinators to {homes:?}: {took:?}, pausing for {pause:?}");
            ensure!(pause < ms(1_000), "the move to {} pauses for {pause:?}", homes[0]);
            ensure!(gathered(&mut script.cluster, None)? == terms, "the leaders have moved again");
        }
        script.finish()?;
    }
    Ok(())
}

/// The cut comes first, since the simulator would deliver what was on its way.
#[test]
fn the_homes_disks_can_be_destroyed_just_after_its_last_acknowledgments() -> Result<()> {
    for size in SIZES {
        let mut script = Script::at_home(size, USUAL)?;
        let mut sales = script.sell_steadily(ms(300), ms(1));
        Loss::Destroy.strike(&mut script.cluster, "east");
        let cut = script.now();
        sales.extend(script.sell_steadily(ms(20), ms(1)));
        destroy_disks(&mut script.cluster, "east");
        let late = script.times(&sales).iter().filter(|it| it.1 > cut).count();
        ensure!(late > 0, "nothing was acknowledged in the last moments");
        script.wait(GATHERING, |sim| gathered(&mut sim.cluster, Some("east")))?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_home_whose_disks_are_slow_still_gives_up_its_leaders() -> Result<()> {
    let mut script = Script::at_home(6, USUAL)?;
    for node in ledgerline_sim::regions::nodes_in(&script.setup.topology, "east") {
        script.cluster.host(node).disk_delay = ms(300);
    }
    script.sell_steadily(GATHERING, ms(20));
    gathered(&mut script.cluster, Some("east"))?;
    script.finish()
}

/// Those leaders would not ask to lead for half a minute, or after relapses for eight.
#[test]
fn a_planned_move_does_not_wait_for_leaders_that_were_outdone_before_it() -> Result<()> {
    let mut script = Script::at_home(6, USUAL)?;
    for (delay, lasts) in [(ms(300), GATHERING), (Duration::ZERO, ms(4_000))] {
        for node in ledgerline_sim::regions::nodes_in(&script.setup.topology, "east") {
            script.cluster.host(node).disk_delay = delay;
        }
        script.sell_steadily(lasts, ms(20));
    }
    ensure!(gathered(&mut script.cluster, None).is_err(), "no leader is resting");
    script.cluster.ask(C0, new_homes(&["east", "west"]));
    script.wait(GATHERING, |sim| gathered(&mut sim.cluster, None))?;
    script.finish()
}

/// No spare can take the far region's members, so their repairs stay due.
#[test]
fn the_catalog_moves_with_the_rest_while_a_region_is_missing() -> Result<()> {
    let mut script = Script::at_home(6, USUAL)?;
    Loss::Kill.strike(&mut script.cluster, "west");
    script.run_for(ms(33_000));
    script.cluster.ask(C0, new_homes(&["mid", "east"]));
    script.wait(ms(1_000), |sim| {
        ensure!(sim.cluster.topology.layout().homes[0] == "mid", "the homes are unchanged");
        Ok(())
    })?;
    script.wait(GATHERING, |sim| gathered(&mut sim.cluster, Some("west")))?;
    script.finish()
}

/// The control is a single pause. Which of the double ones leave a leader resting goes by the phase of its rounds.
// Known issue: resting-leader-stays-away-from-home
#[test]
#[should_panic(expected = "ten seconds after two pauses, the leaders are not home")]
fn the_leaders_come_home_after_two_pauses() {
    let come_home = |pauses: &[(u64, u64)]| {
        let mut script = Script::at_home(6, USUAL).unwrap();
        let home = nodes_in(&script.cluster.topology, "east");
        script.sell_steadily(ms(500), ms(10));
        for &(pause_ms, gap_ms) in pauses {
            Loss::Pause.strike(&mut script.cluster, "east");
            script.sell_steadily(ms(pause_ms), ms(10));
            home.iter().for_each(|&node| script.cluster.resume(node, ms(0)));
            script.sell_steadily(ms(gap_ms), ms(10));
        }
        script.wait(GATHERING, |sim| gathered(&mut sim.cluster, None)).is_ok()
    };
    let long = (1_000, 1_000);
    assert!(come_home(&[long]), "{LOST_TRACK}");
    let are_home = [(200, 20), (400, 20), (400, 100)].iter().all(|&it| come_home(&[it, long]));
    assert!(are_home, "ten seconds after two pauses, the leaders are not home");
}
