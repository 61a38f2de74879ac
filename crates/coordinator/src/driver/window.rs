//! Flow control towards one group, much as in TCP.
//!
//! What is sent to the group is numbered, and only so much may be sent beyond the *highest* number
//! that has been answered. An answer thus also vouches for everything sent before it. If those still
//! wait, it is not for the group's capacity: they are lost, or their partition is busy, or they
//! depend on another group. So they keep nobody else out, and nobody has to find them.
//!
//! The size follows what the group can do. It doubles with each round trip for as long as answers
//! are *timely*, and shrinks when even the latest thing sent is answered late. What is timely is a
//! generous constant and not the shortest round trip seen, so distance is not taken for overload.

use std::time::Duration;

use ledgerline_protocol::Moment;

/// A closed window lets one transaction through this often. Every answer may have been lost, or all
/// that was sent may be stuck for other reasons, and then its answer opens the window.
const PROBE_PERIOD: Duration = Duration::from_millis(100);
/// A window is never smaller than this part of its largest size, nor than this many, if that is more.
const LEAST_PART: u64 = 64;
const LEAST: u64 = 32;

/// How much had been sent through a window, up to and including some message, and when that was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark(u64, Moment);

pub struct Window {
    size: u64,
    least: u64,
    most: u64,
    timely: Duration,
    sent: u64,
    answered: u64,
    last_admission: Moment,
}

impl Window {
    pub fn new(most: usize, timely: Duration) -> Self {
        let most = most as u64;
        let least = (most / LEAST_PART).max(LEAST).min(most);
        let (sent, answered, last_admission) = Default::default();
        Self { size: least, least, most, timely, sent, answered, last_admission }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn has_room(&self) -> bool {
        self.sent - self.answered < self.size
    }

    pub fn is_open(&self, now: Moment) -> bool {
        self.has_room() || now - self.last_admission >= PROBE_PERIOD
    }

    pub fn note_admission(&mut self, now: Moment) {
        self.last_admission = now;
    }

    /// A transaction that has been admitted sends all its messages, open or not: it may hold keys.
    pub fn note_sent(&mut self, weight: usize, now: Moment) -> Mark {
        self.sent += weight as u64;
        Mark(self.sent, now)
    }

    pub fn note_answer(&mut self, Mark(mark, sent_at): Mark, now: Moment) {
        let (out, news) = (self.sent - self.answered, mark.saturating_sub(self.answered));
        let size = if now - sent_at > self.timely {
            self.size.saturating_sub(news.div_ceil(2))
        } else if self.size < 4 * out {
            self.size + news
        } else {
            // Most of it is unused. Only a size that was needed lately is known to be safe.
            self.size.saturating_sub(news.div_ceil(4))
        };
        self.size = size.clamp(self.least, self.most);
        self.answered += news;
    }

    /// One message takes no room, though that says nothing of those before it.
    pub fn excuse(&mut self, Mark(mark, sent_at): Mark, now: Moment) {
        self.note_answer(Mark(mark.min(self.answered + 1), sent_at), now);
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
    const TIMELY: Duration = Duration::from_millis(250);

    fn fill(window: &mut Window) -> Vec<Mark> {
        std::iter::from_fn(|| window.is_open(NOW).then(|| window.note_sent(1, NOW))).collect()
    }

    #[test]
    fn it_slides_as_answers_come_and_passes_over_what_is_stuck() {
        let mut window = Window::new(10, TIMELY);
        let marks = fill(&mut window);
        assert_eq!(marks.len(), 10);
        window.note_answer(marks[0], NOW);
        assert_eq!(fill(&mut window).len(), 1);
        window.note_answer(marks[9], NOW);
        assert_eq!(fill(&mut window).len(), 9);
        window.note_answer(marks[4], NOW);
        window.excuse(marks[5], NOW);
        assert_eq!(fill(&mut window).len(), 0, "those were passed over already");
    }

    #[test]
    fn it_doubles_while_answers_are_timely_and_halves_while_they_are_late() {
        let mut window = Window::new(1_024, TIMELY);
        let sizes = [1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2].map(|times| {
            let last = *fill(&mut window).last().expect("it was open");
            window.note_answer(last, NOW + TIMELY * times);
            window.size()
        });
        assert_eq!(sizes, [64, 128, 256, 512, 1_024, 1_024, 512, 256, 128, 64, 32, 32]);
    }

    #[test]
    fn a_closed_window_lets_one_through_now_and_then() {
        let mut window = Window::new(10, TIMELY);
        fill(&mut window);
        let later = NOW + PROBE_PERIOD;
        assert!(window.is_open(later));
        window.note_admission(later);
        assert!(!window.is_open(later));
    }
}
