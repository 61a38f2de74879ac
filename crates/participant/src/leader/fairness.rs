//! Shares the leader's thread and memory among partitions, so that an overloaded one slows only
//! those who use it.
//!
//! Requests are grouped into *flows*, as packets are in a router, and two of a router's techniques
//! apply: deficit round robin (Shreedhar and Varghese, 1995) for the thread, and dynamic thresholds
//! (Choudhury and Hahne, 1998) for memory.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use ledgerline_model::partition_hash;
use ledgerline_protocol::HashMap;
use ledgerline_protocol::work::{MICROSECOND, Work};

use crate::locks::Ticket;

/// What a flow may use in each round: about two checkouts' branches. Not tuned.
const QUANTUM: Work = 10 * MICROSECOND;
/// One step can cost milliseconds. More debt than this is forgiven, so that a flow that is alone
/// does not have to count it off in hundreds of empty rounds.
const MOST_DEBT: Work = 64 * QUANTUM;

/// Requests that queue together. Most flows are named by the partition that a request begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flow {
    Branches(u64),
    Reads(u64),
    /// Reads that need more than one slice. They are done one after the other, so that a crowd of
    /// them does not reach its deadline half done, and short reads do not wait for them.
    LongReads(u64),
    /// The one [long branch](super::long_branches) that is being evaluated.
    LongBranch,
    /// What branches keep of what they have had fetched. It is never queued. As one flow, it takes
    /// at most half of the memory that is free.
    Pins,
    /// The same for reads, which so cannot leave the branches none.
    PinsOfReads,
}

impl Flow {
    pub fn of_branches(partition: &str) -> Self {
        Self::Branches(partition_hash(partition))
    }

    pub fn of_reads(partition: &str) -> Self {
        Self::Reads(partition_hash(partition))
    }

    pub fn of_long_reads(partition: &str) -> Self {
        Self::LongReads(partition_hash(partition))
    }
}

/// Requests that are ready for a slice of the thread. Flows take turns, and get equal time.
#[derive(Default)]
pub struct RunQueue {
    flows: HashMap<Flow, Backlog>,
    /// A flow stays here until its debt is paid, even with nothing queued. Otherwise one that sends
    /// a costly request at a time would never owe anything.
    round: VecDeque<Flow>,
    queued: usize,
}

#[derive(Default)]
struct Backlog {
    tickets: VecDeque<Ticket>,
    /// Work that the flow has had beyond its share.
    debt: Work,
}

impl RunQueue {
    pub fn has(&self, flow: Flow) -> bool {
        self.first_of(flow).is_some()
    }

    pub fn first_of(&self, flow: Flow) -> Option<Ticket> {
        self.flows.get(&flow)?.tickets.front().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.queued == 0
    }

    pub fn push(&mut self, flow: Flow, ticket: Ticket) {
        self.tickets_of(flow).push_back(ticket);
    }

    /// For a request that keeps its place at the head of its flow.
    pub fn push_front(&mut self, flow: Flow, ticket: Ticket) {
        self.tickets_of(flow).push_front(ticket);
    }

    /// The request whose turn it is. Call [`charge`](Self::charge) once it has had its slice.
    pub fn pop(&mut self) -> Option<(Flow, Ticket)> {
        loop {
            let flow = *self.round.front()?;
            let backlog = self.flows.get_mut(&flow).expect("it is in the round");
            if backlog.debt >= QUANTUM && self.queued > 0 {
                backlog.debt -= QUANTUM;
                self.round.rotate_left(1);
            } else if let Some(ticket) = backlog.tickets.pop_front() {
                self.queued -= 1;
                return Some((flow, ticket));
            } else {
                self.flows.remove(&flow);
                self.round.pop_front();
            }
        }
    }

    /// The flow's first request, out of turn.
    pub fn pop_from(&mut self, flow: Flow) -> Option<Ticket> {
        let ticket = self.flows.get_mut(&flow)?.tickets.pop_front()?;
        self.queued -= 1;
        Some(ticket)
    }

    /// The request that was popped last has done this much work.
    fn charge(&mut self, work: Work) {
        self.charge_to(*self.round.front().expect("a request was popped"), work);
    }

    /// The same for one that may have been out of turn.
    pub fn charge_to(&mut self, flow: Flow, work: Work) {
        let backlog = self.flows.get_mut(&flow).expect("it is in the round");
        backlog.debt = backlog.debt.saturating_add(work).min(MOST_DEBT);
    }

    /// The same for requests that are far longer than a quantum, of which the longest do `most`.
    pub fn charge_in_proportion(&mut self, work: Work, most: Work) {
        self.charge(QUANTUM.max(work.min(most) * MOST_DEBT / most));
    }

    /// The caller adds one.
    fn tickets_of(&mut self, flow: Flow) -> &mut VecDeque<Ticket> {
        self.queued += 1;
        let begin = || {
            self.round.push_back(flow);
            Backlog::default()
        };
        &mut self.flows.entry(flow).or_insert_with(begin).tickets
    }
}

/// The memory of the requests that the leader has not finished with.
///
/// A flow may hold only as much as remains free. So one flow can take half of the limit, two can
/// take a third each. It takes hundreds of full flows to leave no room for a newcomer's small request.
pub struct Memory {
    limit: usize,
    used: usize,
    by_flow: HashMap<Flow, usize>,
}

/// One request's part of the [`Memory`].
pub struct Share {
    flow: Flow,
    bytes: usize,
}

impl Share {
    pub fn empty(flow: Flow) -> Self {
        Self { flow, bytes: 0 }
    }

    pub fn flow(&self) -> Flow {
        self.flow
    }
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: 0, by_flow: HashMap::default() }
    }

    /// Returns false if there is no room, and the request must be shed. A request that is alone
    /// always has room, so that any legal request can succeed.
    #[must_use]
    pub fn resize(&mut self, share: &mut Share, bytes: usize) -> bool {
        let must_grow = bytes > share.bytes;
        self.release(share);
        let own = self.by_flow.get(&share.flow).copied().unwrap_or(0) + bytes;
        if must_grow && self.used > 0 && own > self.limit.saturating_sub(self.used + bytes) {
            return false;
        }
        self.by_flow.insert(share.flow, own);
        self.used += bytes;
        share.bytes = bytes;
        true
    }

    /// By how much a flow may grow.
    pub fn spare(&self, flow: Flow) -> usize {
        self.limit.saturating_sub(self.used + self.by_flow.get(&flow).unwrap_or(&0)) / 2
    }

    pub fn release(&mut self, share: &mut Share) {
        let bytes = std::mem::take(&mut share.bytes);
        if bytes > 0
            && let Entry::Occupied(mut own) = self.by_flow.entry(share.flow)
        {
            self.used -= bytes;
            *own.get_mut() -= bytes;
            if *own.get() == 0 {
                own.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT: Flow = Flow::Branches(1);
    const OTHER: Flow = Flow::Branches(2);

    #[test]
    fn a_request_does_not_wait_for_another_flows_backlog() {
        let mut queue = RunQueue::default();
        (0..1_000).for_each(|ticket| queue.push(HOT, ticket));
        queue.push(OTHER, 1_000);
        let mut order = Vec::new();
        while let Some((_, ticket)) = queue.pop() {
            order.push(ticket);
            queue.charge(QUANTUM / 2);
        }
        assert_eq!(order[..4], [0, 1, 1_000, 2]);
        assert!(order.len() == 1_001 && !queue.has(HOT));
    }

    #[test]
    fn flows_get_equal_time_whatever_their_requests_cost() {
        let (mut queue, mut time) = (RunQueue::default(), [0, 0]);
        [HOT, OTHER].into_iter().for_each(|flow| queue.push(flow, 0));
        for _ in 0..10_000 {
            let (flow, ticket) = queue.pop().unwrap();
            let work = if flow == HOT { 25 * QUANTUM } else { QUANTUM / 4 };
            time[usize::from(flow == HOT)] += work;
            queue.push(flow, ticket);
            queue.charge(work);
        }
        assert!(time[0].abs_diff(time[1]) <= 25 * QUANTUM, "{time:?}");
    }

    fn fill(memory: &mut Memory, flow: Flow) -> usize {
        (0..).take_while(|_| memory.resize(&mut Share::empty(flow), 10)).count() * 10
    }

    #[test]
    fn a_flow_that_has_filled_its_share_leaves_room_for_others() {
        let mut memory = Memory::new(1_000);
        assert_eq!([fill(&mut memory, HOT), fill(&mut memory, OTHER)], [500, 250]);
    }

    #[test]
    fn a_flow_may_take_what_it_is_told_is_spare_and_no_more() {
        let (mut memory, mut share) = (Memory::new(1_000), Share::empty(Flow::Pins));
        assert!(memory.resize(&mut Share::empty(HOT), 200) && memory.resize(&mut share, 100));
        let most = 100 + memory.spare(Flow::Pins);
        assert!(memory.resize(&mut share, most) && !memory.resize(&mut share, most + 1));
    }

    #[test]
    fn a_request_that_is_alone_may_exceed_the_limit() {
        let (mut memory, mut share) = (Memory::new(1_000), Share::empty(HOT));
        assert!(memory.resize(&mut share, 5_000) && memory.resize(&mut share, 6_000));
        assert_eq!(fill(&mut memory, OTHER), 0);
        memory.release(&mut share);
        assert_eq!(fill(&mut memory, OTHER), 500);
    }
}
