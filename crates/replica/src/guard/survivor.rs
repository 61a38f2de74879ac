//! How a shard that has lost two replicas at once gets a second one, without losing a copy that may yet return.
//!
//! Nobody can ask the two which of them has the second copy of the last commits. The move may shut that one out, and
//! a new era may have the other give up its files. So neither may count until the newcomer has a copy itself:
//!
//! 1. A sound replica whose peers have long been silent holds its *table* against the feeds. If it has all that
//!    they have dropped, it tells the planner, which gives one of the silent members to a spare.
//! 2. That newcomer makes a *first copy* of the table while it is still suspect. Until then it takes no part in refounding.
//! 3. The copy promises nothing. Until the newcomer takes a generation, its predecessor's files may replace it.
//!    However long those take, it rejoins without them only if a majority has its floor.
//! 4. A founder with such a guest shows that its table meets the feeds, and not only its log. The guest lacks the rest.
//! 5. If the survivor then loses its disk before the guest is sound, the guest may be the founder, as an old disk may.
//! 6. The predecessor's disk stays one of the shard's three until the newcomer is sound. So its files need no witness:
//!    after a reboot they count for as much as they would have without the move.
//!
//! `testing/models/survivor.py` models these rules, and `old-disks.rs` beside it the last. Change them first.

use ledgerline_model::layout::FirstCopy;

use super::{Guard, View};
use crate::basics::{Member, TICK};

/// A survivor glances at the feeds once a second, and each glance counts for twice as long.
const GLANCE_TICKS: u64 = 40;

#[derive(Default)]
pub struct Survivor {
    /// The cluster's version allows all this.
    pub is_allowed: bool,
    /// The tick at which its table last met the feeds while it was alone.
    pub met_feeds_at: Option<u64>,
}

impl Guard {
    pub fn allow_first_copies(&mut self, is_allowed: bool) {
        self.survivor.is_allowed = is_allowed;
    }

    fn is_alone(&self, view: &View) -> bool {
        let is_gone =
            |peer: Member| TICK * view.links[peer.0].silent_ticks >= view.tuning.replace_after;
        self.survivor.is_allowed
            && self.standing.is_sound()
            && view.raft().leader().is_none()
            && view.raft().log().committed() > 0
            && view.peers().all(is_gone)
    }

    pub(super) fn wants_to_glance_alone(&self, view: &View) -> bool {
        self.is_alone(view)
            && self.survivor.met_feeds_at.is_none_or(|at| view.ticks - at >= GLANCE_TICKS)
    }

    /// The first rule. A copy as of this index will do.
    pub fn survives_alone_at(&self, view: &View) -> Option<u64> {
        let is_fresh =
            self.survivor.met_feeds_at.is_some_and(|at| view.ticks - at < 2 * GLANCE_TICKS);
        (is_fresh && self.is_alone(view)).then(|| view.raft().log().committed())
    }

    /// It is such a newcomer, and has yet to join.
    pub fn first_copy(&self, view: &View) -> Option<FirstCopy> {
        view.tenure().first_copy.filter(|_| self.is_newcomer(view) && self.standing.is_suspect())
    }

    /// The second rule. A log that is shorter than a first copy's is its predecessor's, which could have been a guest itself.
    pub(super) fn lacks_its_first_copy(&self, view: &View) -> bool {
        self.first_copy(view).is_some() && (!view.is_whole || view.last_index() == 0)
    }

    /// The fifth rule: the survivor, if this replica has its table and can no longer inherit.
    pub(super) fn stands_in_for(&self, view: &View) -> Option<Member> {
        let FirstCopy { survivor, index } = view.tenure().first_copy?;
        let has_it = self.is_newcomer(view) && view.is_whole && view.last_index() >= index;
        (has_it && !self.could_inherit(view)).then_some(Member(survivor))
    }

    /// The third rule.
    pub(super) fn has_only_a_first_copy(&self, view: &View) -> bool {
        self.first_copy(view).is_some() && self.detector.marks().generation_of(view.me()) == 0
    }
}
