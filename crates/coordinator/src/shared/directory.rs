//! Who leads each group. New leaders say so themselves; this asks only when it has reason to doubt.
//!
//! It may be out of date. That costs time, never a right answer.

use std::{collections::BTreeSet, mem, time::Duration};

use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::{Every, Leader, Message, Moment, Outbox};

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

pub struct Directory {
    /// Indexed by group.
    leaders: Vec<Option<Leader>>,
    /// Indexed by group: the rounds since a decision leader last spoke. They are counted rather than
    /// timed, so that a node that was stalled blames nobody for it.
    silences: Vec<u32>,
    /// Indexed by group: how often it has been asked since its leader last spoke.
    unanswered: Vec<u32>,
    doubted: BTreeSet<GroupId>,
    asking: Every,
}

impl Directory {
    pub fn new(topology: &Topology) -> Self {
        let leaders = vec![None; topology.groups().len()];
        Self {
            silences: vec![0; leaders.len()],
            unanswered: vec![0; leaders.len()],
            leaders,
            doubted: BTreeSet::new(),
            asking: Every::new(Duration::from_millis(100)),
        }
    }

    pub fn leader_of(&self, group: GroupId) -> Option<Leader> {
        self.leaders[usize::from(group.0)]
    }

    pub fn leaders(&self) -> impl Iterator<Item = Option<Leader>> {
        self.leaders.iter().copied()
    }

    /// For clients, who choose their new ids by it. Requests still go to a leader that is silent.
    pub fn live_leaders(&self) -> Vec<Option<NodeId>> {
        let live =
            |(leader, &silence): (Option<Leader>, _)| leader.filter(|_| silence < SILENT_ROUNDS);
        self.leaders().zip(&self.silences).map(|it| Some(live(it)?.node)).collect()
    }

    /// Returns whether that is news.
    pub fn learn(&mut self, group: GroupId, leader: Leader) -> bool {
        let known = &mut self.leaders[usize::from(group.0)];
        let is_gone = self.silences[usize::from(group.0)] >= GONE_ROUNDS;
        // A term has a second leader only if the whole group has gone back to old disks.
        let is_news =
            known.is_none_or(|known| (known.term <= leader.term || is_gone) && known != leader);
        if is_news {
            *known = Some(leader);
        }
        if *known == Some(leader) {
            self.silences[usize::from(group.0)] = 0;
            self.unanswered[usize::from(group.0)] = 0;
        }
        is_news
    }

    pub fn is_out_of_reach(&self, group: GroupId) -> bool {
        self.unanswered[usize::from(group.0)] > UNANSWERED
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
            let silence = &mut self.silences[usize::from(group.id.0)];
            *silence = silence.saturating_add(1);
            self.doubted.extend((*silence > OVERDUE_ROUNDS).then_some(group.id));
        }
        let doubted = mem::take(&mut self.doubted);
        for group in topology.groups() {
            if self.leader_of(group.id).is_none() || doubted.contains(&group.id) {
                let unanswered = &mut self.unanswered[usize::from(group.id.0)];
                *unanswered = unanswered.saturating_add(1);
                out.extend(group.members.map(|member| (member, Message::WhoLeads(group.id))));
            }
        }
    }
}
