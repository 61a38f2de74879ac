//! Flow control towards one group, much as in TCP.
//!
//! A window holds what has been sent to the group, by the sequence numbers of the attempts, and is
//! shut while that exceeds its size. An answer clears its own attempt and every older one. If those
//! still wait, it is not for the group's capacity: they are lost, or their partition is busy, or
//! they depend on another group. So they keep nobody else out, and nobody has to find them.
//!
//! A window that is shut and hears nothing *probes* the group, and the answer clears it. So whatever
//! became of the attempts in it, it stays shut only while the group is busy or unreachable.
//!
//! The size follows what the group can do. It doubles with each round trip for as long as answers
//! are *timely*, and shrinks when even the newest attempt is answered late. What is timely is a
//! generous constant and not the shortest round trip seen, so distance is not taken for overload.

use std::{collections::VecDeque, time::Duration};

use ledgerline_protocol::Moment;
use ledgerline_protocol::timing::PROBE_AFTER;

/// A window is never smaller than this part of its largest size, nor than this many, if that is more.
const LEAST_PART: usize = 64;
const LEAST: usize = 32;

pub struct Window {
    size: usize,
    least: usize,
    most: usize,
    /// While there is one, the size counts only up to it.
    pub cap: Option<usize>,
    timely: Duration,
    /// What the distance between zones adds to that.
    pub allowance: Duration,
    /// In the order of their sequence numbers.
    unanswered: VecDeque<Sent>,
    /// Of all those.
    weight: usize,
    /// What attempts up to this one still send does not count.
    passed: u64,
    /// When it was last open, or heard an answer, or probed.
    silent_since: Moment,
    /// Of the newest attempt that has been answered.
    round_trip: Duration,
}

struct Sent {
    sequence: u64,
    weight: usize,
    at: Moment,
}

impl Window {
    pub fn new(most: usize, timely: Duration) -> Self {
        let least = (most / LEAST_PART).max(LEAST).min(most);
        let (unanswered, weight, passed, silent_since, round_trip) = Default::default();
        Self {
            size: least,
            least,
            most,
            cap: None,
            timely,
            allowance: Duration::ZERO,
            unanswered,
            weight,
            passed,
            silent_since,
            round_trip,
        }
    }

    pub fn size(&self) -> usize {
        self.size.min(self.cap.unwrap_or(usize::MAX))
    }

    /// Whether the group has answered nothing that was sent since a timely answer was due.
    pub fn is_overdue(&self, now: Moment) -> bool {
        self.unanswered.front().is_some_and(|oldest| now - oldest.at > self.timely + self.allowance)
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn is_open(&self) -> bool {
        self.weight < self.size()
    }

    /// An attempt that has begun sends all its messages, even to a shut window: it may hold keys.
    pub fn sent(&mut self, sequence: u64, weight: usize, now: Moment) {
        if sequence <= self.passed {
            return;
        }
        if self.is_open() {
            self.silent_since = now;
        }
        let sent = Sent { sequence, weight, at: now };
        if self.unanswered.back().is_none_or(|last| last.sequence <= sequence) {
            self.unanswered.push_back(sent);
        } else {
            let at = self.unanswered.partition_point(|it| it.sequence <= sequence);
            self.unanswered.insert(at, sent);
        }
        self.weight += weight;
    }

    /// The attempt may have ended since, and may have been answered before.
    pub fn answered(&mut self, sequence: u64, now: Moment) {
        let before = self.weight;
        let Some(sent_at) = self.clear_through(sequence, now) else { return };
        let freed = before - self.weight;
        self.round_trip = now - sent_at;
        self.resize(if self.round_trip > self.timely + self.allowance {
            self.size.saturating_sub(freed.div_ceil(2))
        } else if self.size < 4 * before {
            self.size + freed
        } else {
            // Most of it is unused. Only a size that was needed lately is known to be safe.
            self.size.saturating_sub(freed.div_ceil(4))
        });
    }

    /// Frees the place of one attempt, which waits for a lock and so loads nobody.
    /// Unlike an answer, this says nothing of older attempts.
    pub fn withdraw(&mut self, sequence: u64) {
        if let Ok(at) = self.unanswered.binary_search_by_key(&sequence, |it| it.sequence) {
            self.weight -= self.unanswered.remove(at).map_or(0, |it| it.weight);
        }
    }

    /// The group has sent the attempt back without working on it. That says nothing of what the group can do, and older
    /// attempts go on counting. Only if no further answer may come do they stop keeping the window shut.
    pub fn bounced(&mut self, sequence: u64, now: Moment) {
        self.withdraw(sequence);
        if !self.is_open() && self.unanswered.back().is_some_and(|it| it.sequence <= sequence) {
            self.clear_through(sequence, now);
        }
        self.passed = self.passed.max(sequence);
    }

    /// If a probe is due, the sequence number that it should carry.
    pub fn poll_probe(&mut self, now: Moment) -> Option<u64> {
        if self.is_open() || now - self.silent_since < PROBE_AFTER {
            return None;
        }
        self.silent_since = now;
        self.unanswered.back().map(|newest| newest.sequence)
    }

    /// What a probe overtakes was lost or is stuck, which counts as a late answer.
    pub fn probe_answered(&mut self, sequence: u64, now: Moment) {
        let before = self.weight;
        self.clear_through(sequence, now);
        self.resize(self.size.saturating_sub((before - self.weight).div_ceil(2)));
    }

    pub fn reopen(&mut self) {
        self.unanswered.clear();
        self.weight = 0;
    }

    /// Returns when the newest of the attempts that this clears was sent, if it clears any.
    fn clear_through(&mut self, sequence: u64, now: Moment) -> Option<Moment> {
        let mut sent_at = None;
        while let Some(sent) = self.unanswered.pop_front_if(|it| it.sequence <= sequence) {
            self.weight -= sent.weight;
            self.passed = self.passed.max(sent.sequence);
            (self.silent_since, sent_at) = (now, Some(sent.at));
        }
        if self.unanswered.is_empty() {
            // The next goes at the start of the buffer, which is more likely to be in the cache.
            self.unanswered.clear();
        }
        sent_at
    }

    fn resize(&mut self, size: usize) {
        self.size = size.clamp(self.least, self.most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Moment = Moment(0);
    const TIMELY: Duration = Duration::from_millis(250);

    /// Sends until the window shuts, and returns the sequence numbers that it used.
    fn fill(window: &mut Window, sequences: &mut impl Iterator<Item = u64>) -> Vec<u64> {
        let send = || {
            let sequence = window.is_open().then(|| sequences.next())??;
            window.sent(sequence, 1, NOW);
            Some(sequence)
        };
        std::iter::from_fn(send).collect()
    }

    #[test]
    fn it_slides_as_answers_come_and_passes_over_what_is_stuck() {
        let (mut window, mut sequences) = (Window::new(10, TIMELY), 1..);
        assert_eq!(fill(&mut window, &mut sequences).len(), 10);
        window.answered(1, NOW);
        assert_eq!(fill(&mut window, &mut sequences).len(), 1);
        window.answered(10, NOW);
        assert_eq!(fill(&mut window, &mut sequences).len(), 9);
        window.answered(5, NOW);
        window.withdraw(6);
        assert_eq!(fill(&mut window, &mut sequences).len(), 0, "those were passed over already");
        window.withdraw(15);
        assert_eq!(fill(&mut window, &mut sequences).len(), 1);
    }

    #[test]
    fn attempts_may_send_in_any_order() {
        let mut window = Window::new(4, TIMELY);
        assert_eq!(fill(&mut window, &mut [4, 1, 3, 2].into_iter()).len(), 4);
        window.answered(2, NOW);
        assert_eq!(fill(&mut window, &mut (5..)).len(), 2);
    }

    #[test]
    fn it_doubles_while_answers_are_timely_and_halves_while_they_are_late() {
        let (mut window, mut sequences) = (Window::new(1_024, TIMELY), 1..);
        let sizes = [1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2].map(|times| {
            let last = *fill(&mut window, &mut sequences).last().expect("it was open");
            window.answered(last, NOW + TIMELY * times);
            window.size()
        });
        assert_eq!(sizes, [64, 128, 256, 512, 1_024, 1_024, 512, 256, 128, 64, 32, 32]);
    }

    #[test]
    fn a_shut_window_probes_now_and_then_until_it_is_answered() {
        let mut window = Window::new(10, TIMELY);
        fill(&mut window, &mut (1..));
        let probes = [0, 1, 1, 2].map(|times| window.poll_probe(NOW + PROBE_AFTER * times));
        assert_eq!(probes, [None, Some(10), None, Some(10)]);
        assert!(!window.is_open());
        window.probe_answered(10, NOW + PROBE_AFTER * 2);
        assert!(window.is_open());
        assert_eq!(window.poll_probe(NOW + PROBE_AFTER * 9), None);
    }
}
