//! How a former holder's copy stays usable: a newcomer that cannot join its group inherits its files.
//!
//! That replaces the newcomer's disk, so it is done only while it has promised nothing. It then rejoins like any
//! replica that has rebooted. Neither side has a replica on those files meanwhile, so the disk's work is a [`Visit`].

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, sync::Arc, time::Duration};

use ledgerline_model::layout::Tenure;
use ledgerline_model::{GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol::{Moment, probe};
use ledgerline_storage::bequest::{self, Inheritance, Piece, Place, Will};
use ledgerline_storage::{Disk, Fault, tenure};
use serde::{Deserialize, Serialize};

use crate::{Message, Node, Output};

/// A newcomer usually joins within a tick or two.
const BEGINS_AFTER: Duration = Duration::from_millis(500);
/// The wait for an answer doubles between these, since a piece may take long on a slow link.
const LEAST_PATIENCE: Duration = Duration::from_millis(125);
const MOST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// The next piece by the will that has this id. Any other id is answered with the will.
    Want(Option<(u64, Place)>),
    Will(Will),
    Piece(u64, Piece),
}

/// Work on a group's directory. The result goes to [`Node::handle_visited`].
pub struct Visit {
    pub topology: Arc<Topology>,
    pub group: GroupId,
    tenure: Timestamp,
    errand: Errand,
}

enum Errand {
    KeepWitness,
    DrawUp { since: Timestamp, id: u64, needs_a_witness: bool },
    Read { will: Arc<Will>, place: Place, most: usize, to: NodeId },
    Add(Inheritance, Piece),
    Discard,
}

pub struct Visited {
    group: GroupId,
    tenure: Timestamp,
    result: Option<Brought>,
}

enum Brought {
    Will(Will),
    Answer(NodeId, Signal),
    Progress(Inheritance),
}

/// Each is by group, and by the newcomer's tenure.
#[derive(Default)]
pub struct Bequests {
    wills: BTreeMap<GroupId, (Timestamp, Arc<Will>)>,
    claims: BTreeMap<(GroupId, Timestamp), Claim>,
    /// Damaged files are not fetched again and again.
    inherited: BTreeMap<GroupId, Timestamp>,
    /// A directory has one visit at a time.
    visited: BTreeSet<GroupId>,
    pub visits: Vec<Visit>,
    outbox: Vec<(NodeId, Message)>,
}

struct Claim {
    asks_at: Moment,
    patience: Duration,
    inheritance: Option<Inheritance>,
}

impl Visit {
    pub fn run(self, disk: &Arc<dyn Disk>) -> Result<Visited, Fault> {
        let Self { group, tenure, errand, .. } = self;
        let result = match errand.run(disk) {
            Err(Fault::Damaged(damage)) => {
                tracing::warn!(damage, "a former holder's files cannot be passed on");
                None
            }
            Err(Fault::Io(error)) if error.kind() == io::ErrorKind::StorageFull => None,
            result => result?,
        };
        Ok(Visited { group, tenure, result })
    }
}

impl Errand {
    fn run(self, disk: &Arc<dyn Disk>) -> Result<Option<Brought>, Fault> {
        Ok(match self {
            Self::KeepWitness => tenure::keep_witness(&**disk).map(|()| None)?,
            Self::DrawUp { since, id, needs_a_witness } => {
                Will::draw_up(disk, since, id, needs_a_witness)?.map(Brought::Will)
            }
            Self::Read { will, place, most, to } => {
                let piece = will.read(&**disk, place, most)?;
                piece.map(|it| Brought::Answer(to, Signal::Piece(will.id, it)))
            }
            Self::Add(inheritance, piece) => {
                inheritance.add(&**disk, &piece)?.map(Brought::Progress)
            }
            Self::Discard => bequest::discard(&**disk).map(|()| None)?,
        })
    }
}

impl Node {
    pub fn handle_visited(&mut self, Visited { group, tenure, result }: Visited) {
        self.bequests.visited.remove(&group);
        match result {
            Some(Brought::Will(will)) => {
                drop(self.bequests.wills.insert(group, (tenure, will.into())))
            }
            Some(Brought::Answer(to, signal)) => self.signal(to, group, tenure, signal),
            Some(Brought::Progress(inheritance)) => {
                self.role.replica(group).into_iter().for_each(|it| it.note_inheriting());
                if let Some(claim) = self.bequests.claims.get_mut(&(group, tenure)) {
                    let inheritance = Some(inheritance);
                    *claim = Claim { asks_at: self.now, patience: LEAST_PATIENCE, inheritance };
                }
            }
            None => {}
        }
    }

    /// Closes a replica that has a successor, which may want its files even after a power cut.
    pub(crate) fn leave(&mut self, group: GroupId) {
        self.close(group);
        if !self.bequests.visited.contains(&group) {
            self.visit(group, Timestamp::default(), Errand::KeepWitness);
        }
    }

    pub(crate) fn handle_bequest(
        &mut self,
        from: NodeId,
        group: GroupId,
        tenure: Timestamp,
        signal: Signal,
    ) {
        let (holder, newcomer) = match signal {
            Signal::Want(_) => (self.me, from),
            Signal::Will(_) | Signal::Piece(..) => (from, self.me),
        };
        let Some((_, since)) = self.testator(group, newcomer, tenure).filter(|it| it.0 == holder)
        else {
            return;
        };
        match (signal, self.bequests.claims.get_mut(&(group, tenure))) {
            _ if self.bequests.visited.contains(&group) => {}
            (Signal::Want(wanted), _) => self.handle_want(from, group, [since, tenure], wanted),
            (Signal::Will(will), Some(claim)) => {
                if claim.inheritance.as_ref().is_none_or(|it| it.will.id != will.id) {
                    claim.inheritance = Inheritance::new(will);
                }
            }
            (Signal::Piece(id, piece), Some(claim)) => {
                let is_next = |it: &mut Inheritance| {
                    (it.will.id, it.place) == (id, piece.place) && !it.is_complete()
                };
                if let Some(inheritance) = claim.inheritance.take_if(is_next) {
                    self.visit(group, tenure, Errand::Add(inheritance, piece));
                }
            }
            (_, None) => {}
        }
    }

    fn handle_want(
        &mut self,
        to: NodeId,
        group: GroupId,
        [since, tenure]: [Timestamp; 2],
        wanted: Option<(u64, Place)>,
    ) {
        let will = self.bequests.wills.get(&group).filter(|it| it.0 == tenure);
        match (will.map(|it| it.1.clone()), wanted) {
            (Some(will), Some((id, place))) if id == will.id => {
                let most = self.tuning.chunk_bytes;
                self.visit(group, tenure, Errand::Read { will, place, most, to });
            }
            (Some(will), _) => self.signal(to, group, tenure, Signal::Will((*will).clone())),
            (None, _) if self.holdings.is_busy(group) => {}
            (None, _) => {
                let id = self.holdings.rng.u64(1..);
                // After two losses at once this disk is still one of the shard's three, as if nobody had been moved.
                let successor = self.topology.group(group).tenure_of(to);
                let needs_a_witness = successor.is_none_or(|it| it.first_copy.is_none());
                self.visit(group, tenure, Errand::DrawUp { since, id, needs_a_witness });
            }
        }
    }

    pub(crate) fn pursue_bequests(&mut self, output: &mut Output) {
        for replica in self.role.replicas_here().filter(|it| it.could_inherit()) {
            let (group, tenure) = (replica.group(), replica.tenure());
            if self.bequests.inherited.get(&group) != Some(&tenure) {
                let asks_at = self.now + BEGINS_AFTER;
                let claim = Claim { asks_at, patience: LEAST_PATIENCE, inheritance: None };
                self.bequests.claims.entry((group, tenure)).or_insert(claim);
            }
        }
        let mut claims = mem::take(&mut self.bequests.claims);
        claims.retain(|&(group, tenure), claim| self.pursue(group, tenure, claim));
        self.bequests.claims = claims;
        output.messages.append(&mut self.bequests.outbox);
    }

    /// Returns whether the claim still stands.
    fn pursue(&mut self, group: GroupId, tenure: Timestamp, claim: &mut Claim) -> bool {
        let testator = self.testator(group, self.me, tenure);
        let Some(replica) = self.role.replica(group).filter(|it| it.tenure() == tenure) else {
            return false;
        };
        if self.bequests.visited.contains(&group) {
            return true;
        }
        let Some((holder, _)) = testator.filter(|_| replica.could_inherit()) else {
            self.visit(group, tenure, Errand::Discard);
            return false;
        };
        if let Some(mut inheritance) = claim.inheritance.take_if(|it| it.is_complete()) {
            if replica.may_have_joined() {
                inheritance.distrust();
            }
            probe!("a newcomer inherits its predecessor's files");
            let (name, from) = (&self.topology.group(group).name, &self.topology.node(holder).name);
            tracing::warn!(
                group = name,
                from,
                "opening the replica again, on its former holder's files"
            );
            self.close(group);
            self.holdings.open_again(group, tenure, inheritance);
            self.bequests.inherited.insert(group, tenure);
            return false;
        } else if self.now >= claim.asks_at {
            claim.asks_at = self.now + claim.patience;
            claim.patience = MOST_PATIENCE.min(2 * claim.patience);
            let wanted = claim.inheritance.as_ref().map(|it| (it.will.id, it.place));
            self.signal(holder, group, tenure, Signal::Want(wanted));
        }
        true
    }

    fn testator(
        &self,
        group: GroupId,
        newcomer: NodeId,
        tenure: Timestamp,
    ) -> Option<(NodeId, Timestamp)> {
        let found = self.topology.find_group(group)?.tenure_of(newcomer);
        found.filter(|it| it.since == tenure).and_then(Tenure::testator)
    }

    fn visit(&mut self, group: GroupId, tenure: Timestamp, errand: Errand) {
        self.bequests.visited.insert(group);
        self.bequests.visits.push(Visit { topology: self.topology.clone(), group, tenure, errand });
    }

    fn signal(&mut self, to: NodeId, group: GroupId, tenure: Timestamp, signal: Signal) {
        self.bequests.outbox.push((to, Message::Bequest(group, tenure, signal.into())));
    }
}
