//! Asking the members for their pieces of one parcel, and what follows from their replies.
//!
//! Only four pieces give a parcel back. But a leader that must send its entry can also do without: it sends the entry
//! bare if some member knows that the parcel is released, or if it *gives it up*, as never having been on ten.
//! That needs *denials*, from three sound members, or from eight that have floors, since five of those may have bad disks.
//!
//! One of those always comes. Of six sound members, four have pieces or three deny. Of the eleven that
//! it takes to recover from a power cut, four have pieces or eight deny.
//!
//! Under a limit on old disks it also takes only that many more than three, if they are sound or intact. A power cut
//! then leaves six more than the limit, so again four have pieces or enough deny.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{HOLDERS, NEEDED, QUORUMS};
use crate::basics::Member;
use crate::label::PIECES;

const SOUND_DENIALS: usize = QUORUMS.denials_of(HOLDERS, 0);
const DENIALS: usize = QUORUMS.denials_of(HOLDERS, QUORUMS.minority());
/// Pieces are worth more than denials, which come sooner. A machine that was resumed unnoticed may even give a false one.
const PATIENCE_TICKS: u64 = 2;
/// Two seconds. The owner is told only then that a parcel is gone, since it may take that for a loss.
const OWNERS_PATIENCE_TICKS: u64 = 80;
/// Elections renew links, which drops messages. So the first repeat comes with the next tick, and later ones back off to this.
const LONGEST_PAUSE_TICKS: u64 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Piece(Bytes),
    Released,
    /// It has a floor or is sound, and its log lacks the entry. It has sealed that term, which is later than the
    /// parcel's, so the parcel's own leader will never count it.
    Denial {
        term: u64,
        is_sound: bool,
    },
    /// The same under a limit on old disks, from a member that is not sound, but intact. It needs cluster version 18.
    IntactDenial {
        term: u64,
    },
}

pub struct Gather {
    /// By member: the latest, unless an earlier one was a piece.
    replies: [Option<Reply>; PIECES],
    began_tick: u64,
    asked_tick: Option<u64>,
    pause_ticks: u64,
    pub is_for_a_follower: bool,
    pub is_for_the_owner: bool,
    is_rebuilding: bool,
}

impl Gather {
    pub fn new(tick: u64) -> Self {
        Self {
            replies: Default::default(),
            began_tick: tick,
            asked_tick: None,
            pause_ticks: 0,
            is_for_a_follower: false,
            is_for_the_owner: false,
            is_rebuilding: false,
        }
    }

    /// A piece must have been checked against its label.
    pub fn hear(&mut self, from: Member, reply: Reply) {
        if !self.has_piece_of(from) {
            self.replies[from.0] = Some(reply);
        }
    }

    pub fn has_piece_of(&self, member: Member) -> bool {
        matches!(self.replies[member.0], Some(Reply::Piece(_)))
    }

    /// Gives the pieces once, when there are enough.
    pub fn take_pieces(&mut self) -> Option<Vec<(usize, Bytes)>> {
        let pieces = self.replies.iter().enumerate().filter_map(|(member, reply)| match reply {
            Some(Reply::Piece(piece)) => Some((member, piece.clone())),
            _ => None,
        });
        let pieces = Vec::from_iter(pieces);
        (pieces.len() >= NEEDED && !std::mem::replace(&mut self.is_rebuilding, true))
            .then_some(pieces)
    }

    pub fn has_proof_of_release(&self) -> bool {
        self.replies.iter().any(|it| matches!(it, Some(Reply::Released)))
    }

    /// Whether the leader of this term may. Only denials in that very term count. Meanwhile no other leader repairs
    /// anybody, so the bad disks among those members were all bad at once.
    pub fn may_give_up(&self, leaders_term: u64, tick: u64, old_disks: Option<u8>) -> bool {
        let (mut sound, mut intact, mut others) = (0, 0, 0);
        for reply in self.replies.iter().flatten() {
            match *reply {
                Reply::Denial { term, is_sound: true } if term == leaders_term => sound += 1,
                Reply::IntactDenial { term } if term == leaders_term => intact += 1,
                Reply::Denial { term, .. } if term == leaders_term => others += 1,
                _ => {}
            }
        }
        (sound >= SOUND_DENIALS
            || old_disks.is_some_and(|it| sound + intact >= QUORUMS.denials_of(HOLDERS, it.into()))
            || sound + intact + others >= DENIALS)
            && !self.is_rebuilding
            && tick >= self.began_tick + PATIENCE_TICKS
    }

    pub fn has_lasted_long(&self, tick: u64) -> bool {
        !self.is_rebuilding && tick >= self.began_tick + OWNERS_PATIENCE_TICKS
    }

    pub fn has_just_stalled_the_log(&self, tick: u64) -> bool {
        self.is_for_a_follower && self.has_lasted_long(tick) && !self.has_lasted_long(tick - 1)
    }

    /// The tick from which the members are to be asked again.
    pub fn due_tick(&self) -> Option<u64> {
        (!self.is_rebuilding).then(|| self.asked_tick.map_or(0, |it| it + self.pause_ticks))
    }

    pub fn note_asked(&mut self, tick: u64) {
        self.asked_tick = Some(tick);
        self.pause_ticks = (2 * self.pause_ticks).clamp(1, LONGEST_PAUSE_TICKS);
    }

    /// Whether its pieces are likely to be on their way, or with the thread that rebuilds.
    pub fn is_under_way(&self, tick: u64) -> bool {
        self.is_rebuilding || self.asked_tick == Some(tick)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(replies: impl IntoIterator<Item = Reply>) -> Gather {
        let mut gather = Gather::new(0);
        replies.into_iter().enumerate().for_each(|(member, it)| gather.hear(Member(member), it));
        gather
    }

    fn denials(term: u64, sound: usize, doubtful: usize) -> impl Iterator<Item = Reply> {
        (0..sound + doubtful).map(move |it| Reply::Denial { term, is_sound: it < sound })
    }

    #[test]
    fn it_takes_three_sound_denials_or_eight_of_any_kind_all_in_the_leaders_term() {
        let gives_up =
            |(sound, doubtful)| after(denials(5, sound, doubtful)).may_give_up(5, 2, None);
        assert_eq!([(2, 5), (3, 0), (0, 7), (0, 8)].map(gives_up), [false, true, false, true]);
        assert!(!after(denials(5, 0, 4).chain(denials(6, 0, 4))).may_give_up(5, 2, None));
        assert!(!after(denials(5, 3, 0)).may_give_up(5, 1, None));
    }

    #[test]
    fn under_a_limit_it_takes_that_many_more_than_three_and_no_lost_disk_counts() {
        let gives_up = |(sound, intact, lost, old_disks)| {
            let intact = vec![Reply::IntactDenial { term: 5 }; intact];
            after(denials(5, sound, lost).chain(intact)).may_give_up(5, 2, old_disks)
        };
        let cases =
            [(0, 3, 4, Some(1)), (0, 4, 0, Some(1)), (2, 2, 0, Some(1)), (2, 2, 0, Some(2))];
        assert_eq!(cases.map(gives_up), [false, true, true, false]);
        assert_eq!([(0, 7, 0, None), (0, 8, 0, None)].map(gives_up), [false, true]);
        assert!(!after(vec![Reply::IntactDenial { term: 6 }; 4]).may_give_up(5, 2, Some(1)));
    }

    #[test]
    fn four_pieces_are_rebuilt_once_whatever_else_is_heard() {
        let mut gather = after(denials(5, 3, 0).chain(vec![Reply::Piece("piece".into()); 3]));
        gather.hear(Member(3), Reply::Released);
        assert!(gather.take_pieces().is_none());
        gather.hear(Member(11), Reply::Piece("piece".into()));
        let members = gather.take_pieces().map(|all| Vec::from_iter(all.iter().map(|it| it.0)));
        assert_eq!((members, gather.take_pieces()), (Some(vec![3, 4, 5, 11]), None));
        assert!(!gather.may_give_up(5, 99, None) && !gather.has_lasted_long(99));
    }

    #[test]
    fn repeats_back_off() {
        let mut gather = Gather::new(0);
        let asks =
            [(); 6].map(|()| gather.due_tick().inspect(|&it| gather.note_asked(it)).unwrap());
        assert_eq!(asks, [0, 1, 3, 7, 15, 23]);
    }
}
