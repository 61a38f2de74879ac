//! The requests that wait for the node's next turn.
//!
//! Each sender, which is a stream or a lone call, has a lane of its own, and a turn takes from the
//! lanes in rotation. A lane may grow only while it is smaller than the room that is left. So a
//! sender that floods the node gets at most half of the queue, is the first to be turned away, and
//! delays the others by one turn.
//!
//! The simulator has a model of these rules and numbers: keep `testing/sim/src/cluster/inbox.rs` in step.

use std::collections::{HashMap, VecDeque};

use ledgerline_protocol::Request;
use tokio::time::Instant;

use super::{Letter, Mailbox};

/// What may wait. The node bounds what it has taken.
pub const QUEUED_REQUESTS: usize = 32_768;
const QUEUED_BYTES: usize = 64 << 20;
/// A quarter of the messages that a turn takes from the peers. A checkout leads to about four of
/// those, so work that is under way ends at least as fast as new work begins.
pub const REQUESTS_PER_TURN: usize = 1_024;
/// A turn takes no further request once it has this much. An estimate of what the node can copy
/// into its log and its sockets in a millisecond or two.
const BYTES_PER_TURN: usize = 2 << 20;
/// How many requests a lane gives before it is the next one's turn.
const QUANTUM: usize = 64;
/// Further places, at the front, for status, leaders and tokens: an overloaded node must not look
/// dead. Half are open to `resolve`: it must not hide outcomes either.
const URGENT_REQUESTS: usize = 1_024;

pub struct Waiting {
    pub mailbox: Mailbox,
    pub letter: Letter,
    pub since: Instant,
    /// The letter's. To count them again would make the node's thread wait for memory, with the queue locked.
    bytes: usize,
}

#[derive(Default)]
pub struct Queue {
    urgent: Vec<Waiting>,
    /// By the id of the sender's mailbox. None is empty.
    lanes: HashMap<usize, SenderQueue>,
    rotation: VecDeque<usize>,
    requests: usize,
    bytes: usize,
}

#[derive(Default)]
struct SenderQueue {
    waiting: VecDeque<Waiting>,
    bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.rotation.is_empty()
    }

    /// How many more commits and reads would be taken from this sender, if they were small.
    pub fn room_for(&self, mailbox: &Mailbox) -> usize {
        let own = self.lanes.get(&mailbox.id()).map_or(0, |lane| lane.waiting.len());
        QUEUED_REQUESTS.saturating_sub(self.requests + own).div_ceil(2)
    }

    /// `shed` is given the tag of each letter for which there is no room.
    pub fn push(
        &mut self,
        mailbox: &Mailbox,
        letters: impl IntoIterator<Item = Letter>,
        now: Instant,
        mut shed: impl FnMut(u64),
    ) {
        let mut lane = self.lanes.remove(&mailbox.id()).unwrap_or_default();
        let was_in_rotation = !lane.waiting.is_empty();
        let letters = letters.into_iter();
        lane.waiting.reserve(letters.size_hint().0);
        for letter in letters {
            let (urgent_places, bytes) = (urgent_places(&letter.request), letter.bytes());
            let has_room = lane.waiting.len() + self.requests < QUEUED_REQUESTS
                && lane.bytes + self.bytes + bytes <= QUEUED_BYTES;
            if self.urgent.len() < urgent_places {
                self.urgent.push(Waiting { mailbox: mailbox.clone(), letter, since: now, bytes });
            } else if has_room {
                (self.requests, self.bytes) = (self.requests + 1, self.bytes + bytes);
                lane.bytes += bytes;
                lane.waiting.push_back(Waiting {
                    mailbox: mailbox.clone(),
                    letter,
                    since: now,
                    bytes,
                });
            } else {
                shed(letter.tag);
            }
        }
        if !lane.waiting.is_empty() {
            self.lanes.insert(mailbox.id(), lane);
            self.rotation.extend((!was_in_rotation).then(|| mailbox.id()));
        }
    }

    /// Adds one turn's requests to `taken`.
    pub fn take(&mut self, taken: &mut Vec<Waiting>) {
        taken.append(&mut self.urgent);
        let (mut requests, mut bytes) = (0, 0);
        while requests < REQUESTS_PER_TURN
            && bytes < BYTES_PER_TURN
            && let Some(id) = self.rotation.pop_front()
        {
            let lane = self.lanes.get_mut(&id).expect("the rotation names each lane once");
            let enough = REQUESTS_PER_TURN.min(requests + QUANTUM);
            while requests < enough
                && bytes < BYTES_PER_TURN
                && let Some(waiting) = lane.waiting.pop_front()
            {
                let size = waiting.bytes;
                (requests, bytes, lane.bytes) = (requests + 1, bytes + size, lane.bytes - size);
                taken.push(waiting);
            }
            if lane.waiting.is_empty() {
                self.lanes.remove(&id);
            } else {
                self.rotation.push_back(id);
            }
        }
        (self.requests, self.bytes) = (self.requests - requests, self.bytes - bytes);
    }
}

fn urgent_places(request: &Request) -> usize {
    match request {
        Request::Leaders | Request::Admin(..) | Request::Registry => URGENT_REQUESTS,
        Request::Resolve(..) | Request::ResolveAsAdmin(..) => URGENT_REQUESTS / 2,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ledgerline_model::GroupId;
    use ledgerline_protocol::{ReadPart, ReadPlan};

    use super::*;

    /// Offers `count` reads of `bytes` each, all with this tag. Returns how many were shed.
    fn offer(queue: &mut Queue, mailbox: &Mailbox, tag: u64, count: usize, bytes: usize) -> usize {
        let part = ReadPart { shard: GroupId(0), indexes: vec![], queries: vec![0; bytes].into() };
        let request = Request::Read(ReadPlan { parts: vec![part], ..ReadPlan::default() });
        let letter = || Letter::new(tag, request.clone(), Duration::MAX);
        let mut shed = 0;
        queue.push(mailbox, (0..count).map(|_| letter()), Instant::now(), |_| shed += 1);
        shed
    }

    fn turn(queue: &mut Queue) -> Vec<u64> {
        let mut taken = Vec::new();
        queue.take(&mut taken);
        taken.iter().map(|it| it.letter.tag).collect()
    }

    #[test]
    fn a_flood_leaves_room_for_others_and_they_are_in_the_very_next_turn() {
        let (mut queue, [flooder, buyer]) =
            (Queue::default(), [(); 2].map(|()| Mailbox::default()));
        let room = queue.room_for(&flooder);
        assert_eq!(offer(&mut queue, &flooder, 1, QUEUED_REQUESTS, 1), QUEUED_REQUESTS - room);
        assert_eq!((room, queue.room_for(&flooder)), (QUEUED_REQUESTS / 2, 0));
        assert_eq!(offer(&mut queue, &buyer, 2, 100, 1), 0);

        let first = turn(&mut queue);
        assert_eq!(first.len(), REQUESTS_PER_TURN);
        assert_eq!(first.iter().filter(|&&tag| tag == 2).count(), 100);
        let rest = std::iter::repeat_with(|| turn(&mut queue).len()).take_while(|&it| it > 0);
        assert_eq!(first.len() + rest.sum::<usize>(), room + 100);
        assert!(
            queue.is_empty() && queue.lanes.is_empty() && (queue.requests, queue.bytes) == (0, 0)
        );
    }

    #[test]
    fn large_requests_are_taken_one_in_a_turn_with_the_small_ones_between_them() {
        let (mut queue, [importer, buyer]) =
            (Queue::default(), [(); 2].map(|()| Mailbox::default()));
        assert_eq!(offer(&mut queue, &importer, 1, 20, 4 << 20), 12);
        offer(&mut queue, &buyer, 2, 2, 100);
        assert_eq!([(); 3].map(|()| turn(&mut queue)), [vec![1], vec![2, 2, 1], vec![1]]);
    }
}
