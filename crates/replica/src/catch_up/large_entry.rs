//! Keeps a large entry from holding up the heartbeats behind it.
//!
//! One commit can write megabytes, which take longer to cross a slow link than a follower waits for
//! its leader. So the leader only announces such an entry, and the follower fetches it a piece at a
//! time. Other messages then wait behind one piece at most. The first piece is small, and later ones
//! grow only while that adds little to their round trip, so that wait is short on any link.
//!
//! The leader keeps no state for this. To Raft, the announcement is an append that was lost: the
//! follower rejects those that come after it, and the leader repeats it with each heartbeat.

use bytes::Bytes;
use ledgerline_protocol::probe;
use raft::eraftpb::{self, Entry};
use serde::{Deserialize, Serialize};

use crate::catch_up::pacing::{Large, Pace};
use crate::message::{Message, RaftMessage};
use crate::rollback::forks::EntryId;
use crate::{Member, Position, Replica};

/// A piece is at most this many chunks, and an entry of up to one piece is sent whole. Three such entries are
/// under way at most, and take 250 ms at 100 Mbit/s (calculated).
const PIECE_CHUNKS: usize = 2;
/// A piece that has not come after this long is asked for again (guessed).
const RETRY_TICKS: u64 = 10;

/// An append without its one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub append: RaftMessage,
    pub entry: EntryId,
    bytes: usize,
}

/// The entry that a follower is fetching.
pub struct Assembly {
    announcement: Announcement,
    data: Vec<u8>,
    asked_tick: u64,
    pace: Pace,
}

impl Assembly {
    fn new(announcement: Announcement) -> Self {
        Self { announcement, data: Vec::new(), asked_tick: 0, pace: Pace::default() }
    }

    fn add(&mut self, piece: &[u8], tick: u64) {
        self.data.extend_from_slice(piece);
        self.pace.note_piece(piece.len(), tick);
    }
}

impl Replica {
    /// What to send for one of Raft's messages.
    pub(crate) fn wrap(&self, mut message: eraftpb::Message) -> Option<Message> {
        let entry_id = self.entry_id_for(&message);
        match message.entries.as_slice() {
            [it] if it.data.len() > self.piece_bytes() => {
                let (entry, bytes) = (self.raft.store().entry_id(it.index), it.data.len());
                let entry = entry
                    .filter(|own| own.position.term == it.term)
                    .unwrap_or_else(|| EntryId::of(it));
                message.entries.clear();
                let append = RaftMessage::from_raft(message, entry_id)?;
                Some(Message::Announce(Announcement { append, entry, bytes }))
            }
            _ => RaftMessage::from_raft(message, entry_id).map(Message::Raft),
        }
    }

    pub(crate) fn handle_announcement(&mut self, from: Member, announcement: Announcement) {
        let mut append = announcement.append.clone().into_raft(from, self.me, self.links.len());
        let entry = announcement.entry.position;
        if self.raft.log().match_term(entry.index, entry.term) {
            // The leader has missed the acknowledgment, and gets another.
            (append.index, append.log_term) = (entry.index, entry.term);
            return self.step(from, append);
        }
        let is_next = self.raft.log().match_term(append.index, append.log_term);
        let is_wanted = is_next && append.term >= self.raft.term();
        self.step(from, append);
        if !is_wanted {
            return;
        }
        let assembly = &mut self.links[from.0].assembly;
        match assembly.as_mut().filter(|it| it.announcement.entry == announcement.entry) {
            Some(it) if self.ticks < it.asked_tick + RETRY_TICKS => return,
            Some(it) => it.announcement = announcement,
            None => *assembly = Some(Assembly::new(announcement)),
        }
        self.ask_for_piece(from);
    }

    pub(crate) fn send_piece(&mut self, to: Member, entry: Position, offset: usize, most: usize) {
        let answer = Large::Piece { entry, offset };
        if self.has_just_answered(to, answer) {
            return;
        }
        let held = self.raft.store().entry(entry.index).filter(|it| it.term == entry.term);
        if let Some(Entry { data, .. }) = held.filter(|it| offset < it.data.len()) {
            let bytes = data.slice(offset..data.len().min(offset + most.min(self.piece_bytes())));
            self.send_answer(to, answer, Message::Piece { entry, offset, bytes });
        }
    }

    pub(crate) fn handle_piece(
        &mut self,
        from: Member,
        entry: Position,
        offset: usize,
        bytes: Bytes,
    ) {
        let slot = &mut self.links[from.0].assembly;
        let is_awaited =
            |it: &&mut Assembly| (it.announcement.entry.position, it.data.len()) == (entry, offset);
        let Some(assembly) = slot.as_mut().filter(is_awaited) else { return };
        assembly.add(&bytes, self.ticks);
        let Some(whole) = slot.take_if(|it| it.data.len() == it.announcement.bytes) else {
            return self.ask_for_piece(from);
        };
        probe!("a large entry arrives in pieces");
        let mut append = whole.announcement.append.into_raft(from, self.me, self.links.len());
        let (Position { term, index }, data) = (entry, whole.data.into());
        append.entries.push(Entry { term, index, data, ..Entry::default() });
        // A leader that has gone back may have sent pieces of another entry.
        if EntryId::of(&append.entries[0]) == whole.announcement.entry {
            self.step(from, append);
        }
    }

    fn piece_bytes(&self) -> usize {
        PIECE_CHUNKS * self.tuning.chunk_bytes
    }

    fn ask_for_piece(&mut self, leader: Member) {
        let assembly = self.links[leader.0].assembly.as_mut().expect("it has begun");
        assembly.asked_tick = self.ticks;
        let (entry, offset) = (assembly.announcement.entry.position, assembly.data.len());
        let most = assembly.pace.ask(self.ticks);
        self.send(leader, Message::WantPiece { entry, offset, most });
    }
}
