//! Which instant to restore, and from which files.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use ledgerline_model::{Timestamp, layout::Layout};

use crate::Place;
use crate::files::{Archive, Base, base_name, number_in, segment_name};

#[derive(Clone, Copy, Debug, Default)]
pub enum Instant {
    #[default]
    Latest,
    At(Timestamp),
    /// When this second of Unix time began.
    Second(u64),
}

pub struct Point {
    /// The restored cluster has exactly the commits up to this.
    pub through: Timestamp,
    /// The old cluster's, at about that time.
    pub layout: Layout,
    pub(super) base: Base,
    /// Tokens are restored as the archive last had them, or revoked ones would return.
    pub(super) newest_base: Base,
    /// Those beyond `through` are read for their outcomes.
    pub(super) segments: Range<u64>,
    /// The archive has no later timestamp.
    pub(super) newest: Timestamp,
}

impl Point {
    /// It does `without` those bases, and takes the log to end before any of those segments.
    pub async fn find(
        archive: &Archive<impl Place>,
        instant: Instant,
        without: &[String],
    ) -> Result<Self> {
        let head = archive.head().await?;
        let (mut numbers, mut end) =
            (Vec::from_iter(archive.expected_bases(head).await?), head.segments);
        for name in without {
            match number_in(name) {
                Some(number) if *name == segment_name(number) => end = end.min(number),
                Some(number) if *name == base_name(number) => numbers.retain(|&it| it != number),
                _ => bail!("`{name}` is not the name of a file in `log` or in `bases`"),
            }
        }
        // Each with its first segment, and the instants that it reaches.
        let mut bases = Vec::new();
        let mut chain_end = None;
        for number in numbers {
            let Base { chain, segment, earliest, .. } = archive.base(number).await?;
            if segment < end && chain_end.is_none_or(|(known, _)| known != chain) {
                let next = archive.search(segment + 1..end, |it| it.chain != chain).await?;
                chain_end = Some((chain, archive.summary(next - 1).await?.resolved));
            }
            if let Some((_, latest)) = chain_end.filter(|it| it.0 == chain && it.1 >= earliest) {
                bases.push((number, segment, earliest..=latest));
            }
        }
        let (Some((_, start, _)), Some((newest_base, _, newest))) = (bases.first(), bases.last())
        else {
            bail!("no base is left that the log reaches");
        };
        let through = match instant {
            Instant::Latest => *newest.end(),
            Instant::At(timestamp) => timestamp,
            Instant::Second(second) => timestamp_at(archive, second, *start..end).await?,
        };
        let Some(&(number, segment, _)) = bases.iter().rfind(|it| it.2.contains(&through)) else {
            bases.dedup_by_key(|it| *it.2.end());
            let reaches = bases.iter().map(|(.., it)| format!("{} to {}", it.start(), it.end()));
            let reaches = Vec::from_iter(reaches).join(", and from ");
            bail!("the archive does not reach {through}. It can be restored from {reaches}");
        };
        let last = archive.search(segment..end, |it| it.resolved >= through).await?;
        let cursors = archive.summary(end - 1).await?.cursors;
        Ok(Self {
            through,
            layout: archive.layout(archive.summary(last).await?.layout).await?,
            base: archive.base(number).await?,
            newest_base: archive.base(*newest_base).await?,
            segments: segment..end,
            newest: cursors.iter().map(|(_, it)| it.mark).fold(through, Timestamp::max),
        })
    }
}

async fn timestamp_at(
    archive: &Archive<impl Place>,
    second: u64,
    segments: Range<u64>,
) -> Result<Timestamp> {
    let find = |dates: &[(u64, Timestamp)]| dates.iter().find(|it| it.0 >= second).map(|it| it.1);
    let number = archive.search(segments.clone(), |it| find(&it.dates).is_some()).await?;
    let dates = archive.summary(number.min(segments.end - 1)).await?.dates;
    find(&dates).context("the archive ends before that date. Without --at, all of it is restored")
}
