//! What has arrived at a process, and how much of it one turn takes.
//!
//! The server gives a turn a bounded number of requests and of messages, the latter shared equally
//! among the peers, and it sheds requests once too many wait. The same is done here, in proportion to
//! the machine's speed. A machine whose work takes no time is given everything at once.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_node::{Done, Message};
use ledgerline_protocol::{Request, RequestId};

/// As in `crates/server/src/network/intake.rs`. The server takes only a quarter as many requests
/// (`crates/api/src/channel/queue.rs`), so its turns are no longer than these.
const PER_TURN: u64 = 4_096;
const QUEUED_REQUESTS: u64 = 32_768;

pub enum Input {
    Message(NodeId, Message),
    Request(RequestId, Request, Duration),
    Done(GroupId, Done),
    PeerGone(NodeId),
}

pub struct Inbox {
    waiting: Vec<Input>,
    per_turn: usize,
    most_requests: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Clients,
    /// The server lets these overtake other requests.
    Resolvers,
    Peer(NodeId),
}

impl Input {
    /// `None` if it never waits.
    fn source(&self) -> Option<Source> {
        match self {
            Self::Message(peer, _) => Some(Source::Peer(*peer)),
            Self::Request(_, Request::Admin(..), _) | Self::Done(..) | Self::PeerGone(_) => None,
            Self::Request(_, Request::Resolve(_), _) => Some(Source::Resolvers),
            Self::Request(..) => Some(Source::Clients),
        }
    }
}

impl Inbox {
    pub fn new(slowdown: u64) -> Self {
        let scaled = |count: u64| count.checked_div(slowdown).map_or(usize::MAX, |it| it as usize);
        let (per_turn, most_requests) = (scaled(PER_TURN), scaled(QUEUED_REQUESTS));
        Self { waiting: Vec::new(), per_turn, most_requests }
    }

    pub fn has_room_for(&self, input: &Input) -> bool {
        let is_queued = |input: &Input| input.source() == Some(Source::Clients);
        !is_queued(input)
            || self.waiting.len() < self.most_requests
            || self.waiting.iter().filter(|it| is_queued(it)).count() < self.most_requests
    }

    pub fn push(&mut self, input: Input) {
        self.waiting.push(input);
    }

    pub fn waiting(&self) -> &[Input] {
        &self.waiting
    }

    /// One turn's inputs, in the order in which they came.
    pub fn take(&mut self) -> Vec<Input> {
        if self.waiting.len() <= self.per_turn {
            return std::mem::take(&mut self.waiting);
        }
        let mut taken = BTreeMap::from_iter(self.waiting.iter().map(|it| (it.source(), 0)));
        let peers = taken.keys().filter(|it| matches!(it, Some(Source::Peer(_)))).count();
        let fits = |input: &mut Input| {
            let count = taken.entry(input.source()).or_default();
            *count += 1;
            match input.source() {
                None => true,
                Some(Source::Peer(_)) => *count <= self.per_turn.div_ceil(peers),
                Some(Source::Clients | Source::Resolvers) => *count <= self.per_turn,
            }
        };
        self.waiting.extract_if(.., fits).collect()
    }
}
