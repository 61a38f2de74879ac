//! The changes that the catalog's leader makes to the layout by itself.
//!
//! The planner is a pure function from the layout and the [census](Census) to the next layout. It is asked
//! in every round of the census and after every entry, but only in a catalog that is in use, and only once the
//! last layout is replicated. Whatever a change must remember is in the layout, so a new leader carries it on.

mod healing;

use std::time::Duration;

use ledgerline_model::layout::Layout;
use ledgerline_model::{ByGroup, GroupId, Term, Timestamp, Topology};

pub use self::healing::{check_departures, has_repairs_due};
use super::census::Census;

/// All that the planner goes by.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub topology: &'a Topology,
    pub census: &'a Census,
    /// As the log has them.
    pub fences: &'a ByGroup<Term>,
    /// That which the next layout will have.
    pub version: Timestamp,
    /// As in [`Tuning`](ledgerline_protocol::Tuning).
    pub replace_after: Duration,
}

/// One for each kind of change, the most urgent first.
const RULES: &[fn(View) -> Option<Layout>] = &[
    with_a_store_opened,
    healing::with_changes_ended,
    healing::with_members_moved,
    with_shared_hosts_logged,
];

/// The next layout, still under the old version, if anything is to change.
pub fn plan(view: View) -> Option<Layout> {
    RULES.iter().find_map(|rule| rule(view))
}

fn with_a_store_opened(View { topology, fences, .. }: View) -> Option<Layout> {
    let has_formed = |&shard: &GroupId| fences[shard] > Term::default();
    let mut stores = topology.stores().iter();
    let store = stores.position(|it| it.is_forming && it.shards.iter().all(has_formed))?;
    let mut layout = topology.layout().clone();
    layout.stores[store].is_forming = false;
    Some(layout)
}

/// Not before every group has formed, since `bootstrap` takes a logged layout to mean that.
fn with_shared_hosts_logged(View { topology, census, .. }: View) -> Option<Layout> {
    let layout = census.is_complete().then(|| topology.with_shared_hosts_logged())?;
    layout.filter(|_| topology.groups().iter().all(|it| census.leader(it).is_some()))
}
