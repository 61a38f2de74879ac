//! How the catalog's leader takes each split or merge through its [stages](Stage).
//!
//! It is two-phase commit. The parents' seals and the heirs' copies of them are the votes, and the layout is the
//! decision. A parent's later leader knows of no seal, so a seal counts only while its term is the parent's fence.
//! The entry that commits the change also [retires](retirements) that fence.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::layout::{Layout, Stage, Succession};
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
        let (succession, step) = all.find_map(|it| Some((it, self.step(it, view, now)?)))?;
        let (mut layout, what) =
            (view.topology.layout().clone(), succession.describe(view.topology));
        match step {
            Step::To(stage) => {
                tracing::info!(?stage, "{what}");
                self.tries.extend(
                    matches!(stage, Stage::Sealing(_)).then_some((succession.parents[0], now)),
                );
                layout.advance(succession, stage);
            }
            Step::Cancel => {
                probe!("a succession is cancelled because an heir is stranded");
                tracing::warn!("{what}, but the copy has fallen too far behind, and is cancelled");
                layout.cancel(succession);
            }
        }
        Some(layout)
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
                    && parents.iter().all(|&it| has_no_loss(topology.group(it), since, view)) =>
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
            Stage::Sealing(layout) if all_say(HeirReport::Sealed(seals(layout))) => {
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

/// A loss's record would go with the parent's files, so silence will not do. A majority has heard of any loss that
/// the group has gone on from, unless they have lost their disks since.
fn has_no_loss(parent: &Group, since: Timestamp, view: View) -> bool {
    let is_recent = |node: &_| view.census.report(*node).is_some_and(|it| it.layout >= since);
    let recent = parent.members.into_iter().filter(is_recent);
    let reports = Vec::from_iter(recent.filter_map(|node| view.census.replica(parent, node)));
    let sound = reports.iter().filter(|it| it.condition >= Condition::Sound).count();
    (parent.members.quorums().is_majority(sound) || reports.len() == parent.members.len())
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
