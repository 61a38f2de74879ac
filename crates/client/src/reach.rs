//! Which coordinators are cut off from the cluster, although they answer this client.
//!
//! They are compared only with each other, so that none is avoided for a group that is really down.

use ledgerline_proto::pb;

/// For so long, one may merely be late with the news of an election.
const CUT_OFF_SWEEPS: u32 = 25;

/// By the coordinators' positions.
#[derive(Default)]
pub struct Reach(Vec<Standing>);

#[derive(Clone, Default)]
struct Standing {
    /// Whether it knows no leader of the catalog, and of how many groups in all. `None` unless it has said.
    lacks: Option<(bool, u32)>,
    sweeps_behind: u32,
}

impl Reach {
    /// Without an answer, it forgets the last.
    pub fn note(&mut self, at: usize, answer: Option<&pb::Leaders>) {
        self.0.resize(self.0.len().max(at + 1), Standing::default());
        self.0[at].lacks = answer.map(|it| (it.nodes.first() == Some(&-1), it.leaderless));
    }

    /// Returns whether any verdict has changed.
    pub fn sweep(&mut self) -> bool {
        let (least, mut has_changed) = (self.0.iter().filter_map(|it| it.lacks).min(), false);
        for Standing { lacks, sweeps_behind } in &mut self.0 {
            let was_cut_off = *sweeps_behind == CUT_OFF_SWEEPS;
            *sweeps_behind =
                if *lacks > least { CUT_OFF_SWEEPS.min(*sweeps_behind + 1) } else { 0 };
            has_changed |= was_cut_off != (*sweeps_behind == CUT_OFF_SWEEPS);
        }
        has_changed
    }

    pub fn is_cut_off(&self, at: usize) -> bool {
        self.0.get(at).is_some_and(|it| it.sweeps_behind == CUT_OFF_SWEEPS)
    }

    /// That coordinator, or if it is cut off, the next that is known not to be.
    pub fn stand_in_for(&self, at: usize) -> usize {
        if !self.is_cut_off(at) {
            return at;
        }
        let is_well = |&it: &usize| self.0[it].lacks.is_some() && !self.is_cut_off(it);
        (at..self.0.len()).chain(0..at).find(is_well).unwrap_or(at)
    }
}
