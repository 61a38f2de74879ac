//! No work may be held back, or shed, for the sake of a group, a slot or a key that is idle.
//!
//! Such a mistake gives no wrong answer, and often no late one, so no other check would see it.
//! What is idle is judged from the messages and the machines, and not from the nodes' own accounts.
//!
//! - A decision leader must not throttle a shard that has answered the newest branch sent to it.
//! - It must not go on throttling a group that is well and reachable, and has been given nothing new.
//! - A shard must not go on keeping requests waiting while no key is held, and its thread, its
//!   log and its lane of fetches have nothing to do.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_model::status::{ReplicaStatus, Work};
use ledgerline_model::{GroupId, GroupKind, NodeId, Topology};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, AttemptId, Reply, ToCoordinator, ToShard};

use super::network::Link;
use crate::{Time, ms};

/// How long a node may take to notice that something has become idle. That is three inspections.
const GRACE: Duration = ms(800);
/// No message takes so long on a link that is well.
const PROMPT: Duration = ms(30);

#[derive(Default)]
pub struct Idleness {
    /// By decision group and shard: the newest attempt that has sent a branch, and whether a reply has come.
    newest: BTreeMap<(GroupId, GroupId), (AttemptId, bool)>,
    /// When each link last lost a message, or delivered one late.
    troubled: BTreeMap<Link, Time>,
    /// What the latest inspection found, and since when every inspection has.
    suspected: BTreeMap<Suspicion, Time>,
}

/// A replica as one inspection saw it. Its machine was well, and had read all that it had been sent.
pub struct Sighting {
    pub node: NodeId,
    pub replica: ReplicaStatus,
    pub has_work_left: bool,
    /// By the node's own layout. Its branches then wait for the catalog's decision.
    pub is_sealed: bool,
}

/// Each has a measure of progress, so that any progress makes it a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Suspicion {
    Throttles { leader: NodeId, group: GroupId, idle: GroupId, progress: u64 },
    KeepsWaiting { leader: NodeId, shard: GroupId, progress: u64 },
}

impl Idleness {
    /// `arrives` is `None` if the message is lost or held back.
    pub fn note_sent(
        &mut self,
        topology: &Topology,
        link: Link,
        message: &Message,
        (now, arrives): (Time, Option<Time>),
    ) {
        if arrives.is_none_or(|at| at > now + PROMPT) {
            self.note_trouble(link, arrives.unwrap_or(now));
        }
        for part in parts_of(message) {
            let protocol::Message::Shard(ToShard::Prepare(prepare)) = part else { continue };
            let (key, sent) =
                ((prepare.attempt.group, shard_of(topology, link.1)), prepare.attempt);
            if self.newest.get(&key).is_none_or(|(newest, _)| *newest < sent) {
                self.newest.insert(key, (sent, false));
            }
        }
    }

    pub fn note_trouble(&mut self, link: Link, until: Time) {
        let troubled = self.troubled.entry(link).or_default();
        *troubled = until.max(*troubled);
    }

    /// Another machine, or another past, takes the node's place. It has not had the replies so far.
    pub fn note_exchanged(&mut self, topology: &Topology, node: NodeId) {
        let its_own =
            self.newest.iter_mut().filter(|it| topology.group(it.0.0).members.contains(&node));
        its_own.for_each(|(_, (_, is_answered))| *is_answered = false);
    }

    pub fn note_arrived(&mut self, topology: &Topology, from: NodeId, message: &Message) {
        for part in parts_of(message) {
            if let protocol::Message::Coordinator(ToCoordinator::Reply(attempt, reply)) = part
                && !matches!(reply, Reply::Freed | Reply::Probed | Reply::Hindered(_))
                && let Some(newest) =
                    self.newest.get_mut(&(attempt.group, shard_of(topology, from)))
            {
                newest.1 |= newest.0 == attempt;
            }
        }
    }

    pub fn inspect(&mut self, topology: &Topology, seen: &[Sighting], now: Time) {
        let leaders = seen.iter().filter(|it| it.replica.serving);
        let found = leaders.flat_map(|leader| self.suspicions(topology, leader, seen, now));
        let since = |suspicion| (suspicion, self.suspected.get(&suspicion).copied().unwrap_or(now));
        self.suspected = found.map(since).collect();
        for (suspicion, &since) in &self.suspected {
            assert!(now < since + GRACE, "idle since {since:?}, and yet: {suspicion:?}");
        }
    }

    fn suspicions(
        &self,
        topology: &Topology,
        Sighting { node, replica, has_work_left, is_sealed }: &Sighting,
        seen: &[Sighting],
        now: Time,
    ) -> Vec<Suspicion> {
        let (leader, group) = (*node, replica.group);
        let is_ready = |group| self.is_ready(topology, group, leader, seen, now);
        let mut found = Vec::new();
        match &replica.work {
            Work::Decision(stats) => {
                for &idle in &stats.throttled {
                    let newest = self.newest.get(&(group, idle));
                    assert!(
                        newest.is_none_or(|(it, is_answered)| it.term != replica.term || !is_answered),
                        "at {now:?}, {leader} throttles shard {idle}, which has answered {newest:?}"
                    );
                    // The simulator does not see what a coordinator asks of its own replicas.
                    let is_shard = matches!(topology.group(idle).kind, GroupKind::Shard { .. });
                    if (is_shard || stats.in_flight == 0) && is_ready(idle) {
                        let progress = newest.map_or(stats.total.count(), |it| it.0.sequence);
                        found.push(Suspicion::Throttles { leader, group, idle, progress });
                    }
                }
            }
            Work::Shard(stats)
                if stats.unanswered > 0
                    && stats.holders == 0
                    && !(*is_sealed && stats.unanswered == stats.waiters) =>
            {
                if !has_work_left && replica.applied_index == replica.last_index && is_ready(group)
                {
                    // Writes wait for merges that are far behind, so each of their steps is progress.
                    let merged =
                        if replica.storage.merges_behind { replica.storage.merges } else { 0 };
                    let progress = stats.staged + stats.refused + merged;
                    found.push(Suspicion::KeepsWaiting { leader, shard: group, progress });
                }
            }
            Work::Shard(_) | Work::Catalog { .. } => {}
        }
        found
    }

    /// Whether the group has a leader, and its replicas are well and in touch with it and with `asker`.
    fn is_ready(
        &self,
        topology: &Topology,
        group: GroupId,
        asker: NodeId,
        seen: &[Sighting],
        now: Time,
    ) -> bool {
        let replicas = Vec::from_iter(seen.iter().filter(|it| it.replica.group == group));
        let Some(leader) = replicas.iter().find(|it| it.replica.serving) else { return false };
        let is_clear = |link| self.troubled.get(&link).is_none_or(|&at| at + GRACE / 2 < now);
        let is_in_touch = |a, b| is_clear((a, b)) && is_clear((b, a));
        replicas.len() == topology.group(group).members.len()
            && replicas.iter().all(|it| {
                it.replica.term == leader.replica.term
                    && is_in_touch(it.node, leader.node)
                    && is_in_touch(it.node, asker)
            })
    }
}

/// Those of a message that can hold branches or replies.
fn parts_of(message: &Message) -> Vec<protocol::Message> {
    use protocol::Message::{Coordinator, Frame, Replies, Shard};
    match message.protocol() {
        Some(
            it @ (Frame(_)
            | Replies(_)
            | Shard(ToShard::Prepare(_))
            | Coordinator(ToCoordinator::Reply(..) | ToCoordinator::Pledges(_))),
        ) => it.clone().parts().into_iter().map(protocol::Message::plain).collect(),
        _ => Vec::new(),
    }
}

fn shard_of(topology: &Topology, store_node: NodeId) -> GroupId {
    topology.shard_of(store_node).unwrap_or(GroupId::NONE)
}
