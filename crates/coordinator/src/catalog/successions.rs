//! How the catalog's leader takes each split or merge through its [stages](Stage).
//!
//! It is two-phase commit. The parents' seals and the heirs' copies of them are the votes, and the layout is the
//! decision. A parent's later leader knows of no seal, so a seal counts only while its term is the parent's fence.
//! The entry that commits the change also [retires](retirements) that fence.
//!
//! An heir has no feed until then, so it cannot be refounded. If a power cut leaves one without a sound majority, the
//! change is cancelled and begins again with new heirs. The parents still have every row.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::layout::{ClusterVersion, Layout, Stage, Succession};
use ledgerline_model::{ByGroup, Group, GroupId, Term, Timestamp};
use ledgerline_protocol::timing::BRANCH_WAIT;
use ledgerline_protocol::{Condition, HeirReport, Moment, Seal, probe};

use super::planner::View;

/// The first tries hold buyers up for no longer than this...
const SEALING: Duration = Duration::from_millis(500);
const SHORT_TRIES: u32 = 3;
/// ...and the later ones allow for distant or slow nodes, though no branch is refused as busy.
const LONG_SEALING: Duration = BRANCH_WAIT.saturating_sub(SEALING);
/// After a try, the parents serve for this many times as long.
const RESTS: u32 = 4;
const REPORT_LIFE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Successions {
    /// Each heir's latest, and when it came.
    reports: BTreeMap<GroupId, (HeirReport, Moment)>,
    /// By first parent: when this leader began the last try.
    tries: BTreeMap<GroupId, Moment>,
    /// The heirs that can elect nobody, and since when this leader has seen that.
    stuck: BTreeMap<GroupId, Moment>,
}

enum Step {
    To(Stage),
    Cancel,
}

impl Successions {
    pub fn note(&mut self, heir: GroupId, report: HeirReport, now: Moment) {
        self.reports.insert(heir, (report, now));
    }

    /// The next layout, still under the old version, if anything is to change.
    pub fn next(&mut self, view: View, now: Moment) -> Option<Layout> {
        self.reports.retain(|_, (_, came)| now - *came < REPORT_LIFE);
        let mut all =
            view.topology.layout().successions.iter().filter(|it| it.stage != Stage::Done);
        let Some((succession, step)) = all.find_map(|it| Some((it, self.step(it, view, now)?)))
        else {
            return self.with_new_heirs(view, now);
        };
        let (mut layout, what) =
            (view.topology.layout().clone(), succession.describe(view.topology));
        match step {
            Step::To(stage) => {
                tracing::info!(?stage, "{what}");
                self.tries.extend(
                    matches!(stage, Stage::Sealing(_)).then_some((succession.parents[0], now)),
                );
                let is_noted =
                    matches!((succession.stage, stage), (Stage::Sealing(_), Stage::Committed(_)))
                        && layout.versions.active >= ClusterVersion::LOSSLESS_PARENTS;
                let mut parents = succession.parents.iter().map(|&it| view.topology.group(it));
                layout.advance(succession, stage).has_no_loss |=
                    is_noted && parents.all(|it| has_sealed_without_a_loss(it, view));
            }
            Step::Cancel => {
                probe!("a succession is cancelled because an heir is stranded");
                tracing::warn!("{what}, but the copy has fallen too far behind, and is cancelled");
                layout.cancel(succession);
            }
        }
        Some(layout)
    }

    /// An heir has as long to get its machines back as any group has. Without enough spares it goes on waiting.
    fn with_new_heirs(&mut self, view: View, now: Moment) -> Option<Layout> {
        let View { topology, census, fences, replace_after, .. } = view;
        if !census.is_complete() {
            return None;
        }
        let open = topology.layout().successions.iter().filter(|it| !it.stage.is_committed());
        let heirs = open.clone().flat_map(|it| it.heirs.iter().map(|&heir| (heir, it.stage)));
        let stuck = heirs.filter(|&(heir, stage)| is_stuck(topology.group(heir), stage, view));
        self.stuck = stuck.map(|(it, _)| (it, *self.stuck.get(&it).unwrap_or(&now))).collect();
        let is_overdue = |heir| self.stuck.get(heir).is_some_and(|&it| now - it >= replace_after);
        open.filter(|it| it.heirs.iter().any(is_overdue)).find_map(|succession| {
            let nodes = Vec::from_iter(topology.nodes().filter(|&it| census.report(it).is_some()));
            let unused = GroupId(fences.values().len() as u16);
            let layout = succession.begun_again(topology, &nodes, unused).ok()?;
            probe!("a succession begins again with new heirs");
            let what = succession.describe(topology);
            tracing::warn!("{what}, but a new shard can elect no leader, so that begins again");
            Some(layout)
        })
    }

    fn step(&self, succession: &Succession, view: View, now: Moment) -> Option<Step> {
        let View { topology, census, fences, version, .. } = view;
        let Succession { parents, heirs, stage, tries, .. } = succession;
        let reports = || heirs.iter().map(|heir| self.reports.get(heir).map(|it| &it.0));
        let all_say = |report| reports().all(|it| it == Some(&report));
        let seals = |layout| parents.iter().map(|&it| Seal { layout, term: fences[it] }).collect();
        let tried_for = self.tries.get(&parents[0]).map_or(Duration::MAX, |&began| now - began);
        let patience = if *tries <= SHORT_TRIES { SEALING } else { LONG_SEALING };
        let heirs = || heirs.iter().map(|&heir| topology.group(heir));
        let serves = |group: &Group| census.leader(group).is_some_and(|it| it.serves);
        let next = match *stage {
            // An heir has held its log against no feed of a group that is down.
            Stage::Committed(since)
                if heirs().all(|it| has_taken_over(it, since, view))
                    && topology.decision_groups().iter().all(serves)
                    && parents.iter().all(|&it| {
                        has_no_loss(topology.group(it), since, succession.has_no_loss, view)
                    }) =>
            {
                Stage::Done
            }
            Stage::Committed(_) | Stage::Done => return None,
            _ if parents.iter().any(|&it| fences[it] == Term::RETIRED) => {
                probe!("a restored catalog finds that it had committed a succession");
                Stage::Committed(version)
            }
            _ if reports().any(|it| it == Some(&HeirReport::Stranded)) => {
                return Some(Step::Cancel);
            }
            Stage::Forming if reports().all(|it| it.is_some()) => Stage::Copying,
            // Nothing may be missing that the heirs' takeovers will need, since the parents cannot come back.
            Stage::Copying
                if all_say(HeirReport::CaughtUp)
                    && tried_for >= (1 + RESTS) * patience
                    && heirs().all(|it| sound_members(it, view) == it.members.len())
                    && topology.decision_groups().iter().all(serves) =>
            {
                Stage::Sealing(version)
            }
            // Seals outlast a power cut. A parent that it has left without voters can be refounded only before the handover.
            Stage::Sealing(layout)
                if all_say(HeirReport::Sealed(seals(layout)))
                    && parents.iter().all(|&it| can_elect(topology.group(it), view)) =>
            {
                Stage::Committed(version)
            }
            Stage::Sealing(_) if tried_for >= patience => {
                probe!("a try at sealing is abandoned");
                Stage::Copying
            }
            Stage::Forming | Stage::Copying | Stage::Sealing(_) => return None,
        };
        Some(Step::To(next))
    }
}

/// The fences that must be logged with this layout. They end the parents' reads and takeovers.
pub fn retirements(layout: &Layout) -> ByGroup<Term> {
    let committed = layout.successions.iter().filter(|it| it.stage.is_committed());
    committed.flat_map(|it| &it.parents).map(|&parent| (parent, Term::RETIRED)).collect()
}

fn sound_members(group: &Group, view: View) -> usize {
    let reports = group.members.iter().filter_map(|&node| view.census.replica(group, node));
    reports.filter(|it| it.condition >= Condition::Sound).count()
}

/// One that has never voted is still being bootstrapped, and its silent members are moved.
fn is_stuck(heir: &Group, stage: Stage, view: View) -> bool {
    let mut reports = heir.members.into_iter().filter_map(|node| view.census.replica(heir, node));
    (stage != Stage::Forming || reports.any(|it| it.term > Term::default()))
        && !can_elect(heir, view)
}

fn can_elect(group: &Group, view: View) -> bool {
    let reports = group.members.into_iter().filter_map(|node| view.census.replica(group, node));
    group.members.quorums().elects(reports.filter(|it| it.condition > Condition::Suspect).count())
}

/// By the word of a sound majority, in the term of the leader that has sealed it, and since that leader serves.
fn has_sealed_without_a_loss(parent: &Group, view: View) -> bool {
    let reports = parent.members.into_iter().filter_map(|node| view.census.replica(parent, node));
    let term = view.fences[parent.id];
    let sound = reports.clone().filter(|it| it.condition >= Condition::Sound && it.term == term);
    view.census.leader(parent).is_some_and(|it| it.serves && it.term == term)
        && parent.members.quorums().is_majority(sound.count())
        && { reports }.all(|it| !it.has_loss)
}

/// A loss's record would go with the parent's files, so silence will not do. A majority has heard of any loss that
/// the group has gone on from, unless they have lost their disks since. A parent is never refounded, so it may not be sound
/// again. That is not needed if it `had_none` when it handed over.
fn has_no_loss(parent: &Group, since: Timestamp, had_none: bool, view: View) -> bool {
    let is_recent = |node: &_| view.census.report(*node).is_some_and(|it| it.layout >= since);
    let recent = parent.members.into_iter().filter(is_recent);
    let reports = Vec::from_iter(recent.filter_map(|node| view.census.replica(parent, node)));
    let sound = reports.iter().filter(|it| it.condition >= Condition::Sound).count();
    let witnesses = if had_none { reports.len() } else { sound };
    (parent.members.quorums().is_majority(witnesses) || reports.len() == parent.members.len())
        && reports.iter().all(|it| !it.has_loss)
}

/// Whether the heir has held its log against the feeds, and has lacked nothing.
fn has_taken_over(heir: &Group, since: Timestamp, view: View) -> bool {
    let has_served = |&node: &_| {
        view.census.report(node).is_some_and(|it| it.layout >= since)
            && view.census.replica(heir, node).is_some_and(|it| it.serves && !it.has_loss)
    };
    heir.members.iter().any(has_served)
        && heir.members.quorums().replicates(sound_members(heir, view))
}
