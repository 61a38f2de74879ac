//! What an archive's files hold, and how that is decoded.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use ledgerline_model::{GroupId, NodeId, Timestamp, Topology, cluster::Retention};
use ledgerline_protocol::codec;
use ledgerline_protocol::lending::{LogCursor, Stretch};
use ledgerline_replica::lending::image::Image;
use ledgerline_storage::table::RunInfo;
use serde::{Deserialize, Serialize};

use super::names::piece_name;
use super::seal;
use crate::dates::ReadIn;
use crate::losses::{Losses, ShardLosses};

const FORMAT: u32 = 1;
/// A run is stored in pieces of this size, so that memory does not grow with it.
pub const PIECE_BYTES: u64 = 8 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    /// Random.
    pub id: u64,
    pub cluster: String,
    /// As the cluster had it when a backup or an archiver last began, like the next.
    pub retention: Retention,
    pub is_secure: bool,
}

/// A place that differs in both is another. One alone changes when a directory is renamed, mounted elsewhere, or put back.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Whereabouts {
    pub name: u64,
    /// A directory's inode.
    pub number: u64,
}

/// Follows the [`Identity`], except in early archives: where it was last written, and the number of its holds there.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Holder(pub Whereabouts, pub u64);

/// The numbers that the next ones will get, unless a writer has yet to note its last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Head {
    pub segments: u64,
    pub bases: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Segment {
    pub summary: Summary,
    pub logs: Vec<(GroupId, Stretch)>,
    /// Asked for after these logs were read, of the shards that have had a new leader since they last answered.
    #[serde(skip)]
    pub losses: ShardLosses,
    /// `None` if it decides nothing, or is from before cluster version 18.
    #[serde(skip)]
    pub read_in: Option<ReadIn>,
}

/// Any number of these follow a [`Segment`].
#[derive(Serialize, Deserialize)]
pub(super) enum SegmentTail {
    Losses(ShardLosses),
    ReadIn(ReadIn),
}

/// Where the archive stands after a segment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summary {
    pub number: u64,
    /// The number of the first segment since which no log has a gap.
    pub chain: u64,
    pub resolved: Timestamp,
    pub layout: Timestamp,
    /// Of the catalog, and of each decision group.
    pub cursors: Vec<(GroupId, LogCursor)>,
    /// The seconds that began in its part of the catalog's log, or else the last one before, each with the
    /// timestamp that had been reached by then. See [`dates`](crate::dates).
    pub dates: Vec<(u64, Timestamp)>,
}

#[derive(Serialize, Deserialize)]
pub struct Base {
    pub number: u64,
    /// When it was complete, by the archiver's clock.
    pub unix_ms: u64,
    pub chain: u64,
    /// No checkpoint is older than the end of this segment.
    pub segment: u64,
    /// No checkpoint has a commit above this.
    pub earliest: Timestamp,
    pub layout: Timestamp,
    pub parts: Vec<Part>,
    /// Those that it follows.
    #[serde(skip)]
    pub losses: Losses,
    /// Whose files each group's part has. Empty before cluster version 19.
    #[serde(skip)]
    pub lenders: BTreeMap<GroupId, NodeId>,
}

/// Any number of these follow a [`Base`].
#[derive(Serialize, Deserialize)]
pub(super) enum Tail {
    Losses(Losses),
    Lenders(BTreeMap<GroupId, NodeId>),
}

/// One group's checkpoint.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub group: GroupId,
    pub image: Image,
    /// For each run, the base that stored it.
    pub stored_by: Vec<u64>,
}

#[derive(Clone, Copy)]
pub struct StoredRun {
    pub base: u64,
    pub group: GroupId,
    pub info: RunInfo,
}

impl Identity {
    pub(super) fn decode(content: &[u8]) -> Result<(Self, Option<Holder>)> {
        let (format, identity) = codec::decode_first::<u32>(content)?;
        ensure!(format == FORMAT, "identity: this build cannot read archives of format {format}");
        let (identity, tail) = codec::decode_first(identity)?;
        Ok((identity, codec::decode_each(tail).next().transpose()?))
    }

    pub(super) fn sealed_as(&self, name: &str, holder: Option<Holder>) -> Bytes {
        let mut content = codec::encode(&(FORMAT, self));
        holder.iter().for_each(|it| codec::encode_into(it, &mut content));
        seal(0, name, content)
    }
}

impl Segment {
    pub fn empty(summary: Summary) -> Self {
        Self { summary, logs: Vec::new(), losses: ShardLosses::new(), read_in: None }
    }

    pub(super) fn decode(content: &[u8]) -> Result<Self, codec::Malformed> {
        let (mut segment, tail) = codec::decode_first::<Self>(content)?;
        for part in codec::decode_each(tail) {
            match part? {
                SegmentTail::Losses(losses) => segment.losses = losses,
                SegmentTail::ReadIn(it) => segment.read_in = Some(it),
            }
        }
        Ok(segment)
    }

    /// Where each group's log begins here.
    pub fn starts(&self) -> impl Iterator<Item = (GroupId, LogCursor)> {
        self.summary.cursors.iter().map(|&(group, end)| {
            (group, self.logs.iter().find(|it| it.0 == group).map_or(end, |it| it.1.after))
        })
    }

    /// Its number does not show that: the place may have been put back, and the other one written anew.
    pub fn follows_on_from(&self, last: &Summary) -> bool {
        // The log of a decision group that has been added is read from its beginning.
        let mut starts = self.starts();
        self.summary.chain == last.chain
            && starts.by_ref().take(last.cursors.len()).eq(last.cursors.iter().copied())
            && starts.all(|(_, it)| it == LogCursor::default())
    }
}

impl Summary {
    /// All that the next segment rests on.
    pub(super) fn ending(&self) -> Vec<u8> {
        codec::encode(&(self.number, self.chain, &self.cursors))
    }
}

impl Base {
    pub(super) fn decode(content: &[u8]) -> Result<Self, codec::Malformed> {
        let (mut base, tail) = codec::decode_first::<Self>(content)?;
        for part in codec::decode_each(tail) {
            match part? {
                Tail::Losses(losses) => base.losses = losses,
                Tail::Lenders(lenders) => base.lenders = lenders,
            }
        }
        Ok(base)
    }

    pub fn catalog(&self) -> Result<&Image> {
        let part = self.parts.iter().find(|it| it.group == Topology::CATALOG);
        Ok(&part.context("a base has no catalog")?.image)
    }

    pub fn pieces(&self) -> impl Iterator<Item = String> {
        self.parts.iter().flat_map(Part::runs).flat_map(StoredRun::pieces)
    }
}

impl Part {
    pub fn runs(&self) -> impl Iterator<Item = StoredRun> {
        let runs = self.stored_by.iter().zip(&self.image.runs);
        runs.map(|(&base, &info)| StoredRun { base, group: self.group, info })
    }
}

impl StoredRun {
    /// The last is written last, and only once the run has matched its hash.
    pub fn pieces(self) -> impl DoubleEndedIterator<Item = String> {
        let Self { base, group, info: RunInfo { hash, bytes, .. } } = self;
        let name = move |piece| piece_name(base, group, hash, bytes, piece);
        (0..bytes.div_ceil(PIECE_BYTES)).map(name)
    }
}
