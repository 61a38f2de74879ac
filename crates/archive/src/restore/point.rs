//! Which instant to restore, and from which files.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_model::{Timestamp, Topology};

use crate::audit::{Layouts, merged};
use crate::files::{
    Archive, Base, HEAD, IDENTITIES, Segment, Summary, base_number, layout_version, segment_name,
    segment_number,
};
use crate::{Place, dates};

#[derive(Clone, Copy, Debug, Default)]
pub enum Instant {
    #[default]
    Latest,
    /// The last one that is not after this.
    LatestUpTo(Timestamp),
    At(Timestamp),
    /// When this second of Unix time began.
    Second(u64),
}

pub struct Point {
    /// The restored cluster has exactly the commits up to this.
    pub through: Timestamp,
    /// Where the log ends. The archive may lack any later commit.
    pub resolved: Timestamp,
    /// The old cluster's, at about that time.
    pub layout: Layout,
    pub(super) base: Base,
    /// Tokens are restored as the archive last had them, or revoked ones would return.
    pub(super) newest_base: Base,
    /// The dates are this one's: the newest whose catalog has gone on from no loss since `base`.
    pub(super) dating_base: Base,
    /// A later base may have the dates of the chain's last commits, and had to be passed over.
    pub(super) may_lack_dates: bool,
    /// Those beyond `through` are read for their outcomes.
    pub(super) segments: Range<u64>,
    pub(super) is_cut_short: bool,
    /// Segments after one that it does without. They are read for their revocations, if they are intact.
    pub(super) strays: Vec<u64>,
    /// The archive has no later timestamp.
    pub(super) newest: Timestamp,
    /// Nor a later date.
    pub(super) newest_unix_ms: u64,
}

impl Point {
    /// It does `without` the head and those bases, and takes the log to end before any of those segments.
    pub async fn find(
        archive: &Archive<impl Place>,
        instant: Instant,
        without: &[String],
    ) -> Result<Self> {
        let head = match without.iter().any(|it| it == HEAD) {
            true => archive.listed_head().await?,
            false => archive.head().await?,
        };
        let (mut numbers, mut end) =
            (Vec::from_iter(archive.expected_bases(head).await?), head.segments);
        for name in without.iter().filter(|it| *it != HEAD && !IDENTITIES.contains(&it.as_str())) {
            match (segment_number(name), base_number(name)) {
                (Some(number), _) => end = end.min(number),
                (_, Some(number)) => numbers.retain(|&it| it != number),
                _ if layout_version(name).is_some() => {}
                _ => bail!(
                    "`{name}` is not `head`, `identity`, a layout or a file in `log` or `bases`"
                ),
            }
        }
        // From the newest back, so that no damage to older files can stand in the way.
        let (mut reaches, mut chain_end) = (Vec::new(), None);
        let newest_base = numbers.last().copied().unwrap_or_default();
        let mut catalog_losses = Vec::new();
        while let Some(number) = numbers.pop() {
            let base = archive.base(number).await?;
            let own_losses = base.losses.ids_of(Topology::CATALOG);
            catalog_losses.push((number, base.chain, own_losses.clone()));
            let Base { chain, segment, earliest, .. } = base;
            if segment >= end {
                continue;
            }
            let latest = match chain_end {
                Some((known, latest)) if known == chain => latest,
                _ => {
                    let next = archive.search(segment + 1..end, |it| it.chain != chain).await?;
                    archive.summary(next - 1).await?.resolved
                }
            };
            chain_end = Some((chain, latest));
            if latest < earliest {
                continue;
            }
            let through = match instant {
                Instant::Latest => Some(latest),
                Instant::LatestUpTo(bound) => Some(latest.min(bound)),
                Instant::At(timestamp) => Some(timestamp),
                Instant::Second(second) => timestamp_at(archive, second, segment..end).await?,
            };
            if let Some(through) = through.filter(|it| (earliest..=latest).contains(it)) {
                // While no losses were recorded, only an unbroken log shows that the catalog has had none.
                let version = archive.layout(base.layout).await?.versions.active;
                let is_unproven =
                    |its_chain| version < ClusterVersion::BREAKS && its_chain != chain;
                let mut dating = catalog_losses.iter().filter(|it| it.2.is_subset(&own_losses));
                let may_lack_dates = dating.clone().any(|it| is_unproven(it.1));
                let dating = dating.find(|it| !is_unproven(it.1));
                let later = [newest_base, dating.map_or(number, |it| it.0)];
                let mut point = Self::at(archive, through, base, later, end).await?;
                point.may_lack_dates = may_lack_dates;
                point.is_cut_short = end < head.segments;
                point.strays.extend(end.max(point.newest_base.segment)..head.segments);
                point.strays.retain(|&it| !without.contains(&segment_name(it)));
                return Ok(point);
            }
            reaches.pop_if(|(_, known)| *known == latest);
            reaches.push((earliest, latest));
        }
        ensure!(!reaches.is_empty(), "no base is left that the log reaches");
        let Instant::At(through) = instant else {
            bail!(
                "the archive does not reach that date, or the cluster recorded no dates then. \
                 `ledgerline archive verify` shows its reach, and without --at, all of it is restored"
            );
        };
        let reaches = reaches.iter().rev().map(|(first, last)| format!("{first} to {last}"));
        let reaches = Vec::from_iter(reaches).join(", and from ");
        bail!("the archive does not reach {through}. It can be restored from {reaches}")
    }

    /// How many accepted losses its data follows, which no operator had cleared.
    pub fn losses(&self) -> usize {
        self.base.losses.standing().count()
    }

    async fn at(
        archive: &Archive<impl Place>,
        through: Timestamp,
        base: Base,
        [newest_base, dating_base]: [u64; 2],
        end: u64,
    ) -> Result<Self> {
        let segment = base.segment;
        let last = archive.search(segment..end, |it| it.resolved >= through).await?;
        let Summary { cursors, dates, resolved, .. } = archive.summary(end - 1).await?;
        let Segment { summary, logs, .. } = archive.segment(last).await?;
        let mut layouts = Layouts::new(archive, archive.layout(summary.layout).await?);
        layouts.advance_to(base.layout).await?;
        for logged in merged(logs).iter().filter(|it| it.above < through) {
            layouts.cover(&logged.facts(&summary)?).await?;
        }
        let newest_base = archive.base(newest_base).await?;
        let newest = through.max(newest_base.earliest);
        Ok(Self {
            through,
            resolved,
            layout: layouts.current,
            base,
            newest_base,
            dating_base: archive.base(dating_base).await?,
            may_lack_dates: false,
            is_cut_short: false,
            strays: Vec::new(),
            segments: segment..end,
            newest: cursors.iter().map(|(_, it)| it.mark).fold(newest, Timestamp::max),
            newest_unix_ms: dates.last().map_or(0, |(second, _)| second * 1_000),
        })
    }
}

async fn timestamp_at(
    archive: &Archive<impl Place>,
    second: u64,
    segments: Range<u64>,
) -> Result<Option<Timestamp>> {
    let is_past = |it: &Summary| it.dates.last().is_some_and(|it| it.0 >= second);
    let number = archive.search(segments.clone(), is_past).await?;
    Ok(dates::timestamp_at(&archive.summary(number.min(segments.end - 1)).await?.dates, second))
}
