//! When a coordinator writes to the shards.
//!
//! A write, and the wake-up that it causes, cost the same for one message as for fifty. So messages
//! go in *waves*, each followed by a rest in proportion to the peers that it wrote to. A quiet node
//! hardly waits, and a busy one makes a bounded number of writes a second.
//!
//! Two kinds of wave take turns. One carries attempts' first branches. Their votes come back during
//! its rest, and release the later branches just in time for the other. So an attempt waits for a
//! wave once, and not twice.

use std::time::Duration;

use ledgerline_model::NodeId;
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Decision, Moment, ToShard};

const REST_PER_PEER: Duration = Duration::from_micros(70);
const LONGEST_REST: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub enum Urgency {
    /// At the end of this turn.
    Now,
    In(Wave),
    /// In the kind of wave that the peer was last written to in.
    Whenever,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wave {
    First,
    Later,
}

impl Urgency {
    pub fn of(message: &Message) -> Self {
        let Message::Protocol(protocol::Message::Shard(message)) = message else {
            return Self::Now;
        };
        match message {
            ToShard::Stage(stage) if !stage.may_wait => Self::In(Wave::Later),
            ToShard::Stage(_) | ToShard::Read(_) => Self::In(Wave::First),
            // It frees keys that someone else could be buying.
            ToShard::Finish(finish) if finish.decision == Decision::Abort => Self::Now,
            _ => Self::Whenever,
        }
    }
}

pub struct Waves {
    /// By node.
    kinds: Vec<Wave>,
    waiting: Vec<NodeId>,
    last: Wave,
    rested_at: Moment,
}

impl Waves {
    pub fn new(nodes: usize) -> Self {
        let (waiting, rested_at) = Default::default();
        Self { kinds: vec![Wave::Later; nodes], waiting, last: Wave::Later, rested_at }
    }

    pub fn assign(&mut self, peer: NodeId, wave: Wave) {
        self.kinds[usize::from(peer.0)] = wave;
    }

    /// The peer's queue was empty, and no longer is.
    pub fn add(&mut self, peer: NodeId) {
        self.waiting.push(peer);
    }

    pub fn due(&self) -> Option<Moment> {
        (!self.waiting.is_empty()).then_some(self.rested_at)
    }

    /// Adds the peers to write to now, if it is time.
    pub fn take(&mut self, now: Moment, peers: &mut Vec<NodeId>) {
        if self.due().is_none_or(|due| now < due) {
            return;
        }
        let kind = |peer: &NodeId| self.kinds[usize::from(peer.0)];
        self.last = self.waiting.iter().map(kind).find(|&it| it != self.last).unwrap_or(self.last);
        let before = peers.len();
        peers.extend(self.waiting.extract_if(.., |peer| kind(peer) == self.last));
        self.rested_at = now + LONGEST_REST.min(REST_PER_PEER * (peers.len() - before) as u32);
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{GroupId, Term, Timestamp};
    use ledgerline_protocol::{AttemptId, Finish, Place};

    use super::*;

    fn add(waves: &mut Waves, wave: Wave, peers: impl IntoIterator<Item = u16>) {
        for peer in peers.into_iter().map(NodeId) {
            waves.assign(peer, wave);
            waves.add(peer);
        }
    }

    fn take(waves: &mut Waves, now: Moment) -> Vec<u16> {
        let mut peers = Vec::new();
        waves.take(now, &mut peers);
        peers.into_iter().map(|peer| peer.0).collect()
    }

    #[test]
    fn a_wave_is_followed_by_a_rest_in_proportion_and_never_a_long_one() {
        for (peers, rest) in [(1, REST_PER_PEER), (10, 10 * REST_PER_PEER), (999, LONGEST_REST)] {
            let (mut waves, now) = (Waves::new(1_000), Moment(5));
            add(&mut waves, Wave::First, 0..peers);
            assert_eq!(take(&mut waves, now), Vec::from_iter(0..peers));
            assert_eq!(waves.due(), None);

            add(&mut waves, Wave::First, [7]);
            let rested = now + rest;
            assert_eq!(waves.due(), Some(rested));
            assert!(take(&mut waves, Moment(rested.0 - 1)).is_empty());
            assert_eq!(take(&mut waves, rested), [7]);
        }
    }

    #[test]
    fn the_kinds_take_turns_so_that_neither_starves() {
        let mut waves = Waves::new(4);
        let next = |waves: &mut Waves| take(waves, waves.due().expect("somebody waits"));
        add(&mut waves, Wave::Later, [2, 3]);
        add(&mut waves, Wave::First, [0, 1]);
        assert_eq!(next(&mut waves), [0, 1]);
        add(&mut waves, Wave::First, [1]);
        assert_eq!(next(&mut waves), [2, 3]);
        // With no wave named, it goes in the kind that it went in before.
        waves.add(NodeId(3));
        assert_eq!(next(&mut waves), [1]);
        assert_eq!(next(&mut waves), [3]);
        assert_eq!(waves.due(), None);
    }

    #[test]
    fn an_abort_waits_for_no_wave() {
        let urgency = |decision| {
            let attempt = AttemptId { group: GroupId(1), term: Term(1), sequence: 1 };
            let finish = Finish { attempt, floor: 0, decision, timed: false };
            Urgency::of(&Message::Protocol(ToShard::Finish(finish).into()))
        };
        let commit = Decision::Commit { at: Timestamp::default(), place: Place(1) };
        assert!(matches!(urgency(Decision::Abort), Urgency::Now));
        assert!(matches!(urgency(commit), Urgency::Whenever));
    }
}
