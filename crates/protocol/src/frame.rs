//! Many branches and decisions in one message, and many replies.
//!
//! A message has its own place in several queues, its own header and its own checksum, which together
//! cost more than a small branch does. So a coordinator writes each [`Prepare`] and [`Finish`] straight
//! into its shard's [`Frame`], and a shard gathers its replies. The receiver takes the
//! [parts](Message::parts) in order, each as if it had come alone, so no rule knows of frames.
//!
//! A wave's parts differ in little but their attempts. So most are *sequels*, which leave out what the part of their
//! kind before them has said.

use std::mem;

use ledgerline_model::{NodeId, Timestamp, TxnId};
use serde::{Deserialize, Serialize};

use crate::pledge::AboutPledges;
use crate::{
    AttemptId, Decision, FeedOffset, Finish, Frame, Message, Outbox, Prepare, Reply, ToCoordinator,
    ToShard, TxnKey, codec, prefetch, prefetch_range,
};

/// A turn takes whole messages, so none may stand for much work.
const MOST_PARTS: usize = 64;
const MOST_BYTES: usize = 32 << 10;
/// A vote with more joins no other replies, because a coordinator refuses a store's message that is long to decode.
const MOST_CURRENCIES: usize = 64;
/// So much beyond the end of a frame is kept in the cache, which is room for most branches.
const AHEAD_BYTES: usize = 1 << 10;

#[derive(Serialize, Deserialize)]
enum Part<'a> {
    Prepare(Prepare<()>, #[serde(with = "serde_bytes")] &'a [u8]),
    Finish(Finish),
    /// These two need cluster version 18.
    NextPrepare(Step, TxnId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// For the next place in the feed.
    NextCommit(Step, Timestamp),
}

/// How far the attempt's sequence number and the floor have moved.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Step {
    sequence: i64,
    floor: i64,
}

/// The last part of each kind in a frame.
#[derive(Default)]
struct Latest {
    prepare: Option<Prepare<()>>,
    finish: Option<Finish>,
}

impl Step {
    fn between(from: (AttemptId, u64), to: (AttemptId, u64)) -> Self {
        let sequence = to.0.sequence.wrapping_sub(from.0.sequence) as i64;
        Self { sequence, floor: to.1.wrapping_sub(from.1) as i64 }
    }

    fn from(self, attempt: AttemptId, floor: u64) -> (AttemptId, u64) {
        let sequence = attempt.sequence.wrapping_add_signed(self.sequence);
        (AttemptId { sequence, ..attempt }, floor.wrapping_add_signed(self.floor))
    }
}

/// The writer makes a sequel only where these give back just what it has, so the two ends cannot disagree.
impl Latest {
    fn next_prepare(&self, step: Step, id: TxnId) -> Option<Prepare<()>> {
        let last = self.prepare?;
        let (attempt, floor) = step.from(last.attempt, last.floor);
        Some(Prepare { attempt, floor, txn: TxnKey { id, ..last.txn }, ..last })
    }

    fn next_commit(&self, step: Step, at: Timestamp) -> Option<Finish> {
        let last @ Finish { decision: Decision::Commit { place, .. }, .. } = self.finish? else {
            return None;
        };
        let (attempt, floor) = step.from(last.attempt, last.floor);
        let decision = Decision::Commit { at, place: FeedOffset(place.0.checked_add(1)?) };
        Some(Finish { attempt, floor, decision, ..last })
    }
}

#[derive(Default)]
pub struct FrameWriter {
    bytes: Vec<u8>,
    parts: usize,
    /// The next frame is likely to be much like the last.
    last_bytes: usize,
    latest: Latest,
}

impl FrameWriter {
    /// Whether to copy a branch of this size costs less than a message of its own.
    pub fn takes(body: &[u8]) -> bool {
        body.len() <= MOST_BYTES / 4
    }

    pub fn prepare(&mut self, prepare: Prepare<()>, body: &[u8], may_be_a_sequel: bool) {
        let sequel = self.latest.prepare.filter(|_| may_be_a_sequel).and_then(|last| {
            let step = Step::between((last.attempt, last.floor), (prepare.attempt, prepare.floor));
            (self.latest.next_prepare(step, prepare.txn.id) == Some(prepare))
                .then_some(Part::NextPrepare(step, prepare.txn.id, body))
        });
        self.push(&sequel.unwrap_or(Part::Prepare(prepare, body)));
        self.latest.prepare = Some(prepare);
    }

    pub fn finish(&mut self, finish: Finish, may_be_a_sequel: bool) {
        let sequel = self.latest.finish.filter(|_| may_be_a_sequel).and_then(|last| {
            let Decision::Commit { at, .. } = finish.decision else { return None };
            let step = Step::between((last.attempt, last.floor), (finish.attempt, finish.floor));
            (self.latest.next_commit(step, at) == Some(finish))
                .then_some(Part::NextCommit(step, at))
        });
        self.push(&sequel.unwrap_or(Part::Finish(finish)));
        self.latest.finish = Some(finish);
    }

    pub fn is_full(&self) -> bool {
        self.parts >= MOST_PARTS || self.bytes.len() >= MOST_BYTES
    }

    /// `None` if nothing has been written since the last.
    pub fn take(&mut self) -> Option<Message> {
        (mem::take(&mut self.parts) > 0).then(|| {
            (self.last_bytes, self.latest) = (self.bytes.len(), Latest::default());
            Message::Frame(Frame(mem::take(&mut self.bytes).into()))
        })
    }

    fn push(&mut self, part: &Part) {
        if self.parts == 0 {
            self.bytes.reserve(2 * self.last_bytes);
            prefetch_range(self.bytes.as_ptr(), AHEAD_BYTES.min(self.last_bytes));
        }
        let before = self.bytes.len();
        codec::encode_into(part, &mut self.bytes);
        self.parts += 1;
        // A wave's frames are written in turns, which the processor cannot foresee.
        let (written, room) = (self.bytes.len() - before, self.bytes.spare_capacity_mut());
        let new = room.len().min(AHEAD_BYTES.saturating_sub(written))..room.len().min(AHEAD_BYTES);
        prefetch(&room[new]);
    }
}

impl Frame {
    /// The branches share its memory. A malformed part is lost, and so are those after it.
    pub fn parts(&self) -> impl Iterator<Item = ToShard> {
        let mut latest = Latest::default();
        codec::decode_each(&self.0).map_while(move |part| {
            let (prepare, body) = match part.ok()? {
                Part::Prepare(prepare, body) => (prepare, body),
                Part::NextPrepare(step, id, body) => (latest.next_prepare(step, id)?, body),
                Part::Finish(it) => return Some(ToShard::Finish(*latest.finish.insert(it))),
                Part::NextCommit(step, at) => {
                    latest.finish = latest.next_commit(step, at);
                    return latest.finish.map(ToShard::Finish);
                }
            };
            latest.prepare = Some(prepare);
            Some(ToShard::Prepare(prepare.with(self.0.slice_ref(body))))
        })
    }
}

impl<Body> Prepare<Body> {
    pub fn with<Other>(self, body: Other) -> Prepare<Other> {
        let Self { attempt, floor, txn, shard_term, feed_end, may_wait, holds_failure, .. } = self;
        Prepare { attempt, floor, txn, shard_term, feed_end, may_wait, holds_failure, body }
    }
}

/// Sends the reply together with those just before it, if they are for the same node.
pub fn send_reply(out: &mut Outbox, to: NodeId, attempt: AttemptId, reply: Reply) {
    let is_small = !matches!(&reply, Reply::Voted(it) if it.currencies.len() > MOST_CURRENCIES);
    match out.last_mut().filter(|_| is_small) {
        Some((node, Message::Replies(replies))) if *node == to && replies.len() < MOST_PARTS => {
            replies.push((attempt, reply));
        }
        _ => {
            let mut replies = Vec::with_capacity(MOST_PARTS / 4);
            replies.push((attempt, reply));
            out.push((to, Message::Replies(replies)));
        }
    }
}

impl Message {
    /// The messages that it stands for.
    pub fn parts(self) -> Vec<Self> {
        match self {
            Self::Frame(frame) => frame.parts().map(Self::Shard).collect(),
            Self::Replies(replies) => {
                replies.into_iter().map(|(id, it)| ToCoordinator::Reply(id, it).into()).collect()
            }
            Self::Coordinator(ToCoordinator::Pledges(message)) => match *message {
                AboutPledges::Replies(chain, replies) => {
                    let alone = |it| AboutPledges::Replies(chain.clone(), vec![it]).into();
                    replies.into_iter().map(alone).collect()
                }
                alone => vec![alone.into()],
            },
            alone => vec![alone],
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{GroupId, Term, TxnId};

    use super::*;

    fn attempt(sequence: u64) -> AttemptId {
        AttemptId { group: GroupId(1), term: Term(2), sequence }
    }

    #[test]
    fn a_frame_gives_its_parts_in_order_and_a_cut_one_only_those_that_are_whole() {
        let prepare = Prepare {
            attempt: attempt(7),
            floor: 3,
            txn: TxnKey { id: TxnId::generate(), app: Default::default() },
            shard_term: Term(4),
            feed_end: FeedOffset(5),
            may_wait: true,
            holds_failure: false,
            body: (),
        };
        let (attempt, decision) = (attempt(6), Decision::Abort);
        let finish = Finish { attempt, floor: 3, decision, timed: false, is_urgent: true };
        let mut writer = FrameWriter::default();
        writer.finish(finish, true);
        writer.prepare(prepare, b"a seat", true);
        let Some(Message::Frame(Frame(bytes))) = writer.take() else { panic!("it has parts") };
        assert!(writer.take().is_none());

        let sent = [ToShard::Finish(finish), ToShard::Prepare(prepare.with("a seat".into()))];
        for length in 0..=bytes.len() {
            let parts = Vec::from_iter(Frame(bytes.slice(..length)).parts());
            assert_eq!(format!("{parts:?}"), format!("{:?}", &sent[..parts.len()]));
            assert_eq!(parts.len() == 2, length == bytes.len());
        }
    }

    /// Each field changes now and then, and the numbers go both ways and round the ends.
    fn part(number: u64) -> ToShard {
        let rarely = |period: u64| number.is_multiple_of(period);
        let sequence = if rarely(31) { u64::MAX } else { (1 << 57) + number - number % 3 * 5 };
        let (group, term) = (GroupId(rarely(29).into()), Term(rarely(23).into()));
        let (attempt, floor) = (AttemptId { group, term, sequence }, (1 << 57) + number / 9);
        if rarely(2) {
            let place = FeedOffset(if rarely(41) { u128::MAX } else { u128::from(number / 2) });
            let commit = Decision::Commit { at: Timestamp(number), place };
            let decision = if rarely(37) { Decision::Abort } else { commit };
            let (timed, is_urgent) = (rarely(43), rarely(47));
            return ToShard::Finish(Finish { attempt, floor, decision, timed, is_urgent });
        }
        let id = TxnId::from_parts(number, number.into());
        ToShard::Prepare(Prepare {
            attempt,
            floor,
            txn: TxnKey { id, app: ledgerline_model::AppId(rarely(53).into()) },
            shard_term: Term(rarely(59).into()),
            feed_end: FeedOffset((number / 100).into()),
            may_wait: rarely(61),
            holds_failure: rarely(67),
            body: number.to_string().into(),
        })
    }

    fn frames(parts: &[ToShard], has_sequels: bool) -> Vec<Frame> {
        let mut writer = FrameWriter::default();
        let frame = |parts: &[ToShard]| {
            parts.iter().for_each(|part| match part {
                ToShard::Prepare(it) => writer.prepare(it.clone().with(()), &it.body, has_sequels),
                ToShard::Finish(it) => writer.finish(*it, has_sequels),
                _ => unreachable!(),
            });
            let Some(Message::Frame(frame)) = writer.take() else { panic!("it has parts") };
            frame
        };
        parts.chunks(MOST_PARTS).map(frame).collect()
    }

    #[test]
    fn sequels_are_shorter_and_say_the_same_in_frames_that_each_stand_alone() {
        let sent = Vec::from_iter((1..3_000).map(part));
        let [whole, short] = [false, true].map(|has_sequels| {
            let frames = frames(&sent, has_sequels);
            let heard = Vec::from_iter(frames.iter().flat_map(Frame::parts));
            assert_eq!(format!("{heard:?}"), format!("{sent:?}"));
            frames.iter().map(|it| it.0.len()).sum::<usize>()
        });
        assert!(4 * short < 3 * whole, "{short} of {whole}");
    }

    #[test]
    fn an_earlier_version_gets_no_sequel_and_one_that_follows_nothing_ends_its_frame() {
        let sent = Vec::from_iter((1..9).map(part));
        let is_whole = |it| matches!(it, Ok(Part::Prepare(..) | Part::Finish(_)));
        assert!(codec::decode_each(&frames(&sent, false)[0].0).all(is_whole));
        let step = Step { sequence: 1, floor: 0 };
        for sequel in [
            Part::NextCommit(step, Timestamp(1)),
            Part::NextPrepare(step, TxnId::generate(), b"a seat"),
        ] {
            let bytes = [&codec::encode(&sequel), &frames(&sent, true)[0].0[..]].concat();
            assert_eq!(Frame(bytes.into()).parts().count(), 0);
        }
    }

    #[test]
    fn replies_keep_their_order_and_their_recipients_in_messages_of_bounded_size() {
        let (mut out, to) = (Outbox::new(), |sequence| NodeId(u16::from(sequence == 100)));
        (0..103).for_each(|it| send_reply(&mut out, to(it), attempt(it), Reply::Blocked));
        let mut sequences = 0..;
        let sizes = out.into_iter().map(|(node, message)| {
            let check = |(part, sequence)| {
                let Message::Coordinator(ToCoordinator::Reply(id, _)) = part else { panic!() };
                assert_eq!((node, id), (to(sequence), attempt(sequence)));
                1
            };
            message.parts().into_iter().zip(&mut sequences).map(check).sum::<usize>()
        });
        assert_eq!(Vec::from_iter(sizes), [MOST_PARTS, 100 - MOST_PARTS, 1, 2]);
    }
}
