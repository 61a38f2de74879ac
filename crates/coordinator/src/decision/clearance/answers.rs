//! What a shard's leader shows by its answer to a [roll call](super::roll_call).

use ledgerline_model::{GroupId, Term, Timestamp};
use ledgerline_protocol::{FeedOffset, Nonce, ShardMemory};

use super::roll_call::RollCall;
use super::terms::{BELIEVED_TERMS, LEAPT_TERMS};
use super::{Action, Actions, Clearance, View};

impl Clearance {
    pub(super) fn roll_call_with(&mut self, nonce: Nonce) -> Option<&mut RollCall> {
        self.roll_call.as_mut().filter(|it| it.nonce == nonce)
    }

    pub(super) fn note_leaders_answer(
        &mut self,
        (shard, nonce): (GroupId, Nonce),
        reached: FeedOffset,
        memory: ShardMemory,
        view: &View,
        out: &mut Actions,
    ) {
        self.watch.note_answer(shard, nonce, reached);
        let Some(roll_call) = self.roll_call_with(nonce) else { return };
        if !roll_call.note(shard, reached, view, out) {
            return;
        }
        roll_call.await_layout(shard, memory.layout);
        roll_call.recall_fence(shard, memory.term, view, out);
        let has_leapt = view.replica.has_missed_a_vouch(memory.group_term);
        if has_leapt {
            roll_call
                .note_missed_vouch(shard, memory.group_term.min(Term(nonce.term.0 + LEAPT_TERMS)));
        }
        let furthest = view.state.newest.0.saturating_add(BELIEVED_TERMS * Timestamp::PER_TERM);
        self.issued =
            self.issued.max(memory.issued.max(memory.layout.version).min(Timestamp(furthest)));
        let term = memory.group_term.min(Term(nonce.term.0 + BELIEVED_TERMS));
        // Until then a shard could hold the group up anyway, by its silence.
        if !view.replica.is_in_use() && term > nonce.term && !has_leapt {
            out.push(Action::EnterTerm(term));
        } else if view.replica.term().is_none_or(|it| it >= term)
            || !self.terms.believe(shard, term)
        {
            return;
        }
        tracing::warn!(?shard, "a shard has heard of a later term of this decision group");
    }
}
