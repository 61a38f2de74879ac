//! Removes an archive's oldest parts. It goes by the dates that the cluster has logged.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use ledgerline_coordinator::history::RestoredCatalog;

use crate::Place;
use crate::files::{Archive, Base, Summary, base_number, floor_name, floor_number};
use crate::files::{base_of_piece, is_own_name, segment_number};

const NOT_WHOLE: &str = "nothing is removed, since the oldest base to keep is not whole";

impl<P: Place> Archive<P> {
    /// The last date in the log, or zero.
    pub async fn latest_unix_ms(&self) -> Result<u64> {
        let Some(last) = self.head().await?.segments.checked_sub(1) else { return Ok(0) };
        Ok(self.summary(last).await?.dates.last().map_or(0, |(second, _)| second * 1_000))
    }

    pub async fn has_a_base(&self) -> Result<bool> {
        Ok(self.newest_base_number().await?.is_some())
    }

    /// Removes what only a restore to before this date could need, and returns how many files that was.
    /// The newest base always stays, as does any file that is not the archive's. An archiver may be running.
    pub async fn prune(&self, before_unix_ms: u64) -> Result<usize> {
        let mut numbers = self.base_numbers().await?;
        let newest = *numbers.last().context("the archive has no complete base yet")?;
        let end = self.listed_head().await?.segments;
        let (mut pieces, mut first_segment, mut oldest) = (BTreeSet::new(), u64::MAX, newest);
        while let Some(number) = numbers.pop() {
            oldest = number;
            let base = self.base(number).await?;
            pieces.extend(base.pieces());
            first_segment = first_segment.min(base.segment);
            if !numbers.is_empty()
                && self.begins_by(&base, before_unix_ms, end).await.context("nothing is removed")?
            {
                // The older ones may be the last that can be restored.
                self.demand(&base, base.earliest, end, |_| ()).await.context(NOT_WHOLE)?;
                let reads = self.check(base.pieces().collect());
                reads.try_for_each(async |_| Ok(())).await.context(NOT_WHOLE)?;
                break;
            }
        }
        // This takes the bases away at one stroke. A full disk has room for it only afterwards.
        let floor = floor_name(oldest);
        let lacks_floor = oldest > 0 && self.put(&floor, Vec::new()).await.is_err();
        let mut bases =
            [self.place.list("bases").await?, self.place.list("pruned").await?].concat();
        bases.retain(|it| base_number(it).or(floor_number(it)).is_some_and(|it| it < oldest));
        // They go first, from the oldest on, so that an interruption leaves a whole archive in any case.
        bases.sort_by_key(|it| base_number(it).unwrap_or(u64::MAX));
        for name in &bases {
            self.place.remove(vec![name.clone()]).await?;
        }
        let mut names = self.place.list("runs").await?;
        names.retain(|it| base_of_piece(it).is_some_and(|it| it <= newest) && !pieces.contains(it));
        let segments = self.place.list("log").await?.into_iter();
        names.extend(segments.filter(|it| segment_number(it).is_some_and(|it| it < first_segment)));
        let count = bases.len() + names.len();
        self.place.remove(names).await?;
        let drafts = self.place.remove_drafts(is_own_name).await?;
        if lacks_floor && !self.place.has(&floor).await? {
            self.put(&floor, Vec::new()).await?;
        }
        Ok(count + drafts)
    }

    /// Removes what failed tries at the next base have left. Another writer may be about to complete that base with those
    /// very files. So its number is first used up, for a repeat of the newest base, which only one of the two can do.
    /// Returns whether there were any.
    pub(crate) async fn give_up_the_next_base(&self) -> Result<bool> {
        let Some(newest) = self.newest_base_number().await? else { return Ok(false) };
        let number = newest + 1;
        let left = self.place.list(&format!("runs/{number:06}")).await?;
        if !left.iter().any(|it| base_of_piece(it).is_some()) {
            return Ok(false);
        }
        self.create_base(&Base { number, ..self.base(newest).await? }).await?;
        self.prune(0).await.map(|_| true)
    }

    /// Whether every instant from this date on is one that the base is early enough for.
    async fn begins_by(&self, base: &Base, unix_ms: u64, end: u64) -> Result<bool> {
        let catalog = RestoredCatalog::new(&base.catalog()?.state)?;
        let is_over = |second: u64| second < unix_ms / 1_000;
        if !is_over(catalog.latest_second()) {
            return Ok(false);
        }
        let next_second = |it: &Summary| it.dates.iter().find(|it| it.1 >= base.earliest).copied();
        let is_past = |it: &Summary| it.chain != base.chain || next_second(it).is_some();
        let past = self.search(base.segment..end, is_past).await?;
        if past < end
            && let summary = self.summary(past).await?
            && let Some((second, _)) = next_second(&summary).filter(|_| summary.chain == base.chain)
        {
            return Ok(second <= unix_ms / 1_000);
        }
        // A backup's log may end within that second. Or the cluster did not know the date, so one clock has a veto.
        let last = self.summary(past.saturating_sub(1).max(base.segment)).await?;
        Ok(last.dates.iter().all(|it| is_over(it.0)) && base.unix_ms <= unix_ms)
    }
}
