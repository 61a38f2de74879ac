//! Whether a replica may act, given that its disk or its memory may be from the past.
//!
//! [`Guard`] is a state machine, whose table is in `docs/architecture.md`. The replica shows it [`Evidence`], and
//! carries out the [`Action`]s that come back. Before it does an [`Act`], it asks [`Guard::may`]. The guard sees the
//! rest of the replica only through a [`View`], so it cannot change Raft, a link, a disk or an outbox.
//!
//! - `rejoin` and `inquiry`: the replica's standing, and the questions that take it from suspect to sound;
//! - `limit`: going on with fewer answers, where an operator has said how many disks can be old;
//! - `detector` and `findings`: proof that a disk has gone back or a log has forked, and what follows from it;
//! - `dispute`: electing a leader from one of the two logs that such a fork has left;
//! - `hearsay` and `peers`: whose word counts;
//! - `service`: whether the group has served since this machine booted;
//! - `muster` and `refounding`: going on by the word of the decision groups;
//! - `survivor`: giving a shard's last replica a peer to go on with;
//! - `vouching`: going on by an operator's word.

mod action;
mod detector;
mod dispute;
mod evidence;
mod findings;
mod hearsay;
mod inquiry;
mod limit;
mod muster;
mod peers;
mod refounding;
mod rejoin;
mod service;
mod survivor;
mod view;
mod vouching;

use ledgerline_model::{Group, Term, Timestamp};
use raft::eraftpb;

pub use self::action::{Action, Response};
use self::detector::Detector;
pub use self::dispute::Dispute;
use self::dispute::Disputes;
pub use self::evidence::Evidence;
use self::hearsay::Hearsay;
pub use self::limit::Limit;
pub use self::muster::Report;
use self::refounding::Refounding;
pub use self::rejoin::{Answer, Standing};
use self::service::Service;
use self::survivor::Survivor;
pub use self::view::View;
use crate::basics::Member;
use crate::rollback::history::History;
use crate::rollback::marks::Marks;
use crate::rollback::tenures::Tenures;

pub struct Guard {
    standing: Standing,
    detector: Detector,
    hearsay: Hearsay,
    tenures: Tenures,
    service: Service,
    refounding: Refounding,
    survivor: Survivor,
    /// See `limit`.
    old_disks: Option<u8>,
    disputes: Disputes,
    /// A tick. See [`Evidence::MayHaveBeenResumed`].
    stands_back_until: u64,
    /// It is a former holder that a stale layout has opened again, and it has promised nothing since.
    has_kept_witness: bool,
    is_discarding_log: bool,
}

/// What a replica asks leave to do.
#[derive(Clone, Copy)]
pub enum Act<'a> {
    /// To read a message from that member, which gives that as its tenure.
    Hear(Member, Timestamp),
    /// To act on what it remembers, such as its term and its log.
    TakePart,
    /// To let Raft see the message.
    Step(&'a eraftpb::Message),
    /// To consider a request for its vote, if it may step that.
    Vote,
    /// To begin an election of its own accord.
    Stand,
    /// To begin one at its leader's request, if it may step that.
    TakeOver,
    /// To offer itself as a leader.
    Lead,
    /// To take part in refounding its shard, as the founder or a guest.
    Refound,
    /// To answer that member's question about how far the group has got.
    Answer(Member),
    /// To say that what its log lacks, it never acknowledged.
    Deny,
    /// To give out its log or its table as the group's.
    Lend,
}

/// What a start has found on the disk, besides its [`Standing`].
pub struct Found {
    pub marks: Marks,
    pub history: History,
    pub tenures: Tenures,
    pub is_in_use: bool,
    pub has_kept_witness: bool,
    pub term: Term,
    /// Of its log's last entry.
    pub last_term: Term,
}

impl Guard {
    pub fn new(group: &Group, me: Member, mut standing: Standing, found: Found) -> Self {
        let (is_shard, tenure) = (group.store().is_some(), group.tenure(me.0));
        let may_be_a_guest = is_shard && tenure.is_new && found.last_term < found.term.era();
        standing.has_only_inherited = tenure.since.0 > 0
            && standing.is_suspect()
            && !standing.is_lost()
            && (found.marks.generation_of(me) == 0 || may_be_a_guest);
        let size = group.members.len();
        Self {
            standing,
            detector: Detector::new(
                me,
                size,
                is_shard,
                found.marks,
                found.history,
                found.is_in_use,
            ),
            hearsay: Hearsay::default(),
            tenures: found.tenures,
            service: Service::default(),
            refounding: Refounding::default(),
            survivor: Survivor::default(),
            old_disks: None,
            disputes: Disputes::at_start(found.term.0),
            stands_back_until: 0,
            has_kept_witness: found.has_kept_witness,
            is_discarding_log: false,
        }
    }

    #[inline]
    pub fn may(&self, act: Act, view: &View) -> bool {
        let Self { standing, detector, .. } = self;
        let stands_back = view.ticks < self.stands_back_until;
        match act {
            Act::Hear(from, tenure) => self.are_present_holders(from, tenure, view),
            Act::TakePart => !standing.is_suspect() && !stands_back,
            Act::Step(message) => standing.admits(message),
            Act::Vote => !self.awaits_a_founders_log(view),
            Act::Stand => {
                standing.is_sound()
                    && !detector.lacks_a_marked_entry(view.log)
                    && !view.may_have_a_second_life()
            }
            Act::TakeOver => !detector.lacks_a_marked_entry(view.log),
            Act::Lead => standing.is_sound(),
            Act::Refound => {
                view.is_shard()
                    && view.raft().leader().is_none()
                    && !self.has_forked()
                    && !self.lacks_its_first_copy(view)
                    && !stands_back
            }
            // An answer promises that the asker's predecessors stay refused, even after a restart.
            Act::Answer(asker) => !self.awaits_a_seal_for(asker, view) && !stands_back,
            Act::Deny => standing.is_sound() || standing.is_vouched_for(),
            Act::Lend => standing.is_sound() && !detector.is_forked(),
        }
    }

    /// For the log and for operators. Whether to act is for [`Self::may`] to say.
    pub fn standing(&self) -> &Standing {
        &self.standing
    }

    /// The marks and the history, which every frame and every message carries.
    pub fn detector(&self) -> &Detector {
        &self.detector
    }

    /// To keep those up with the log. Nothing that it offers outside this module changes a standing.
    pub fn detector_mut(&mut self) -> &mut Detector {
        &mut self.detector
    }

    fn has_forked(&self) -> bool {
        self.is_discarding_log || self.detector.is_forked()
    }
}
