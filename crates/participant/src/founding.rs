//! Proves that a replica's log has all that the feeds have dropped, so that it may refound its shard.
//!
//! A fence rules out elections until somebody has founded its era. So the replica first only *glances* at the
//! feeds, and asks for no fence unless every decision group has a leader and the log seems to meet its feed.
//!
//! Suspect disks need a group that [has known a leader](KnownLeader) of the shard. Failing that, the founder begins a new
//! age, if the group is wide or no replica is left that could know better. `testing/models/partial_cuts.py` models that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_model::{GroupId, NodeId, Term};
use ledgerline_protocol::{
    Every, Extent, Fence, KnownLeader, Leader, Moment, Nonce, Outbox, PageSize, ToCoordinator,
    ToShard, probe,
};
use ledgerline_replica::Replica;

use crate::Setup;
use crate::state::Progress;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// From then on its peers ask too, and pass the answers on. It may be the one that reaches no coordinator.
const ASK_FOR_HELP_AFTER: Duration = Duration::from_millis(200);
/// For a member that has known a leader, if only a minority of its group can be heard directly.
const WAIT_FOR_A_WITNESS: Duration = Duration::from_millis(250);

pub struct Founding {
    /// Its life is the replica's bid, and its term the era, or zero while it glances.
    nonce: Nonce,
    /// Of the whole log, replicated or not. Every entry holds only transactions that have committed.
    log: Progress,
    /// Without the entries that it has yet to apply.
    table: Progress,
    /// The groups whose feeds the log has yet to be seen to meet. It is empty once one is out of reach.
    awaited: BTreeSet<GroupId>,
    latest_fence: Term,
    /// By group: the members that have known no leader, and when the first said so.
    without_a_witness: BTreeMap<GroupId, (BTreeSet<NodeId>, Moment)>,
    /// It goes on with suspect disks, though some group has known no leader.
    follows_a_power_cut: bool,
    asking: Every,
    /// When the bid was made.
    since: Moment,
}

impl Founding {
    pub fn new(nonce: Nonce, [log, table]: [Progress; 2], since: Moment, setup: &Setup) -> Self {
        let awaited = setup.topology.decision_groups().iter().map(|it| it.id).collect();
        let asking = Every::new(ASK_AGAIN_AFTER);
        Self {
            nonce,
            log,
            table,
            awaited,
            latest_fence: Term::default(),
            without_a_witness: BTreeMap::new(),
            follows_a_power_cut: false,
            asking,
            since,
        }
    }

    pub fn bid(&self) -> u64 {
        self.nonce.life
    }

    pub fn awaited(&self) -> Vec<GroupId> {
        self.awaited.iter().copied().collect()
    }

    /// A decision group has joined.
    pub fn add_group(&mut self, group: GroupId) {
        if !self.awaited.is_empty() {
            self.awaited.insert(group);
        }
    }

    pub fn ask(&mut self, shard: GroupId, now: Moment, setup: &Setup, out: &mut Outbox) {
        if !self.asking.is_due(now) {
            return;
        }
        let (nonce, asker) = (self.nonce, setup.me);
        let leader = Leader { node: asker, term: nonce.term };
        let size = if self.is_glancing() { PageSize::Glance } else { PageSize::Extent };
        for &group in &self.awaited {
            let after = self.log.place(group);
            let fence = Fence { group, shard, leader, nonce, asker, after, size };
            setup.ask_group(group, ToCoordinator::Fence(fence), out);
            if now - self.since >= ASK_FOR_HELP_AFTER {
                setup.tell_peers(shard, ToShard::Fence(fence), out);
            }
        }
    }

    pub fn handle_extent(
        &mut self,
        from: NodeId,
        extent: Extent,
        replica: &mut Replica,
        now: Moment,
        setup: &Setup,
    ) {
        let Extent { group, nonce, fence, is_askers, dropped, end, has_known_a_leader, .. } =
            extent;
        let is_current = nonce == self.nonce && replica.refounder().bid() == Some(self.bid());
        if !is_current || !self.awaited.contains(&group) {
            return;
        }
        self.latest_fence = self.latest_fence.max(fence);
        let logged = self.log.place(group);
        let shared = match replica.refounder().relies_on_a_first_copy() {
            true => self.table.place(group),
            false => logged,
        };
        let is_unproved = self.is_glancing()
            && has_known_a_leader != KnownLeader::Yes
            && replica.refounder().has_suspects();
        let needs_no_witness = has_known_a_leader == KnownLeader::NotSinceAPowerCut
            && replica.refounder().has_met_every_quorum()
            || replica.refounder().has_the_only_log();
        let may_go_on =
            is_unproved && needs_no_witness && self.has_no_witness(group, from, now, setup);
        if !self.is_glancing() && !is_askers {
            replica.refounder().give_up();
        } else if is_unproved && !may_go_on {
            // Each of the two groups would be confirming the other's disks.
        } else if dropped <= shared && (dropped..=end).contains(&logged) {
            self.follows_a_power_cut |= is_unproved;
            self.awaited.remove(&group);
            if self.awaited.is_empty() {
                self.advance(replica, setup);
            }
        } else if logged.min(shared) < dropped || is_askers {
            // Otherwise the glance was at a replica that is behind, and another will answer.
            probe!("a log does not meet its feeds, so its shard waits");
            let group = &setup.topology.group(group).name;
            tracing::warn!(group, ?logged, ?dropped, ?end, "this log cannot refound the shard");
            self.awaited.clear();
        }
    }

    /// That node knows of no leader. One that has just restarted says so though the rest do, and their word is worth more:
    /// after it, a replica that returns with a longer log gives way, and does not stop the shard.
    fn has_no_witness(&mut self, group: GroupId, from: NodeId, now: Moment, setup: &Setup) -> bool {
        let members = setup.topology.group(group).members;
        let (heard, since) = self.without_a_witness.entry(group).or_insert((BTreeSet::new(), now));
        heard.extend(members.contains(&from).then_some(from));
        members.quorums().is_majority(heard.len()) || now - *since >= WAIT_FOR_A_WITNESS
    }

    fn is_glancing(&self) -> bool {
        self.nonce.term == Term::default()
    }

    fn advance(&mut self, replica: &mut Replica, setup: &Setup) {
        if !self.is_glancing() {
            replica.refounder().note_proof();
        } else if let Some(term) =
            replica.refounder().pick_era(self.latest_fence, self.follows_a_power_cut)
        {
            *self = Self::new(
                Nonce { term, ..self.nonce },
                [self.log.clone(), self.table.clone()],
                self.since,
                setup,
            );
        }
    }
}
