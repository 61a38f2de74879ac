//! Many branches and decisions in one message, and many replies.
//!
//! A message has its own place in several queues, its own header and its own checksum, which together
//! cost more than a small branch does. So a coordinator writes each [`Prepare`] and [`Finish`] straight
//! into its shard's [`Frame`], and a shard gathers its replies. The receiver takes the
//! [parts](Message::parts) in order, each as if it had come alone, so no rule knows of frames.

use std::mem;

use ledgerline_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::pledge::AboutPledges;
use crate::{
    AttemptId, Finish, Frame, Message, Outbox, Prepare, Reply, ToCoordinator, ToShard, codec,
    prefetch, prefetch_range,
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
}

#[derive(Default)]
pub struct FrameWriter {
    bytes: Vec<u8>,
    parts: usize,
    /// The next frame is likely to be much like the last.
    last_bytes: usize,
}

impl FrameWriter {
    /// Whether to copy a branch of this size costs less than a message of its own.
    pub fn takes(body: &[u8]) -> bool {
        body.len() <= MOST_BYTES / 4
    }

    pub fn prepare(&mut self, prepare: Prepare<()>, body: &[u8]) {
        self.push(&Part::Prepare(prepare, body));
    }

    pub fn finish(&mut self, finish: Finish) {
        self.push(&Part::Finish(finish));
    }

    pub fn is_full(&self) -> bool {
        self.parts >= MOST_PARTS || self.bytes.len() >= MOST_BYTES
    }

    /// `None` if nothing has been written since the last.
    pub fn take(&mut self) -> Option<Message> {
        (mem::take(&mut self.parts) > 0).then(|| {
            self.last_bytes = self.bytes.len();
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
        codec::decode_each(&self.0).map_while(Result::ok).map(|part| match part {
            Part::Prepare(prepare, body) => ToShard::Prepare(prepare.with(self.0.slice_ref(body))),
            Part::Finish(finish) => ToShard::Finish(finish),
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
    use crate::{Decision, FeedOffset, TxnKey};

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
        writer.finish(finish);
        writer.prepare(prepare.clone(), b"a seat");
        let Some(Message::Frame(Frame(bytes))) = writer.take() else { panic!("it has parts") };
        assert!(writer.take().is_none());

        let sent = [ToShard::Finish(finish), ToShard::Prepare(prepare.with("a seat".into()))];
        for length in 0..=bytes.len() {
            let parts = Vec::from_iter(Frame(bytes.slice(..length)).parts());
            assert_eq!(format!("{parts:?}"), format!("{:?}", &sent[..parts.len()]));
            assert_eq!(parts.len() == 2, length == bytes.len());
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
