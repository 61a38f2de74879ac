//! Saves the state beside each checkpoint of the table, and takes it back after a restart or a copy.

use ledgerline_model::{Timestamp, Topology, layout::ClusterVersion};
use ledgerline_protocol::probe;
use ledgerline_protocol::work::{Allowance, Work};

use super::DecisionReplica;
use crate::decision::outcomes::State;

impl DecisionReplica {
    pub(super) fn restore_checkpoint(&mut self, state: &[u8], topology: &Topology) {
        self.state = State::decode(state).expect("checksummed");
        self.replica.lender.trail.annotate(self.state.newest, Vec::new());
        self.replica.lender.last_added = self.state.last_added();
        // Or a stretch that ends in this very turn would pass for as old as the cluster.
        self.pass_on_holds(topology);
        self.state.feeds.rebuild_indexes();
        if self.state.feeds.oldest_parcel().is_some() {
            self.replica.lender.withhold_checkpoints();
        }
        (self.outline, self.last_tick) = (None, None);
    }

    /// An added group gets the readers' holds with its first proposal, and must have kept its log for them until then.
    pub(super) fn pass_on_holds(&mut self, topology: &Topology) {
        let (group, growths) = (self.replica.group(), &topology.layout().growths);
        let lacks_its_dowry = self.state.ratified.layout == Timestamp::default()
            && growths.iter().any(|it| it.groups.contains(&group));
        let trail = &mut self.replica.lender.trail;
        let is_young = self.state.has_only_whole_entries() && (lacks_its_dowry || trail.is_young());
        trail.keep(self.state.holds.wanted(is_young));
    }

    pub(super) fn pass_on_breaks(&mut self) {
        let (breaks, replica) = (&self.state.breaks, &mut self.replica);
        replica.lender.may_be_old = self.clearance.may_be_old();
        replica.lender.whole_after =
            breaks.whole_after().filter(|_| breaks.unlogged(replica).is_none());
    }

    pub(super) fn begin_checkpoint(&mut self) {
        self.replica.begin_checkpoint(self.state.retention());
        self.outline = Some(self.state.outline());
    }

    /// The feeds hold megabytes at any instant, and writing those again would hold up the log. But
    /// a moment later the shards have logged them, and the checkpoint can leave them out.
    pub(super) fn complete_checkpoint(&mut self, turn_work: Work, version: ClusterVersion) {
        if self.replica.lender.trail.awaits_reader() && self.replica.can_checkpoint_wait() {
            return;
        }
        let is_time = |outline: &mut State| {
            let feeds = &self.state.feeds;
            feeds.have_passed(&outline.feeds)
                || !self.replica.can_checkpoint_wait()
                    && feeds.unpack_for(&outline.feeds, Allowance::of(turn_work))
        };
        if let Some(mut state) = self.outline.take_if(is_time) {
            self.state.feeds.fill(&mut state.feeds);
            if state.feeds.oldest_parcel().is_some() {
                probe!("a checkpoint refers to a parcel");
                self.replica.lender.withhold_checkpoints();
            }
            state.horizon.behind_ms.take_if(|_| version < ClusterVersion::HORIZON_DATES);
            self.replica.complete_checkpoint(state.encode());
        }
    }
}
