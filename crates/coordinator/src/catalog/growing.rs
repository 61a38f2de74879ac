//! How the catalog's leader takes a [growth](ledgerline_protocol::growth) through its stages.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::layout::{Growth, GrowthStage, Layout};
use ledgerline_model::{ByGroup, Group, GroupId, Term};
use ledgerline_protocol::growth::{AboutGrowth, Dowry, Ratified};
use ledgerline_protocol::{Condition, Every, Moment, ToCoordinator, probe};

use super::{Catalog, census::ROUND, planner::View, roll_call};
use crate::Shared;

/// The first date is so far ahead. Later ones are up to [`MOST_LEADS`] times as far, for slow links.
const LEAD_MS: u64 = 3_000;
const MOST_LEADS: u32 = 10;
/// A proposal is given up so long before its date, so that every node has heard of that by then.
const MARGIN_MS: u64 = 1_000;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// Between two proposals, unless the first was only too early. Every node and archive keeps each layout.
const REST: Duration = Duration::from_secs(2);

pub struct Growing {
    /// Since when the groups that have yet to join have served.
    formed: Option<Moment>,
    /// The one that the next two are about.
    proposal: Ratified,
    ratifiers: BTreeSet<GroupId>,
    dowry: Dowry,
    /// The latest id that any group has named.
    latest_ms: u64,
    asking: Every,
    rests_until: Moment,
}

impl Default for Growing {
    fn default() -> Self {
        let (formed, proposal, ratifiers, dowry, latest_ms, rests_until) = Default::default();
        let asking = Every::new(ASK_AGAIN_AFTER);
        Self { formed, proposal, ratifiers, dowry, latest_ms, asking, rests_until }
    }
}

impl Growing {
    /// The next layout, still under the old version, if anything is to change. `fences` has those that are not logged yet.
    pub fn next(
        &mut self,
        view: View,
        fences: &ByGroup<Term>,
        shared: &mut Shared,
    ) -> Option<Layout> {
        let stage = self.step(view.topology.layout().growth_under_way()?, view, fences, shared)?;
        tracing::info!(?stage, "adding decision groups");
        let mut layout = view.topology.layout().clone();
        layout.advance_growth(stage);
        Some(layout)
    }

    fn step(
        &mut self,
        growth: &Growth,
        view: View,
        fences: &ByGroup<Term>,
        shared: &mut Shared,
    ) -> Option<GrowthStage> {
        let View { topology, census, version, .. } = view;
        let serves = |group: &Group| census.leader(group).is_some_and(|it| it.serves);
        let (now, date_ms) = (shared.clock.now, shared.dates.for_a_new_id_ms()?);
        let earlier_ms = topology.layout().growths.iter().filter_map(Growth::switch_ms).max();
        let lead_ms = LEAD_MS * u64::from(MOST_LEADS.min(growth.tries + 1));
        let from_ms = date_ms.max(self.latest_ms).max(earlier_ms.unwrap_or(0)) + lead_ms;
        let proposed = GrowthStage::Proposed { from_ms, since: version };
        match growth.stage {
            GrowthStage::Forming => {
                let has_formed = |group: &Group| {
                    let reports = group.members.iter().filter_map(|&it| census.replica(group, it));
                    let sound = reports.filter(|it| it.condition >= Condition::Sound).count();
                    serves(group) && sound == group.members.len()
                };
                let mut groups = growth.groups.iter().map(|&it| topology.group(it));
                self.formed = groups.all(has_formed).then(|| self.formed.unwrap_or(now));
                // A shard that has had no leader in their time could not be refounded once it must ask them.
                let age = now - self.formed?;
                let has_served_since = |shard: &Group| {
                    let leader = census.leader(shard).and_then(|it| it.leader);
                    serves(shard) && leader.is_some_and(|it| census.silence(it) + ROUND <= age)
                };
                topology.shards().iter().all(has_served_since).then_some(GrowthStage::Joined)
            }
            GrowthStage::Joined => {
                self.formed = None;
                let is_time =
                    now >= self.rests_until && topology.decision_groups().iter().all(serves);
                is_time.then_some(proposed)
            }
            GrowthStage::Proposed { from_ms, .. } if self.latest_ms >= from_ms => {
                probe!("a proposed date is not beyond every id");
                Some(proposed)
            }
            GrowthStage::Proposed { from_ms, since } => {
                let proposal = Ratified { layout: since, last: growth.last() };
                if std::mem::replace(&mut self.proposal, proposal) != proposal {
                    self.ratifiers.clear();
                    self.dowry = Dowry { fences: fences.clone(), holds: Vec::new() };
                }
                if topology.decision_groups().iter().all(|it| self.ratifiers.contains(&it.id)) {
                    probe!("the catalog switches to more decision groups");
                    return Some(GrowthStage::Switched { from_ms, since });
                } else if from_ms <= date_ms + MARGIN_MS {
                    probe!("a proposed date is given up");
                    self.rests_until = now + REST;
                    return Some(GrowthStage::Joined);
                }
                self.ask(growth, view, shared);
                None
            }
            GrowthStage::Switched { .. } => None,
        }
    }

    fn ask(&mut self, growth: &Growth, view: View, shared: &mut Shared) {
        if !self.asking.is_due(shared.clock.now) {
            return;
        }
        let unheard = view.topology.decision_groups().iter();
        let (new, old): (Vec<_>, Vec<_>) = unheard
            .filter(|it| !self.ratifiers.contains(&it.id))
            .partition(|it| growth.groups.contains(&it.id));
        let (asked, dowry) =
            if old.is_empty() { (new, self.dowry.clone()) } else { (old, Dowry::default()) };
        for &Group { id: group, members, .. } in asked {
            let question =
                AboutGrowth::Ratify { group, proposal: self.proposal, dowry: dowry.clone() };
            for member in members {
                shared.send(member, ToCoordinator::Growth(question.clone().into()));
            }
        }
    }

    fn note(&mut self, group: GroupId, proposal: Ratified, latest_ms: u64, dowry: Dowry) {
        if proposal == self.proposal && self.ratifiers.insert(group) {
            self.latest_ms = self.latest_ms.max(latest_ms);
            roll_call::raise(&mut self.dowry.fences, &dowry.fences);
            for hold in dowry.holds {
                if !self.dowry.holds.contains(&hold) {
                    self.dowry.holds.push(hold);
                }
            }
        }
    }
}

impl Catalog {
    pub fn handle_ratified(
        &mut self,
        group: GroupId,
        proposal: Ratified,
        latest_ms: u64,
        dowry: Dowry,
    ) {
        if let Some(reign) = &mut self.reign {
            reign.growing.note(group, proposal, latest_ms, dowry);
        }
    }

    /// Whether its log has decision groups that the node has yet to take up, as it will in its next turn. Its answer to a
    /// fence would not name them.
    pub(super) fn is_ahead_of_its_node(&self, shared: &Shared) -> bool {
        let has_more =
            |logged: Layout| logged.last_joined() > shared.topology.layout().last_joined();
        self.layout.version > shared.topology.version()
            && Layout::from_json(&self.layout.json).is_ok_and(has_more)
    }
}
