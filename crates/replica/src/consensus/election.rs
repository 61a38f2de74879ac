//! When a follower stands for election.
//!
//! The timer is ours, because Raft's own draws on randomness that cannot be seeded. It counts ticks,
//! and a late turn is one tick however late it is, so a follower that was stalled blames nobody.
//!
//! A leader that keeps being stopped, or is behind a full link, is as useless as a silent one, and can do little to
//! leave. So only a *timely* message is a sign of life. Each echoes the last tick that its sender had
//! heard of, which shows the follower the round trip with every queue in it, and needs no common clock.
//! A leader that is late because it is busy is excused: see `effort`.
//!
//! It can afford to be short. Standing begins with a *pre-vote*, which changes nothing unless a
//! majority has lost the leader too. And a node's turns are bounded, so a leader that is merely busy
//! still sends its heartbeats. `journal/quick-failover.md` has the measurements.

use std::{mem, ops::Range, time::Duration};

use crate::basics::TICK;

/// An idle leader speaks this often.
pub const HEARTBEAT_TICKS: usize = 2;
/// After this long without a word a follower gives up on its leader. Until then it helps nobody to
/// depose it. This is five heartbeats, and a little more than TCP's shortest retransmission timeout.
pub const LEASE_TICKS: usize = 10;
/// A message is late if its echo is older than this. That leaves a round trip of 250 ms beside the
/// wait for the next heartbeat (guessed, and tried in `journal/a-late-leader.md`).
pub const TIMELY_TICKS: u64 = 12;
/// The same for the answer to a pre-vote, which waits for no heartbeat. It leaves as much again for
/// jitter, or members that are all equally far apart would each think that it could do better.
pub const PROMPT_TICKS: u64 = TIMELY_TICKS - 2 * HEARTBEAT_TICKS as u64;
/// Where a leader has lately been silent and come back, as on a crowded machine, the lease is three
/// times that silence, up to this. It shrinks again by a tick in each `FORGETTING_TICKS`.
const LONGEST_LEASE_TICKS: usize = 30;
const FORGETTING_TICKS: usize = 20;
/// Followers then stand in turn, this far apart, so that they seldom split the vote.
const STAGGER_TICKS: usize = 2;
/// So many keep that distance. A wide group may have lost those too, and several more, so the others stand a tick
/// apart. One that hears an able candidate goes back to its place in line. See `journal/quick-failover.md`.
const UNHURRIED_RANKS: usize = 2;
/// Between pre-votes that came to nothing.
const RETRY_TICKS: Range<usize> = 4..10;
/// How long an election is given once it has begun, since its votes must be synced.
const FIRST_ELECTION_TICKS: Range<usize> = 10..20;
/// The same if the last one failed, perhaps for slow disks. It is also the wait after a restart.
const PATIENT_TICKS: Range<usize> = 22..34;
/// Each further failure adds as much again, this many times (guessed). The longest wait is then 1.75 s,
/// which leaves room in the five seconds for a candidate that dies just as its group is healed.
const MOST_EXTENSIONS: usize = 3;
/// After a power cut the preferred leader has this much of a start.
const HEAD_START_TICKS: usize = 8;
/// It may also finish rejoining this many writes after the others. To pass it over costs an election or a hand-back.
const LAG_WRITES: u32 = 2;
const LONGEST_LAG: Duration = Duration::from_millis(600);

/// Whether a follower whose pre-vote was answered this late would do better than its late leader: it would
/// be timely, or else twice as quick.
pub fn would_be_quicker(lateness: u64, of_leader: u64) -> bool {
    lateness <= PROMPT_TICKS || 2 * (lateness + HEARTBEAT_TICKS as u64) <= of_leader
}

pub struct ElectionTimer {
    is_preferred: bool,
    term: u64,
    /// How often the term has changed since there was last a leader.
    elections: usize,
    /// The latest term in which this replica has turned a candidate down, or not voted at all.
    abstained_term: Option<u64>,
    /// The leader's silence as of the last tick with one.
    silent_ticks: usize,
    /// The lease that its earlier silences call for, times `FORGETTING_TICKS`.
    caution: usize,
    /// The leader has gone on talking during this silence, but late.
    is_leader_late: bool,
    /// Until it stands. This runs only while it has no leader.
    ticks_left: usize,
    /// How much that is short of its place in line.
    hurry_ticks: usize,
    rng: fastrand::Rng,
}

impl ElectionTimer {
    pub fn new(is_preferred: bool, term: u64, mut rng: fastrand::Rng) -> Self {
        let ticks_left = rng.usize(PATIENT_TICKS);
        Self {
            is_preferred,
            term,
            elections: 0,
            abstained_term: None,
            silent_ticks: 0,
            caution: 0,
            is_leader_late: false,
            ticks_left,
            hurry_ticks: 0,
            rng,
        }
    }

    pub fn set_preferred(&mut self, is_preferred: bool) {
        self.is_preferred = is_preferred;
    }

    /// A tick with a leader. Returns whether that has been silent for too long.
    pub fn tick_with_leader(&mut self, term: u64, silent_ticks: usize) -> bool {
        self.caution = self.caution.saturating_sub(1);
        let has_stumbled = silent_ticks < self.silent_ticks && !mem::take(&mut self.is_leader_late);
        if has_stumbled && term == self.term && self.elections == 0 {
            let lease = LONGEST_LEASE_TICKS.min(3 * self.silent_ticks);
            self.caution = self.caution.max(lease * FORGETTING_TICKS);
        }
        (self.term, self.elections, self.silent_ticks) = (term, 0, silent_ticks);
        silent_ticks >= LEASE_TICKS.max(self.caution / FORGETTING_TICKS)
    }

    /// A leader behind a queue is late in waves. It has not stumbled, and a longer lease would outlast each wave.
    pub fn note_late_leader(&mut self) {
        (self.caution, self.is_leader_late) = (0, true);
    }

    /// The elections that it took to get here say nothing about the next ones.
    pub fn tick_as_leader(&mut self, term: u64) {
        if term != self.term || self.elections > 0 {
            (self.term, self.elections) = (term, 0);
            self.ticks_left = self.rng.usize(FIRST_ELECTION_TICKS);
        }
    }

    /// `rank` is how many of the other followers stand before this one.
    pub fn lose_leader(&mut self, term: u64, rank: usize) {
        (self.term, self.elections) = (term, 0);
        let in_line = STAGGER_TICKS * (1 + rank);
        self.ticks_left = match rank.checked_sub(UNHURRIED_RANKS) {
            None => in_line,
            Some(beyond) => STAGGER_TICKS * UNHURRIED_RANKS + 1 + beyond,
        };
        self.hurry_ticks = in_line - self.ticks_left;
    }

    /// Another stands, with a log that this replica would vote for. Its sync may take longer than a tick.
    pub fn stop_hurrying(&mut self) {
        self.ticks_left += mem::take(&mut self.hurry_ticks);
    }

    /// The whole group has probably just started. The preferred leader has `rank` 0. A `write` to the log takes that long.
    pub fn expect_no_leader(&mut self, term: u64, rank: usize, write: Duration) {
        (self.term, self.hurry_ticks) = (term, 0);
        let lag_ticks = (LAG_WRITES * write).min(LONGEST_LAG).div_duration_f32(TICK) as usize;
        self.ticks_left = match rank {
            0 => 1,
            // A new group's replicas are told one after another that they are new.
            _ if term == 0 => self.rng.usize(PATIENT_TICKS),
            _ => HEAD_START_TICKS + lag_ticks + STAGGER_TICKS * rank,
        };
    }

    /// Another has stood first.
    pub fn hold_back(&mut self) {
        self.ticks_left = self.ticks_left.max(self.rng.usize(FIRST_ELECTION_TICKS));
    }

    /// This replica is in that term, and has voted for nobody: probably its log is longer than the candidate's.
    pub fn note_abstention(&mut self, term: u64) {
        self.abstained_term = Some(term);
    }

    /// Whether elections have failed so often that the next will be given no longer than this one.
    pub fn is_at_its_limit(&self) -> bool {
        self.elections > MOST_EXTENSIONS
    }

    /// A tick without a leader. Returns whether it is time to stand.
    pub fn tick(&mut self, term: u64) -> bool {
        if term != self.term {
            let allowed = match self.elections.checked_sub(1) {
                None => FIRST_ELECTION_TICKS,
                Some(extensions) => {
                    let more = extensions.min(MOST_EXTENSIONS) * PATIENT_TICKS.len();
                    PATIENT_TICKS.start + more..PATIENT_TICKS.end + more
                }
            };
            // The preferred leader tries again first, which saves handing the group back to it.
            // But a candidate that keeps failing sets every timer back. So from its second try, one that
            // would not vote for it goes before it, or might never get to stand.
            let has_abstained = self.abstained_term == Some(term);
            let goes_first = self.elections > 0 && has_abstained;
            self.ticks_left = match self.is_preferred {
                // It has missed whole elections, and cannot tell for how long this one has dragged on.
                _ if has_abstained && term > self.term + 1 => self.rng.usize(RETRY_TICKS),
                _ if goes_first => allowed.start - STAGGER_TICKS,
                true => allowed.start,
                false => self.rng.usize(allowed.start + STAGGER_TICKS..allowed.end),
            };
            (self.term, self.elections, self.hurry_ticks) = (term, self.elections + 1, 0);
        }
        self.ticks_left -= 1;
        let is_due = self.ticks_left == 0;
        if is_due {
            (self.ticks_left, self.hurry_ticks) = (self.rng.usize(RETRY_TICKS), 0);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ticks_until_it_stands(timer: &mut ElectionTimer, term: u64) -> usize {
        (1..).find(|_| timer.tick(term)).expect("it stands in the end")
    }

    #[test]
    fn followers_that_lose_their_leader_stand_one_after_another_and_then_again() {
        for rank in 0..4 {
            let mut timer = ElectionTimer::new(false, 7, fastrand::Rng::with_seed(rank as u64));
            assert!(!timer.tick_with_leader(7, LEASE_TICKS - 1));
            assert!(timer.tick_with_leader(7, LEASE_TICKS));
            timer.lose_leader(7, rank);
            timer.stop_hurrying();
            assert_eq!(ticks_until_it_stands(&mut timer, 7), [2, 4, 6, 8][rank]);
            assert!(RETRY_TICKS.contains(&ticks_until_it_stands(&mut timer, 7)));
        }
    }

    #[test]
    fn the_later_followers_hurry_while_nobody_stands() {
        let waits = Vec::from_iter((0..11).map(|rank| {
            let mut timer = ElectionTimer::new(false, 7, fastrand::Rng::with_seed(0));
            timer.lose_leader(7, rank);
            ticks_until_it_stands(&mut timer, 7)
        }));
        assert_eq!(waits, [2, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13]);
    }

    #[test]
    fn a_leader_that_has_stumbled_is_given_longer_for_a_while_and_a_dead_ones_successor_is_not() {
        let mut timer = ElectionTimer::new(false, 7, fastrand::Rng::with_seed(0));
        let lease =
            |timer: &mut ElectionTimer, term| (1..).find(|&it| timer.tick_with_leader(term, it));
        assert_eq!(lease(&mut timer, 7), Some(LEASE_TICKS));
        assert_eq!(lease(&mut timer, 8), Some(LEASE_TICKS));
        assert_eq!(lease(&mut timer, 8), Some(28));
        (0..500).for_each(|_| assert!(!timer.tick_with_leader(8, 1)));
        assert_eq!(lease(&mut timer, 8), Some(LEASE_TICKS));
    }

    #[test]
    fn a_replica_that_refuses_the_preferred_leader_again_stands_before_it() {
        let [preferred, other] = [true, false].map(|is_preferred| {
            let mut timer = ElectionTimer::new(is_preferred, 7, fastrand::Rng::with_seed(0));
            [8, 9].map(|term| {
                if !is_preferred {
                    timer.note_abstention(term);
                }
                ticks_until_it_stands(&mut timer, term)
            })
        });
        assert!(preferred[0] < other[0] && other[1] < preferred[1]);
    }

    #[test]
    fn elections_that_keep_failing_are_given_longer_up_to_a_limit() {
        let mut timer = ElectionTimer::new(true, 7, fastrand::Rng::with_seed(0));
        let waits = Vec::from_iter((8..14).map(|term| ticks_until_it_stands(&mut timer, term)));
        assert_eq!(waits, [10, 22, 34, 46, 58, 58]);
    }

    #[test]
    fn an_election_that_has_begun_is_given_time_and_the_next_one_more() {
        let mut timer = ElectionTimer::new(false, 7, fastrand::Rng::with_seed(0));
        timer.lose_leader(7, 0);
        assert!(FIRST_ELECTION_TICKS.contains(&ticks_until_it_stands(&mut timer, 8)));
        assert!(PATIENT_TICKS.contains(&ticks_until_it_stands(&mut timer, 9)));
        timer.tick_with_leader(10, 0);
        assert!(FIRST_ELECTION_TICKS.contains(&ticks_until_it_stands(&mut timer, 11)));
    }
}
