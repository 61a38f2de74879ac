//! Whether a decision group's word can show that a shard's suspect disks are current.
//!
//! It cannot if the group may be from the same backup. A replica that has run all along is no proof against that,
//! since it may have been cut off. It takes that no majority has restarted since the shard last had a leader.
//!
//! A [wide](WIDE) group is believed without that, once it has held its roll call and serves again. Otherwise every
//! power cut that kills a machine would stop its shards. Half of all its disks would have to be old, and one of the shard's.
//! It makes no difference whether the cut has spared some members, or they have restarted again: `testing/models/partial_cuts.py`.
//!
//! A leader that was paused goes on saying that it leads. So after each restart the shards are asked as in a roll
//! call, which a leader answers only once a majority has confirmed it, and with its place in the feed.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{GroupId, NodeId, Quorums, Term};
use ledgerline_protocol::{Every, FeedOffset, KnownLeader, Nonce, ToShard};

use super::roll_call::RollCall;
use super::{Action, Actions, Clearance, Trust, View};

/// The least size of a group that itself comes back from a power cut without a machine.
const WIDE: usize = 6;
/// How often a leader looks for members that have restarted.
const WATCH_PERIOD: Duration = Duration::from_millis(25);
/// How often any replica then asks the shards that have yet to answer.
const ASK_PERIOD: Duration = Duration::from_millis(75);

/// A member's generation, and part of its process's random number.
pub type Life = (u32, u16);

pub struct Watch {
    watching: Every,
    asking: Every,
    /// By member: its life, and the number of the first question since this replica saw that.
    lives: Vec<(Life, u64)>,
    question: u64,
    nonce: Option<Nonce>,
    /// The last question before the group's leader was heard to serve.
    served: Option<u64>,
    /// By shard: the last question that it has answered, and its place.
    answers: BTreeMap<GroupId, (u64, FeedOffset)>,
    /// An operator has ruled out that most of its disks are old, so it is believed like a wide group.
    has_a_limit: bool,
}

impl Clearance {
    /// It must just have been shown a [`Glance`](super::Evidence::Glance).
    pub fn has_known_a_leader_of(&self, shard: GroupId, feed_end: FeedOffset) -> KnownLeader {
        if self.watch.has_outlasted_a_leader_of(shard, feed_end) {
            KnownLeader::Yes
        } else if self.watch.is_believed_after_a_power_cut()
            && !matches!(self.trust, Trust::Broken(_))
        {
            KnownLeader::NotSinceAPowerCut
        } else {
            KnownLeader::No
        }
    }

    pub(super) fn watch_for_restarts(&mut self, view: &View, out: &mut Actions) {
        if self.watch.watching.is_due(view.now()) && !self.awaits_announcements(view) {
            self.watch.note_restarts(self.roll_call.as_ref(), view, out);
        }
        if self.watch.asking.is_due(view.now()) {
            self.watch.ask_who_has_outlasted_them(self.roll_call.as_ref(), view, out);
        }
    }

    /// It could otherwise come and go between two questions, and leave its shard without a group that has known it.
    pub(super) fn ask_a_new_leader(
        &self,
        shard: GroupId,
        leader: NodeId,
        view: &View,
        out: &mut Actions,
    ) {
        if let Some(nonce) = self.watch.question_for(shard, self.roll_call.as_ref(), view) {
            out.send(leader, ToShard::RollCall(view.replica.group(), nonce));
        }
    }

    /// Whether it looks for restarts only when a leader says that it serves. The restarts may have ended those.
    fn awaits_announcements(&self, view: &View) -> bool {
        let has_lost_its_leader =
            matches!(self.trust, Trust::InUse) && view.replica.leader().is_none();
        !view.replica.is_leader() && !has_lost_its_leader
    }
}

impl Watch {
    pub fn new() -> Self {
        Self {
            watching: Every::new(WATCH_PERIOD),
            asking: Every::new(ASK_PERIOD),
            lives: Vec::new(),
            question: 0,
            nonce: None,
            served: None,
            answers: BTreeMap::new(),
            has_a_limit: false,
        }
    }

    pub fn note_restarts(&mut self, roll_call: Option<&RollCall>, view: &View, out: &mut Actions) {
        self.has_a_limit = view.topology().layout().old_disks.is_some();
        if self.note(&view.lives(), view.shared.nonce(Term::default())) {
            out.push(Action::DoubtLeaders);
            self.ask_who_has_outlasted_them(roll_call, view, out);
        }
    }

    /// The lives must just have been noted.
    pub fn note_service(&mut self) {
        self.served = Some(self.question);
    }

    /// The shards' leaders are asked to speak again, so that restarts do not add up over time.
    fn ask_who_has_outlasted_them(
        &self,
        roll_call: Option<&RollCall>,
        view: &View,
        out: &mut Actions,
    ) {
        for shard in view.topology().shards() {
            if let Some(nonce) = self.question_for(shard.id, roll_call, view) {
                out.push(Action::AskLeader(shard.id, nonce));
            }
        }
    }

    /// Returns whether any is new.
    fn note(&mut self, lives: &[Life], nonce: Nonce) -> bool {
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

    /// `None` once the shard has answered with a place that the feed has reached. It keeps only one question from
    /// this replica, so a roll call goes first.
    fn question_for(
        &self,
        shard: GroupId,
        roll_call: Option<&RollCall>,
        view: &View,
    ) -> Option<Nonce> {
        let is_due = self.last_answered(shard, view.feed_end(shard)) != Some(self.question)
            && roll_call.is_none_or(|it| !it.is_asking(shard));
        self.nonce.filter(|_| is_due)
    }

    pub fn note_answer(&mut self, shard: GroupId, nonce: Nonce, reached: FeedOffset) {
        if self.nonce == Some(nonce) {
            self.answers.insert(shard, (self.question, reached));
        }
    }

    fn is_believed_after_a_power_cut(&self) -> bool {
        (self.lives.len() >= WIDE || self.has_a_limit)
            && self.served.is_some_and(|it| !self.has_a_majority_since(it))
    }

    fn has_outlasted_a_leader_of(&self, shard: GroupId, feed_end: FeedOffset) -> bool {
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
