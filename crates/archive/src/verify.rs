//! Reads all of an archive, and finds the instants that it can be restored to.

use std::{collections::BTreeSet, pin::pin};

use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use ledgerline_model::Timestamp;

use crate::audit::{just_before, merged};
use crate::files::{Archive, Base, Segment, Summary};
use crate::{Limit, Place, Progress, Report, dates};

/// Instants that can be restored, with no gap among them. Each end has a second that is within it, if any is.
#[derive(Clone, Debug)]
pub struct Reach {
    pub earliest: Timestamp,
    pub latest: Timestamp,
    pub seconds: Option<(u64, u64)>,
    /// Unless it ends with the log, or at a gap in that.
    pub limit: Option<Limit>,
    /// Only for the last: the log goes on up to here, and no base is of use for that.
    pub unreached: Option<Timestamp>,
}

impl<P: Place> Archive<P> {
    /// Reads every file that a restore could need.
    pub async fn verify(&self, report: Report<'_>) -> Result<Vec<Reach>> {
        self.check_identity_copy().await?;
        let (head, mut bases) = (self.head().await?, Vec::new());
        for number in self.expected_bases(head).await? {
            bases.push(self.base(number).await?);
        }
        let pieces = BTreeSet::from_iter(bases.iter().flat_map(Base::pieces));
        report(Progress::Step("Reading the bases", pieces.len() as u64));
        let mut reads = pin!(self.check(pieces));
        while reads.try_next().await?.is_some() {
            report(Progress::Done(1));
        }

        let first = bases.iter().map(|it| it.segment).fold(head.segments, u64::min);
        let (mut unread, mut layouts) =
            (BTreeSet::from_iter(first..head.segments), BTreeSet::new());
        report(Progress::Step("Reading the log", unread.len() as u64));
        let (mut reaches, mut last_limit) = (Vec::<Reach>::new(), None);
        for (at, base) in bases.iter().enumerate() {
            let note = |summary: &Summary| {
                layouts.insert(summary.layout);
                report(Progress::Done(unread.remove(&summary.number).into()));
            };
            // A restore takes the newest base that is early enough.
            let later = bases[at + 1..].iter().filter(|it| it.chain == base.chain);
            let goal = later.map(|it| just_before(it.earliest)).fold(Timestamp::MAX, Ord::min);
            let reach = self.reach_of(base, goal, head.segments, note).await?;
            last_limit.clone_from(&reach.limit);
            match reaches.last_mut() {
                _ if reach.latest < reach.earliest => {}
                Some(last) if last.latest == just_before(reach.earliest) => last.extend(reach),
                _ => reaches.push(reach),
            }
        }
        // A restore reads those for the commits that it undoes.
        let mut rest = pin!(self.segments(unread));
        while let Some(Segment { summary, logs, .. }) = rest.try_next().await? {
            merged(logs).iter().try_for_each(|it| it.facts(&summary).map(drop))?;
            layouts.insert(summary.layout);
            report(Progress::Done(1));
        }
        for version in layouts {
            self.layout(version).await?;
            self.layout_copy(version).await?;
        }
        let why = last_limit.map_or("the log reaches no base".into(), |it| it.to_string());
        ensure!(!reaches.is_empty(), "nothing can be restored: {why}");
        let resolved = self.summary(head.segments - 1).await?.resolved;
        if let Some(last) = reaches.last_mut().filter(|it| it.latest < resolved) {
            last.unreached = Some(resolved);
        }
        Ok(reaches)
    }

    async fn reach_of(
        &self,
        base: &Base,
        goal: Timestamp,
        end: u64,
        mut note: impl FnMut(&Summary),
    ) -> Result<Reach> {
        let (earliest, mut seconds) = (base.earliest, Vec::new());
        let note = |summary: &Summary| {
            let placed = |it: &(u64, _)| Some((it.0, dates::timestamp_at(&summary.dates, it.0)?));
            seconds.extend(summary.dates.iter().filter_map(placed));
            note(summary);
        };
        let (latest, limit) = self.audit(base, goal, end, note).await?;
        seconds.retain(|(_, at)| (earliest..=latest).contains(at));
        let seconds = seconds.first().zip(seconds.last()).map(|(first, last)| (first.0, last.0));
        Ok(Reach { earliest, latest, seconds, limit, unreached: None })
    }
}

impl Reach {
    fn extend(&mut self, next: Self) {
        let both = self.seconds.into_iter().chain(next.seconds);
        let seconds = both.reduce(|(first, _), (_, last)| (first, last));
        *self = Self { earliest: self.earliest, seconds, ..next };
    }
}
