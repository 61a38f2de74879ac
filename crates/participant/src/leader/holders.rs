//! The branches that have been voted for, and the decisions on them that have yet to be applied.
//!
//! Each decision group's commits are applied in the order of its feed, so that one number says
//! which of them the table has. One that comes early waits for those before it.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_model::{AppId, ByGroup, GroupId, Timestamp};
use ledgerline_protocol::timing::IN_DOUBT_AFTER;
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{
    AttemptId, Decision, FeedOffset, Moment, prefetch, prefetch_range, probe,
};

use crate::branch::effect::Intent;
use crate::sorted_queue::ByAttempt;

/// The estimated cost of looking at one.
const GLANCE_WORK: Work = 20;

pub struct Holder {
    pub intent: Intent,
    /// Whose id it has. The log does not say that of a parked one.
    pub app: Option<AppId>,
    pub since: Moment,
    /// The last that was heard, so that repeats are not queued.
    decision: Option<Decision>,
    /// Of its first effect, so that this can be prefetched together with the effects.
    pub family: u64,
}

#[derive(Default)]
pub struct Holders {
    /// Each with the time from which to ask what became of it. A sweep for those so touches no holder.
    holders: ByAttempt<(Moment, Box<Holder>)>,
    /// The sum of each group's intents' work.
    work: ByGroup<Work>,
    decided: VecDeque<(AttemptId, Decision)>,
    /// Commits that have overtaken others of their feed.
    early: BTreeMap<GroupId, BTreeMap<(FeedOffset, AttemptId), Timestamp>>,
}

impl Holders {
    pub fn insert(&mut self, attempt: AttemptId, intent: Intent, app: Option<AppId>, now: Moment) {
        self.work[attempt.group] += intent.work;
        let family = intent.first_family();
        let ask_at = now + IN_DOUBT_AFTER;
        let holder = Holder { intent, app, since: now, decision: None, family };
        assert!(
            self.holders.insert(attempt, (ask_at, Box::new(holder))),
            "an attempt is voted for once"
        );
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Box<Holder>> {
        let (_, holder) = self.holders.remove(attempt)?;
        self.work[attempt.group] -= holder.intent.work;
        // Decisions that have had to queue were in no forecast. They mostly come in this order.
        let mut next = self.holders.values_of(attempt.group).map(|it| &it.1);
        next.next().inspect(|it| prefetch_range(it.intent.effects.as_ptr(), 128));
        next.next().inspect(|it| prefetch::<Holder>(it));
        Some(holder)
    }

    pub fn get(&self, attempt: AttemptId) -> Option<&Holder> {
        self.holders.get(attempt).map(|(_, holder)| &**holder)
    }

    /// What a replay would cost if all the group's holders committed.
    pub fn work_of(&self, group: GroupId) -> Work {
        self.work[group]
    }

    pub fn oldest_since(&self) -> Option<Moment> {
        self.iter().inspect(|_| work::charge(GLANCE_WORK)).map(|it| it.since).min()
    }

    /// Queues a decision. Returns false if the attempt holds nothing.
    pub fn decide(&mut self, attempt: AttemptId, decision: Decision) -> bool {
        let Some((_, holder)) = self.holders.get_mut(attempt) else { return false };
        if holder.decision.replace(decision) != Some(decision) {
            self.decided.push_back((attempt, decision));
        }
        true
    }

    pub fn next_decision(&mut self) -> Option<(AttemptId, Decision)> {
        self.decided.pop_front()
    }

    /// Keeps a commit until it is [next in its feed](Self::release_early). Returns whether it is the only
    /// one of its group that is kept.
    pub fn keep_early(&mut self, attempt: AttemptId, at: Timestamp, place: FeedOffset) -> bool {
        probe!("a commit overtakes an earlier one of its feed");
        let early = self.early.entry(attempt.group).or_default();
        early.insert((place, attempt), at);
        early.len() == 1
    }

    pub fn last_early(&self, group: GroupId) -> Option<FeedOffset> {
        self.early.get(&group)?.last_key_value().map(|((place, _), _)| *place)
    }

    /// The table can take the group's commit at `next`. If that came early, it is decided next.
    pub fn release_early(&mut self, group: GroupId, next: FeedOffset) {
        let first = self.early.get_mut(&group).and_then(BTreeMap::first_entry);
        if let Some(first) = first.filter(|first| first.key().0 <= next) {
            let ((place, attempt), at) = first.remove_entry();
            self.decided.push_front((attempt, Decision::Commit { at, place }));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holder> {
        self.holders.values().map(|(_, holder)| &**holder)
    }

    /// In order of group, term and sequence number.
    pub fn iter_mut_from(
        &mut self,
        first: AttemptId,
    ) -> impl Iterator<Item = (AttemptId, &mut Holder)> {
        self.holders.iter_mut_from(first).map(|(attempt, (_, holder))| (attempt, &mut **holder))
    }

    /// The same, each with the time from which to ask about it.
    pub fn asking_from(
        &mut self,
        first: AttemptId,
    ) -> impl Iterator<Item = (AttemptId, &mut Moment, &Holder)> {
        self.holders
            .iter_mut_from(first)
            .map(|(attempt, (ask_at, holder))| (attempt, ask_at, &**holder))
    }
}

#[cfg(test)]
pub mod tests {
    use ledgerline_model::Term;

    use super::*;
    use crate::locks::Owner;

    pub const GROUP: GroupId = GroupId(1);

    pub fn attempt(sequence: u64) -> AttemptId {
        AttemptId { group: GROUP, term: Term(1), sequence }
    }

    pub fn holders(count: u64) -> Holders {
        let mut holders = Holders::default();
        for sequence in 0..count {
            let txn = "01900000-0000-7000-8000-000000000000".parse().unwrap();
            let intent = Intent {
                txn,
                owner: Owner::REPLAY,
                grounds: Default::default(),
                work: 7,
                effects: Vec::new(),
            };
            holders.insert(attempt(sequence), intent, None, Moment::default());
        }
        holders
    }

    #[test]
    fn a_repeated_decision_is_queued_once() {
        let mut holders = holders(1);
        assert!((0..3).all(|_| holders.decide(attempt(0), Decision::Abort)));
        assert!(!holders.decide(attempt(1), Decision::Abort));
        assert_eq!(holders.next_decision(), Some((attempt(0), Decision::Abort)));
        assert_eq!(holders.next_decision(), None);
    }

    #[test]
    fn an_early_commit_returns_when_its_feed_reaches_it() {
        let (mut holders, at, place) = (holders(2), Timestamp(9), FeedOffset(3));
        assert!(holders.keep_early(attempt(0), at, place));
        assert!(!holders.keep_early(attempt(1), at, FeedOffset(4)));
        holders.release_early(GROUP, FeedOffset(2));
        assert_eq!(holders.next_decision(), None);
        holders.release_early(GROUP, place);
        assert_eq!(holders.next_decision(), Some((attempt(0), Decision::Commit { at, place })));
    }

    #[test]
    fn a_groups_work_is_that_of_its_present_holders() {
        let mut holders = holders(3);
        holders.remove(attempt(1));
        assert_eq!([GROUP, GroupId(2)].map(|group| holders.work_of(group)), [14, 0]);
    }
}
