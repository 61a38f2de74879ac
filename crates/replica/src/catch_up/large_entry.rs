//! Keeps a large entry from holding up the heartbeats behind it.
//!
//! One commit can write megabytes, which take longer to cross a slow link than a follower waits for
//! its leader. So the leader only announces such an entry, and the follower fetches it a piece at a
//! time. Other messages then wait behind one piece at most. The first piece is small, and later ones
//! grow only while that adds little to their round trip, so that wait is short on any link.
//!
//! The leader keeps no state for this. To Raft, the announcement is an append that was lost: the
//! follower rejects those that come after it, and the leader repeats it with each heartbeat.

use ledgerline_protocol::probe;
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use crate::basics::{EntryId, Position};
use crate::catch_up::pacing::Pace;
use crate::consensus::raft_message::RaftMessage;

/// A piece that has not come after this long is asked for again (guessed).
const RETRY_TICKS: u64 = 10;

/// An append without its one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub append: RaftMessage,
    pub entry: EntryId,
    pub bytes: usize,
}

/// The entry that a follower is fetching from one leader, if there is one.
#[derive(Default)]
pub struct Assembly(Option<Unfinished>);

struct Unfinished {
    announcement: Announcement,
    data: Vec<u8>,
    asked_tick: u64,
    pace: Pace,
}

pub enum Assembled {
    Partly,
    /// The append that was announced, and its entry.
    Wholly(Box<RaftMessage>, Entry),
}

impl Assembly {
    /// Returns whether to ask for a piece. What has arrived of the same entry is kept.
    pub fn hear(&mut self, announcement: Announcement, tick: u64) -> bool {
        match self.0.as_mut().filter(|it| it.announcement.entry == announcement.entry) {
            Some(it) if tick < it.asked_tick + RETRY_TICKS => return false,
            Some(it) => it.announcement = announcement,
            None => {
                let (data, asked_tick, pace) = Default::default();
                self.0 = Some(Unfinished { announcement, data, asked_tick, pace });
            }
        }
        true
    }

    /// The entry, the offset and the size of the next piece.
    pub fn ask(&mut self, tick: u64) -> (Position, usize, usize) {
        let it = self.0.as_mut().expect("it has begun");
        it.asked_tick = tick;
        (it.announcement.entry.position, it.data.len(), it.pace.ask(tick))
    }

    /// `None` if the piece is of no use.
    pub fn add(
        &mut self,
        entry: Position,
        offset: usize,
        piece: &[u8],
        tick: u64,
    ) -> Option<Assembled> {
        let is_awaited = |it: &&mut Unfinished| {
            (it.announcement.entry.position, it.data.len()) == (entry, offset)
        };
        let unfinished = self.0.as_mut().filter(is_awaited)?;
        unfinished.data.extend_from_slice(piece);
        unfinished.pace.note_piece(piece.len(), tick);
        let Some(Unfinished { announcement, data, .. }) =
            self.0.take_if(|it| it.data.len() == it.announcement.bytes)
        else {
            return Some(Assembled::Partly);
        };
        probe!("a large entry arrives in pieces");
        let Position { term, index } = entry;
        let entry = Entry { term, index, data: data.into(), ..Entry::default() };
        // A leader that has gone back may have sent pieces of another entry.
        (EntryId::of(&entry) == announcement.entry)
            .then(|| Assembled::Wholly(announcement.append.into(), entry))
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::{Message, MessageType};

    use super::*;
    use crate::fixtures::entry;

    const AT: Position = Position { term: 1, index: 2 };

    fn announcement() -> Announcement {
        let append = Message { msg_type: MessageType::MsgAppend, ..Message::default() };
        let append = RaftMessage::from_raft(append, None).unwrap();
        Announcement { append, entry: EntryId::of(&entry(AT.term, AT.index, b"abcd")), bytes: 4 }
    }

    #[test]
    fn a_repeated_announcement_keeps_the_pieces_and_in_time_repeats_the_request() {
        let mut assembly = Assembly::default();
        assert!(assembly.hear(announcement(), 0));
        assert!(matches!(assembly.add(AT, 0, b"ab", 0), Some(Assembled::Partly)));
        assert!(assembly.add(AT, 0, b"ab", 0).is_none());
        assert_eq!([1, RETRY_TICKS].map(|tick| assembly.hear(announcement(), tick)), [false, true]);
        let (entry, offset, _) = assembly.ask(RETRY_TICKS);
        let whole = assembly.add(entry, offset, b"cd", RETRY_TICKS);
        assert!(matches!(whole, Some(Assembled::Wholly(_, entry)) if entry.data == "abcd"));
    }

    #[test]
    fn pieces_of_another_entry_at_that_position_come_to_nothing() {
        let mut assembly = Assembly::default();
        assembly.hear(announcement(), 0);
        assert!(assembly.add(AT, 0, b"abXY", 0).is_none());
    }
}
