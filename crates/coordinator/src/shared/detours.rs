//! The way round a link between two coordinators that is cut or poor, while others reach both.
//!
//! Otherwise a gateway that could not reach one leader would have no outcomes, timestamps or tokens for
//! as long as that lasted. The reminders that coordinators exchange show which links work both ways, and
//! each one's [`Lag`]. Raft's messages take no detour: a group needs only a majority. A wrong choice loses
//! messages, and so costs time.
//!
//! Store nodes send no reminders. If a shard's leader does not answer the `directory` in time, any
//! coordinator within reach is asked to relay the reads.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{
    Detour, Lag, Links, Message, Moment, Request, ToCoordinator, codec, probe,
};

/// A link counts as cut once this node has sent more reminders than this with no sign of it. They are
/// counted rather than timed, so that a node that was stalled blames no link for it.
const SILENT_ROUNDS: u64 = 3;
/// So two losses in about ten rounds make a link poor, and a few lucky rounds do not bring it back.
const LOSSES_COUNT: u32 = 6;
/// An echo that was held for over a round and two ticks shows a loss: of its first copy, or of our next reminder.
const LONGEST_HOLD: Duration = Duration::from_millis(300);
/// A relayed read is remembered for longer than a shard keeps it.
const RELAYED_ROUNDS: u64 = 8;
/// Any more are dropped, and sent again to the next helper.
const RELAYED_READS: usize = 16_384;

/// The gateway, its number for the read, and the shard.
type RelayedRead = (NodeId, u64, GroupId);

pub struct Detours {
    me: NodeId,
    round: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// For each node that is reached only through another. As a rule it is empty.
    via: BTreeMap<NodeId, NodeId>,
    /// With the round in which it was last passed on. A store could otherwise fill the coordinators'
    /// links to each other with answers that nobody has asked for.
    relayed: BTreeMap<RelayedRead, u64>,
}

#[derive(Default)]
struct Peer {
    /// The rounds of its last reminder, and of its last that said that it hears this node.
    heard: u64,
    linked: Option<u64>,
    /// What its last reminder said.
    links: Links,
    /// When its first reminder of that round was sent, and when it came. To echo a later one would tell
    /// the peer that the first was lost.
    to_echo: (Moment, Moment),
    lag: Lag,
}

impl Detours {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            round: 0,
            peers: BTreeMap::new(),
            via: BTreeMap::new(),
            relayed: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, from: NodeId, links: Links, now: Moment) {
        if from == self.me {
            return;
        }
        let peer = self.peers.entry(from).or_default();
        if let Some((asked, held)) = links.echo {
            if peer.links.echo.is_none_or(|(earlier, _)| earlier != asked) {
                let took = (now - asked).saturating_sub(held);
                let lost = held.min(now - asked).saturating_sub(LONGEST_HOLD);
                peer.lag.note_answer(asked + lost, took, LOSSES_COUNT);
            }
            peer.linked = Some(self.round);
            if !Lag::is_poor(peer.lag.mean()) {
                self.via.remove(&from);
            }
        }
        if peer.heard < self.round {
            peer.to_echo = (links.sent, now);
        }
        (peer.heard, peer.links) = (self.round, links);
    }

    /// What to tell that node in a reminder.
    pub fn links_for(&self, node: NodeId, now: Moment) -> Links {
        let heard = self.peers.get(&node).filter(|peer| self.round - peer.heard <= SILENT_ROUNDS);
        Links {
            sent: now,
            echo: heard.map(|peer| (peer.to_echo.0, now - peer.to_echo.1)),
            reaches: self.reached().map(|(node, lag)| (node, lag.as_millis() as u16)).collect(),
        }
    }

    /// Those who could pass messages on take turns, since one of them may be slow.
    pub fn begin_round(&mut self, now: Moment) {
        self.round += 1;
        self.relayed.retain(|_, round| self.round - *round <= RELAYED_ROUNDS);
        self.peers.values_mut().for_each(|peer| peer.lag.note_question(now));
        let (reached, mut ways) =
            (BTreeMap::from_iter(self.reached()), BTreeMap::<_, Vec<_>>::new());
        for (&helper, &first_leg) in &reached {
            for &(node, second_leg_ms) in &self.peers[&helper].links.reaches {
                let direct = reached.get(&node).copied().unwrap_or(Duration::MAX);
                let detour = first_leg + Duration::from_millis(second_leg_ms.into());
                if node != self.me && Lag::is_much_worse(direct, detour) {
                    ways.entry(node).or_default().push(helper);
                }
            }
        }
        let choose = |helpers: Vec<NodeId>| helpers[self.round as usize % helpers.len()];
        self.via = ways.into_iter().map(|(node, helpers)| (node, choose(helpers))).collect();
    }

    /// Who should relay a read, if the link to its shard has that lag. They take turns, since some may
    /// be cut off from the shard too.
    pub fn helper_for(&self, read: u64, direct: Duration) -> Option<NodeId> {
        if !Lag::is_poor(direct) {
            return None;
        }
        let helpers = || self.reached().filter(|&(_, lag)| Lag::is_much_worse(direct, lag));
        let turn = read.wrapping_add(self.round).checked_rem(helpers().count() as u64)?;
        helpers().nth(turn as usize).map(|(helper, _)| helper)
    }

    /// Just after a start, no link has had the time to count as cut.
    pub fn is_in_touch_with(&self, node: NodeId) -> bool {
        node == self.me || self.round <= SILENT_ROUNDS || self.reached().any(|(it, _)| it == node)
    }

    /// Those whose links work both ways, with the lag of each.
    fn reached(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        let is_recent = |round| self.round - round <= SILENT_ROUNDS;
        let linked = self.peers.iter().filter(move |(_, peer)| peer.linked.is_some_and(is_recent));
        linked.map(|(&node, peer)| (node, peer.lag.mean()))
    }

    /// Returns false if there is no room for it.
    pub fn begin_relay(&mut self, read: RelayedRead) -> bool {
        let has_room = self.relayed.len() < RELAYED_READS || self.relayed.contains_key(&read);
        self.relayed.extend(has_room.then_some((read, self.round)));
        has_room
    }

    /// Returns whether an answer to it was awaited.
    pub fn end_relay(&mut self, read: RelayedRead) -> bool {
        self.relayed.remove(&read).is_some()
    }

    /// Whom to send what, so that this message gets there.
    pub fn route(&self, to: NodeId, message: Message) -> (NodeId, Message) {
        match (self.via.get(&to), &message) {
            (None, _)
            | (_, Message::Detour(_) | Message::Coordinator(ToCoordinator::Reminder { .. })) => {
                (to, message)
            }
            _ if message.takes_no_detour() => (to, message),
            (Some(&helper), _) => {
                probe!("a message goes round a cut link");
                let is_bulk = message.is_pledged_read()
                    || matches!(
                        message,
                        Message::Request(_, Request::Commit(_), _)
                            | Message::Coordinator(
                                ToCoordinator::RelayRead(..)
                                    | ToCoordinator::RelayedReadings { .. }
                            )
                    );
                let body = codec::encode(&message).into();
                (helper, Message::Detour(Detour { from: self.me, to, is_bulk, body }))
            }
        }
    }
}
