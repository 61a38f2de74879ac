//! The parts of [`Shared`], which the gateway, the catalog and the decision groups all use.

pub mod answers;
pub mod budget;
pub mod company;
pub mod cores;
pub mod dates;
pub mod deadlines;
pub mod deposits;
pub mod detours;
pub mod directory;
pub mod distance;
pub mod freshness;
pub mod keyed;
pub mod listening;
pub mod notebook;
pub mod numbered;
pub mod resolves;
pub mod stamper;
pub mod stopwatch;
pub mod thread_load;
pub mod timers;
pub mod tokens;
pub mod waves;

use std::sync::Arc;

use ledgerline_model::{GroupId, NodeId, Term, Topology};
use ledgerline_protocol::{
    Clock, LayoutMark, Message, Nonce, Outbox, RequestId, Response, Tuning, work,
};

use self::listening::Listening;
use self::{budget::Budget, cores::Cores, dates::Dates, detours::Detours, directory::Directory};
use self::{stamper::TimestampClient, tokens::Tokens, waves::Waves};

/// What every part of the node uses.
pub struct Shared {
    pub topology: Arc<Topology>,
    pub tuning: Tuning,
    /// Drawn at random when the node started.
    pub life: u64,
    pub listening: Listening,
    pub clock: Clock,
    pub budget: Budget,
    pub cores: Cores,
    pub dates: Dates,
    pub stopwatch: stopwatch::Stopwatch,
    pub detours: Detours,
    pub directory: Directory,
    /// The latest layout of any node that has called, and that some coordinator's layout lacked.
    pub forgotten: LayoutMark,
    /// The decision groups' logs are too long to be kept for the change feed unasked. So no group need keep its beginning.
    pub has_outgrown_its_beginning: bool,
    pub notebook: notebook::Notebook,
    pub resolves: resolves::Gathering,
    pub timestamp_client: TimestampClient,
    pub tokens: Tokens,
    pub waves: Waves,
    pub out: Outbox,
}

/// The gateway, here or on another node, that waits for a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Caller(pub NodeId, pub RequestId);

impl Shared {
    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        work::charge(budget::cost::MESSAGE);
        match message.into() {
            Message::Shard(message) => self.waves.hold(to, message),
            message => self.out.push((to, message)),
        }
    }

    pub fn respond(&mut self, Caller(node, id): Caller, response: Response) {
        self.send(node, Message::Response(id, response));
    }

    pub fn nonce(&self, term: Term) -> Nonce {
        Nonce { life: self.life, term, unix_ms: self.clock.unix_ms }
    }

    pub fn announce(&mut self, group: GroupId, term: Term) {
        let coordinators = self.topology.coordinators().iter();
        self.out.extend(coordinators.map(|&node| (node, Message::Leads(group, term))));
    }
}
