//! How news of a rejoining replica reaches the member that it did not ask.
//!
//! In a group of five, a replica R that doubts its disk goes on once three of the four others have
//! answered it (see `rejoin`). The fourth, X, may still hold a vote or an acknowledgment from R's
//! previous life, which R has forgotten. Were X to count it, it could win a term in which R votes
//! again, or replicate an entry that only two disks have.
//!
//! To make a majority, X needs a third member Y, and Y is one of those that answered R:
//!
//! - If Y gave X its vote or acknowledgment *before* it answered, the answer told R of it.
//! - If it did so *afterwards*, the message itself tells X that somebody has rejoined, because each
//!   replica numbers the rejoining lives that it answers, and puts that number on all that it sends.
//!   X then forgets what every other member has told it, and asks them again (see `link`).
//!
//! In a larger group several go unasked, but still too few to make a majority with R alone. In a group of
//! three R asks both others, but a copy of the leader's disk may have answered in the leader's place. So
//! there too a leader with open entries heeds the news.
//!
//! The number is not logged. A replica that has restarted may have answered anybody in its last life,
//! so its first message is taken as news too.
//!
//! This adapts the crash vectors of Michael et al., *Recovering Shared Objects Without Stable Storage*.

use ledgerline_model::Membership;

use crate::basics::Member;

#[derive(Default)]
pub struct Hearsay {
    /// By member: the incarnation of the member that this replica last answered.
    answered: [u64; Membership::MOST],
    rejoins: u64,
    /// By member: the member's incarnation, and the highest number that has come from it.
    heard: [(u64, u64); Membership::MOST],
}

impl Hearsay {
    /// How many rejoining lives this replica has answered since it started.
    pub fn rejoins(&self) -> u64 {
        self.rejoins
    }

    /// Each life counts once. One that cannot hear the answers would otherwise keep the group busy.
    pub fn note_answer(&mut self, to: Member, incarnation: u64) {
        self.rejoins += u64::from(self.answered[to.0] != incarnation);
        self.answered[to.0] = incarnation;
    }

    /// Whether a member may have answered a rejoining replica since its earlier messages.
    pub fn is_news(&mut self, from: Member, incarnation: u64, rejoins: u64) -> bool {
        let heard = &mut self.heard[from.0];
        let is_news = heard.0 != incarnation || heard.1 < rejoins;
        if is_news {
            *heard = (incarnation, rejoins);
        }
        is_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_life_counts_once_however_often_it_asks() {
        let mut hearsay = Hearsay::default();
        let asks = [(1, 70), (1, 70), (2, 80), (1, 70), (1, 71)].map(|(member, incarnation)| {
            hearsay.note_answer(Member(member), incarnation);
            hearsay.rejoins()
        });
        assert_eq!(asks, [1, 1, 2, 2, 3]);
    }

    #[test]
    fn a_higher_number_or_a_restart_is_news_and_an_overtaken_message_is_not() {
        let mut hearsay = Hearsay::default();
        let messages = [(70, 0), (70, 0), (70, 2), (70, 1), (70, 2), (71, 0), (71, 1)];
        let news = messages.map(|(life, rejoins)| hearsay.is_news(Member(1), life, rejoins));
        assert_eq!(news, [true, false, true, false, false, true, true]);
    }
}
