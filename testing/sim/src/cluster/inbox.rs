//! What has arrived at a process, and how much of it one turn takes.
//!
//! This follows the server, in proportion to the machine's speed. A turn takes a bounded number of
//! messages, shared equally among the peers (`crates/server/src/network/intake.rs`), and a bounded
//! number of requests (`crates/api/src/channel/queue.rs`). A few resolves overtake the other requests.
//! The rest wait in one queue, which sheds once it is full, and the wait counts against their timeouts.
//!
//! A machine whose work takes no time is given everything at once, however old it is.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_node::{Done, Message};
use ledgerline_protocol::{self as protocol, Request, RequestId, Response};

use crate::Time;

const MESSAGES_PER_TURN: u64 = 4_096;
const REQUESTS_PER_TURN: u64 = 1_024;
const URGENT_RESOLVES: u64 = 512;
const QUEUED_REQUESTS: u64 = 32_768;
const KEPT_PLACES: usize = 16;

pub enum Input {
    Message(NodeId, Message),
    Request(RequestId, Request, Duration),
    Done(GroupId, Done),
    PeerGone(NodeId),
    GoneBack,
}

impl Input {
    /// How many inputs it stands for.
    pub fn parts(&self) -> u64 {
        let Self::Message(_, message) = self else { return 1 };
        match message.protocol() {
            Some(protocol::Message::Request(_, Request::Resolves(it), _)) => it.calls.len() as u64,
            Some(protocol::Message::Response(_, Response::Cancelled(calls))) => calls.len() as u64,
            _ => 1,
        }
    }
}

pub struct Inbox {
    slowdown: u64,
    waiting: Vec<(Source, Time, Input)>,
    /// How many of those are in each source.
    counts: BTreeMap<Source, usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// The operator, the disk and the kernel, which never wait.
    Host,
    UrgentResolves,
    Clients,
    Peer(NodeId),
}

impl Inbox {
    pub fn new(slowdown: u64) -> Self {
        Self { slowdown, waiting: Vec::new(), counts: BTreeMap::new() }
    }

    pub fn has_room_for(&self, input: &Input) -> bool {
        self.source_of(input) != Source::Clients || self.is_below(Source::Clients, QUEUED_REQUESTS)
    }

    pub fn push(&mut self, input: Input, now: Time) {
        let source = self.source_of(&input);
        *self.counts.entry(source).or_default() += 1;
        self.waiting.push((source, now, input));
    }

    pub fn waiting(&self) -> impl ExactSizeIterator<Item = &Input> {
        self.waiting.iter().map(|(.., input)| input)
    }

    /// One turn's inputs, in the order in which they came. A client's request has what is left of
    /// its timeout, which may be nothing.
    pub fn take(&mut self, now: Time) -> Vec<Input> {
        // Tests count this as the node's memory, so it keeps no room from an earlier burst.
        self.waiting.shrink_to(KEPT_PLACES);
        let peers = self.counts.keys().filter(|it| matches!(it, Source::Peer(_))).count();
        let mut shares = self.counts.clone();
        for (source, share) in &mut shares {
            *share = (*share).min(match source {
                Source::Host | Source::UrgentResolves => usize::MAX,
                Source::Clients => self.scaled(REQUESTS_PER_TURN),
                Source::Peer(_) => self.scaled(MESSAGES_PER_TURN).div_ceil(peers),
            });
        }
        self.counts.retain(|source, count| {
            *count -= shares[source];
            *count > 0
        });
        let taken = self.waiting.extract_if(.., |(source, ..)| {
            let share = shares.get_mut(source).expect("it was counted");
            share.checked_sub(1).map(|rest| *share = rest).is_some()
        });
        let is_slow = self.slowdown > 0;
        let aged = |(source, since, input)| match input {
            Input::Request(id, request, timeout) if is_slow && source != Source::Host => {
                Input::Request(id, request, timeout.saturating_sub(now - since))
            }
            input => input,
        };
        taken.map(aged).collect()
    }

    fn source_of(&self, input: &Input) -> Source {
        match input {
            Input::Message(peer, _) => Source::Peer(*peer),
            Input::Request(_, Request::Admin(..), _)
            | Input::Done(..)
            | Input::PeerGone(_)
            | Input::GoneBack => Source::Host,
            Input::Request(_, Request::Resolve(..), _)
                if self.is_below(Source::UrgentResolves, URGENT_RESOLVES) =>
            {
                Source::UrgentResolves
            }
            Input::Request(..) => Source::Clients,
        }
    }

    fn is_below(&self, source: Source, bound: u64) -> bool {
        self.counts.get(&source).is_none_or(|&count| count < self.scaled(bound))
    }

    fn scaled(&self, count: u64) -> usize {
        count.checked_div(self.slowdown).map_or(usize::MAX, |it| it as usize)
    }
}
