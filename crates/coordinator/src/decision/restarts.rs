//! Whether a decision group's word can show that a shard's suspect disks are current.
//!
//! It cannot if the group may be from the same backup. A replica that has run all along is no proof against that,
//! since it may have been cut off. It takes that no majority has restarted since the shard last had a leader.
//!
//! A [wide](WIDE) group that has rebooted as a whole is believed without that, once its roll call is over. Otherwise every
//! power cut that kills a machine would stop its shards. Half of all its disks would have to be old, and one of the shard's.
//!
//! A leader that was paused goes on saying that it leads. So after each restart the shards are asked as in a roll
//! call, which a leader answers only once a majority has confirmed it, and with its place in the feed.

use std::collections::BTreeMap;

use ledgerline_model::{GroupId, Quorums};
use ledgerline_protocol::{FeedOffset, Nonce};

/// The least size of a group that itself comes back from a power cut without a machine.
const WIDE: usize = 6;

/// A member's generation, and part of its process's random number.
pub type Life = (u32, u16);

#[derive(Default)]
pub struct Restarts {
    /// By member: its life, and the number of the first question since this replica saw that.
    lives: Vec<(Life, u64)>,
    question: u64,
    nonce: Option<Nonce>,
    /// The last question before the group came into use after a power cut.
    power_cut: Option<u64>,
    /// By shard: the last question that it has answered, and its place.
    answers: BTreeMap<GroupId, (u64, FeedOffset)>,
}

impl Restarts {
    /// Returns whether any is new.
    pub fn note(&mut self, lives: &[Life], nonce: Nonce) -> bool {
        if self.lives.iter().map(|it| &it.0).eq(lives) {
            return false;
        }
        self.question += 1;
        self.nonce = Some(Nonce { life: nonce.life ^ self.question, ..nonce });
        let since = |(member, &life): (usize, &Life)| {
            self.lives
                .get(member)
                .copied()
                .filter(|it| it.0 == life)
                .unwrap_or((life, self.question))
        };
        self.lives = lives.iter().enumerate().map(since).collect();
        true
    }

    /// `None` once the shard has answered with a place that the feed has reached.
    pub fn question_for(&self, shard: GroupId, feed_end: FeedOffset) -> Option<Nonce> {
        self.nonce.filter(|_| self.last_answered(shard, feed_end) != Some(self.question))
    }

    pub fn note_answer(&mut self, shard: GroupId, nonce: Nonce, reached: FeedOffset) {
        if self.nonce == Some(nonce) {
            self.answers.insert(shard, (self.question, reached));
        }
    }

    pub fn note_power_cut(&mut self) {
        self.power_cut.get_or_insert(self.question);
    }

    pub fn is_believed_after_a_power_cut(&self) -> bool {
        self.lives.len() >= WIDE && self.power_cut.is_some_and(|it| !self.has_a_majority_since(it))
    }

    pub fn has_outlasted_a_leader_of(&self, shard: GroupId, feed_end: FeedOffset) -> bool {
        self.last_answered(shard, feed_end).is_some_and(|it| !self.has_a_majority_since(it))
    }

    fn last_answered(&self, shard: GroupId, feed_end: FeedOffset) -> Option<u64> {
        self.answers.get(&shard).filter(|it| it.1 <= feed_end).map(|it| it.0)
    }

    fn has_a_majority_since(&self, question: u64) -> bool {
        let later = self.lives.iter().filter(|(_, since)| *since > question);
        Quorums::of(self.lives.len()).is_majority(later.count())
    }
}
