//! Holds back what a leader says from memory, until enough other machines have heard from it since.
//!
//! A leader that is resumed from a snapshot has forgotten its votes, and only a machine that has heard
//! from it since can tell (see `receipts` in the server's network). The coordinator of the next sale may
//! have heard nothing. So no vote or answer leaves until a quorum of *attesters* has answered a round that
//! was sent after it was made. A quorum is both followers and any member of the catalog, or one follower
//! and a majority of the catalog, which every commit needs to be up anyway, or the whole catalog.
//!
//! Any two of those share a node. So a leader that has forgotten one vote can give no other: that node
//! exposes it instead of answering, unless it has restarted meanwhile.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{Group, NodeId, Topology};
use ledgerline_protocol::{Message, Moment, Outbox, ReadFailure, Reply, ToCoordinator};

/// A round costs a write to each attester and one back, however many votes it serves. At the peak each
/// coordinator sends its branches about this often.
const ROUND_GAP: Duration = Duration::from_millis(5);
/// After a quiet spell so many need not keep that gap.
const BURST: u32 = 4;
/// This many may be under way.
const WINDOW: u64 = 16;
/// A round goes first to as few as were enough for the last, and after this long to the rest.
const ASK_ALL_AFTER: Duration = Duration::from_millis(8);
/// It goes again after as long as it has already waited, up to this.
const RESEND_BY: Duration = Duration::from_millis(250);
/// A leader that gets answers for this long, but never enough, is partly cut off.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// Beyond this a reply is dropped, and its request is sent again. A whole queue may be refused at once.
const HELD_MESSAGES: usize = 1 << 17;
/// Of answers to reads. Any more are shed.
const HELD_BYTES: usize = 16 << 20;

pub struct Attestation {
    /// The two followers, and then the catalog's coordinators.
    attesters: Vec<Attester>,
    /// The latest round that was sent, when the next may be, and the latest that a quorum has answered.
    sent: u64,
    next_at: Moment,
    attested: u64,
    /// When the oldest round that is under way began, and when it is to be repeated.
    waiting_since: Moment,
    resend_at: Moment,
    /// Each with the round that it waits for.
    held: VecDeque<(u64, NodeId, Message)>,
    held_bytes: usize,
}

struct Attester {
    node: NodeId,
    answered: u64,
    is_asked: bool,
}

impl Attestation {
    /// `life` is random, so that no answer to an earlier process counts.
    pub fn new(topology: &Topology, shard: &Group, me: NodeId, life: u64) -> Self {
        let nodes = shard.members.into_iter().chain(topology.group(Topology::CATALOG).members);
        Self::by(nodes.filter(|&node| node != me), life >> 1)
    }

    fn by(nodes: impl Iterator<Item = NodeId>, last_round: u64) -> Self {
        let attester = |node| Attester { node, answered: 0, is_asked: true };
        let (next_at, waiting_since, resend_at, held, held_bytes) = Default::default();
        Self {
            attesters: nodes.map(attester).collect(),
            sent: last_round,
            next_at,
            attested: last_round,
            waiting_since,
            resend_at,
            held,
            held_bytes,
        }
    }

    /// Takes the replies and readings from this point of the outbox on.
    pub fn hold(&mut self, out: &mut Outbox, from: usize) {
        let is_from_memory = |(_, message): &mut (NodeId, Message)| match message {
            Message::Coordinator(ToCoordinator::Reply(_, reply)) => {
                !matches!(reply, Reply::Freed | Reply::Queued)
            }
            message => matches!(message, Message::Coordinator(ToCoordinator::Readings { .. })),
        };
        for (to, mut message) in out.extract_if(from.., is_from_memory) {
            if let Message::Coordinator(ToCoordinator::Readings { result, .. }) = &mut message
                && self.held_bytes > HELD_BYTES
            {
                *result = Err(ReadFailure::Overloaded);
            }
            if self.held.len() < HELD_MESSAGES {
                self.held_bytes += bytes_of(&message);
                self.held.push_back((self.sent + 1, to, message));
            }
        }
    }

    pub fn handle_answer(&mut self, from: NodeId, round: u64, now: Moment) {
        let Some(attester) = self.attesters.iter_mut().find(|it| it.node == from) else { return };
        if round > self.sent {
            return;
        }
        attester.answered = attester.answered.max(round);
        let is_news = |&round: &u64| round > self.attested && self.has_quorum(round);
        if let Some(round) = self.attesters.iter().map(|it| it.answered).filter(is_news).max() {
            self.choose_whom_to_ask(round);
            self.attested = round;
            self.begin_waiting(now);
        }
    }

    pub fn turn(&mut self, now: Moment, out: &mut Outbox) {
        while let Some((_, to, message)) = self.held.pop_front_if(|it| it.0 <= self.attested) {
            self.held_bytes -= bytes_of(&message);
            out.push((to, message));
        }
        if self.due().is_none_or(|due| now < due) {
            return;
        }
        if self.sent == self.attested {
            self.begin_waiting(now);
        } else if now >= self.resend_at {
            self.attesters.iter_mut().for_each(|it| it.is_asked = true);
            self.resend_at = now + (now - self.waiting_since).min(RESEND_BY);
        }
        self.sent += u64::from(self.wants_a_round());
        let credit = (now - self.next_at).min(ROUND_GAP * BURST);
        self.next_at = Moment((now + ROUND_GAP).0 - credit.as_micros() as u64);
        let asked = self.attesters.iter().filter(|it| it.is_asked);
        out.extend(asked.map(|it| (it.node, Message::Attest(self.sent))));
    }

    /// When it next has something to ask.
    pub fn due(&self) -> Option<Moment> {
        let has_room = self.sent < self.attested + WINDOW;
        let next = (self.wants_a_round() && has_room).then_some(self.next_at);
        let again = (self.sent > self.attested && !self.held.is_empty()).then_some(self.resend_at);
        next.into_iter().chain(again).min()
    }

    /// Whether it serves nobody, so that any other leader would do as well.
    pub fn is_stuck(&self, now: Moment) -> bool {
        self.attesters.iter().any(|it| it.answered > self.attested)
            && now - self.waiting_since >= STUCK_AFTER
    }

    /// The term is over.
    pub fn clear(&mut self) {
        (self.held, self.held_bytes, self.attested) = (VecDeque::new(), 0, self.sent);
    }

    fn has_quorum(&self, round: u64) -> bool {
        let (followers, coordinators) = self.attesters.split_at(2);
        let answers = |of: &[Attester]| of.iter().filter(|it| it.answered >= round).count();
        let needed = [coordinators.len(), coordinators.len() / 2 + 1, 1];
        answers(coordinators) >= needed[answers(followers)]
    }

    /// A follower that is late is still asked, since the quorum is smallest with both.
    fn choose_whom_to_ask(&mut self, round: u64) {
        let (followers, coordinators) = self.attesters.split_at_mut(2);
        let has_both = followers.iter().all(|it| it.answered + 1 >= round);
        let mut wanted = if has_both { 1 } else { coordinators.len() };
        for coordinator in coordinators {
            coordinator.is_asked = coordinator.answered >= round && wanted > 0;
            wanted -= usize::from(coordinator.is_asked);
        }
    }

    fn wants_a_round(&self) -> bool {
        self.held.back().is_some_and(|last| last.0 > self.sent)
    }

    fn begin_waiting(&mut self, now: Moment) {
        (self.waiting_since, self.resend_at) = (now, now + ASK_ALL_AFTER);
    }
}

fn bytes_of(message: &Message) -> usize {
    match message {
        Message::Coordinator(ToCoordinator::Readings { result: Ok(it), .. }) => it.answers.len(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{GroupId, Term};
    use ledgerline_protocol::{AttemptId, Readings};

    use super::*;

    fn of_five() -> Attestation {
        Attestation::by((0..5).map(NodeId), 0)
    }

    fn say(attestation: &mut Attestation, message: ToCoordinator) {
        let mut out = vec![(NodeId(9), message.into())];
        attestation.hold(&mut out, 0);
        assert!(out.is_empty());
    }

    fn reply() -> ToCoordinator {
        let attempt = AttemptId { group: GroupId(1), term: Term(1), sequence: 1 };
        ToCoordinator::Reply(attempt, Reply::Blocked)
    }

    /// Who is sent anything in a turn at that millisecond.
    fn turn(attestation: &mut Attestation, ms: u64) -> Vec<u16> {
        let mut out = Outbox::new();
        attestation.turn(Moment(1_000 * ms), &mut out);
        out.iter().map(|(to, _)| to.0).collect()
    }

    #[test]
    fn a_reply_waits_for_a_round_from_after_it_which_goes_to_few_until_one_is_late() {
        let mut it = of_five();
        say(&mut it, reply());
        assert_eq!(turn(&mut it, 100), [0, 1, 2, 3, 4]);
        say(&mut it, reply());
        [4, 0, 1, 2]
            .into_iter()
            .for_each(|node| it.handle_answer(NodeId(node), 1, Moment(100_000)));
        assert_eq!(turn(&mut it, 101), [9, 0, 1, 4]);
        [0, 4, 4, 7]
            .into_iter()
            .for_each(|node| it.handle_answer(NodeId(node), 2, Moment(102_000)));
        assert_eq!(turn(&mut it, 108), [0; 0]);
        assert_eq!(turn(&mut it, 109), [0, 1, 2, 3, 4]);
        it.handle_answer(NodeId(3), 2, Moment(110_000));
        assert_eq!((turn(&mut it, 110), it.due()), (vec![9], None));
    }

    #[test]
    fn any_two_quorums_share_a_node() {
        for nodes in 5..10 {
            let is_quorum = |&set: &u16| {
                let mut it = Attestation::by((0..nodes).map(NodeId), 0);
                it.attesters
                    .iter_mut()
                    .for_each(|it| it.answered = u64::from(set >> it.node.0 & 1));
                it.has_quorum(1)
            };
            let quorums = Vec::from_iter((0..1 << nodes).filter(is_quorum));
            assert!(quorums.iter().all(|one| quorums.iter().all(|other| one & other != 0)));
            assert!(quorums.contains(&0b111));
        }
    }

    #[test]
    fn a_leader_that_nobody_answers_holds_only_so_much_and_asks_ever_less_often() {
        let (mut it, mut rounds) = (of_five(), 0);
        let answers = bytes::Bytes::from(vec![0; 1 << 20]);
        for ms in 0..10_000 {
            let result = Ok(Readings { answers: answers.clone(), stale: false });
            say(&mut it, ToCoordinator::Readings { read: ms, origin: None, result });
            (0..20).for_each(|_| say(&mut it, reply()));
            rounds += turn(&mut it, ms).len() / 5;
        }
        assert!(it.held.len() <= HELD_MESSAGES && it.held_bytes <= HELD_BYTES + answers.len());
        assert!(rounds < 70, "{rounds}");
    }
}
