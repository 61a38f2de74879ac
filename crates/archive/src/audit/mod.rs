//! How far the log can bring a base. Restoring, verifying, pruning and taking a base all go by this.
//!
//! A base belongs to one *history*, which ends where any group goes on from a loss, or undoes one. The commits after that
//! were made on other data than the base and the log add up to, so they need a base of their own.

mod branches;
mod layouts;
mod reversals;
mod takeovers;

use std::{collections::BTreeSet, ops::Range, pin::pin};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use ledgerline_coordinator::history::{self, Fact};
use ledgerline_model::{ByGroup, GroupId, Timestamp, Topology, layout::Layout};
use ledgerline_protocol::lending::{AppliedEntry, Stretch};

use self::branches::MissingBranches;
pub use self::layouts::Layouts;
use self::reversals::Reversals;
use self::takeovers::{Doubt, Takeovers};
use crate::Place;
use crate::files::{Archive, Base, Segment, Summary, base_name, segment_name};

/// Why a base gives no instant after `latest`, though the log goes on.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{} gives no instant after {latest}: {why}", base_name(*.base))]
pub struct Limit {
    pub latest: Timestamp,
    base: u64,
    why: String,
}

pub struct Audit<'a> {
    base: &'a Base,
    /// No later branch is wanted. It is no earlier than the base.
    through: Timestamp,
    pub missing: MissingBranches,
    takeovers: Takeovers,
    reversals: Reversals,
    broken: ByGroup<bool>,
    /// The log has reached the base, and has been held against its checkpoints.
    has_begun: bool,
    limit: Option<Limit>,
    /// The last segment that was of the base's chain.
    last: Option<Summary>,
}

pub struct Logged {
    /// The group's mark before the entry.
    pub above: Timestamp,
    pub group: GroupId,
    pub index: u64,
    pub entry: AppliedEntry,
}

/// By their marks, while they are still packed. A segment may unpack to a thousand times its size.
pub fn merged(logs: Vec<(GroupId, Stretch)>) -> Vec<Logged> {
    let (mut marks, mut all) = (ByGroup::<Timestamp>::default(), Vec::new());
    for (group, Stretch { after, entries }) in logs {
        marks[group] = marks[group].max(after.mark);
        for (index, entry) in (after.index + 1..).zip(entries) {
            let above = marks[group];
            marks[group] = above.max(entry.mark);
            all.push(Logged { above, group, index, entry });
        }
    }
    all.sort_by_key(|it| it.above);
    all
}

impl Logged {
    /// The catalog's entries have none.
    pub fn facts(&self, summary: &Summary) -> Result<Vec<Fact>> {
        if self.group == Topology::CATALOG {
            return Ok(Vec::new());
        }
        let name = || segment_name(summary.number);
        let facts = history::facts_in(&self.entry).with_context(name)?;
        let is_early = |at| at <= self.above;
        let is_misplaced = |it: &Fact| matches!(it, Fact::Decided(it, _) if it.committed_at().is_some_and(is_early));
        ensure!(!facts.iter().any(is_misplaced), "{} has commits out of order", name());
        Ok(facts)
    }
}

fn name_of(group: GroupId, layout: &Layout) -> &str {
    let mut groups = layout.groups.iter().chain(&layout.retired);
    groups.find(|it| it.id == group).map_or("a new shard", |it| &it.name)
}

pub fn just_before(at: Timestamp) -> Timestamp {
    Timestamp(at.0.saturating_sub(1))
}

impl<'a> Audit<'a> {
    /// `layout` is the base's.
    pub fn new(base: &'a Base, layout: &Layout, through: Timestamp) -> Result<Self> {
        let (missing, mut takeovers) = (MissingBranches::new(base, layout)?, Takeovers::default());
        let mut reversals = Reversals::new(base);
        let decides = |group| group != Topology::CATALOG && layout.slots_of(group).is_none();
        for part in base.parts.iter().filter(|it| decides(it.group)) {
            let (_, feeds) = history::saved_feeds(&part.image.state)?;
            for feed in &feeds {
                takeovers.begin_with(part.group, feed);
                reversals.begin_with(part.group, feed);
            }
        }
        let (broken, has_begun, limit, last) = Default::default();
        Ok(Self { base, through, missing, takeovers, reversals, broken, has_begun, limit, last })
    }

    /// For each segment in turn. Returns whether it is of the base's chain, and that has no gap or overlap up to here.
    pub fn enter(&mut self, segment: &Segment) -> bool {
        let Summary { number, chain, .. } = segment.summary;
        match &self.last {
            _ if chain != self.base.chain => false,
            Some(last) if last.number + 1 != number || !segment.follows_on_from(last) => {
                let why =
                    format!("{} does not follow on from the file before", segment_name(number));
                self.end_at(last.resolved, why);
                false
            }
            _ => {
                (self.last, self.takeovers.segment) = (Some(segment.summary.clone()), number);
                true
            }
        }
    }

    /// The next entries are of this segment, which has been entered.
    pub fn return_to(&mut self, segment: u64) {
        self.takeovers.segment = segment;
    }

    /// For each entry of such a segment, followed by [`settle_doubts`](Self::settle_doubts).
    pub fn take_in(&mut self, logged: &Logged, facts: &[Fact], layout: &Layout) {
        let Logged { above, group, index, .. } = *logged;
        if self.missing.is_in_the_base(group, index) {
            return;
        }
        for fact in facts {
            match *fact {
                Fact::Decided(ref decision, ref branches) => {
                    let Some(at) = decision.committed_at() else { continue };
                    if branches.iter().any(|it| layout.slots_of(it.0).is_none()) {
                        self.end_at(
                            just_before(at),
                            "the archive has no layout with its next commit's shards".into(),
                        );
                    }
                    branches.iter().for_each(|it| self.takeovers.note_commit(group, it.0, at));
                    if at <= self.through {
                        self.missing.add(group, decision.txn.id, at, branches.clone());
                    }
                }
                Fact::Fenced { shard, term, has } => {
                    self.takeovers.note_fence(group, shard, term, has);
                    self.reversals.note_fence(shard, above);
                }
                Fact::Logged(shard, place) => {
                    self.takeovers.note_logged(group, shard, place);
                    self.reversals.note_logged(group, shard, place);
                }
                Fact::Succeeded(ref parents) => {
                    let next = Timestamp(above.0 + 1);
                    parents.iter().for_each(|&it| self.takeovers.note_commit(group, it, next));
                }
                Fact::Joined(_) => {}
                Fact::Broken => {
                    self.broken[group] = true;
                    self.end_for_a_loss(above, group, layout);
                }
            }
        }
    }

    /// Goes by what each shard has said of its losses in the segments before `end`.
    pub async fn settle_doubts(
        &mut self,
        archive: &Archive<impl Place>,
        end: u64,
        layout: &Layout,
    ) -> Result<()> {
        while let Some(Doubt { shard, at, segment }) = self.takeovers.next_doubt() {
            let word = archive.first_word_of(shard, segment..end).await?;
            match word.map(|it| !it.is_subset(&self.base.losses.ids_of(shard))) {
                Some(false) => {}
                Some(true) => self.end_for_a_loss(just_before(at), shard, layout),
                None => {
                    let name = name_of(shard, layout);
                    let why = format!("{name} had halted, and may have gone on from a loss");
                    self.end_at(just_before(at), why);
                }
            }
        }
        while let Some((shard, latest)) = self.reversals.next_suspect() {
            let (name, segments) = (name_of(shard, layout), self.takeovers.segment..end);
            match archive.first_word_of(shard, segments).await? {
                Some(ids) if !ids.is_superset(&self.base.losses.ids_of(shard)) => {
                    self.end_at(latest, format!("{name} was then found on other disks"));
                }
                // It can never be asked. One that is only silent keeps its base, which may be all that is left of it.
                None if archive.has_retired(shard, end - 1).await? => {
                    self.end_at(latest, format!("{name} may then have been put on other disks"));
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn has_broken(&self, group: GroupId) -> bool {
        self.broken[group]
    }

    /// Every commit up to `resolved` must have been taken in.
    pub fn limit(&mut self, resolved: Timestamp, layout: &Layout) -> Option<&Limit> {
        if let Some((at, shard)) = self.takeovers.first_after_a_loss() {
            self.end_for_a_loss(just_before(at), shard, layout);
        }
        if resolved >= self.base.earliest
            && !std::mem::replace(&mut self.has_begun, true)
            && let Some(shard) = self.missing.in_doubt()
        {
            let why = format!("it was taken while {} went on from a loss", name_of(shard, layout));
            self.end_at(just_before(self.base.earliest), why);
        }
        self.limit.as_ref()
    }

    fn end_for_a_loss(&mut self, latest: Timestamp, group: GroupId, layout: &Layout) {
        self.end_at(latest, format!("{} then went on from a loss", name_of(group, layout)));
    }

    fn end_at(&mut self, latest: Timestamp, why: String) {
        if self.limit.as_ref().is_none_or(|it| latest < it.latest) {
            self.limit = Some(Limit { latest, base: self.base.number, why });
        }
    }
}

impl<P: Place> Archive<P> {
    /// Reads the base's chain until it is resolved up to `goal`, but not the segment `end`. Returns the last instant
    /// that the base gives by that, which is before its earliest if it gives none. The limit is one below `goal`.
    pub(crate) async fn audit(
        &self,
        base: &Base,
        goal: Timestamp,
        end: u64,
        mut note: impl FnMut(&Summary),
    ) -> Result<(Timestamp, Option<Limit>)> {
        let mut layouts = Layouts::new(self, self.layout(base.layout).await?);
        let mut audit = Audit::new(base, &layouts.current, base.earliest)?;
        let (mut segments, mut resolved) = (pin!(self.segments(base.segment..end)), Timestamp(0));
        let mut goes_on = false;
        while resolved < goal.max(base.earliest)
            && let Some(segment) = segments.try_next().await?
        {
            if !audit.enter(&segment) {
                goes_on = segment.summary.chain == base.chain;
                break;
            }
            let Segment { summary, logs, .. } = segment;
            layouts.advance_to(summary.layout).await?;
            for logged in merged(logs) {
                let facts = logged.facts(&summary)?;
                layouts.cover(&facts).await?;
                audit.take_in(&logged, &facts, &layouts.current);
                audit.settle_doubts(self, end, &layouts.current).await?;
                audit.missing.take_through(Timestamp::MAX).for_each(drop);
            }
            resolved = summary.resolved;
            note(&summary);
        }
        let limit = audit.limit(resolved, &layouts.current);
        let limit =
            limit.filter(|it| it.latest < goal && (it.latest < resolved || goes_on)).cloned();
        Ok((limit.as_ref().map_or(resolved.min(goal), |it| it.latest), limit))
    }

    /// The losses that the shard first names in these segments.
    async fn first_word_of(
        &self,
        shard: GroupId,
        segments: Range<u64>,
    ) -> Result<Option<BTreeSet<u32>>> {
        for number in segments {
            let segment = self.segment_if_intact(number).await?;
            if let Some(ids) = segment.and_then(|mut it| it.losses.remove(&shard)) {
                return Ok(Some(ids));
            }
        }
        Ok(None)
    }

    async fn has_retired(&self, shard: GroupId, by_segment: u64) -> Result<bool> {
        Ok(self.layout(self.summary(by_segment).await?.layout).await?.has_retired(shard))
    }

    /// Fails unless the log brings the base up to `goal`. It does not read the base's pieces.
    pub(crate) async fn demand(
        &self,
        base: &Base,
        goal: Timestamp,
        end: u64,
        note: impl FnMut(&Summary),
    ) -> Result<()> {
        let (latest, limit) = self.audit(base, goal, end, note).await?;
        limit.map_or(Ok(()), Err)?;
        ensure!(latest >= goal, "the log does not reach {}", base_name(base.number));
        Ok(())
    }
}
