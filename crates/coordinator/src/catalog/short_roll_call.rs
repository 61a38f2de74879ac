//! The roll call that every new leader of the catalog holds, even if no machine has rebooted.
//!
//! A machine that was replaced under a vouch can come back, and form a majority with members that missed the vouch.
//! Nothing in the group shows that their log is old. But after such a vouch the catalog skips many terms, and
//! a leader that serves tells every node its term. So a new leader first asks them all. If one names a term that the
//! log lacks, the leader is *contradicted*, and [waits for the decision groups](super::roll_call) as after a reboot,
//! but only for a moment if that is one store's word alone.
//!
//! A shard that is down must not stop the others. So the wait is short, and later answers still count.
//! Only a node's first answer does, or one that lies could keep interrupting.
//!
//! `testing/models/vouched_catalog.py` models these rules. Change it first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{Group, GroupId, NodeId, Term, Topology};
use ledgerline_protocol::{AboutCensus, CatalogsCall, Message, Moment, Nonce};

use crate::Shared;

/// While no shard answers, there is nothing to read or to commit anyway.
const PATIENCE: Duration = Duration::from_secs(1);
/// For the other shards, once a majority of one has answered.
const GRACE: Duration = Duration::from_millis(50);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// The same once it serves.
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// For the nodes that have restarted.
const TELL_ALL_AFTER: Duration = Duration::from_secs(5);

/// Who has named a term: a shard's nodes count as one, and so do the spares.
pub type Informant = Option<GroupId>;

#[derive(Default)]
pub struct ShortRollCall {
    /// `None` if there is nothing to ask or to tell.
    nonce: Option<Nonce>,
    /// `None` once it waits no longer.
    waits_until: Option<Moment>,
    heard: BTreeSet<NodeId>,
    /// Those who have lately acknowledged that this leader serves.
    told: BTreeSet<NodeId>,
    asks_at: Moment,
    tells_all_at: Moment,
    has_served: bool,
    /// The latest terms that have been named, by coordinators and by the nodes that may lie.
    pub by_coordinators: Term,
    pub by_others: BTreeMap<Informant, Term>,
}

fn is_understood(topology: &Topology) -> bool {
    topology.layout().versions.active >= ClusterVersion::RECOLLECTIONS
}

impl ShortRollCall {
    pub fn begin(term: Term, shared: &Shared) -> Self {
        // Every log has the first term, and empty disks leave it on the decision groups' word.
        if term == Term(1) {
            return Self::default();
        }
        let waits_until = is_understood(&shared.topology).then_some(shared.clock.now + PATIENCE);
        Self { nonce: Some(shared.nonce(term)), waits_until, ..Self::default() }
    }

    pub fn is_waiting(&self) -> bool {
        self.waits_until.is_some()
    }

    /// The lowest term that only another history can have served in.
    pub fn first_foreign_term(&self, own: Term) -> Term {
        Term(own.0 + u64::from(self.has_served))
    }

    /// Returns whether it is that node's first answer.
    pub fn note(&mut self, from: NodeId, call: CatalogsCall, term: Term, shared: &Shared) -> bool {
        let topology = &shared.topology;
        if Some(call.nonce) != self.nonce || !topology.has_node(from) {
            return false;
        }
        self.told.extend(call.serves.then_some(from));
        if !self.heard.insert(from) {
            return false;
        }
        let named = match topology.is_coordinator(from) {
            true => &mut self.by_coordinators,
            false => self.by_others.entry(topology.shard_of(from)).or_default(),
        };
        *named = term.max(*named);
        let has_answered = |shard: &Group| {
            let heard = shard.members.iter().filter(|it| self.heard.contains(it));
            shard.members.quorums().is_majority(heard.count())
        };
        if self.is_waiting() && topology.shards().iter().all(has_answered) {
            self.waits_until = None;
        } else if self.is_waiting() && topology.shards().iter().any(has_answered) {
            self.waits_until = self.waits_until.min(Some(shared.clock.now + GRACE));
        }
        true
    }

    pub fn expire(&mut self, now: Moment) {
        self.waits_until.take_if(|until| now >= *until);
    }

    pub fn ask(&mut self, serves: bool, shared: &mut Shared) {
        let Shared { topology, clock, out, .. } = shared;
        let begins_to_serve = serves && !self.has_served;
        self.has_served |= serves;
        let is_due = begins_to_serve || clock.now >= self.asks_at;
        let Some(nonce) = self.nonce.filter(|_| is_due && is_understood(topology)) else { return };
        self.asks_at = clock.now + if serves { TELL_AGAIN_AFTER } else { ASK_AGAIN_AFTER };
        if serves && clock.now >= self.tells_all_at {
            (self.told, self.tells_all_at) = (BTreeSet::new(), clock.now + TELL_ALL_AFTER);
        }
        let call = CatalogsCall { nonce, serves, layout: topology.version() };
        let done = if serves { &self.told } else { &self.heard };
        let asked = topology.nodes().filter(|it| !done.contains(it));
        out.extend(asked.map(|node| (node, Message::Census(AboutCensus::RollCall(call)))));
    }
}
