//! Applies the entries that a majority has on disk, on every replica, and hands the leader each outcome in them.

use std::collections::BTreeSet;

use bytes::Bytes;
use ledgerline_model::{Outcome, Term, Timestamp};
use ledgerline_protocol::{Moment, work::Allowance};
use ledgerline_replica::{Annex, Event, ParcelId};

use super::DecisionReplica;
use crate::Shared;
use crate::decision::bodies::Bodies;
use crate::decision::heads::Records;
use crate::decision::outcomes::{Applied, Decided, Record};
use crate::decision::questions::Question;

impl DecisionReplica {
    pub(super) fn follow_log(&mut self, left_bytes: Option<usize>, shared: &mut Shared) {
        while let Some(event) = self.replica.poll_leaving(left_bytes) {
            match event {
                Event::Apply(term, entry, annex) => {
                    self.apply(term, &entry, annex, shared.clock.now, Some(shared));
                }
                Event::Lead(term) => self.lead(term, shared),
                Event::Yield => self.stop_leading(shared),
                Event::CheckpointDue => self.begin_checkpoint(),
                Event::Restore(state) => self.restore_checkpoint(&state, &shared.topology),
            }
            self.settle();
        }
    }

    /// For a follower that is [lent](super::replicas) to its group's thread.
    pub(super) fn apply_apart(&mut self, allowance: Allowance, now: Moment) {
        while let Some(Event::Apply(term, entry, annex)) = self.replica.poll_entry(allowance) {
            self.apply(term, &entry, annex, now, None);
            self.settle();
        }
    }

    fn settle(&mut self) {
        if self.replica.has_served_with_all_it_applied() {
            self.clearance.note_served(self.state.newest);
        }
    }

    /// Only a leader needs `shared`.
    fn apply(
        &mut self,
        term: Term,
        entry: &Bytes,
        annex: Option<Annex>,
        now: Moment,
        mut shared: Option<&mut Shared>,
    ) {
        let mut bodies = Bodies::of(term, entry, annex);
        // For archives and the change feed, which read the same entry: the records that had no effect.
        let (mut void, mut is_sorted, mut named) = (Vec::new(), true, BTreeSet::new());
        let previous = self.state.newest;
        let is_archived =
            self.state.unread.is_some() && self.state.holds.archived_index().is_some();
        let mut next_claimed = None;
        for (number, record) in (0..).zip(Records::of(entry)) {
            let (record, mark) = (record.expect("checksummed"), self.state.newest);
            if let Record::Claimed(run) = record {
                next_claimed = Some(run);
                continue;
            }
            if let Record::Head { name: Some(name), .. } = record {
                named.insert(ParcelId { term, number: name.number });
                self.state.named_through = Some(Timestamp::MAX);
            }
            let (branches, claimed) = (bodies.locate(&record), next_claimed.take());
            let table = self.replica.table_mut();
            let applied = self.state.apply(record, term, &branches, claimed.as_ref(), table);
            self.new_outcomes += usize::from(matches!(applied, Applied::Decided(..)));
            match applied {
                Applied::Ticked => self.last_tick = Some(now),
                Applied::Decided(_, None) => void.push(number),
                Applied::Decided(_, Some(Decided { outcome: Outcome::Committed(at), .. })) => {
                    is_sorted &= at > mark;
                }
                _ => {}
            }
            if let Some(shared) = &mut shared {
                self.tell_the_leader(applied, shared);
            }
        }
        self.state.feeds.end_entry();
        self.replica.lender.last_added = self.state.last_added();
        self.replica.lender.trail.annotate(self.state.newest, void);
        // The first release logged commits in any order.
        if !is_sorted {
            self.replica.lender.trail.leave_gap();
        }
        self.keep_for_a_first_reader(previous, &named);
        if let Some(unread) = &mut self.state.unread {
            unread.note_named(self.replica.applied_index(), &named);
            unread.drop_through(self.state.holds.archived_index().unwrap_or(u64::MAX));
        }
        if !named.is_empty() {
            self.state.named_through = Some(self.state.newest);
            if !is_archived {
                self.replica.lender.trail.begin_anew();
            }
        }
    }

    fn tell_the_leader(&mut self, applied: Applied, shared: &mut Shared) {
        let Some((leader, mut cx)) = self.decision_leader(shared) else { return };
        match applied {
            Applied::Decided(txn, decided) => leader.handle_decided(txn, decided, &mut cx),
            // The shard's new leader can now be told what it has missed.
            Applied::Fenced(fence) => self.ask(fence.asker, Question::Fence(fence)),
            Applied::Dropped(shard, bytes) => leader.load.handle_dropped(shard, bytes, cx.now),
            Applied::Probed(id) => leader.load.handle_probed(id.group, id, cx.now),
            Applied::Held(hold) => leader.handle_held(hold, &mut cx),
            Applied::Recalled | Applied::Followed | Applied::Ticked => {}
        }
    }
}
