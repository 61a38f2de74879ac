//! The chain of a leader's [pledges](ledgerline_protocol::pledge).

use std::{hash::Hash, mem, time::Duration};

use ledgerline_model::{ByNode, Term, Timestamp, Topology};
use ledgerline_protocol::pledge::{AboutPledges, Chain, Pledge};
use ledgerline_protocol::{Message, Moment, Outbox, Reply, ToCoordinator};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Setup;

/// A coordinator is shown the pledges since its last one, and so many before, in case a message was lost.
const SHOWN_AGAIN: usize = 4;
/// An earlier one is taken on trust. Only a notary that has long been left out has any.
const REMEMBERED: usize = 1 << 16;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Pledging {
    chain: Chain,
    /// Of the process, and all its pledges in this term.
    hash: u64,
    /// The number of the last that each coordinator was sent.
    sent: ByNode<u64>,
    /// The number of the last that it wants cleared, and of the last that it knows to be.
    wanted: u64,
    cleared: u64,
    asks_at: Moment,
    /// The latest try at sealing the shard, and its pledge.
    seal: Option<(Timestamp, u64)>,
}

impl Pledging {
    pub fn new(term: Term, life: u64) -> Self {
        Self { chain: Chain::new(term), hash: life, ..Self::default() }
    }

    /// Makes one pledge of the votes and refusals that are about to leave, and adds it to their messages.
    pub fn sign(&mut self, out: &mut Outbox, now: Moment) {
        let is_binding = |message: &Message| match message {
            Message::Replies(replies) => replies.iter().any(|(_, it)| it.is_pledged()),
            _ => false,
        };
        if !out.iter().any(|(_, message)| is_binding(message)) {
            return;
        }
        let mut hasher = Xxh3Default::new();
        (self.hash, now.0).hash(&mut hasher);
        for (_, message) in out.iter() {
            let Message::Replies(replies) = message else { continue };
            for (attempt, reply) in replies {
                let writes = if let Reply::Voted(vote) = reply { vote.writes.0 } else { [0; 8] };
                (attempt.group.0, attempt.sequence, mem::discriminant(reply), writes)
                    .hash(&mut hasher);
            }
        }
        self.push(&hasher);
        for (to, message) in out.iter_mut().filter(|(_, message)| is_binding(message)) {
            if let Message::Replies(replies) = message {
                let unseen = self.chain.end() - mem::replace(&mut self.sent[*to], self.chain.end());
                let shown = self.chain.last(Chain::MOST_SENT.min(unseen as usize + SHOWN_AGAIN));
                *message = AboutPledges::Replies(shown, mem::take(replies)).into();
            }
        }
    }

    fn push(&mut self, hasher: &Xxh3Default) {
        self.hash = hasher.digest();
        self.chain.push((self.hash as u32).to_le_bytes(), REMEMBERED);
    }

    /// Pledges that it has stopped voting, for some group or for all. Returns the number to ask [`Self::is_cleared`].
    pub fn pledge_to_stop(&mut self, now: Moment) -> u64 {
        let mut hasher = Xxh3Default::new();
        (self.hash, now.0).hash(&mut hasher);
        self.push(&hasher);
        (self.wanted, self.asks_at) = (self.chain.end(), now);
        self.wanted
    }

    pub fn is_cleared(&self, number: u64) -> bool {
        number <= self.cleared
    }

    /// For a leader that votes no more in the try which that layout began.
    pub fn may_seal(&mut self, layout: Timestamp, now: Moment) -> bool {
        if self.seal.is_none_or(|it| it.0 != layout) {
            self.seal = Some((layout, self.pledge_to_stop(now)));
        }
        self.seal.is_some_and(|it| self.is_cleared(it.1))
    }

    pub fn ask_for_clearance(&mut self, setup: &Setup, now: Moment, out: &mut Outbox) {
        if !self.is_cleared(self.wanted) && now >= self.asks_at {
            self.asks_at = now + ASK_AGAIN_AFTER;
            let question = AboutPledges::Clear(self.chain.last(Chain::MOST_SENT));
            setup.ask_group(Topology::CATALOG, ToCoordinator::Pledges(question.into()), out);
        }
    }

    pub fn handle_cleared(&mut self, pledge: Pledge) {
        if self.chain.admits(&pledge) {
            self.cleared = self.cleared.max(pledge.number);
        }
    }

    /// Whether one is of its term, and it has not made it.
    pub fn has_forgotten_any(&self, pledges: &[Pledge]) -> bool {
        pledges.iter().any(|it| it.term == self.chain.term() && !self.chain.admits(it))
    }

    /// Whether one is a successor's. Its notary no longer has this term's.
    pub fn is_superseded_by_any(&self, pledges: &[Pledge]) -> bool {
        pledges.iter().any(|it| it.term > self.chain.term())
    }
}
