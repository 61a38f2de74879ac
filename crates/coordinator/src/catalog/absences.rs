//! Lets the catalog change its leader without putting off the repairs that are due.
//!
//! The leader tells its followers of every member that has been silent for long enough to be replaced, and a successor
//! counts on from there. It still asks every node first, and any sign of a member ends that absence. Like the rest of the
//! census, this can only prompt a move, which must be safe without it.

use std::time::Duration;

use ledgerline_model::{Topology, layout::ClusterVersion};
use ledgerline_protocol::{AboutCensus, Absence, Message, Moment};

use super::{Catalog, census::Census, planner};
use crate::Shared;

/// The leader speaks once a second, for as long as there are any. Its word outlasts a lost message and an election.
const FRESH: Duration = Duration::from_secs(3);

/// What a replica has last been told by its leader.
#[derive(Default)]
pub struct Absences(Option<(Vec<Absence>, Moment)>);

impl Absences {
    pub fn note(&mut self, absences: Vec<Absence>, now: Moment) {
        self.0 = Some((absences, now));
    }

    pub(super) fn take(&mut self, now: Moment) -> Vec<Absence> {
        self.0.take().filter(|it| now - it.1 <= FRESH).map(|it| it.0).unwrap_or_default()
    }
}

fn are_shared(topology: &Topology) -> bool {
    topology.layout().versions.active >= ClusterVersion::SHARED_ABSENCES
}

/// To be called when a round of the census has begun.
pub(super) fn share(census: &Census, shared: &mut Shared) {
    let topology = &shared.topology;
    if !census.is_complete() || !are_shared(topology) {
        return;
    }
    let overdue = census.absences_of(shared.tuning.replace_after, topology);
    if !overdue.is_empty() {
        let message = || Message::Census(AboutCensus::Overdue(overdue.clone()));
        shared.out.extend(topology.group(Topology::CATALOG).members.map(|it| (it, message())));
    }
}

impl Catalog {
    /// A new leader stays until its planner has had a look, or one handover after another could put that off for ever.
    pub fn is_healing(&self, shared: &Shared) -> bool {
        let (topology, after) = (&shared.topology, shared.tuning.replace_after);
        self.reign.as_ref().is_some_and(|it| {
            !(are_shared(topology) && it.census.has_asked_all())
                && planner::has_repairs_due(topology, &it.census, after)
        })
    }
}
