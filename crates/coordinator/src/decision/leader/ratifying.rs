//! A decision leader's part in a [growth](ledgerline_protocol::growth).

use ledgerline_model::{NodeId, TxnId, limits};
use ledgerline_protocol::growth::{AboutGrowth, Dowry, Ratified};
use ledgerline_protocol::{ToCoordinator, probe};

use super::{Context, DecisionLeader};
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

impl DecisionLeader {
    /// A request for any other id is dropped. Its gateway sends it again, to the home that it has by then.
    pub(super) fn may_take_on(&self, id: TxnId, cx: &Context) -> bool {
        if cx.shared.topology.version() < cx.state.ratified.layout {
            probe!("a decision leader waits for the layout that its group has ratified");
            return false;
        }
        cx.shared.topology.may_decide(self.group, id)
    }

    pub fn ratify(&mut self, asker: NodeId, proposal: Ratified, dowry: Dowry, cx: &mut Context) {
        if cx.shared.topology.version() < proposal.layout {
            return;
        }
        if cx.state.ratified.layout >= proposal.layout {
            let fences = cx.state.feeds.iter().map(|(shard, it)| (shard, it.fence)).collect();
            let dowry = Dowry { fences, holds: cx.state.holds.for_a_new_log() };
            let (group, latest_ms) = (self.group, self.latest_id_ms(cx));
            let answer = AboutGrowth::Ratified { group, proposal, latest_ms, dowry };
            cx.shared.send(asker, ToCoordinator::Growth(answer.into()));
        } else {
            self.log_proposal(proposal, dowry, cx);
        }
    }

    /// An old group does so unasked. So does any whose disks have forgotten a proposal.
    pub fn follow_growths(&mut self, cx: &Context) {
        if let Some(proposal) = Ratified::due_from(self.group, &cx.shared.topology) {
            self.log_proposal(proposal, Dowry::default(), cx);
        }
    }

    fn log_proposal(&mut self, proposal: Ratified, dowry: Dowry, cx: &Context) {
        if self.ratifying.max(cx.state.ratified.layout) < proposal.layout {
            self.ratifying = proposal.layout;
            dowry.fences.iter().for_each(|(shard, &term)| self.recall_fence(shard, term));
            for hold in dowry.holds.into_iter().filter(|&it| !cx.state.holds.has_reader_of(it)) {
                self.proposals.push(&Record::Hold(hold), cost::VISIT);
            }
            self.proposals.push(&Record::Ratified(proposal), cost::VISIT);
        }
    }

    /// No later id has an outcome here, is under way, or has had an outcome that has expired or was lost in a restore.
    fn latest_id_ms(&self, cx: &Context) -> u64 {
        let pending = self.pending.keys().map(|it| it.id.unix_ms());
        let restored_ms = cx.state.restored_ms.max(cx.state.built_ms);
        let lost = (cx.state.restored_ms > 0)
            .then(|| restored_ms.saturating_add(limits::ID_AHEAD.as_millis() as u64));
        let others = pending.chain(cx.replica.table().last_family()).chain(lost);
        others.fold(cx.state.horizon.before_ms, u64::max).min(TxnId::LAST_UNIX_MS)
    }
}
