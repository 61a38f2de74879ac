//! Limits how many lookups and resolves a gateway has in front of one decision leader.
//!
//! After an outage clients ask about all their ids at once, and ask again when they time out. A
//! timeout frees the call, but not the request that was passed on. So without a limit those would
//! pile up in the leader's sockets, ahead of its followers' acknowledgements, and it would answer
//! only clients that had left. Here they wait where a timeout removes them.
//!
//! As in the driver's windows, an answer also vouches for everything that was sent before it, so a
//! lost request keeps no place. The newest call goes first: the oldest would not live to hear its answer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_protocol::{HashMap, Moment};

/// A full pacer lets one call through this often, in case every answer has been lost.
const PROBE_PERIOD: Duration = Duration::from_millis(100);

/// Calls are known by the gateway's numbers for them, which grow.
pub struct Pacer {
    size: usize,
    waiting: BTreeSet<u64>,
    /// What has been sent since the latest call that was answered, in order.
    out: VecDeque<u64>,
    /// How often each is there, since a call may be sent again. Its answer vouches for all its copies.
    copies: HashMap<u64, usize>,
    last_sent: Moment,
}

impl Pacer {
    pub fn new(size: usize) -> Self {
        let (waiting, out, copies, last_sent) = Default::default();
        Self { size, waiting, out, copies, last_sent }
    }

    /// Returns whether the call may go at once. Otherwise it waits for [`Self::poll`].
    pub fn offer(&mut self, number: u64, now: Moment) -> bool {
        let may_go = self.waiting.is_empty() && self.out.len() < self.size;
        if may_go {
            self.note_sent(number, now);
        } else {
            self.waiting.insert(number);
        }
        may_go
    }

    pub fn is_ready(&self, now: Moment) -> bool {
        !self.waiting.is_empty()
            && (self.out.len() < self.size || now - self.last_sent >= PROBE_PERIOD)
    }

    /// A call that has waited, and is to be sent now.
    pub fn poll(&mut self, now: Moment) -> Option<u64> {
        let number = self.is_ready(now).then(|| self.waiting.pop_last())??;
        self.note_sent(number, now);
        Some(number)
    }

    /// The call has ended. If it was sent, it still keeps its place in front of the leader.
    pub fn withdraw(&mut self, number: u64) {
        self.waiting.remove(&number);
    }

    /// An answer has come, in time or not, and perhaps to a call that never passed through here.
    pub fn note_answer(&mut self, number: u64) {
        while self.copies.contains_key(&number) {
            self.forget_oldest();
        }
    }

    /// The group has a new leader, which has none of what was sent.
    pub fn reopen(&mut self) {
        self.out.clear();
        self.copies.clear();
    }

    fn note_sent(&mut self, number: u64, now: Moment) {
        if self.out.len() == self.size {
            self.forget_oldest();
        }
        self.out.push_back(number);
        *self.copies.entry(number).or_default() += 1;
        self.last_sent = now;
    }

    fn forget_oldest(&mut self) {
        let number = self.out.pop_front().expect("something is out");
        let copies = self.copies.remove(&number).expect("it was counted");
        self.copies.extend((copies > 1).then_some((number, copies - 1)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Moment = Moment(0);

    /// Calls 1 to 3 are out, and 4 to 9 wait.
    fn full() -> Pacer {
        let mut pacer = Pacer::new(3);
        assert!((1..=9).filter(|&number| pacer.offer(number, NOW)).eq(1..=3));
        pacer
    }

    fn drain(pacer: &mut Pacer, now: Moment) -> Vec<u64> {
        std::iter::from_fn(|| pacer.poll(now)).collect()
    }

    #[test]
    fn only_answers_make_room_and_the_newest_calls_that_still_wait_get_it() {
        let mut pacer = full();
        [1, 2, 8].into_iter().for_each(|number| pacer.withdraw(number));
        assert!(drain(&mut pacer, NOW).is_empty());
        pacer.note_answer(2);
        assert_eq!(drain(&mut pacer, NOW), [9, 7]);
        pacer.note_answer(1);
        assert!(drain(&mut pacer, NOW).is_empty(), "that one was passed over already");
        pacer.reopen();
        assert_eq!(drain(&mut pacer, NOW), [6, 5, 4]);
    }

    #[test]
    fn a_probe_opens_it_though_every_answer_was_lost() {
        let (mut pacer, later) = (full(), NOW + PROBE_PERIOD);
        assert_eq!(drain(&mut pacer, later), [9]);
        pacer.note_answer(9);
        assert_eq!(drain(&mut pacer, later), [8, 7, 6]);
    }
}
