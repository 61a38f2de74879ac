//! Shards' inquiries and fences, until a decision group's replica has time to answer them.
//!
//! One answer may take a millisecond, and after an outage every shard asks at once, by several
//! routes. So they wait here, and the shards take turns. Shards ask again, so dropping one is safe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{Fence, Inquiry, Moment, PageSize};

/// Enough for an inquiry about every attempt that a leader can have, twice over.
const PER_SHARD: usize = 32;
/// A busy node's turns are shorter than it takes to gather a parcel.
const POSTPONEMENT: Duration = Duration::from_micros(500);

pub enum Question {
    Inquiry(Inquiry),
    Fence(Fence),
}

#[derive(Default)]
pub struct Questions {
    /// With who sent each. No queue is empty.
    by_shard: BTreeMap<GroupId, VecDeque<(NodeId, Question)>>,
    /// The keys of that map, in the order in which they are served.
    turns: VecDeque<GroupId>,
    /// Each shard's latest small page and full page that wait for a parcel, and when those are tried again.
    postponed: BTreeMap<(GroupId, bool), (NodeId, Fence)>,
    resumes_at: Moment,
}

impl Questions {
    /// If the shard has too many waiting, its oldest goes: the newest says best what it lacks.
    pub fn push(&mut self, from: NodeId, question: Question) {
        let (Question::Inquiry(Inquiry { shard, .. }) | Question::Fence(Fence { shard, .. })) =
            question;
        let queue = self.by_shard.entry(shard).or_default();
        match queue.len() {
            0 => self.turns.push_back(shard),
            PER_SHARD => drop(queue.pop_front()),
            _ => {}
        }
        queue.push_back((from, question));
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty() && self.postponed.is_empty()
    }

    pub fn postpone(&mut self, from: NodeId, fence: Fence, now: Moment) {
        self.postponed.insert((fence.shard, fence.size == PageSize::Full), (from, fence));
        self.resumes_at = now + POSTPONEMENT;
    }

    pub fn resume(&mut self, now: Moment) {
        while now >= self.resumes_at
            && let Some((_, (from, fence))) = self.postponed.pop_first()
        {
            self.push(from, Question::Fence(fence));
        }
    }

    pub fn pop(&mut self) -> Option<(NodeId, Question)> {
        let shard = self.turns.pop_front()?;
        let queue = self.by_shard.get_mut(&shard).expect("it has a turn");
        let next = queue.pop_front();
        if queue.is_empty() {
            self.by_shard.remove(&shard);
        } else {
            self.turns.push_back(shard);
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_that_asks_all_the_time_neither_fills_memory_nor_delays_another() {
        let mut questions = Questions::default();
        for (from, shard) in (0..1_000).map(|from| (from, 2)).chain([(1_000, 3)]) {
            let (group, asker, shard) = (GroupId(1), NodeId(from), GroupId(shard));
            let (shard_term, attempts) = Default::default();
            let inquiry = Inquiry { group, asker, shard, shard_term, attempts };
            questions.push(asker, Question::Inquiry(inquiry));
        }
        let order = Vec::from_iter(std::iter::from_fn(|| questions.pop()).map(|(from, _)| from.0));
        assert_eq!((order.len(), &order[..3]), (PER_SHARD + 1, &[968, 1_000, 969][..]));
    }
}
