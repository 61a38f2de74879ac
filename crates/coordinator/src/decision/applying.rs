//! Applies the log on every replica, and tells the leader which of its records have come back.

use bytes::Bytes;
use ledgerline_model::{Outcome, Term};
use ledgerline_protocol::codec;
use ledgerline_replica::Event;

use super::DecisionReplica;
use crate::Shared;
use crate::decision::leader::DecisionLeader;
use crate::decision::outcomes::{Applied, Decided, State};
use crate::decision::questions::Question;
use crate::decision::roll_call::Trust;

impl DecisionReplica {
    pub(super) fn follow_log(&mut self, shared: &mut Shared) {
        while let Some(event) = self.replica.poll() {
            match event {
                Event::Restore(state) => {
                    self.state = State::decode(&state).expect("checksummed");
                    self.replica.lender.trail.annotate(self.state.newest, Vec::new());
                    self.state.feeds.rebuild_indexes();
                    (self.outline, self.last_tick) = (None, None);
                }
                Event::Apply(term, entry) => self.apply(term, &entry, shared),
                Event::Lead(term) => self.lead(term, shared),
                Event::Yield => {
                    (self.decision_leader, self.callers) = Default::default();
                    self.roll_call.take_if(|_| !matches!(self.trust, Trust::Vouched));
                }
                Event::CheckpointDue => {
                    self.replica.begin_checkpoint(self.state.retention());
                    self.outline = Some(self.state.outline());
                }
            }
        }
    }

    fn apply(&mut self, term: Term, entry: &Bytes, shared: &mut Shared) {
        let (mut void, mut is_sorted) = (Vec::new(), true);
        for (number, record) in (0..).zip(codec::decode_each(entry)) {
            let (record, mark) = (record.expect("checksummed"), self.state.newest);
            let applied = self.state.apply(record, term, entry, self.replica.table_mut());
            self.new_outcomes += usize::from(matches!(applied, Applied::Decided(..)));
            match applied {
                Applied::Ticked => self.last_tick = Some(shared.clock.now),
                Applied::Decided(_, None) => void.push(number),
                Applied::Decided(_, Some(Decided { outcome: Outcome::Committed(at), .. })) => {
                    is_sorted &= at > mark;
                }
                _ => {}
            }
            let Some((decision_leader, mut cx)) = self.decision_leader(shared) else { continue };
            match applied {
                Applied::Decided(txn, decided) => {
                    decision_leader.handle_decided(txn, decided, &mut cx)
                }
                Applied::Fenced(fence) => self.ask(fence.asker, Question::Fence(fence)),
                Applied::Dropped(shard, bytes) => decision_leader.room.give_back(shard, bytes),
                Applied::Probed(id) => decision_leader.handle_probed(id.group, id, cx.now),
                Applied::Recalled | Applied::Followed | Applied::Ticked => {}
            }
        }
        self.replica.lender.trail.annotate(self.state.newest, void);
        // The first release logged commits in any order.
        if !is_sorted {
            self.replica.lender.trail.leave_gap();
        }
    }

    fn lead(&mut self, term: Term, shared: &mut Shared) {
        let last_tick = self.last_tick.unwrap_or(shared.clock.now);
        self.decision_leader =
            Some(DecisionLeader::new(self.replica.group(), term, &self.state, last_tick, shared));
        self.begin_roll_call(term, shared);
        self.announce_afresh();
    }

    /// The feeds hold megabytes at any instant, and writing those again would hold up the log. But
    /// a moment later the shards have logged them, and the checkpoint can leave them out.
    pub(super) fn complete_checkpoint(&mut self) {
        if self.replica.lender.trail.awaits_reader() && self.replica.can_checkpoint_wait() {
            return;
        }
        let is_time = |outline: &mut State| {
            self.state.feeds.have_passed(&outline.feeds) || !self.replica.can_checkpoint_wait()
        };
        if let Some(mut state) = self.outline.take_if(is_time) {
            self.state.feeds.fill(&mut state.feeds);
            self.replica.complete_checkpoint(state.encode());
        }
    }
}
