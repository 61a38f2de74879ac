//! Fetching what the trail lacks from the other members, so that it outlasts their replacement.
//!
//! A gap is filled backwards, a file at a time, and each must end in the entry that this replica's own history has
//! there. So nothing of another history gets in, and the recent changes are the first to have another copy. No reader
//! can get past a gap that nobody can fill, so older ones are left as they are.
//!
//! A planned move of another member waits for this, and so may the cutting of the log: see `custody`.

use bytes::Bytes;
use ledgerline_model::Membership;
use serde::{Deserialize, Serialize};

use super::files::Span;
use crate::basics::Member;
use crate::catch_up::pacing::{ABANDON_TICKS, Pace, REPEAT_TICKS, SILENCE_TICKS};

/// A minute. A member that has refused is then asked again, since it may only have been behind.
const REFUSAL_TICKS: u64 = 2_400;

/// For part of the file that has the entry at this index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wish {
    pub index: u64,
    pub offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub span: Span,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// What became of a file that had arrived.
#[derive(Clone, Copy)]
pub enum Filled {
    Kept(Span),
    /// It is damaged or of another history, or the disk is full.
    Useless,
    /// This replica could not read its own entries after the gap.
    Unjudged,
}

#[derive(Default)]
pub struct Backfill {
    /// The last entry of the gap that is being filled.
    gap: Option<u64>,
    /// By member: when it turned out to have no good copy of that entry.
    refusals: [Option<u64>; Membership::MOST],
    /// Who is asked, or has sent the file that is being stored.
    source: Option<Member>,
    /// What has come of one file.
    pieces: Vec<Piece>,
    is_storing: bool,
    /// Since the last progress.
    waited_ticks: u32,
    pace: Pace,
    /// By member: whether a job is reading a piece for that member's own backfill.
    reads_for: [bool; Membership::MOST],
}

impl Backfill {
    pub fn is_reading_for(&self, peer: Member) -> bool {
        self.reads_for[peer.0]
    }

    pub fn set_reading_for(&mut self, peer: Member, is_reading: bool) {
        self.reads_for[peer.0] = is_reading;
    }

    /// Whether one of these members may yet fill the gap that ends there.
    pub fn has_hope(&self, gap: u64, mut peers: impl Iterator<Item = Member>) -> bool {
        self.gap != Some(gap) || peers.any(|it| self.refusals[it.0].is_none())
    }

    /// Returns whether it is time to [`ask`](Self::ask). One call in each tick sets the usual pace.
    pub fn tick(&mut self) -> bool {
        let is_due = !self.is_storing && self.waited_ticks.is_multiple_of(REPEAT_TICKS);
        self.waited_ticks = self.waited_ticks.wrapping_add(1);
        is_due
    }

    /// Whom to ask, for what, and for how many bytes. It keeps to one member for as long as that serves.
    pub fn ask(
        &mut self,
        gap: Option<u64>,
        peers: &[Member],
        tick: u64,
    ) -> Option<(Member, Wish, usize)> {
        if gap != self.gap {
            (self.gap, self.refusals) = (gap, Default::default());
            self.begin_again();
        }
        let index = gap?;
        let may_ask = |it: &Member| self.refusals[it.0].is_none_or(|at| tick - at > REFUSAL_TICKS);
        let patience = if self.pieces.is_empty() { SILENCE_TICKS } else { ABANDON_TICKS };
        if !self.source.as_ref().is_some_and(may_ask) || self.waited_ticks > patience {
            let passed =
                peers.iter().position(|&it| Some(it) == self.source).map_or(0, |it| it + 1);
            let next = peers[passed..].iter().chain(&peers[..passed]).copied().find(may_ask)?;
            (self.source, self.pace) = (Some(next), Pace::default());
            (self.pieces, self.waited_ticks) = (Vec::new(), 1);
        }
        Some((self.source?, Wish { index, offset: self.offset() }, self.pace.ask(tick)))
    }

    /// A slow member's first answer may come after the next has been asked, and is as good.
    pub fn awaits(&self, from: Member, Wish { index, offset }: Wish) -> bool {
        let is_next = !self.is_storing && (self.gap, self.offset()) == (Some(index), offset);
        is_next && (offset == 0 || self.source == Some(from))
    }

    /// For an answer that it [`awaits`](Self::awaits), like the next. Returns the file, once that is whole.
    pub fn add(&mut self, from: Member, piece: Piece, tick: u64) -> Option<(Span, Vec<Bytes>)> {
        let Piece { span, is_last, .. } = piece;
        if self.pieces.first().is_some_and(|it| it.span != span) {
            self.begin_again();
            return None;
        }
        self.pace.note_piece(piece.bytes.len(), tick);
        self.pieces.push(piece);
        (self.source, self.waited_ticks, self.is_storing) = (Some(from), 0, is_last);
        is_last.then(|| (span, self.pieces.drain(..).map(|it| it.bytes).collect()))
    }

    pub fn note_refusal(&mut self, from: Member, tick: u64) {
        self.refusals[from.0] = Some(tick);
        self.begin_again();
    }

    pub fn handle_stored(&mut self, filled: Filled, tick: u64) {
        self.is_storing = false;
        match self.source {
            Some(source) if matches!(filled, Filled::Useless) => self.note_refusal(source, tick),
            _ => self.begin_again(),
        }
    }

    fn begin_again(&mut self) {
        (self.pieces, self.waited_ticks) = (Vec::new(), 0);
    }

    fn offset(&self) -> u64 {
        self.pieces.iter().map(|it| it.bytes.len() as u64).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_hope_until_every_member_has_refused_and_later_asks_again() {
        let (mut backfill, peers) = (Backfill::default(), [Member(1), Member(2)]);
        let asked_in = |it: &mut Backfill, ticks: std::ops::Range<u64>| {
            let ask = |tick| it.tick().then(|| it.ask(Some(9), &peers, tick)).flatten();
            let mut asked = Vec::from_iter(ticks.filter_map(ask).map(|(to, ..)| to.0));
            asked.dedup();
            asked
        };
        assert_eq!(asked_in(&mut backfill, 0..100), [1, 2, 1]);
        backfill.note_refusal(Member(1), 100);
        assert_eq!(asked_in(&mut backfill, 100..1_000), [2]);
        assert!(backfill.has_hope(9, peers.into_iter()));
        backfill.note_refusal(Member(2), 1_000);
        assert!(asked_in(&mut backfill, 1_000..2_000).is_empty());
        assert_eq!(asked_in(&mut backfill, 2_000..3_000), [1]);
        assert_eq!([9, 20].map(|gap| backfill.has_hope(gap, peers.into_iter())), [false, true]);
    }
}
