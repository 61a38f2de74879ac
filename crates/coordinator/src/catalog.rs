//! One replica of the catalog, which issues timestamps and keeps a small registry.
//!
//! Timestamps cost no log write: they begin with the leader's term, which Raft never gives out twice.

use std::{collections::VecDeque, mem, sync::Arc};

use bytes::Bytes;
use ledgerline_model::status::{ReplicaStatus, Work};
use ledgerline_model::{Invalid, NodeId, Term, Timestamp, Topology, partition_hash};
use ledgerline_protocol::{Registry, Request, Response, ToCoordinator, Unavailable, codec};
use ledgerline_replica::{Event, Replica, Round};
use ledgerline_storage::table::{Retention, Verdict};

use crate::{Caller, Shared};

const REGISTRY_ENTRIES: usize = 2_048;
const ENTRY_BYTES: usize = 4_096;
const PENDING_REQUESTS: usize = 256;

pub struct Catalog {
    pub replica: Replica,
    registry: Registry,
    reign: Option<Reign>,
    timestamps: u64,
}

type Change = (String, Option<Bytes>);

#[derive(Default)]
struct Reign {
    term: Term,
    issued: u64,
    /// Changes for the next entry, and those who wait for the entry under way.
    changes: Vec<(Caller, Change)>,
    proposed: Vec<Caller>,
    readers: VecDeque<(Round, Caller)>,
}

impl Catalog {
    pub fn new(replica: Replica) -> Self {
        Self { replica, registry: Registry::new(), reign: None, timestamps: 0 }
    }

    pub fn stamp(&mut self, from: NodeId, batch: u64, count: u32, shared: &mut Shared) {
        let Some(term) = self.replica.term() else { return };
        let reign = self.reign.as_mut().filter(|reign| reign.term == term);
        let first = reign.and_then(|reign| {
            if reign.issued + u64::from(count) >= Timestamp::PER_TERM {
                self.replica.hand_over();
                return None;
            }
            let first = Timestamp::new(term, reign.issued);
            reign.issued += u64::from(count);
            self.timestamps += u64::from(count);
            Some(first)
        });
        shared.send(from, ToCoordinator::Stamped { batch, term, first });
    }

    /// Moves on to a term that can issue only higher timestamps, if its disks have forgotten this one.
    pub fn hear_of(&mut self, issued: Timestamp) {
        let is_repeating =
            |it: &Reign| it.term == issued.term() && Timestamp::new(it.term, it.issued) <= issued;
        let is_spent = self.reign.as_ref().is_some_and(is_repeating);
        self.replica.hear_of_term(Term(issued.term().0 + u64::from(is_spent)));
    }

    pub fn handle(&mut self, caller: Caller, request: Request, shared: &mut Shared) {
        let Some(reign) = &mut self.reign else { return };
        if reign.changes.len() + reign.readers.len() >= PENDING_REQUESTS {
            return shared.respond(caller, Response::Unavailable(Unavailable::Overloaded));
        }
        match request {
            Request::Register { name, value: Some(value) }
                if name.len() + value.len() > ENTRY_BYTES
                    || self.registry.len() >= REGISTRY_ENTRIES =>
            {
                let problem = "is too large, or the registry is full";
                shared.respond(caller, Response::Rejected(Invalid::new("name", problem).into()));
            }
            Request::Register { name, value } => reign.changes.push((caller, (name, value))),
            _ => reign.readers.push_back((self.replica.confirm(), caller)),
        }
    }

    pub fn turn(&mut self, shared: &mut Shared) {
        self.follow_log(shared);
        let Some(reign) = &mut self.reign else { return };
        let confirmed = self.replica.confirmed();
        while let Some((_, caller)) = reign.readers.pop_front_if(|next| next.0 <= confirmed) {
            shared.respond(caller, Response::Registry(self.registry.clone()));
        }
        if !reign.changes.is_empty() && reign.proposed.is_empty() && self.replica.can_propose() {
            let changes: Vec<Change>;
            (reign.proposed, changes) = mem::take(&mut reign.changes).into_iter().unzip();
            self.replica.propose(codec::encode(&changes));
            self.follow_log(shared);
        }
    }

    pub fn status(&self) -> ReplicaStatus {
        self.replica.status(Work::Catalog { timestamps: self.timestamps })
    }

    pub fn digest(&self) -> u64 {
        partition_hash(&format!("{:?}", self.registry))
    }

    fn apply(&mut self, entry: &[u8], shared: &mut Shared) {
        for (name, value) in codec::decode::<Vec<Change>>(entry).expect("checksummed") {
            match value {
                Some(value) => self.registry.insert(name, value),
                None => self.registry.remove(&name),
            };
        }
        for caller in self.reign.iter_mut().flat_map(|reign| reign.proposed.drain(..)) {
            shared.respond(caller, Response::Done);
        }
    }

    fn follow_log(&mut self, shared: &mut Shared) {
        while let Some(event) = self.replica.poll() {
            match event {
                Event::Restore(state) => {
                    self.registry = codec::decode(&state).expect("checksummed");
                }
                Event::Apply(_, entry) => self.apply(&entry, shared),
                Event::Lead(term) => {
                    self.reign = Some(Reign { term, ..Reign::default() });
                    shared.announce(Topology::CATALOG, term);
                }
                Event::Yield => self.reign = None,
                Event::CheckpointDue => {
                    // The table stays empty: the registry is small enough to save whole.
                    let sieve = Arc::new(|_: &[u8], _: &[u8]| Verdict::Keep);
                    let retention = Retention { sieve, lowest_group: 0, filtered: false };
                    self.replica.checkpoint(codec::encode(&self.registry), retention);
                }
            }
        }
    }
}
