//! The story `claims`: one of the others, whose clients also claim the best available seats.
//!
//! Those stories keep their own seeds, which have no claims.

use std::cell::Cell;

use anyhow::{Context, Result, ensure};
use ledgerline_history::check;
use ledgerline_model::{TxnId, layout::ClusterVersion};
use ledgerline_protocol::timing::GIVE_UP_AFTER;

use crate::{Dice, Sim, Story, ms};

/// Only in the first two are there timers, and so holds.
const PLOTS: [(Story, u32); 9] = [
    (Story::Carts, 8),
    (Story::Upgrade, 2),
    (Story::Tangle, 3),
    (Story::Split, 1),
    (Story::SplitAlone, 1),
    (Story::Upheaval, 1),
    (Story::Archive, 2),
    (Story::Heal, 1),
    (Story::Storm, 1),
];

thread_local!(static IS_TOLD: Cell<bool> = const { Cell::new(false) });

/// Whether this thread's story is to have claims.
pub(crate) fn is_told() -> bool {
    IS_TOLD.get()
}

pub(crate) fn tell(seed: u64) -> Result<Sim> {
    struct Telling;
    impl Drop for Telling {
        fn drop(&mut self) {
            IS_TOLD.set(false);
        }
    }
    let plot = Dice::new(seed ^ u64::from_be_bytes(*b"..claims")).pick_weighted(&PLOTS);
    IS_TOLD.set(true);
    let _telling = Telling;
    plot.tell(seed).with_context(|| format!("in the plot of `{plot}`"))
}

impl Sim {
    /// On a cluster that has converged, makes a few claims that have no rival.
    pub(crate) fn claim_alone(&mut self) -> Result<Vec<TxnId>> {
        let Some(mut claims) = self.claims.take() else { return Ok(Vec::new()) };
        // Its last finish may have been lost.
        self.run_for(GIVE_UP_AFTER);
        let claim = |_| {
            self.run_for(ms(500));
            let ask = self.transaction(vec![claims.claim(&[])]);
            let (node, id) = (self.setup.topology.coordinators()[0], ask.id().expect("a commit's"));
            self.call(node, ask, ms(10_000));
            ensure!(
                !self.unsettled.contains(&id) || self.is_too_early_to_claim(),
                "{id} is not answered"
            );
            Ok(id)
        };
        (0..4).map(claim).collect()
    }

    pub(crate) fn check_lone_claims(&self, ids: &[TxnId]) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        check::lone_claims(&self.terms(), &self.history, ids).context("the best seats")
    }

    pub(crate) fn is_too_early_to_claim(&self) -> bool {
        self.setup.topology.layout().versions.active < ClusterVersion::CLAIMS
    }
}
