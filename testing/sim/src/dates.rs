//! What the checkers need to judge dates and timers. The API layer, which dates entries, is not simulated.

use anyhow::{Result, bail};
use ledgerline_history::check::outcomes;
use ledgerline_model::{Date, Outcome, Topology};
use ledgerline_protocol::{DateQuestion, Request, RequestId, Response};

use crate::{Sim, ms, recovery};

/// Far from the ids of the history's calls.
const FIRST_ID: u64 = 1 << 41;

impl Sim {
    pub(crate) fn record_clocks(&mut self) {
        let voters = |topology: &Topology| {
            topology.coordinators().iter().copied().filter(|&it| !topology.is_idle(it)).collect()
        };
        self.history.clocks = self.cluster.clock_errors.clone();
        self.history.clocks.voters = self
            .cluster
            .every_topology()
            .flat_map(|it| [voters(it), it.coordinators().to_vec()])
            .collect();
    }

    /// Asks for the date of every commit. No other call may be under way.
    pub(crate) fn read_dates(&mut self) -> Result<()> {
        let fates = outcomes::check(&self.history).unwrap_or_default();
        let at = |outcome| if let Some(Outcome::Committed(at)) = outcome { Some(at) } else { None };
        let mut stamps = Vec::from_iter(fates.values().filter_map(|it| at(it.outcome)));
        stamps.sort();
        let (mut rest, mut id) = (&stamps[..], RequestId(FIRST_ID));
        while !rest.is_empty() {
            let dates = self.wait(recovery::PATIENCE, |sim| {
                let (node, until) = (sim.setup.topology.coordinators()[0], sim.now() + ms(6_000));
                let request = Request::Date(DateQuestion::DatesOf(rest.to_vec()));
                id.0 += 1;
                sim.cluster.submit(node, id, request, ms(5_000), ms(0));
                match std::iter::from_fn(|| sim.cluster.run_until(until)).find(|it| it.0 == id) {
                    Some((_, Some(Response::Dates(dates)))) => Ok(dates),
                    other => bail!("{other:?}"),
                }
            })?;
            let known =
                rest.iter().zip(&dates).filter_map(|(at, it)| Some((*at, Date((*it)? * 1_000))));
            self.history.dates.extend(known);
            rest = &rest[dates.len()..];
        }
        Ok(())
    }
}
