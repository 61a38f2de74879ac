//! Sends and fetches what is large a piece at a time. See [`crate::catch_up::large_entry`] and [`crate::catch_up::pacing`].

use bytes::Bytes;
use raft::eraftpb::{self, Entry, MessageType};

use super::Replica;
use crate::basics::{EntryId, Member, Position};
use crate::catch_up::large_entry::{Announcement, Assembled};
use crate::catch_up::pacing::{FIRST_PIECE_BYTES, Large};
use crate::consensus::raft_message::RaftMessage;
use crate::label;
use crate::message::Message;

/// A piece is at most this many chunks, and an entry of up to one piece is sent whole. Three such entries are
/// under way at most, and take 250 ms at 100 Mbit/s (calculated).
const PIECE_CHUNKS: usize = 2;

impl Replica {
    /// What to send for one of Raft's messages.
    pub(super) fn wrap(&self, mut message: eraftpb::Message) -> Option<Message> {
        let entry_id = self.entry_id_for(&message);
        match message.entries.as_slice() {
            // What is fetched comes from this replica's own log, which has another piece of a parcel.
            [it] if it.data.len() > self.piece_bytes() && !label::is_parcel(&it.data) => {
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

    pub(super) fn handle_announcement(&mut self, from: Member, announcement: Announcement) {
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
        if is_wanted && self.links[from.0].assembly.hear(announcement, self.time.ticks()) {
            self.ask_for_piece(from);
        }
    }

    pub(super) fn send_piece(&mut self, to: Member, entry: Position, offset: usize, most: usize) {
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

    pub(super) fn handle_piece(
        &mut self,
        from: Member,
        entry: Position,
        offset: usize,
        bytes: Bytes,
    ) {
        match self.links[from.0].assembly.add(entry, offset, &bytes, self.time.ticks()) {
            Some(Assembled::Partly) => self.ask_for_piece(from),
            Some(Assembled::Wholly(append, entry)) => {
                let mut append = append.into_raft(from, self.me, self.links.len());
                append.entries.push(entry);
                self.step(from, append);
            }
            None => {}
        }
    }

    fn piece_bytes(&self) -> usize {
        PIECE_CHUNKS * self.tuning.chunk_bytes
    }

    fn ask_for_piece(&mut self, leader: Member) {
        let (entry, offset, most) = self.links[leader.0].assembly.ask(self.time.ticks());
        self.send(leader, Message::WantPiece { entry, offset, most });
    }

    /// Whether a request needs no answer, because it crossed the last. Followers say little to each other, so
    /// this sends something small instead. If the peer hears that and asks again, it is answered.
    pub(super) fn has_just_answered(&mut self, to: Member, answer: Large) -> bool {
        let is_on_its_way = self.links[to.0].answers.is_on_its_way(answer);
        if is_on_its_way {
            self.send(to, Message::Hello);
        }
        is_on_its_way
    }

    /// To be called for each of Raft's messages. Raft takes one that is dropped for lost.
    pub(super) fn is_repeated_too_soon(&mut self, message: &eraftpb::Message) -> bool {
        let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
        let is_large = bytes > FIRST_PIECE_BYTES.min(self.tuning.chunk_bytes) / 2;
        let Some(to) = Member::from_raft(message.to).filter(|_| is_large) else { return false };
        let append = Large::Append { term: message.term, after_index: message.index };
        let answers = &mut self.links[to.0].answers;
        let is_on_its_way = answers.is_on_its_way(append);
        if !is_on_its_way {
            answers.note_sent(append, self.time.ticks());
        }
        is_on_its_way
    }

    pub(super) fn send_answer(&mut self, to: Member, answer: Large, message: Message) {
        self.links[to.0].answers.note_sent(answer, self.time.ticks());
        self.send(to, message);
    }

    /// The entry that the message builds on, or says to be replicated.
    fn entry_id_for(&self, message: &eraftpb::Message) -> Option<EntryId> {
        self.raft.store().entry_id(match message.msg_type {
            MessageType::MsgAppend => message.index,
            MessageType::MsgSnapshot => message.get_snapshot().get_metadata().index,
            _ if message.commit_term > 0 => message.commit,
            _ => return None,
        })
    }
}
