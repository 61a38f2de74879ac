//! Keeps a prepare request that is late or repeated from being taken for a new one.
//!
//! It could arrive after its abort and hold keys for nobody, or after its commit and add twice.
//! The leader remembers which attempts it has closed, but only down to the *floor* that comes with
//! every message, below which all are over. This memory need not be replicated, because a prepare
//! request is valid in only one term of the shard.

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp};
use ledgerline_protocol::{AttemptId, FeedOffset};

use crate::sorted_queue::SortedQueue;

#[derive(Default)]
pub struct Sessions(ByGroup<Session>);

/// What is known of the latest leader of one decision group.
#[derive(Default)]
struct Session {
    term: Term,
    floor: u64,
    /// A bit for each sequence number, in words by their own numbers.
    closed: SortedQueue<u64, u64>,
    /// Of its commits that have been taken here, like the next.
    furthest: FeedOffset,
    newest: Timestamp,
    /// Its feed has been seen to go as far as this shard's log.
    is_checked: bool,
    /// The takeover read its feed, perhaps after it had sent requests that are still on their way.
    is_inherited: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum AttemptState {
    Open,
    /// Refused or finished here. Its coordinator may not have heard.
    Closed,
    /// Its coordinator has moved on, or has been replaced.
    Over,
}

/// Whether to vote for a decision leader. On old disks it would give out places again, and this
/// shard's log would seem to have those commits already.
pub enum Trust {
    Trusted,
    /// The request is out of date, and says nothing of its sender.
    Stale,
    /// The sender's feed ends before this shard's log does. A takeover can tell for sure.
    Suspect,
}

impl Sessions {
    /// Returns whether the term is news.
    pub fn note_term(&mut self, group: GroupId, term: Term) -> bool {
        let session = &mut self.0[group];
        let is_news = term > session.term;
        if is_news {
            *session = Session { term, ..Session::default() };
        }
        is_news
    }

    pub fn term_of(&self, group: GroupId) -> Term {
        self.0[group].term
    }

    pub fn is_checked(&self, group: GroupId) -> bool {
        self.0[group].is_checked
    }

    /// The feed may have commits of this term, which the group's earlier leaders know nothing of.
    pub fn note_page(&mut self, group: GroupId, term: Term) {
        let session = &mut self.0[group];
        session.is_inherited |= session.term == term;
    }

    /// The attempts of this one's leader are over, up to the floor.
    pub fn note_floor(&mut self, attempt: AttemptId, floor: u64) {
        let Some(session) = self.session_of(attempt) else { return };
        session.floor = session.floor.max(floor);
        session.closed.remove_below(bit_of(session.floor).0);
    }

    pub fn state_of(&mut self, attempt: AttemptId) -> AttemptState {
        let (word, bit) = bit_of(attempt.sequence);
        match self.session_of(attempt) {
            Some(session) if attempt.sequence < session.floor => AttemptState::Over,
            Some(session) if session.closed.get(word).is_some_and(|it| it & bit != 0) => {
                AttemptState::Closed
            }
            Some(_) => AttemptState::Open,
            None => AttemptState::Over,
        }
    }

    pub fn close(&mut self, attempt: AttemptId) {
        if let Some(session) = self.session_of(attempt) {
            let (word, bit) = bit_of(attempt.sequence);
            *session.closed.get_or_insert_with(word, || 0) |= bit;
        }
    }

    /// `feed_end` came with the attempt's prepare request. `logged` is this shard's place in that feed.
    pub fn trust(&mut self, attempt: AttemptId, feed_end: FeedOffset, logged: FeedOffset) -> Trust {
        let Some(session) = self.session_of(attempt) else { return Trust::Stale };
        session.is_checked |= feed_end >= logged;
        if session.is_checked {
            Trust::Trusted
        } else if session.is_inherited {
            Trust::Stale
        } else {
            Trust::Suspect
        }
    }

    /// How far into its feed the table is, once it has this commit. That is just the commit's place,
    /// unless the group has lost the end of its log and is giving out places for the second time.
    /// The table goes back with the first of those to arrive, and stays there for any that it has overtaken.
    pub fn reach(&mut self, attempt: AttemptId, place: FeedOffset, at: Timestamp) -> FeedOffset {
        let Some(session) = self.session_of(attempt) else { return place };
        session.furthest = if at > session.newest { place } else { session.furthest.max(place) };
        session.newest = session.newest.max(at);
        session.furthest
    }

    fn session_of(&mut self, attempt: AttemptId) -> Option<&mut Session> {
        self.0.get_mut(attempt.group).filter(|session| session.term == attempt.term)
    }
}

fn bit_of(sequence: u64) -> (u64, u64) {
    (sequence / 64, 1 << (sequence % 64))
}

#[cfg(test)]
mod tests {
    use super::AttemptState::*;
    use super::*;
    use crate::leader::holders::tests::{GROUP, attempt};

    #[test]
    fn an_attempt_stays_closed_until_the_floor_or_a_new_term_passes_it() {
        let mut sessions = Sessions::default();
        let states = |sessions: &mut Sessions| [1, 2, 3].map(|n| sessions.state_of(attempt(n)));
        assert!(sessions.note_term(GROUP, Term(1)));
        [1, 2].into_iter().for_each(|n| sessions.close(attempt(n)));
        assert_eq!(states(&mut sessions), [Closed, Closed, Open]);

        sessions.note_floor(attempt(3), 2);
        assert!(!sessions.note_term(GROUP, Term(1)));
        assert_eq!(states(&mut sessions), [Over, Closed, Open]);

        sessions.note_term(GROUP, Term(2));
        assert_eq!(states(&mut sessions), [Over, Over, Over]);
    }

    #[test]
    fn closed_attempts_below_the_floor_are_forgotten() {
        let mut sessions = Sessions::default();
        sessions.note_term(GROUP, Term(1));
        for sequence in 100..10_000 {
            sessions.close(attempt(sequence));
            sessions.note_floor(attempt(sequence), sequence - 64);
            assert!(sessions.0[GROUP].closed.iter().count() <= 2, "too many are kept");
        }
    }
}
