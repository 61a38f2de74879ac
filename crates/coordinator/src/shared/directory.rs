//! Who leads each group. New leaders say so themselves; this asks only when it has reason to doubt.
//!
//! It may be out of date. That costs time, never a right answer.

use std::{collections::BTreeSet, mem, time::Duration};

use ledgerline_model::{ByGroup, GroupId, NodeId, Topology};
use ledgerline_protocol::{Every, Lag, Leader, Message, Moment, Outbox};

const ROUND: Duration = Duration::from_millis(100);
/// A decision leader announces itself every five rounds of asking. One that is overdue is asked, and
/// if it stays silent, clients are told that its group has no leader.
const OVERDUE_ROUNDS: u32 = 6;
const SILENT_ROUNDS: u32 = 8;
/// After so long, one of an earlier term may take its place, since the group may have gone back to old disks.
/// If that one has been deposed instead, it is as if this node had missed the later news.
const GONE_ROUNDS: u32 = 20;
/// A leader that has left more questions than this unanswered may be cut off from this node. A busy one
/// still answers them, since they do not queue behind reads.
const UNANSWERED: u32 = 2;
/// A read is repeated once in so many rounds.
const LOSSES_COUNT: u32 = 4;

pub struct Directory {
    leaders: ByGroup<Option<Leader>>,
    /// The rounds since a decision leader last spoke. They are counted rather than
    /// timed, so that a node that was stalled blames nobody for it.
    silences: ByGroup<u32>,
    /// How often each group has been asked since its leader last spoke.
    unanswered: ByGroup<u32>,
    /// Of the link to each shard's leader, as of the last time that it was doubted.
    lags: ByGroup<Lag>,
    doubted: BTreeSet<GroupId>,
    asking: Every,
}

impl Directory {
    pub fn new() -> Self {
        Self {
            silences: ByGroup::default(),
            unanswered: ByGroup::default(),
            leaders: ByGroup::default(),
            lags: ByGroup::default(),
            doubted: BTreeSet::new(),
            asking: Every::new(ROUND),
        }
    }

    pub fn leader_of(&self, group: GroupId) -> Option<Leader> {
        self.leaders[group]
    }

    /// Since a leader of the decision group last spoke.
    pub fn silence_of(&self, group: GroupId) -> Duration {
        ROUND * self.silences[group]
    }

    /// For clients, who choose their new ids by it. Requests still go to a leader that is silent.
    pub fn live_leaders(&self, topology: &Topology) -> Vec<Option<NodeId>> {
        let live = |group| self.leaders[group].filter(|_| self.silences[group] < SILENT_ROUNDS);
        let last = topology.groups().last().expect("there is a catalog").id;
        (0..=last.0).map(|number| Some(live(GroupId(number))?.node)).collect()
    }

    /// Such a node may hold another shard by now, and must get nothing that is meant for this one. Its successor
    /// stands in until the leader is known, since a follower passes finishes on.
    pub fn forget_former_holders(&mut self, earlier: &Topology, later: &Topology) {
        for (id, known) in self.leaders.iter_mut() {
            let successor = known.and_then(|leader| {
                let member = earlier.find_group(id)?.member_of(leader.node)?;
                Some(Leader { node: later.find_group(id)?.members[member], ..leader })
            });
            if mem::replace(known, successor) != successor {
                self.doubted.insert(id);
            }
        }
    }

    /// Returns whether that is news.
    pub fn learn(&mut self, group: GroupId, leader: Leader) -> bool {
        let known = &mut self.leaders[group];
        let is_gone = self.silences[group] >= GONE_ROUNDS;
        // A term has a second leader only if the whole group has gone back to old disks.
        let is_news =
            known.is_none_or(|known| (known.term <= leader.term || is_gone) && known != leader);
        if is_news {
            *known = Some(leader);
            self.lags[group] = Lag::default();
        }
        if *known == Some(leader) {
            self.silences[group] = 0;
            self.unanswered[group] = 0;
        }
        is_news
    }

    pub fn note_answer(&mut self, shard: GroupId, from: NodeId, asked: Moment, now: Moment) {
        if self.leader_of(shard).is_some_and(|leader| leader.node == from) {
            self.lags[shard].note_answer(asked, now - asked, LOSSES_COUNT);
        }
    }

    /// Of the link to the shard's leader. It is endless if that seems to be cut. One late answer counts in
    /// full, since a needless relay costs little and brings another question.
    pub fn lag_of(&self, shard: GroupId) -> Duration {
        let is_cut = self.unanswered[shard] > UNANSWERED;
        if is_cut { Duration::MAX } else { self.lags[shard].at_worst() }
    }

    /// Whether the group has a leader that is not known to have missed a question.
    pub fn is_up(&self, group: GroupId) -> bool {
        self.leaders[group].is_some() && self.unanswered[group] <= UNANSWERED
    }

    /// The group's leader has been silent.
    pub fn doubt(&mut self, group: GroupId) {
        self.doubted.insert(group);
    }

    pub fn turn(&mut self, topology: &Topology, now: Moment, out: &mut Outbox) {
        if !self.asking.is_due(now) {
            return;
        }
        for group in topology.decision_groups() {
            let silence = &mut self.silences[group.id];
            *silence = silence.saturating_add(1);
            self.doubted.extend((*silence > OVERDUE_ROUNDS).then_some(group.id));
        }
        let doubted = mem::take(&mut self.doubted);
        for group in topology.groups() {
            let is_awaited = self.unanswered[group.id] > 0;
            if self.leader_of(group.id).is_none() || is_awaited || doubted.contains(&group.id) {
                let unanswered = &mut self.unanswered[group.id];
                *unanswered = unanswered.saturating_add(1);
                self.lags[group.id].note_question(now);
                out.extend(group.members.map(|member| (member, Message::WhoLeads(group.id, now))));
            }
        }
    }
}
