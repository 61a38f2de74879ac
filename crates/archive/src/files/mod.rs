//! An archive's files.
//!
//! | name | holds |
//! |---|---|
//! | `identity` | the format, and whose archive this is |
//! | `head` | how many segments and bases there are at least, which shows if the last ones are missing |
//! | `log/N` | a [`Segment`] |
//! | `layouts/VERSION` | a layout that a segment or a base names |
//! | `layouts/VERSION.copy` | the same bytes, since one layout may serve every base. Early archives lack it. |
//! | `layouts/identity` | a copy of `identity`, without which no other file can be checked. Early archives lack it. |
//! | `bases/N` | a [`Base`], once all that it needs is there |
//! | `pruned/N` | nothing. It shows that the bases before N have been pruned. |
//! | `runs/N/…` | the pieces of the runs that base N was the first to have |
//!
//! Only `head` ever changes, and the settings in `identity`. Each file ends in a hash that also covers its name and the
//! archive's random id, so none can pass for another.
//! A segment is written only if its number is free, so archivers cannot disagree. Pruning frees numbers again, but
//! only below the oldest base that stays, where nobody reads.

mod contents;
mod names;

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use ledgerline_model::Timestamp;
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_protocol::codec;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

pub use self::contents::*;
pub use self::names::*;
use crate::Place;

/// How many files are read at once.
pub const READ_AHEAD: usize = 8;
const SAMPLED_PIECES: usize = 4;

pub struct Archive<P> {
    pub(crate) place: P,
    pub identity: Identity,
    /// The cluster keeps the log for it under this number, which is its id unless it is a copy.
    pub reader: u64,
    /// That of the original, if this writer is the first to find it in another place.
    pub copied_from: Option<u64>,
    whereabouts: Option<Whereabouts>,
    /// The layouts of which it reads the copies.
    spurned_layouts: Vec<Timestamp>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged, cut short, or from another archive")]
struct Damaged(String);

impl<P: Place> Archive<P> {
    /// It does not read a layout or a copy of the identity that is among `without`.
    pub async fn open(place: P, without: &[String]) -> Result<Self> {
        let mut names = IDENTITIES.into_iter().filter(|name| !without.iter().any(|it| it == name));
        let name = names.next().context("one copy of the identity is needed")?;
        let file = place.get(name).await?;
        let file =
            file.with_context(|| format!("there is no archive here: the file `{name}` is missing"));
        let content = file.and_then(|it| unseal(0, name, it));
        let content = match names.next() {
            Some(other) if let Some(copy) = intact_identity(&place, other).await? => {
                let hint =
                    |it| anyhow!("{it}. A backup mends it, and a restore can do `--without` it");
                let content = content.map_err(hint)?;
                let is_same = Identity::decode(&content)?.0.id == Identity::decode(&copy)?.0.id;
                ensure!(is_same, "{name} or {other} is from another archive");
                content
            }
            _ => content?,
        };
        let spurned_layouts = without.iter().filter_map(|it| layout_version(it)).collect();
        let (identity, holder) = Identity::decode(&content)?;
        let (whereabouts, reader) = (holder.map(|it| it.0), holder.map_or(identity.id, |it| it.1));
        Ok(Self { place, identity, reader, copied_from: None, whereabouts, spurned_layouts })
    }

    /// Opens the cluster's archive, or makes one with this identity if the place has none.
    /// It mends either copy of the identity from the other, and brings their settings up to date.
    pub async fn open_for(place: P, identity: Identity) -> Result<Self> {
        if place.get(IDENTITY).await?.is_none() && place.list("layouts").await?.is_empty() {
            place.create(IDENTITY, identity.sealed_as(IDENTITY, None)).await?;
        }
        let mut broken = None;
        for name in IDENTITIES {
            if intact_identity(&place, name).await?.is_none() {
                broken = Some(name.to_owned());
            }
        }
        let mut archive = Self::open(place, broken.as_slice()).await?;
        archive.check_cluster(&identity.cluster)?;
        archive.identity = Identity { id: archive.identity.id, ..identity };
        let here = archive.place.whereabouts()?;
        let noted = archive.whereabouts.map(|it| Holder(it, archive.reader));
        // The original's archiver would move a shared hold on, and the log would be dropped before this one had it.
        if let Some((then, now)) = archive.whereabouts.zip(here)
            && then.name != now.name
            && then.number != now.number
        {
            archive.copied_from = Some(archive.reader);
            // The roots of two disks have the same number.
            let both = [now.name, now.number].map(u64::to_le_bytes);
            archive.reader = xxh3_64_with_seed(both.as_flattened(), archive.reader);
        }
        for name in IDENTITIES {
            let file = archive.identity.sealed_as(name, here.map(|it| Holder(it, archive.reader)));
            let found = archive.place.get(name).await?;
            if found.as_ref().is_none_or(|it| *it != file) {
                // A note of where it is can wait for the next start, and a full place must still be pruned.
                let is_only_a_note = archive.copied_from.is_none()
                    && found.is_some_and(|it| it == archive.identity.sealed_as(name, noted));
                let written = archive.place.put(name, file).await;
                written.or_else(|error| if is_only_a_note { Ok(()) } else { Err(error) })?;
            }
        }
        Ok(archive)
    }

    pub fn check_cluster(&self, id: &str) -> Result<()> {
        let own = &self.identity.cluster;
        ensure!(own == id, "identity: this archive is of cluster {own}, not of {id}");
        Ok(())
    }

    /// Nothing that is written to a place without the identity can be read again.
    pub(crate) async fn check_place(&self) -> Result<()> {
        for name in IDENTITIES {
            if let Some(content) = intact_identity(&self.place, name).await?
                && Identity::decode(&content)?.0.id == self.identity.id
            {
                return Ok(());
            }
        }
        bail!(
            "the archive is no longer in its place, so nothing is archived. Put it back, or start the archiver \
             again for a new one, and end this one's alert with `ledgerline archive release --id {}`",
            self.reader
        )
    }

    pub(crate) async fn check_identity_copy(&self) -> Result<()> {
        let copy = self.place.get(IDENTITY_COPY).await?;
        copy.map_or(Ok(()), |it| unseal(0, IDENTITY_COPY, it).map(drop))
    }

    /// With any segments and bases that were written after the file.
    pub(crate) async fn head(&self) -> Result<Head> {
        let noted = self.find::<Head>(HEAD).await?;
        let mut numbers = self.base_numbers().await?;
        let bases = numbers.last().map_or(0, |last| last + 1);
        ensure!(noted.is_some() || bases == 0, "{HEAD} is missing");
        let mut head = noted.unwrap_or_default();
        // A writer that was paused may have set the file back, to segments that have been pruned.
        while let Some(number) = numbers.pop() {
            if let Some(base) = self.base_if_intact(number).await? {
                head.segments = head.segments.max(base.segment + 1);
                break;
            }
        }
        // An archiver may add them faster than they can be counted one by one.
        let mut bound = head.segments;
        while self.place.has(&segment_name(bound)).await? {
            bound += bound - head.segments + 1;
        }
        while head.segments < bound && self.place.has(&segment_name(head.segments)).await? {
            head.segments += 1;
        }
        Ok(Head { bases: head.bases.max(bases), ..head })
    }

    /// For a writer, who goes on from the files that there are.
    pub(crate) async fn mended_head(&self) -> Result<Head> {
        let is_broken = match self.find::<Head>(HEAD).await {
            Err(error) if error.is::<Damaged>() => true,
            noted => noted?.is_none() && self.has_a_base().await?,
        };
        if is_broken {
            self.put_head(self.listed_head().await?).await?;
        }
        self.head().await
    }

    /// As the other files show it. Nothing then tells whether the last ones are missing.
    pub(crate) async fn listed_head(&self) -> Result<Head> {
        let after = |last: Option<u64>| last.map_or(0, |it| it + 1);
        let segments = after(self.numbers_in("log", segment_number).await?.pop());
        Ok(Head { segments, bases: after(self.newest_base_number().await?) })
    }

    pub(crate) async fn put_head(&self, head: Head) -> Result<()> {
        self.put(HEAD, codec::encode(&head)).await
    }

    /// The file also notes how that segment ends, which spares the next writer from reading it.
    pub(crate) async fn put_head_after(&self, tail: &Summary, bases: u64) -> Result<()> {
        let head = codec::encode(&Head { segments: tail.number + 1, bases });
        self.put(HEAD, [head, tail.ending()].concat()).await
    }

    /// Whether the segment of that number is there, and is still the one that ends so.
    pub(crate) async fn still_has(&self, tail: &Summary) -> Result<bool> {
        if self.content(HEAD).await.is_ok_and(|it| it.ends_with(&tail.ending())) {
            return self.place.has(&segment_name(tail.number)).await;
        }
        let found = self.segment_if_intact(tail.number).await?;
        Ok(found.is_some_and(|it| it.summary.ending() == tail.ending()))
    }

    pub(crate) async fn newest_base_number(&self) -> Result<Option<u64>> {
        Ok(self.numbers_in("bases", base_number).await?.pop())
    }

    /// In order. An archiver that was paused may write a base whose number has been used and pruned since,
    /// together with its files. Such a one is left out.
    pub(crate) async fn base_numbers(&self) -> Result<Vec<u64>> {
        let mut numbers = self.numbers_in("bases", base_number).await?;
        for floor in self.numbers_in("pruned", floor_number).await? {
            let pruned = numbers.partition_point(|&it| it < floor);
            if (1..numbers.len()).contains(&pruned) {
                match self.content(&floor_name(floor)).await {
                    Err(error) if error.is::<Damaged>() => {}
                    result => result.map(|_| drop(numbers.drain(..pruned)))?,
                }
            }
        }
        Ok(numbers)
    }

    /// In order.
    async fn numbers_in(&self, directory: &str, of: fn(&str) -> Option<u64>) -> Result<Vec<u64>> {
        let names = self.place.list(directory).await?;
        let mut numbers = Vec::from_iter(names.iter().filter_map(|it| of(it)));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// The numbers of the bases that should be there. Only the oldest are ever pruned.
    pub(crate) async fn expected_bases(&self, head: Head) -> Result<std::ops::Range<u64>> {
        ensure!(head.bases > 0, "the archive has no complete base yet");
        Ok(self.base_numbers().await?.first().copied().unwrap_or(head.bases - 1)..head.bases)
    }

    pub(crate) async fn base(&self, number: u64) -> Result<Base> {
        let name = base_name(number);
        Base::decode(&self.content(&name).await?).with_context(|| by_a_later_build(&name))
    }

    pub(crate) async fn create_base(&self, base: &Base) -> Result<bool> {
        let (name, losses) = (base_name(base.number), Tail::Losses(base.losses.clone()));
        match base.lenders.is_empty() {
            true => self.create(&name, &(base, losses)).await,
            false => self.create(&name, &(base, losses, Tail::Lenders(base.lenders.clone()))).await,
        }
    }

    pub(crate) async fn base_if_intact(&self, number: u64) -> Result<Option<Base>> {
        match self.base(number).await {
            Err(error) if error.is::<Damaged>() => Ok(None),
            base => base.map(Some),
        }
    }

    /// Looks for the base's layout, its first segment and a few of its pieces. Each `turn` has other pieces.
    pub(crate) async fn lacks_a_sample_of(&self, base: &Base, turn: usize) -> Result<bool> {
        let step = base.pieces().count().div_ceil(SAMPLED_PIECES).max(1);
        let pieces = base.pieces().skip(turn % step).step_by(step);
        for name in pieces.chain([layout_name(base.layout), segment_name(base.segment)]) {
            if !self.place.has(&name).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) async fn summary(&self, number: u64) -> Result<Summary> {
        self.read(&segment_name(number)).await
    }

    pub(crate) async fn segment(&self, number: u64) -> Result<Segment> {
        let missing = || format!("{} is missing", segment_name(number));
        self.find_segment(number).await?.with_context(missing)
    }

    async fn find_segment(&self, number: u64) -> Result<Option<Segment>> {
        let name = segment_name(number);
        let decoded = self.content_if_there(&name).await?.map(|it| Segment::decode(&it));
        decoded.transpose().with_context(|| by_a_later_build(&name))
    }

    pub(crate) async fn create_segment(&self, segment: &Segment) -> Result<bool> {
        let tail = SegmentTail::Losses(segment.losses.clone());
        let name = segment_name(segment.summary.number);
        match segment.read_in.map(SegmentTail::ReadIn) {
            Some(read_in) => self.create(&name, &(segment, tail, read_in)).await,
            None => self.create(&name, &(segment, tail)).await,
        }
    }

    pub(crate) fn segments(
        &self,
        numbers: impl IntoIterator<Item = u64>,
    ) -> impl Stream<Item = Result<Segment>> {
        stream::iter(numbers).map(|it| self.segment(it)).buffered(READ_AHEAD)
    }

    /// `None` if it is damaged or missing.
    pub(crate) async fn segment_if_intact(&self, number: u64) -> Result<Option<Segment>> {
        match self.find_segment(number).await {
            Err(error) if error.is::<Damaged>() => Ok(None),
            segment => segment,
        }
    }

    /// Reads the files, and gives the name of each that is intact.
    pub(crate) fn check(&self, names: BTreeSet<String>) -> impl Stream<Item = Result<String>> {
        let read = move |name: String| async move { self.content(&name).await.map(|_| name) };
        stream::iter(names).map(read).buffered(READ_AHEAD)
    }

    /// The first of these segments of which `is_past` holds, as it must of all later ones.
    pub(crate) async fn search(
        &self,
        std::ops::Range { mut start, mut end }: std::ops::Range<u64>,
        is_past: impl Fn(&Summary) -> bool,
    ) -> Result<u64> {
        while start < end {
            let middle = start.midpoint(end);
            match is_past(&self.summary(middle).await?) {
                true => end = middle,
                false => start = middle + 1,
            }
        }
        Ok(start)
    }

    pub(crate) async fn layout(&self, version: Timestamp) -> Result<Layout> {
        let name = layout_name(version);
        let content = if self.spurned_layouts.contains(&version) {
            let copy = self.layout_copy(version).await?;
            copy.with_context(|| format!("{name}{LAYOUT_COPY} is missing"))?
        } else {
            match self.content(&name).await {
                Err(error) if matches!(self.layout_copy(version).await, Ok(Some(_))) => {
                    bail!(
                        "{error:#}. {name}{LAYOUT_COPY} is intact, so a restore can do `--without` it"
                    )
                }
                content => content?,
            }
        };
        let layout = Layout::from_json(&content)?;
        check_version(&layout).map(|()| layout)
    }

    pub(crate) async fn layout_copy(&self, version: Timestamp) -> Result<Option<Bytes>> {
        let name = layout_name(version);
        let copy = format!("{name}{LAYOUT_COPY}");
        let file = self.place.get(&copy).await.with_context(|| format!("reading {copy}"))?;
        let content = file.map(|it| unseal(self.identity.id, &name, it)).transpose();
        content.map_err(|_| anyhow!("{copy} is damaged, or from another archive"))
    }

    /// Their versions, in order.
    pub(crate) async fn layouts_after(&self, version: Timestamp) -> Result<Vec<Timestamp>> {
        let all = self.numbers_in("layouts", |it| Some(layout_version(it)?.0)).await?;
        let all = all.into_iter().map(Timestamp).chain(self.spurned_layouts.iter().copied());
        Ok(BTreeSet::from_iter(all).into_iter().filter(|&it| it > version).collect())
    }

    pub(crate) async fn put_layout(&self, layout: &Layout) -> Result<()> {
        check_version(layout)?;
        self.check_place().await?;
        let name = layout_name(layout.version);
        let file = seal(self.identity.id, &name, layout.to_json().into());
        for name in [name.clone(), name + LAYOUT_COPY] {
            self.place.put(&name, file.clone()).await.with_context(|| format!("writing {name}"))?;
        }
        Ok(())
    }

    pub(crate) async fn put(&self, name: &str, content: Vec<u8>) -> Result<()> {
        let put = self.place.put(name, seal(self.identity.id, name, content)).await;
        put.with_context(|| format!("writing {name}"))
    }

    async fn create(&self, name: &str, content: &impl Serialize) -> Result<bool> {
        let file = seal(self.identity.id, name, codec::encode(content));
        self.place.create(name, file).await.with_context(|| format!("writing {name}"))
    }

    pub(crate) async fn content(&self, name: &str) -> Result<Bytes> {
        self.content_if_there(name).await?.with_context(|| format!("{name} is missing"))
    }

    async fn content_if_there(&self, name: &str) -> Result<Option<Bytes>> {
        let file = self.place.get(name).await.with_context(|| format!("reading {name}"))?;
        file.map(|file| unseal(self.identity.id, name, file)).transpose()
    }

    async fn read<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.find(name).await?.with_context(|| format!("{name} is missing"))
    }

    async fn find<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let decoded = self.content_if_there(name).await?.map(|it| codec::decode(&it)).transpose();
        decoded.with_context(|| by_a_later_build(name))
    }
}

fn by_a_later_build(name: &str) -> String {
    format!("{name} was written by a later build")
}

async fn intact_identity(place: &impl Place, name: &str) -> Result<Option<Bytes>> {
    Ok(place.get(name).await?.and_then(|file| unseal(0, name, file).ok()))
}

/// An older build would leave out what it does not know.
pub fn check_version(layout: &Layout) -> Result<()> {
    let required = layout.versions.required;
    ensure!(required <= ClusterVersion::NEWEST, "this needs a build of cluster version {required}");
    Ok(())
}

fn hash(id: u64, name: &str, content: &[u8]) -> [u8; 16] {
    xxh3_128_with_seed(content, xxh3_64_with_seed(name.as_bytes(), id)).to_le_bytes()
}

fn seal(id: u64, name: &str, mut content: Vec<u8>) -> Bytes {
    content.extend(hash(id, name, &content));
    content.into()
}

fn unseal(id: u64, name: &str, file: Bytes) -> Result<Bytes> {
    match file.split_last_chunk() {
        Some((content, sum)) if *sum == hash(id, name, content) => Ok(file.slice_ref(content)),
        _ => bail!(Damaged(name.into())),
    }
}
