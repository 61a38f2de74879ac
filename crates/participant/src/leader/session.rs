//! Keeps a stage request that is late or repeated from being taken for a new one.
//!
//! It could arrive after its abort and hold keys for nobody, or after its commit and add twice.
//! The leader remembers which attempts it has closed, but only down to the *floor* that comes with
//! every message, below which all are over. This memory need not be replicated, because a stage
//! request is valid in only one term of the shard.

use std::collections::BTreeSet;

use ledgerline_model::{GroupId, Term};
use ledgerline_protocol::{AttemptId, Place, Stage, probe};

use super::{Context, Leader};

/// What is known of the latest leader of one decision group.
#[derive(Default)]
pub struct Session {
    term: Term,
    floor: u64,
    closed: BTreeSet<u64>,
    /// Of its commits that have been taken here.
    furthest: Place,
    /// Its feed has been seen to go as far as this shard's log.
    is_checked: bool,
    /// The takeover read its feed, perhaps after it had sent requests that are still on their way.
    is_inherited: bool,
}

pub enum AttemptState {
    Open,
    /// Refused or finished here. Its coordinator may not have heard.
    Closed,
    /// Its coordinator has moved on, or has been replaced.
    Over,
}

impl Leader {
    pub fn note_term(&mut self, group: GroupId, term: Term) {
        let session = self.sessions.entry(group).or_default();
        if term <= session.term {
            return;
        }
        *session = Session { term, ..Session::default() };
        let is_orphan = |attempt: &AttemptId| attempt.group == group && attempt.term < term;
        let orphans = self.tickets.iter().filter(|(attempt, _)| is_orphan(attempt));
        for ticket in orphans.map(|(_, ticket)| *ticket).collect::<Vec<_>>() {
            probe!("a waiter's coordinator is deposed");
            self.remove_waiter(ticket);
        }
        self.ask_soon(is_orphan);
    }

    /// The feed may have commits of this term, which the group's earlier leaders know nothing of.
    pub(super) fn note_page(&mut self, group: GroupId, term: Term) {
        self.note_term(group, term);
        let session = self.sessions.entry(group).or_default();
        session.is_inherited |= session.term == term;
    }

    /// Takes in what a message says of its sender's term and floor.
    pub(super) fn track(&mut self, attempt: AttemptId, floor: u64) -> AttemptState {
        self.note_term(attempt.group, attempt.term);
        let Some(session) = self.session_of(attempt) else { return AttemptState::Over };
        session.floor = session.floor.max(floor);
        while session.closed.first().is_some_and(|&first| first < session.floor) {
            session.closed.pop_first();
        }
        if attempt.sequence < session.floor {
            AttemptState::Over
        } else if session.closed.contains(&attempt.sequence) {
            AttemptState::Closed
        } else {
            AttemptState::Open
        }
    }

    /// Whether to vote for this decision leader. On old disks it would give out places again, and
    /// this shard's log would seem to have those commits already. A takeover can tell for sure.
    pub(super) fn trusts(&mut self, stage: &Stage, cx: &mut Context) -> bool {
        let Stage { attempt, feed_end, .. } = *stage;
        let logged = cx.state.progress.place(attempt.group);
        let Some(session) = self.session_of(attempt) else { return false };
        session.is_checked |= feed_end >= logged;
        if session.is_checked || session.is_inherited {
            return session.is_checked;
        }
        // Otherwise an operator has vouched, and the log is about to say so.
        if feed_end < self.batches.progress.place(attempt.group) {
            tracing::warn!(?feed_end, ?logged, "a feed seems to have gone back, so handing over");
            cx.replica.hand_over();
        }
        false
    }

    pub(super) fn close(&mut self, attempt: AttemptId) {
        if let Some(session) = self.session_of(attempt) {
            session.closed.insert(attempt.sequence);
        }
    }

    /// How far into its feed the table is, once it has this commit. That is just the commit's place,
    /// unless the group has lost the end of its log and is giving out places for the second time.
    /// Then they are taken as they come, until the feed and the table agree again.
    pub(super) fn reach(&mut self, attempt: AttemptId, place: Place) -> Place {
        let Some(session) = self.session_of(attempt) else { return place };
        session.furthest = session.furthest.max(place);
        session.furthest
    }

    fn session_of(&mut self, attempt: AttemptId) -> Option<&mut Session> {
        self.sessions.get_mut(&attempt.group).filter(|session| session.term == attempt.term)
    }
}
