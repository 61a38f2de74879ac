//! When a leader may act on its log: after its [short roll call](super::short_roll_call), and if the log may be old,
//! once the [decision groups](super::roll_call) have answered too, and it has made up for what it lacks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use ledgerline_model::{ByGroup, GroupId, NodeId, Term, Timestamp, Topology};
use ledgerline_protocol::{CatalogsCall, Moment, Nonce, Recollection, probe};

use super::accord::Accord;
use super::roll_call::{self, Confirmation};
use super::short_roll_call::Informant;
use super::{Catalog, Reign};
use crate::Shared;

/// How far beyond all that the coordinators know a store node is believed about a term. It may lie, and terms can run out.
const BELIEVED_TERMS: u64 = 4_096;

/// Those on whose word this replica has left a term. Each is believed only once, or one that lies could depose every leader.
#[derive(Default)]
pub struct Believed(BTreeSet<Informant>);

/// How long the decision groups are awaited on the word of one store. Those that serve need a round trip.
const PATIENCE_FOR_ONE_STORE: Duration = Duration::from_millis(250);

/// Who has named a term that the log lacks, and since when.
///
/// One store may lie, and can halt a decision group too. So on its word alone the leader waits only a moment. It
/// still moves beyond that term, so that its reads miss no commit if the word is true.
#[derive(Default)]
pub struct Contradiction {
    by: Accord,
    since: Option<Moment>,
}

impl Contradiction {
    fn note(&mut self, from: NodeId, now: Moment) {
        self.by.note(from);
        self.since.get_or_insert(now);
    }

    fn has_lapsed(&self, topology: &Topology, now: Moment) -> bool {
        self.since.is_some_and(|it| now >= it + PATIENCE_FOR_ONE_STORE)
            && !self.by.is_reached(topology)
    }
}

impl Reign {
    pub(super) fn is_held_up(&self) -> bool {
        self.roll_call.is_waiting() || self.confirmation.is_some()
    }
}

impl Catalog {
    /// Whether it may issue timestamps, and anything else that a later history may have overtaken.
    pub(super) fn is_open(&self) -> bool {
        self.replica.is_in_use() && !self.reign.as_ref().is_some_and(Reign::is_held_up)
    }

    pub fn handle_recollection(
        &mut self,
        from: NodeId,
        call: CatalogsCall,
        recollection: &Recollection,
        shared: &mut Shared,
    ) {
        let (Some(reign), term) = (&mut self.reign, recollection.term) else { return };
        if !reign.roll_call.note(from, call, term, shared) {
            return;
        }
        if let Some(later) = &recollection.later_layout {
            reign.revocations.hear_of(later, call.layout, &shared.topology, &self.state.registry);
            reign.thefts.hear_of(from, &later.stolen, &shared.topology);
        }
        if term >= reign.roll_call.first_foreign_term(reign.term) || self.replica.lacks_term(term) {
            probe!("a node contradicts the catalog's leader");
            tracing::warn!(%from, ?term, "the catalog has served in a term that this log lacks");
            let confirmation = || Confirmation::new(shared.nonce(reign.term), &shared.topology);
            reign.confirmation.get_or_insert_with(confirmation).is_contradicted = true;
            reign.contradiction.note(from, shared.clock.now);
            reign.closer.lift_all();
        }
    }

    pub fn handle_serves(
        &mut self,
        group: GroupId,
        nonce: Nonce,
        newest: Timestamp,
        fences: &ByGroup<Term>,
    ) {
        self.confirmation()
            .into_iter()
            .for_each(|it| it.note_serving(group, nonce, newest, fences));
        self.hear_of(newest);
    }

    pub fn handle_halted(&mut self, group: GroupId) {
        self.confirmation().into_iter().for_each(|it| it.note_halted(group));
    }

    /// Returns whether it was waiting.
    pub fn excuse_silent_groups(&mut self) -> bool {
        let was_waiting = self.confirmation().is_some();
        if was_waiting {
            self.replica.excuse();
        }
        was_waiting
    }

    fn confirmation(&mut self) -> Option<&mut Confirmation> {
        self.reign.as_mut()?.confirmation.as_mut()
    }

    pub(super) fn hold_roll_calls(&mut self, shared: &mut Shared) {
        self.reign.iter_mut().for_each(|it| it.roll_call.expire(shared.clock.now));
        self.open_if_confirmed(shared);
        let serves = self.is_open() && self.replica.is_serving();
        if let Some(reign) = &mut self.reign {
            reign.roll_call.ask(serves, shared);
            reign.revocations.follow(&shared.topology, &self.state.registry);
            reign.thefts.follow(&shared.topology);
        }
    }

    /// Later leaders may not ask again, so the fences must be in the log first.
    fn open_if_confirmed(&mut self, shared: &mut Shared) {
        let Some(reign) = &mut self.reign else { return };
        reign.confirmation.take_if(|it| self.replica.is_in_use() && !it.is_contradicted);
        let Some(confirmation) = &mut reign.confirmation else { return };
        confirmation.follow(&shared.topology);
        if self.replica.is_excused() {
            confirmation.excuse_the_silent(shared.clock.now);
        }
        let now = shared.clock.now;
        let gives_up =
            self.replica.is_in_use() && reign.contradiction.has_lapsed(&shared.topology, now);
        let findings = confirmation.findings(now).or(gives_up.then(|| confirmation.so_far()));
        let Some((newest, fences)) = findings else {
            return confirmation.ask(shared);
        };
        let is_logged = fences.iter().all(|(shard, &fence)| self.state.fences[shard] >= fence);
        if !is_logged && reign.proposed.is_none() {
            roll_call::raise(Arc::make_mut(&mut reign.fences), fences);
            reign.recalled = fences.clone();
        }
        if reign.roll_call.is_waiting() {
            return;
        }
        self.move_beyond(newest);
        if is_logged && self.replica.is_serving() && !self.closings.is_any_in_force() {
            self.replica.note_in_use();
            self.reign.iter_mut().for_each(|reign| reign.confirmation = None);
        }
    }

    /// Leaves this term unless it is later than any that the decision groups, with `newest`, or the nodes have named.
    fn move_beyond(&mut self, newest: Timestamp) {
        let Some(Reign { term, roll_call, .. }) = &self.reign else { return };
        // Reads are not logged, so there may have been later terms than anybody recalls.
        let beyond = |Term(term)| Term(term + Timestamp::UNLOGGED_TERMS + 1);
        // A catalog that has just been formed has had no earlier term.
        let has_rebooted = !self.replica.is_in_use() && *term > Term(1);
        let mut least = if has_rebooted { beyond(newest.term()) } else { Term::default() };
        let foreign = roll_call.first_foreign_term(*term);
        if roll_call.by_coordinators >= foreign {
            least = least.max(beyond(roll_call.by_coordinators));
        }
        let covered = least.max(foreign).max(Term(newest.term().0 + 1));
        let furthest = Term(covered.0 + BELIEVED_TERMS);
        for (&informant, &named) in &roll_call.by_others {
            if named >= covered && self.believed.0.insert(informant) {
                least = least.max(beyond(named.min(furthest)));
            }
        }
        self.replica.hear_of_term(least);
        self.hear_of(newest);
    }
}
