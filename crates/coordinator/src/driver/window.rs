//! Flow control towards one group, much as in TCP.
//!
//! What is sent to the group is numbered, and only so much may be sent beyond the *highest* number
//! that has been answered. An answer thus also vouches for everything sent before it. If those still
//! wait, it is not for the group's capacity: they are lost, or their partition is busy, or they
//! depend on another group. So they keep nobody else out, and nobody has to find them.
//!
//! A window has a fixed size and measures no time, so it cannot take a long round trip for a lack
//! of capacity. It closes only when the group has a whole window's worth that it has not got to.

use std::time::Duration;

use ledgerline_protocol::Moment;

/// A closed window lets one transaction through this often. Every answer may have been lost, or all
/// that was sent may be stuck for other reasons, and then its answer opens the window.
const PROBE_PERIOD: Duration = Duration::from_millis(100);

/// How much had been sent through a window, up to and including some message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark(u64);

pub struct Window {
    size: u64,
    sent: u64,
    answered: u64,
    last_admission: Moment,
}

impl Window {
    pub fn new(size: usize) -> Self {
        Self { size: size as u64, sent: 0, answered: 0, last_admission: Moment::default() }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn is_open(&self, now: Moment) -> bool {
        self.sent - self.answered < self.size || now - self.last_admission >= PROBE_PERIOD
    }

    pub fn note_admission(&mut self, now: Moment) {
        self.last_admission = now;
    }

    /// A transaction that has been admitted sends all its messages, open or not: it may hold keys.
    pub fn note_sent(&mut self, weight: usize) -> Mark {
        self.sent += weight as u64;
        Mark(self.sent)
    }

    pub fn note_answer(&mut self, Mark(mark): Mark) {
        self.answered = self.answered.max(mark);
    }

    /// One message takes no room, though that says nothing of those before it.
    pub fn excuse(&mut self, Mark(mark): Mark) {
        self.answered += u64::from(self.answered < mark);
    }

    /// The group has a new leader, which has none of what was sent.
    pub fn reopen(&mut self) {
        self.answered = self.sent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Moment = Moment(0);

    fn fill(window: &mut Window) -> Vec<Mark> {
        std::iter::from_fn(|| window.is_open(NOW).then(|| window.note_sent(1))).collect()
    }

    #[test]
    fn it_slides_as_answers_come_and_passes_over_what_is_stuck() {
        let mut window = Window::new(10);
        let marks = fill(&mut window);
        assert_eq!(marks.len(), 10);
        window.note_answer(marks[0]);
        assert_eq!(fill(&mut window).len(), 1);
        window.note_answer(marks[9]);
        assert_eq!(fill(&mut window).len(), 9);
        window.note_answer(marks[4]);
        window.excuse(marks[5]);
        assert_eq!(fill(&mut window).len(), 0, "those were passed over already");
    }

    #[test]
    fn a_closed_window_lets_one_through_now_and_then() {
        let mut window = Window::new(10);
        fill(&mut window);
        let later = NOW + PROBE_PERIOD;
        assert!(window.is_open(later));
        window.note_admission(later);
        assert!(!window.is_open(later));
    }
}
