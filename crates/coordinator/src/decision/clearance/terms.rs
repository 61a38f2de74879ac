//! Terms that shards know the group to have had, and that its log lacks. They ignore its leaders until it moves on.

use std::collections::BTreeSet;

use ledgerline_model::{GroupId, Term};
use ledgerline_replica::Round;

use super::roll_call::RollCall;
use super::{Action, Actions, Clearance, View};

/// How far ahead of its own log a decision group believes a shard about a term. A shard may lie, and terms can run out.
pub const BELIEVED_TERMS: u64 = 4_096;
/// The same once an operator has accepted that the log lacks vouches, of which there may be any number.
pub const LEAPT_TERMS: u64 = 1 << 32;

#[derive(Default)]
pub struct LaterTerms {
    /// The shards that have named one while the group was in use. Each is believed only once, or one that lies could
    /// depose every leader.
    believed: BTreeSet<GroupId>,
    /// The latest such term, or that of a leap, until this replica has moved on to it.
    latest: Option<Term>,
    /// A shard has named that term since the roll call. It is believed if this replica still leads after that round.
    ignored: Option<(Round, GroupId, Term)>,
}

impl LaterTerms {
    pub fn has_one(&self) -> bool {
        self.latest.is_some()
    }

    pub fn raise(&mut self, term: Option<Term>) {
        self.latest = self.latest.max(term);
    }

    /// Returns whether it does.
    pub fn believe(&mut self, shard: GroupId, term: Term) -> bool {
        let is_first = self.believed.insert(shard);
        self.raise(is_first.then_some(term));
        is_first
    }

    /// A group that is resumed from snapshots of its memory holds no roll call. But as a rule the shard means a
    /// leader that has just been deposed, and that must not use up its one claim to be believed.
    pub fn note_ignoring(&mut self, shard: GroupId, term: Term, view: &View, out: &mut Actions) {
        if let Some(own) = view.replica.term().filter(|&own| own < term)
            && view.replica.is_serving()
            && self.ignored.is_none()
            && !self.believed.contains(&shard)
        {
            let term = term.min(Term(own.0 + BELIEVED_TERMS));
            self.ignored = Some((out.confirm(view), shard, term));
        }
    }

    pub fn heed_an_ignoring_shard(&mut self, view: &View) {
        if let Some((_, shard, term)) = self.ignored.take_if(|it| it.0 <= view.replica.confirmed())
            && self.believe(shard, term)
        {
            tracing::warn!(?shard, "a shard ignores this decision group's term");
        }
    }

    pub fn stop_leading(&mut self) {
        self.ignored = None;
    }
}

impl Clearance {
    /// The view must show any leap of the count that this turn has proposed.
    pub(super) fn move_to_a_later_term(&mut self, view: &View, out: &mut Actions) {
        if self.roll_call.as_ref().is_none_or(RollCall::may_step_down)
            && !self.is_behind_a_tally(view)
            && let Some(term) = self.terms.latest.take()
        {
            out.push(Action::EnterTerm(term));
        }
    }
}
