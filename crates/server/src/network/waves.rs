//! When a coordinator writes to the shards.
//!
//! A write, and the wake-up that it causes, cost the same for one message as for fifty. So messages
//! go in *waves*, each followed by a rest in proportion to the peers that it wrote to. A quiet node
//! hardly waits, and a busy one makes a bounded number of writes a second.

use std::{mem, time::Duration};

use ledgerline_model::{ByNode, NodeId};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Moment, ToShard};

/// Between two settings that were measured: see `journal/waves.md`. With fifty shards, a wave goes every 5.5 ms.
const REST_PER_PEER: Duration = Duration::from_micros(110);
const LONGEST_REST: Duration = Duration::from_millis(6);
/// Writes that may be made between two waves for messages that are wanted soon. That is about
/// how many there are at the peak (calculated).
const EARLY_WRITES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// At the end of this turn.
    Now,
    /// Likewise if there are few such, and otherwise in the next wave.
    Soon,
    NextWave,
}

impl Urgency {
    pub fn of(message: &Message) -> Self {
        let Message::Protocol(protocol::Message::Shard(message)) = message else {
            return Self::Now;
        };
        match message {
            // These are few as a rule, and each is one of several steps that its caller takes in a row.
            ToShard::Read(_) => Self::Soon,
            ToShard::Prepare(prepare) if prepare.may_wait => Self::Soon,
            ToShard::Finish(finish) if finish.is_urgent => Self::Soon,
            _ => Self::NextWave,
        }
    }
}

#[derive(Default)]
pub struct Waves {
    is_waiting: ByNode<bool>,
    waiting: Vec<NodeId>,
    rested_at: Moment,
    /// Those that have been written to early since the last wave, and when.
    early: Vec<(NodeId, Moment)>,
}

impl Waves {
    /// Returns true if the peer is to be written to at the end of this turn. Otherwise a wave will.
    pub fn schedule(&mut self, peer: NodeId, urgency: Urgency, now: Moment) -> bool {
        match urgency {
            Urgency::Now => return true,
            Urgency::Soon if self.early.contains(&(peer, now)) => return true,
            Urgency::Soon if self.early.len() < EARLY_WRITES => {
                self.early.push((peer, now));
                return true;
            }
            Urgency::Soon | Urgency::NextWave => {}
        }
        if !mem::replace(&mut self.is_waiting[peer], true) {
            self.waiting.push(peer);
        }
        false
    }

    pub fn due(&self) -> Option<Moment> {
        (!self.waiting.is_empty()).then_some(self.rested_at)
    }

    /// Adds the peers to write to now, if it is time.
    pub fn take(&mut self, now: Moment, peers: &mut Vec<NodeId>) {
        if self.due().is_none_or(|due| now < due) {
            return;
        }
        self.rested_at = now + LONGEST_REST.min(REST_PER_PEER * self.waiting.len() as u32);
        self.early.clear();
        self.waiting.iter().for_each(|&peer| self.is_waiting[peer] = false);
        peers.append(&mut self.waiting);
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{GroupId, Term, Timestamp};
    use ledgerline_protocol::{AttemptId, Decision, FeedOffset, Finish};

    use super::*;

    fn add(waves: &mut Waves, peers: impl IntoIterator<Item = u16>) {
        for peer in peers.into_iter().map(NodeId) {
            assert!(!waves.schedule(peer, Urgency::NextWave, Moment(0)));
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
            let (mut waves, now) = (Waves::default(), Moment(5));
            add(&mut waves, 0..peers);
            assert_eq!(take(&mut waves, now), Vec::from_iter(0..peers));
            assert_eq!(waves.due(), None);

            add(&mut waves, [7]);
            let rested = now + rest;
            assert_eq!(waves.due(), Some(rested));
            assert!(take(&mut waves, Moment(rested.0 - 1)).is_empty());
            assert_eq!(take(&mut waves, rested), [7]);
        }
    }

    #[test]
    fn only_so_many_reads_go_ahead_of_each_wave() {
        let mut waves = Waves::default();
        for turn in (0..EARLY_WRITES as u64).map(Moment) {
            // Two in one turn share a write.
            assert!((0..2).all(|_| waves.schedule(NodeId(0), Urgency::Soon, turn)));
        }
        assert!(!waves.schedule(NodeId(1), Urgency::Soon, Moment(99)));
        assert_eq!(take(&mut waves, Moment(99)), [1]);
        assert!(waves.schedule(NodeId(1), Urgency::Soon, Moment(100)));
    }

    #[test]
    fn an_urgent_abort_may_go_ahead_of_the_next_wave() {
        let urgency = |decision, is_urgent| {
            let attempt = AttemptId { group: GroupId(1), term: Term(1), sequence: 1 };
            let finish = Finish { attempt, floor: 0, decision, timed: false, is_urgent };
            Urgency::of(&Message::Protocol(ToShard::Finish(finish).into()))
        };
        let commit = Decision::Commit { at: Timestamp::default(), place: FeedOffset(1) };
        assert_eq!(urgency(Decision::Abort, true), Urgency::Soon);
        assert_eq!(urgency(Decision::Abort, false), Urgency::NextWave);
        assert_eq!(urgency(commit, false), Urgency::NextWave);
    }
}
