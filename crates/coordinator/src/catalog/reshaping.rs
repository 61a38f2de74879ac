//! How the catalog's leader gets from one layout to the next.
//!
//! Each entry holds a whole layout, and the next is made only once this node has taken up the last. A change
//! stays in the queue until it would change nothing more, and is answered then.
//!
//! A new store is *forming* until each of its shards has logged a fence here, which only an elected leader
//! does. Meanwhile this leader bootstraps them. So the store opens whatever becomes of the operator who asked for it.

use std::time::Duration;

use ledgerline_model::layout::{Change, ClusterVersion, Layout, Stage, Versions};
use ledgerline_model::{ByGroup, Group, GroupId, Term, Timestamp, Topology};
use ledgerline_protocol::{Admin, Every, Message, Request, RequestId, Response};

use super::orders::{Orders, Queue, TOO_LATE};
use super::planner::{self, View};
use super::precedents::Precedents;
use crate::Shared;

const QUEUED_CHANGES: usize = 16;
const BOOTSTRAP_PERIOD: Duration = Duration::from_millis(100);

pub struct Reshaping {
    pub changes: Queue<Change, QUEUED_CHANGES>,
    forming: Every,
}

impl Default for Reshaping {
    fn default() -> Self {
        Self { changes: Queue::default(), forming: Every::new(BOOTSTRAP_PERIOD) }
    }
}

/// Whether it is a new shard that has yet to have a leader, or a decision group that has yet to join. It has no commits.
pub fn is_unformed(group: &Group, topology: &Topology, fences: &ByGroup<Term>) -> bool {
    match topology.lineage().origin_of(group.id) {
        Some(succession) => succession.stage == Stage::Forming,
        None => topology.is_forming(group) && fences[group.id] == Term::default(),
    }
}

/// The layout at the oldest version that this build runs, if it has an earlier one. That takes only one step,
/// since each node has required that version before it opened its replicas, and refuses a peer that has not.
pub fn raised(shared: &Shared) -> Option<Layout> {
    let (layout, active) = (shared.topology.layout(), ClusterVersion::OLDEST);
    let versions = Versions { required: layout.versions.required.max(active), active };
    (layout.versions.are_obsolete() && shared.tuning.raises_obsolete_layouts)
        .then(|| Layout { versions, ..layout.clone() })
}

impl Reshaping {
    /// A replica does not go by its own layout, which may be an old one: it would take a lost disk for a new one.
    pub fn bootstrap(&mut self, fences: &ByGroup<Term>, shared: &mut Shared) {
        if !self.forming.is_due(shared.clock.now) {
            return;
        }
        let Shared { topology, out, .. } = shared;
        for group in topology.groups().iter().filter(|it| is_unformed(it, topology, fences)) {
            // No call of the gateway has this number, so the answers are dropped.
            let order = |node| Request::Admin(node, Admin::Bootstrap(group.id));
            out.extend(
                group
                    .members
                    .map(|it| (it, Message::Request(RequestId(0), order(it), BOOTSTRAP_PERIOD))),
            );
        }
    }

    /// The layout to follow this node's, which must be the log's. It has yet to be given its version.
    pub fn next(
        &mut self,
        view: View,
        orders: &mut Orders,
        precedents: &Precedents,
        shared: &mut Shared,
    ) -> Option<Layout> {
        let &(ticket, ref change) = self.changes.0.front()?;
        if let Some(cancellation) = ticket.precedent.filter(|it| !it.takes_away)
            && precedents.about(cancellation.subject).is_none_or(|it| it.at < cancellation.at)
        {
            orders.unlogged.push(cancellation);
            return None;
        }
        // A fence outlives the layout of its shard if all coordinators lose that.
        let unused = GroupId(view.fences.values().len() as u16);
        // Cluster files may differ in their spares, so the first layout is not known to be everybody's.
        let is_logged = shared.topology.version() > Timestamp::default();
        if matches!(change, Change::RemoveHost(_)) && !view.census.has_asked_all() {
            return None;
        }
        let checked = |layout| planner::check_departures(view, &layout).map(|()| layout);
        let response = match change.apply(view.topology, unused).and_then(checked) {
            Ok(layout) if is_logged && layout == *shared.topology.layout() => Response::Done,
            _ if ticket.is_late => TOO_LATE,
            Ok(layout) => return Some(layout),
            Err(invalid) => Response::Rejected(invalid.into()),
        };
        self.changes.0.pop_front();
        orders.answer(ticket, response, shared);
        None
    }
}
