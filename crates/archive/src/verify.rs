//! Reads all of an archive, and finds the instants that it can be restored to.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, pin::pin};

use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use ledgerline_model::Timestamp;

use crate::audit::{just_before, merged};
use crate::files::{Archive, Base, Head, Segment, Summary};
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

/// What need not be read again.
#[derive(Default)]
struct Verified {
    pieces: BTreeSet<String>,
    segments: BTreeSet<u64>,
    /// By base.
    reaches: BTreeMap<u64, Reach>,
    /// Those that the segments name, and that have yet to be read.
    layouts: BTreeSet<Timestamp>,
}

impl<P: Place> Archive<P> {
    /// Reads every file that a restore could need. The oldest bases may be pruned meanwhile, and are then left out.
    pub async fn verify(&self, report: Report<'_>) -> Result<Vec<Reach>> {
        self.check_identity_copy().await?;
        let (head, mut done) = (self.head().await?, Verified::default());
        let mut numbers = self.expected_bases(head).await?;
        loop {
            let result = self.verify_bases(numbers.clone(), head, &mut done, report).await;
            let left = self.expected_bases(head).await?;
            if left.start <= numbers.start {
                return result;
            }
            ensure!(
                !left.is_empty(),
                "every base was pruned before it could be read. Verify from nearer, or keep more"
            );
            numbers = left;
        }
    }

    async fn verify_bases(
        &self,
        numbers: Range<u64>,
        head: Head,
        done: &mut Verified,
        report: Report<'_>,
    ) -> Result<Vec<Reach>> {
        let mut bases = Vec::new();
        for number in numbers {
            bases.push(self.base(number).await?);
        }
        let pieces = &BTreeSet::from_iter(bases.iter().flat_map(Base::pieces)) - &done.pieces;
        report(Progress::Step("Reading the bases", pieces.len() as u64));
        let mut reads = pin!(self.check(pieces));
        while let Some(name) = reads.try_next().await? {
            done.pieces.insert(name);
            report(Progress::Done(1));
        }

        let first = bases.iter().map(|it| it.segment).fold(head.segments, u64::min);
        let Verified { segments, layouts, reaches: known, .. } = done;
        let unread = |read: &BTreeSet<u64>| &BTreeSet::from_iter(first..head.segments) - read;
        report(Progress::Step("Reading the log", unread(segments).len() as u64));
        let (mut reaches, mut last_limit) = (Vec::<Reach>::new(), None);
        for (at, base) in bases.iter().enumerate() {
            let note = |summary: &Summary| {
                layouts.insert(summary.layout);
                report(Progress::Done(segments.insert(summary.number).into()));
            };
            // A restore takes the newest base that is early enough.
            let later = bases[at + 1..].iter().filter(|it| it.chain == base.chain);
            let goal = later.map(|it| just_before(it.earliest)).fold(Timestamp::MAX, Ord::min);
            let reach = match known.get(&base.number) {
                Some(reach) => reach.clone(),
                None => self.reach_of(base, goal, head.segments, note).await?,
            };
            known.insert(base.number, reach.clone());
            last_limit.clone_from(&reach.limit);
            match reaches.last_mut() {
                _ if reach.latest < reach.earliest => {}
                Some(last) if last.latest == just_before(reach.earliest) => last.extend(reach),
                _ => reaches.push(reach),
            }
        }
        // A restore reads those for the commits that it undoes.
        let mut rest = pin!(self.segments(unread(segments)));
        while let Some(Segment { summary, logs, .. }) = rest.try_next().await? {
            merged(logs).iter().try_for_each(|it| it.facts(&summary).map(drop))?;
            layouts.insert(summary.layout);
            segments.insert(summary.number);
            report(Progress::Done(1));
        }
        while let Some(&version) = layouts.first() {
            self.layout(version).await?;
            self.layout_copy(version).await?;
            layouts.pop_first();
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
