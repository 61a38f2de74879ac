//! A shard leader's part in [closing](ledgerline_protocol::closing): it parks a decision group, and takes it back.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp};
use ledgerline_protocol::closing::Closed;
use ledgerline_protocol::{
    self as protocol, AttemptId, Every, Extent, Fence, Moment, PageSize, probe,
};

use super::{Context, Leader, ask_for_page};
use crate::state::{ParkedIntent, Parking, Tail};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// The intents go into one entry, and into every checkpoint. They may take this share of the backlog's bound.
const BACKLOG_DIVISOR: usize = 8;
/// A handover waits less long for a farewell's pledge, so by now it has been called off.
const CLEARANCE_PATIENCE: Duration = Duration::from_millis(200);

pub struct ParkedGroups {
    /// Each with the closing that it is parked for.
    pub closings: BTreeMap<GroupId, Timestamp>,
    /// News of an earlier closing is out of date.
    reopened: ByGroup<Timestamp>,
    asking: Every,
    /// The parkings that wait for a [pledge](ledgerline_protocol::pledge) to be cleared, each with its number.
    unlogged: BTreeMap<GroupId, (u64, Tail)>,
    farewell_began: Moment,
}

impl Default for ParkedGroups {
    fn default() -> Self {
        let (closings, reopened, unlogged, farewell_began) = Default::default();
        Self { closings, reopened, unlogged, farewell_began, asking: Every::new(ASK_AGAIN_AFTER) }
    }
}

impl ParkedGroups {
    pub fn contains(&self, group: GroupId) -> bool {
        self.closings.contains_key(&group)
    }

    fn is_news(&self, group: GroupId, closing: Timestamp) -> bool {
        closing > self.reopened[group] && self.closings.get(&group).is_none_or(|it| closing > *it)
    }
}

impl Leader {
    /// A leader that the catalog has fenced knows nothing of its successor's votes.
    pub(super) fn park_closed_groups(&mut self, closed: Closed, cx: &mut Context) {
        for (group, closing) in closed.closings {
            if closed.fence <= self.term && self.parked.is_news(group, closing) {
                self.park(group, closing, cx);
            }
        }
    }

    fn park(&mut self, group: GroupId, closing: Timestamp, cx: &mut Context) {
        while self.apply_decision(cx) {}
        let mut room = cx.setup.tuning.backlog_bytes / BACKLOG_DIVISOR;
        let Some(parking) = self.parking(group, closing, &mut room) else { return };
        probe!("a shard parks a decision group");
        self.shut_out(group, closing, cx.now);
        self.log_once_cleared([(group, parking)], cx);
    }

    /// It must vote for none of these groups again, unless it takes that back.
    fn log_once_cleared(
        &mut self,
        parkings: impl IntoIterator<Item = (GroupId, Tail)>,
        cx: &mut Context,
    ) {
        let pledge = cx.pledging.pledge_to_stop(cx.now);
        self.parked.unlogged.extend(parkings.into_iter().map(|(group, it)| (group, (pledge, it))));
        self.log_cleared_parkings(cx);
    }

    pub(super) fn log_cleared_parkings(&mut self, cx: &Context) {
        let cleared = self.parked.unlogged.extract_if(.., |_, it| cx.pledging.is_cleared(it.0));
        let parkings = Vec::from_iter(cleared.map(|(_, (_, parking))| parking));
        if !parkings.is_empty() {
            self.batches.close_with(&parkings, cx);
        }
    }

    /// `None` if the group's intents do not fit.
    fn parking(&mut self, group: GroupId, closing: Timestamp, room: &mut usize) -> Option<Tail> {
        let first = AttemptId { group, term: Term::default(), sequence: 0 };
        let holders = self.holders.iter_mut_from(first).take_while(|(it, _)| it.group == group);
        let intents = holders.map(|(attempt, holder)| {
            *room = room.checked_sub(size_of::<ParkedIntent>() + holder.intent.effects.len())?;
            Some(ParkedIntent::new(attempt, &holder.intent))
        });
        let intents = intents.collect::<Option<_>>()?;
        Some(Tail::Parking(group, Some(Parking { closing, term: self.term, intents })))
    }

    /// Logs all that its successor needs, unless that is too much. Returns false if it is to be called again.
    pub fn bid_farewell(&mut self, cx: &mut Context) -> bool {
        if !self.is_serving() {
            return true;
        }
        if !self.batches.can_propose_all(cx) {
            return false;
        }
        if !self.has_left {
            self.leave(cx);
        }
        self.log_cleared_parkings(cx);
        self.batches.propose_at_once(cx);
        !self.has_left || self.parked.unlogged.is_empty()
    }

    pub fn largest_unlogged_bytes(&self, can_propose: bool) -> usize {
        let batch = if can_propose { self.batches.next_bytes() } else { 0 };
        self.holders.iter().map(|it| it.intent.effects.len()).fold(batch, usize::max)
    }

    pub fn is_past_its_farewell(&self, now: Moment) -> bool {
        let ParkedGroups { unlogged, farewell_began, .. } = &self.parked;
        self.has_left && (unlogged.is_empty() || now - *farewell_began >= CLEARANCE_PATIENCE)
    }

    fn leave(&mut self, cx: &mut Context) {
        let mut room = cx.setup.tuning.backlog_bytes / BACKLOG_DIVISOR;
        let groups = cx.setup.topology.decision_groups().iter().map(|group| group.id);
        let open = Vec::from_iter(groups.filter(|&group| !self.parked.contains(group)));
        let parkings = open.iter().map(|&it| self.parking(it, Parking::FAREWELL, &mut room));
        if let Some(parkings) = parkings.collect::<Option<Vec<_>>>() {
            probe!("a shard's leader bids farewell");
            self.log_once_cleared(open.into_iter().zip(parkings), cx);
            self.parked.farewell_began = cx.now;
            (self.has_left, self.has_more) = (true, false);
        }
    }

    /// After a takeover, the log is to have the groups parked that it did without, and no others.
    pub(super) fn log_parkings(&mut self, cx: &mut Context) {
        let mut tail = Vec::new();
        for group in cx.setup.topology.decision_groups().iter().map(|group| group.id) {
            let logged = cx.state.parkings.get(&group).map(|it| it.closing);
            match self.parked.closings.get(&group).copied() {
                closing if closing == logged => {}
                Some(closing) => {
                    let parking = self.parking(group, closing, &mut { usize::MAX });
                    self.log_once_cleared(parking.map(|it| (group, it)), cx);
                }
                None => tail.push(Tail::Parking(group, None)),
            }
        }
        if !tail.is_empty() {
            self.batches.close_with(&tail, cx);
        }
    }

    /// The group may lack a successor's fence, and would then pass on a refusal that is no longer true.
    pub(super) fn shut_out(&mut self, group: GroupId, closing: Timestamp, now: Moment) {
        while let Some((_, ticket)) = self.branches.first_of(group) {
            self.drop_branch(ticket, now);
        }
        self.parked.closings.insert(group, closing);
        self.keys.locks.parked_through = Some(self.next_ticket);
        self.keys.locks.queues.wake_all();
    }

    pub(super) fn ask_for_parked_groups(&mut self, cx: &mut Context) {
        if self.parked.closings.is_empty() || !self.parked.asking.is_due(cx.now) {
            return;
        }
        let (shard, nonce, asker) = (cx.replica.group(), self.nonce, cx.setup.me);
        let leader = protocol::Leader { node: asker, term: self.term };
        for (&group, &closing) in &self.parked.closings {
            let (after, size) = (self.batches.progress.place(group), PageSize::Reopened(closing));
            ask_for_page(
                Fence { group, shard, leader, nonce, asker, after, size },
                cx.setup,
                cx.out,
            );
        }
    }

    /// Takes the group back, if it has been reopened since the closing. Inquiries then settle its intents.
    pub(super) fn handle_extent(&mut self, extent: Extent, cx: &mut Context) {
        let Extent { group, nonce, is_askers, dropped, end, reopened, .. } = extent;
        let is_later = self.parked.closings.get(&group).is_some_and(|it| *it < reopened);
        if nonce != self.nonce || !is_later {
            return;
        }
        let place = self.batches.progress.place(group);
        let first = AttemptId { group, term: Term::default(), sequence: 0 };
        let held =
            self.holders.iter_mut_from(first).take_while(|(it, _)| it.group == group).count();
        if !is_askers || place < dropped || end.beyond(place) > held as u64 {
            // Only old disks can cause this. The next takeover will read the feed, or halt.
            tracing::error!(%group, ?place, ?end, "a parked group has commits that were not parked");
            return cx.replica.hear_of_term(Term(self.term.0 + 1));
        }
        probe!("a shard takes a decision group back");
        self.parked.closings.remove(&group);
        self.parked.unlogged.remove(&group);
        self.parked.reopened[group] = reopened;
        self.batches.close_with(&[Tail::Parking(group, None)], cx);
        self.inquirer.note_new_leader(group, Term(u64::MAX));
    }
}
