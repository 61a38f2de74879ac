//! Whether a new leader can be sure that nobody has led since the leader that it followed.
//!
//! The next term alone does not show that: peers that have gone back to old disks would give it a second time.

use std::time::Duration;

use ledgerline_model::Term;
use ledgerline_protocol::Moment;

/// A handover takes less.
const FAREWELL_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Following {
    /// The term and index at which its log ended, when it last followed a leader.
    end: (Term, u64),
    /// Its [peers' lives](ledgerline_replica::Replica::peers_lives) when that entry came.
    lives: u64,
    /// The same in the last turn in which it followed.
    last_lives: u64,
    /// When it last had reason to think that this leader still led.
    when: Option<Moment>,
    last_turn: Option<Moment>,
    /// The end of its last long stall. For a while it then believes in its leader, and reads old messages.
    woke: Option<Moment>,
}

impl Following {
    pub fn note_turn(&mut self, now: Moment) {
        if self.last_turn.replace(now).is_some_and(|it| now - it > FAREWELL_LASTS) {
            self.woke = Some(now);
        }
    }

    /// For each turn in which it follows a leader.
    pub fn note_leader(&mut self, end: (Term, u64), lives: u64, now: Moment) {
        if end != self.end {
            (self.end, self.lives) = (end, lives);
        }
        self.last_lives = lives;
        self.when = self.woke.is_none_or(|it| now - it > FAREWELL_LASTS).then_some(now);
    }

    /// To be called as a farewell is applied. It may have come in one turn with the call to stand.
    pub fn note_farewell(&mut self, index: u64) {
        if index > self.end.1 {
            self.lives = self.last_lives;
        }
    }

    /// The term that this one comes straight after, if that is certain.
    pub fn term_before(&self, term: Term, lives: u64, now: Moment) -> Option<Term> {
        let (last, is_recent) =
            (self.end.0, self.when.is_some_and(|it| now - it <= FAREWELL_LASTS));
        (term.0 == last.0 + 1 && is_recent && lives == self.lives).then_some(last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peers_restart_counts_only_if_it_follows_the_farewell() {
        let is_sure = [7, 8].map(|farewell| {
            let (mut following, now) = (Following::default(), Moment::default());
            [1, 2].into_iter().for_each(|lives| following.note_leader((Term(1), 7), lives, now));
            following.note_farewell(farewell);
            following.term_before(Term(2), 2, now).is_some()
        });
        assert_eq!(is_sure, [false, true]);
    }

    #[test]
    fn an_entry_that_is_read_just_after_a_stall_may_be_of_any_age() {
        let mut following = Following::default();
        let is_sure = [0, 100, 5_000, 5_600, 6_200].map(|ms| {
            let now = Moment::default() + Duration::from_millis(ms);
            following.note_turn(now);
            following.note_leader((Term(1), ms), 0, now);
            following.term_before(Term(2), 0, now).is_some()
        });
        assert_eq!(is_sure, [true, true, false, false, true]);
    }
}
