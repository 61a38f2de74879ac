//! When old versions may go: which commit was the newest at each of some recent moments.
//!
//! A checkpoint saves how long ago those moments were. Otherwise a replica that keeps restarting would
//! never have been up for long enough to drop anything, and its disk would fill. The time for which it is
//! down does not count, so no wall clock is needed, and none can make a version expire early.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::Timestamp;
use ledgerline_protocol::{Every, Moment};

/// A version may outlive the retention by this share of it.
const MARKS: u32 = 16;
/// Word of the pins comes once a second. After a longer silence, the first may have waited in a socket all that time.
const SILENCE: Duration = Duration::from_secs(3);
const BACKLOG: Duration = Duration::from_secs(2);

pub struct Ageing {
    retention: Duration,
    /// Each commit with the moment at which it becomes the horizon.
    marks: VecDeque<(Moment, Timestamp)>,
    marking: Every,
    /// The horizon stops here.
    pin: Timestamp,
    /// The horizon moves only just after word of the pins, since one may have been made at any time.
    has_word: bool,
    last_word: Option<Moment>,
    /// No word counts until then.
    doubted_until: Moment,
}

pub type Ages = Vec<(Duration, Timestamp)>;

impl Ageing {
    pub fn new(retention: Duration) -> Self {
        Self {
            retention,
            marks: VecDeque::new(),
            marking: Every::new(retention / MARKS),
            pin: Timestamp::MAX,
            has_word: false,
            last_word: None,
            doubted_until: Moment::default(),
        }
    }

    /// What a pin has kept ages only from when it goes. So a restart, or a word from a deposed catalog, does no harm.
    pub fn pin(&mut self, snapshot: Option<Timestamp>) {
        self.pin = snapshot.unwrap_or(Timestamp::MAX);
        self.has_word = true;
        self.marks.iter_mut().for_each(|(_, commit)| *commit = self.pin.min(*commit));
    }

    pub fn pinned(&self) -> Option<Timestamp> {
        Some(self.pin).filter(|&it| it < Timestamp::MAX)
    }

    /// Returns the newest commit that has just become old enough, if any has.
    pub fn advance(&mut self, now: Moment, newest: Timestamp) -> Option<Timestamp> {
        let newest = newest.min(self.pin);
        if self.marking.is_due(now) && self.marks.back().is_none_or(|(_, last)| *last != newest) {
            self.marks.push_back((now + self.retention, newest));
        }
        while self.marks.get(1).is_some_and(|(due, _)| *due <= now) {
            self.marks.pop_front();
        }
        let has_word = std::mem::take(&mut self.has_word);
        let last_word = self.last_word.get_or_insert(now);
        if has_word && now - std::mem::replace(last_word, now) > SILENCE {
            self.doubted_until = now + BACKLOG;
        }
        let has_word = has_word && now >= self.doubted_until;
        self.marks.pop_front_if(|(due, _)| has_word && *due <= now).map(|it| it.1)
    }

    pub fn save(&self, now: Moment) -> Ages {
        let age = |due: Moment| self.retention.saturating_sub(due - now);
        self.marks.iter().map(|&(due, commit)| (age(due), commit)).collect()
    }

    pub fn restore(&mut self, now: Moment, ages: Ages) {
        let due = |age| now + self.retention.saturating_sub(age);
        self.marks = ages.into_iter().map(|(age, commit)| (due(age), commit)).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn word_that_has_waited_out_a_pause_moves_no_horizon() {
        let mut ageing = Ageing::new(Duration::from_secs(60));
        let pin = Some(Timestamp(5));
        let words = [(0, None), (70_000, None), (70_001, None), (70_100, pin), (72_100, pin)];
        let horizons = words.map(|(at_ms, pin)| {
            ageing.pin(pin);
            ageing.advance(Moment(1_000 * at_ms), Timestamp(9))
        });
        assert_eq!(horizons, [None, None, None, None, pin]);
    }
}
