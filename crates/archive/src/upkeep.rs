//! Checking an archive, and removing its oldest parts.

use std::{collections::BTreeSet, pin::pin};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use ledgerline_coordinator::history;
use ledgerline_model::{Timestamp, Topology};

use crate::files::{Archive, Segment, base_number, floor_name, floor_number};
use crate::files::{base_of_piece, is_own_name, segment_name, segment_number};
use crate::{Place, Progress, Report};

/// The instants that one chain can be restored to. Each end has a second that is within it, if any is.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    pub earliest: Timestamp,
    pub latest: Timestamp,
    pub seconds: Option<(u64, u64)>,
}

impl<P: Place> Archive<P> {
    /// Reads every file that a restore could need.
    pub async fn verify(&self, report: Report<'_>) -> Result<Vec<Reach>> {
        self.check_identity_copy().await?;
        let head = self.head().await?;
        let (mut pieces, mut layouts) = (BTreeSet::new(), BTreeSet::new());
        let (mut chains, mut first_segment) = (Vec::<(u64, Reach)>::new(), head.segments);
        for number in self.expected_bases(head).await? {
            let base = self.base(number).await?;
            pieces.extend(base.pieces());
            layouts.insert(base.layout);
            first_segment = first_segment.min(base.segment);
            let reach = Reach { earliest: base.earliest, latest: base.earliest, seconds: None };
            chains.push((base.chain, reach));
        }
        chains.dedup_by_key(|(chain, _)| *chain);

        report(Progress::Step("Reading the bases", pieces.len() as u64));
        let mut reads = pin!(self.check(pieces));
        while reads.try_next().await?.is_some() {
            report(Progress::Done(1));
        }

        report(Progress::Step("Reading the log", head.segments - first_segment));
        let mut segments = pin!(self.segments(first_segment..head.segments));
        while let Some(Segment { summary, logs }) = segments.try_next().await? {
            let name = segment_name(summary.number);
            for (_, stretch) in logs.iter().filter(|(group, _)| *group != Topology::CATALOG) {
                let mut mark = stretch.after.mark;
                for entry in &stretch.entries {
                    let decisions = history::decisions_in(entry).context(name.clone())?;
                    let mut commits = decisions.iter().filter_map(|(it, _)| it.committed_at());
                    ensure!(commits.all(|at| at > mark), "{name} has commits out of order");
                    mark = entry.mark;
                }
            }
            layouts.insert(summary.layout);
            for (_, reach) in chains.iter_mut().filter(|(chain, _)| *chain == summary.chain) {
                reach.latest = summary.resolved;
                for &(second, at) in &summary.dates {
                    if (reach.earliest..=reach.latest).contains(&at) {
                        reach.seconds = Some((reach.seconds.map_or(second, |it| it.0), second));
                    }
                }
            }
            report(Progress::Done(1));
        }
        for version in layouts {
            self.layout(version).await?;
        }
        Ok(chains.into_iter().map(|(_, reach)| reach).collect())
    }

    /// Removes what only a restore to before this date could need, and returns how many files that was.
    /// The newest base always stays, as does any file that is not the archive's. An archiver may be running.
    pub async fn prune(&self, before_unix_ms: u64) -> Result<usize> {
        let mut numbers = self.base_numbers().await?;
        let newest = *numbers.last().context("the archive has no complete base yet")?;
        let (mut pieces, mut first_segment, mut oldest) = (BTreeSet::new(), u64::MAX, newest);
        while let Some(number) = numbers.pop() {
            oldest = number;
            let base = self.base(number).await?;
            pieces.extend(base.pieces());
            first_segment = first_segment.min(base.segment);
            if base.unix_ms <= before_unix_ms {
                if !numbers.is_empty() {
                    // The older ones may be the last that can be restored.
                    let reads = self.check(base.pieces().collect());
                    let whole = reads.try_for_each(async |_| Ok(())).await;
                    let whole = whole.and(self.layout(base.layout).await);
                    let whole = whole.and(self.summary(base.segment).await);
                    whole.context(
                        "nothing is removed, since the oldest base to keep is not whole",
                    )?;
                }
                break;
            }
        }
        // The bases go first, and all at one stroke, so that an interruption leaves a whole archive.
        if !numbers.is_empty() {
            self.put(&floor_name(oldest), Vec::new()).await?;
        }
        let mut bases =
            [self.place.list("bases").await?, self.place.list("pruned").await?].concat();
        bases.retain(|it| base_number(it).or(floor_number(it)).is_some_and(|it| it < oldest));
        self.place.remove(bases.clone()).await?;
        let mut names = self.place.list("runs").await?;
        names.retain(|it| base_of_piece(it).is_some_and(|it| it <= newest) && !pieces.contains(it));
        let segments = self.place.list("log").await?.into_iter();
        names.extend(segments.filter(|it| segment_number(it).is_some_and(|it| it < first_segment)));
        let count = bases.len() + names.len();
        self.place.remove(names).await?;
        Ok(count + self.place.remove_drafts(is_own_name).await?)
    }
}
