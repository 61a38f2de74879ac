//! What a decision group's log builds: each id's one outcome, which is the first in the log, and
//! the `feeds`.
//!
//! A transaction is committed at the instant its record here is replicated. Outcomes lie in the
//! table in the order of their ids' own times, so looking for a new id reads nothing from the disk.

use std::{ops::ControlFlow, sync::Arc};

use ledgerline_model::claim::Run;
use ledgerline_model::{AppId, GroupId, Outcome, Reason, Term, Timestamp, Topology, TxnId, limits};
use ledgerline_protocol::{
    AttemptId, ContentDigest, FeedOffset, Fence, Nonce, TxnKey, WritesHash, codec, probe, work,
};
use ledgerline_protocol::{growth::Ratified, lending::Hold};
use ledgerline_replica::ParcelId;
use ledgerline_storage::table::{Retention, Verdict, family_of};
use ledgerline_storage::{Fault, Job, Miss, Table};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::decision::authors::Authors;
use crate::decision::bodies::Located;
use crate::decision::breaks::{Break, Breaks};
use crate::decision::feeds::{Feeds, Head, References};
use crate::decision::holds::Holds;
use crate::decision::horizon::{Horizon, Tick};
use crate::decision::parcels::Name;
use crate::decision::unread::Unread;
use crate::shared::budget::cost;

/// An administrator may have named the wrong application, so its `resolve` also cancels the id under this
/// one, which is nobody's. From then on a commit of that id is cancelled, whoever sends it. No lookup shows it.
pub const ANY_APP: AppId = AppId(u64::MAX);

/// An entry of a decision group's log is these, end to end, as [`heads`](super::heads) writes them.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    Decide {
        txn: TxnKey,
        decided: Decided,
        /// Names the attempt, whose term is the entry's own.
        sequence: u64,
        /// Each shard, its branch's body, and the hash that it voted with. Empty unless it commits.
        #[serde(borrow)]
        branches: SmallVec<[(GroupId, &'a serde_bytes::Bytes, WritesHash); 4]>,
    },
    /// No later record rests on the word of the shard's earlier leaders.
    Fence(Fence),
    /// The shard's own log has its feed up to here.
    Logged(GroupId, FeedOffset),
    /// Moves the horizon. Ids dated before it can no longer get an outcome, or be asked about.
    Expire(Tick),
    /// Changes nothing. It shows the leader that its log is moving.
    Probe(AttemptId),
    /// As a fence, on the word of the shard's answer to a roll call.
    Recall(GroupId, Term),
    /// No later record commits at or below this.
    Watermark(Timestamp),
    Hold(Hold),
    /// The heirs have replaced the parents, whose votes count no more.
    Succeed {
        parents: Vec<GroupId>,
        heirs: Vec<GroupId>,
    },
    /// The same, for a succession that [wraps](FeedOffset::after).
    SucceedWrapping {
        parents: Vec<GroupId>,
        heirs: Vec<GroupId>,
    },
    Break(Break),
    /// Outcomes are counted for the [tallies](ledgerline_protocol::tally), from at least this number.
    CountFrom(u64),
    /// The outcomes that follow are this leader's.
    Author(Nonce),
    /// Some shard has named a tally of this count in a roll call.
    Tallied(u64),
    /// As [`Self::Decide`], with the length of each of its [`bodies`](super::bodies) in place of the body.
    Head {
        txn: TxnKey,
        decided: Decided,
        sequence: u64,
        branches: SmallVec<[(GroupId, u32, WritesHash); 4]>,
        /// Only the compact form can have one.
        #[serde(skip)]
        name: Option<Name>,
    },
    /// Changes nothing. It begins an entry with heads, and is the highest [timestamp](Self::timestamp) of the rest.
    Newest(Timestamp),
    /// The seats of the next record's commit, which is in the same entry.
    Claimed(Run),
    /// No later head names a [parcel](super::parcels) of this term with a lower number.
    Close(u64),
    /// The shard's feed refers to no parcel up to that place, since these are the bodies for which it did.
    Bodies {
        shard: GroupId,
        through: FeedOffset,
        #[serde(borrow)]
        bodies: Vec<(FeedOffset, &'a serde_bytes::Bytes)>,
    },
    Ratified(Ratified),
    /// The id's outcome is [`Decided::CANCELLED`]. It needs cluster version 18.
    Cancel(TxnKey),
    /// All of a parcel that was [unread](super::unread). It lies among the [`bodies`](super::bodies). It needs cluster
    /// version 19, like the next.
    Whole {
        id: ParcelId,
        length: u32,
    },
    /// No parcel is kept for the readers of the entries up to this index.
    Forgo(u64),
}

impl Record<'_> {
    /// No later commit is at or below it.
    pub fn timestamp(&self) -> Option<Timestamp> {
        match self {
            Self::Decide { decided: Decided { outcome: Outcome::Committed(at), .. }, .. }
            | Self::Head { decided: Decided { outcome: Outcome::Committed(at), .. }, .. }
            | Self::Watermark(at) => Some(*at),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decided {
    pub outcome: Outcome,
    /// Of the transaction's content. `None` if the id was cancelled, whatever its content.
    pub digest: Option<ContentDigest>,
    /// Its snapshot had expired, for which a commit request is rejected. The abort is logged all the
    /// same: a copy of the request might otherwise commit, under a leader that kept more versions.
    ///
    /// Without a digest, it was cancelled although it [may have had an outcome](State::may_have_lost).
    pub is_outdated: bool,
}

impl Decided {
    pub const CANCELLED: Self = Self {
        outcome: Outcome::Aborted { reason: Reason::Cancelled, op: None },
        digest: None,
        is_outdated: false,
    };

    pub fn committed(at: Timestamp, digest: ContentDigest) -> Self {
        Self { outcome: Outcome::Committed(at), digest: Some(digest), is_outdated: false }
    }

    /// As the table has it.
    pub fn write_row(&self, row: &mut Vec<u8>) {
        codec::encode_into(self, row);
    }

    pub fn from_row(row: &[u8]) -> Result<Self, codec::Malformed> {
        codec::decode(row)
    }

    /// Stands for a commit that came after the instant to which the cluster was restored.
    pub fn undone(self) -> Self {
        Self { digest: None, ..self }
    }

    /// It did not commit here, but did or may have in the cluster that was archived.
    pub fn is_undone(self) -> bool {
        self.digest.is_none() && (self.is_outdated || matches!(self.outcome, Outcome::Committed(_)))
    }
}

/// What somebody may be waiting to hear.
pub enum Applied {
    /// The id's outcome, which is `None` if it has expired.
    Decided(TxnKey, Option<Decided>),
    Fenced(Fence),
    /// So many bytes have left the shard's feed.
    Dropped(GroupId, usize),
    Probed(AttemptId),
    Recalled,
    Followed,
    Held(Hold),
    Ticked,
}

/// Saved with each checkpoint of the table.
#[derive(Serialize, Deserialize)]
pub struct State {
    pub horizon: Horizon,
    pub feeds: Feeds,
    /// The highest timestamp of any commit or watermark.
    pub newest: Timestamp,
    #[serde(skip)]
    pub holds: Holds,
    #[serde(skip)]
    pub breaks: Breaks,
    /// If the cluster was restored, an id from before this date may have had an outcome that is not here.
    #[serde(skip)]
    pub restored_ms: u64,
    /// The restore was no earlier than this, by the archive and by this cluster's first date. Its clocks may go back.
    #[serde(skip)]
    pub built_ms: u64,
    /// It rises with each outcome, unless it is zero.
    #[serde(skip)]
    pub count: u64,
    #[serde(skip)]
    pub authors: Authors,
    /// The highest [`Record::Tallied`]. No checkpoint has it, since each roll call that waits logs it again.
    #[serde(skip)]
    pub tallied: u64,
    /// The parcels before this one are closed. `None` until one has been named or closed.
    #[serde(skip)]
    pub first_open: Option<ParcelId>,
    /// No entry with a higher mark names a parcel. It is the highest timestamp while one that does is being applied.
    #[serde(skip)]
    pub named_through: Option<Timestamp>,
    /// `None` until some hold has taken parcels.
    #[serde(skip)]
    pub unread: Option<Unread>,
    /// The latest proposal of a [growth](ledgerline_protocol::growth), or else the default.
    #[serde(skip)]
    pub ratified: Ratified,
}

/// Any number of these follow a [`State`]. Format 11 has none.
#[derive(Serialize, Deserialize)]
enum Tail {
    Holds(Holds),
    /// The last is `restored_ms`. If there is one before it, that is `built_ms`.
    Restored(u64),
    Breaks(Breaks),
    Count(u64),
    Authors(Authors),
    Parcels {
        first_open: ParcelId,
        references: References,
    },
    Ratified(Ratified),
    HorizonBehind(u64),
    Unread(Unread),
}

impl State {
    /// The date of a restore until the group's first tick.
    pub const UNDATED: u64 = u64::MAX;

    pub fn new(topology: &Topology) -> Self {
        let (newest, holds, breaks, restored_ms, built_ms, count, authors, tallied) =
            Default::default();
        let (horizon, feeds) = (Horizon::new(), Feeds::new(topology));
        Self {
            horizon,
            feeds,
            newest,
            holds,
            breaks,
            restored_ms,
            built_ms,
            count,
            authors,
            tallied,
            first_open: None,
            named_through: None,
            unread: None,
            ratified: Ratified::default(),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let dates = [self.built_ms, self.restored_ms].map(Tail::Restored);
        let mut bytes = codec::encode(&(self, Tail::Holds(self.holds.clone()), dates));
        if !self.breaks.is_empty() {
            codec::encode_into(&Tail::Breaks(self.breaks.clone()), &mut bytes);
        }
        if self.count > 0 {
            codec::encode_into(&Tail::Count(self.count), &mut bytes);
        }
        if self.authors.start().is_some() {
            codec::encode_into(&Tail::Authors(self.authors.clone()), &mut bytes);
        }
        if let Some(first_open) = self.first_open {
            let references = self.feeds.references();
            codec::encode_into(&Tail::Parcels { first_open, references }, &mut bytes);
        }
        if self.last_added().is_some() {
            codec::encode_into(&Tail::Ratified(self.ratified), &mut bytes);
        }
        if let Some(behind_ms) = self.horizon.behind_ms {
            codec::encode_into(&Tail::HorizonBehind(behind_ms), &mut bytes);
        }
        if let Some(unread) = &self.unread {
            codec::encode_into(&Tail::Unread(unread.clone()), &mut bytes);
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, codec::Malformed> {
        let (mut state, tail) = codec::decode_first::<Self>(bytes)?;
        for part in codec::decode_each(tail) {
            match part? {
                Tail::Holds(holds) => state.holds = holds,
                Tail::Ratified(it) => state.ratified = it,
                Tail::HorizonBehind(it) => state.horizon.behind_ms = Some(it),
                Tail::Unread(it) => state.unread = Some(it),
                Tail::Count(count) => state.count = count,
                Tail::Authors(authors) => state.authors = authors,
                Tail::Parcels { first_open, references } => {
                    (state.first_open, state.named_through) =
                        (Some(first_open), Some(state.newest));
                    state.feeds.restore_references(references)?;
                }
                Tail::Breaks(breaks) => state.breaks = breaks,
                Tail::Restored(it) => (state.built_ms, state.restored_ms) = (state.restored_ms, it),
            }
        }
        state.feeds.count_all_as(state.count);
        Ok(state)
    }

    /// All but the commits in the feeds.
    pub fn outline(&self) -> Self {
        Self {
            horizon: self.horizon.clone(),
            feeds: self.feeds.outline(),
            holds: self.holds.clone(),
            breaks: self.breaks.clone(),
            authors: self.authors.clone(),
            unread: self.unread.clone(),
            ..*self
        }
    }

    /// No decision group beyond this one, or beyond the first ones, has a commit up to [`Self::newest`].
    pub fn last_added(&self) -> Option<GroupId> {
        (self.ratified != Ratified::default()).then_some(self.ratified.last)
    }

    pub fn has_expired(&self, txn: TxnKey) -> bool {
        txn.id.unix_ms() < self.horizon.before_ms
    }

    /// Whether an id that is dated after a restore may be from before it, and from a clock that is ahead.
    /// Nothing tells it from a new one, so that goes for every id that the old cluster would have accepted.
    pub fn may_have_lost(&self, id: TxnId) -> bool {
        let ahead_ms = id.unix_ms().saturating_sub(self.restored_ms.max(self.built_ms));
        self.restored_ms > 0 && ahead_ms <= limits::ID_AHEAD.as_millis() as u64
    }

    /// `record` was proposed in `term`, and has these branches and seats.
    pub fn apply(
        &mut self,
        record: Record,
        term: Term,
        branches: &[Located],
        claimed: Option<&Run>,
        table: &mut Table,
    ) -> Applied {
        match record {
            Record::Decide { txn, .. } | Record::Head { txn, .. } | Record::Cancel(txn)
                if self.has_expired(txn) =>
            {
                probe!("an id expires on its way to the log");
                return Applied::Decided(txn, None);
            }
            // A leader has applied every earlier term's entries, and proposes once for each id.
            Record::Decide { txn, decided, sequence, .. }
            | Record::Head { txn, decided, sequence, .. } => {
                work::charge(cost::STEP);
                self.keep_outcome(txn, decided, claimed, table);
                if let Outcome::Committed(at) = decided.outcome {
                    self.newest = self.newest.max(at);
                    let attempt = (term, sequence);
                    let head = Head { attempt, txn: txn.id, at, count: self.count };
                    self.feeds.append(head, branches);
                    if let Some(parcel) = branches.first().and_then(|it| it.source.parcel()) {
                        let open = self.first_open.get_or_insert(ParcelId { term, number: 0 });
                        // Its leader checks that. To stop here would stop every member, at every start.
                        if parcel < *open {
                            tracing::error!(?parcel, "a commit names a parcel that is closed");
                        }
                    }
                }
                return Applied::Decided(txn, Some(decided));
            }
            Record::Cancel(txn) => {
                work::charge(cost::CANCELLATION);
                self.keep_outcome(txn, Decided::CANCELLED, None, table);
                return Applied::Decided(txn, Some(Decided::CANCELLED));
            }
            Record::Fence(fence) => {
                let feed = self.feeds.of_mut(fence.shard);
                (feed.fence, feed.fenced_by) = (fence.leader.term, Some(fence.nonce));
                return Applied::Fenced(fence);
            }
            Record::Recall(shard, term) => {
                let feed = self.feeds.of_mut(shard);
                (feed.fence, feed.fenced_by) = (term, None);
                return Applied::Recalled;
            }
            Record::Succeed { parents, heirs } => {
                self.feeds.succeed(&parents, &heirs, false);
                return Applied::Recalled;
            }
            Record::SucceedWrapping { parents, heirs } => {
                self.feeds.succeed(&parents, &heirs, true);
                return Applied::Recalled;
            }
            Record::Logged(shard, place) => {
                return Applied::Dropped(shard, self.feeds.of_mut(shard).drop_through(place));
            }
            Record::Expire(tick) => {
                if let Some(date_ms) = &tick.date_ms {
                    if self.restored_ms == Self::UNDATED {
                        self.built_ms = self.built_ms.max(*date_ms.start());
                    }
                    self.restored_ms = self.restored_ms.min(*date_ms.end());
                }
                self.holds.tick(tick.elapsed_ms);
                self.horizon.apply(tick);
            }
            Record::Watermark(through) => {
                self.newest = self.newest.max(through);
                return Applied::Followed;
            }
            Record::Hold(hold) => {
                self.holds.apply(hold);
                if hold.takes_parcels() {
                    self.unread.get_or_insert_default();
                }
                return Applied::Held(hold);
            }
            Record::Break(it) => {
                self.breaks.apply(it);
                return Applied::Followed;
            }
            Record::CountFrom(count) => {
                // Whoever gave them, the outcomes up to there are given up.
                (self.count, self.authors) = (self.count.max(count), Authors::default());
                return Applied::Followed;
            }
            Record::Author(leader) => {
                self.authors.push(self.count, leader);
                return Applied::Followed;
            }
            Record::Tallied(count) => {
                self.tallied = self.tallied.max(count);
                return Applied::Followed;
            }
            Record::Close(number) => {
                self.first_open = Some(ParcelId { term, number });
                return Applied::Followed;
            }
            Record::Bodies { shard, through, bodies } => {
                self.feeds.of_mut(shard).make_whole(through, &bodies);
                return Applied::Followed;
            }
            Record::Whole { id, .. } => {
                self.unread.iter_mut().for_each(|it| it.note_logged_whole(id));
                return Applied::Followed;
            }
            Record::Forgo(index) => {
                self.unread.iter_mut().for_each(|it| it.drop_through(index));
                return Applied::Followed;
            }
            Record::Ratified(it) => {
                self.ratified = it;
                return Applied::Followed;
            }
            Record::Newest(_) => return Applied::Followed,
            Record::Probe(id) => return Applied::Probed(id),
            Record::Claimed(_) => unreachable!("it goes with the next"),
        }
        Applied::Ticked
    }

    #[inline]
    fn keep_outcome(
        &mut self,
        txn: TxnKey,
        decided: Decided,
        claimed: Option<&Run>,
        table: &mut Table,
    ) {
        debug_assert!(
            !matches!(work::unmetered(|| Miss::wait_out(|| find(table, txn))), Ok(Some(_))),
            "one outcome for each id"
        );
        put(table, txn, decided, claimed);
        self.count = self.count.saturating_add(u64::from(self.count > 0));
        self.horizon.note_outcome(txn.id.unix_ms());
    }

    pub fn retention(&self) -> Retention {
        let lowest_family = self.horizon.before_ms;
        let sieve = move |key: &[u8], _: &[u8]| {
            if family_of(key) < lowest_family { Verdict::Tombstone } else { Verdict::Keep }
        };
        Retention { sieve: Arc::new(sieve), lowest_family }
    }

    pub fn digest(&self, table: &Table) -> Job<Result<u64, Fault>> {
        let (horizon_ms, feeds) = (self.horizon.before_ms, codec::encode(&self.feeds));
        let outcomes =
            table.digest(move |key, row| (family_of(key) >= horizon_ms).then(|| row.to_vec()));
        outcomes.map(move |outcomes| Ok(xxh3_64_with_seed(&feeds, outcomes?)))
    }
}

/// A claim's seats follow its outcome in the row.
pub fn put(table: &mut Table, txn: TxnKey, decided: Decided, claimed: Option<&Run>) {
    table.push(&key(txn), |row| {
        decided.write_row(row);
        claimed.iter().for_each(|run| codec::encode_into(run, row));
    });
}

/// Says that these ids will be looked up shortly, so that their cache misses overlap.
pub fn prefetch(table: &Table, txns: impl Iterator<Item = TxnKey>) {
    let txns = txns.inspect(|&txn| table.prefetch_filters(&key(txn)));
    table.prefetch_memtable(&SmallVec::<[_; 32]>::from_iter(txns.map(|it| it.id.unix_ms())), 0);
}

pub fn find(table: &Table, txn: TxnKey) -> Result<Option<Decided>, Fault> {
    Ok(find_with_seats(table, txn)?.map(|(decided, _)| decided))
}

/// An id that got its outcome before the cluster was secured may be any application's, so it has that
/// outcome for all of them. No request can reach a secure cluster's log without an application.
pub fn find_with_seats(
    table: &Table,
    txn: TxnKey,
) -> Result<Option<(Decided, Option<Run>)>, Fault> {
    let decode = |row: &[u8]| {
        let (decided, rest) = codec::decode_first(row).expect("checksummed");
        ControlFlow::Break((
            decided,
            codec::decode_each(rest).next().transpose().expect("checksummed"),
        ))
    };
    let anonymous = TxnKey { app: AppId::default(), ..txn };
    match table.values(&key(txn), decode)? {
        None if txn != anonymous && txn.app != ANY_APP => table.values(&key(anonymous), decode),
        own => Ok(own),
    }
}

/// Whether any application has committed a transaction under this id.
pub fn is_committed_by_any(table: &Table, id: TxnId) -> Result<bool, Fault> {
    let first = key(TxnKey { id, app: AppId(0) });
    let mut cursor = table.seek(&first)?;
    while let Some((_, row)) = cursor.row().filter(|(key, _)| key.starts_with(&first[..18])) {
        let decided = Decided::from_row(row).expect("checksummed");
        if matches!(decided.outcome, Outcome::Committed(_)) && !decided.is_undone() {
            return Ok(true);
        }
        cursor.advance()?;
    }
    Ok(false)
}

pub fn id_in(key: &[u8]) -> &[u8] {
    &key[2..18]
}

/// An id begins with six bytes of milliseconds, so two zeros before it make those its family.
fn key(txn: TxnKey) -> [u8; 26] {
    let mut key = [0; 26];
    key[2..18].copy_from_slice(&txn.id.to_bytes());
    key[18..].copy_from_slice(&txn.app.0.to_be_bytes());
    key
}

#[cfg(test)]
mod tests {
    use ledgerline_model::StoreKind;
    use ledgerline_model::cluster::{ClusterFile, StoreEntry};
    use ledgerline_storage::MemoryDisk;

    use super::*;
    use crate::decision::{bodies::Bodies, parcels::Name};

    const DAY_MS: u64 = 86_400_000;
    const AHEAD_MS: u64 = limits::ID_AHEAD.as_millis() as u64;

    fn state_with(dates: &[u64]) -> State {
        let no_feeds = ledgerline_model::ByGroup::<u8>::default();
        let mut bytes = codec::encode(&(Horizon::new(), no_feeds, Timestamp::default()));
        dates.iter().for_each(|&it| codec::encode_into(&Tail::Restored(it), &mut bytes));
        State::decode(&State::decode(&bytes).unwrap().encode()).unwrap()
    }

    #[test]
    fn a_logged_commit_that_names_a_closed_parcel_stops_no_member() {
        let members = |group: &str| Vec::from([0, 1, 2].map(|member| format!("{group}{member}")));
        let store =
            StoreEntry { name: "s".into(), kind: StoreKind::Kv, shards: vec![members("s")] };
        let file = ClusterFile::of_groups(members("c"), vec![members("c")], vec![store]);
        let topology = Topology::new(file).unwrap();
        let disk = Arc::new(MemoryDisk::default());
        let mut table = Table::open(disk, &[], &[], &<_>::default()).unwrap();
        let (mut state, term) = (State::new(&topology), Term(1));
        state.apply(Record::Close(5), term, &[], None, &mut table);

        let txn = TxnKey { id: TxnId::from_parts(DAY_MS, 7), app: AppId(0) };
        let decided = Decided::committed(Timestamp(9), ContentDigest([0; 16]));
        let branches = [(topology.shards()[0].id, 10, WritesHash([0; 8]))].into_iter().collect();
        let name = Some(Name { number: 4, start: 0 });
        let head = Record::Head { txn, decided, sequence: 0, branches, name };
        let mut bodies = Bodies::of(term, &Default::default(), None);
        let located = bodies.locate(&head);
        let applied = state.apply(head, term, &located, None, &mut table);
        assert!(matches!(applied, Applied::Decided(_, Some(_))));
        state.feeds.end_entry();
        assert_eq!(state.feeds.oldest_parcel(), Some(ParcelId { term, number: 4 }));
    }

    #[test]
    fn the_doubt_after_a_restore_neither_follows_a_fast_clock_nor_shrinks_with_slow_ones() {
        let (mut state, date_ms) = (state_with(&[DAY_MS, State::UNDATED]), 9 * DAY_MS);
        let mut table =
            Table::open(Arc::new(MemoryDisk::default()), &[], &[], &<_>::default()).unwrap();
        for bounds in [date_ms..=30 * DAY_MS, date_ms + 5..=date_ms + 5, DAY_MS..=DAY_MS] {
            let tick = Tick { date_ms: Some(bounds), elapsed_ms: 1, retention_ms: DAY_MS };
            state.apply(Record::Expire(tick), Term(1), &[], None, &mut table);
        }
        let ids = [AHEAD_MS, AHEAD_MS + 1].map(|it| TxnId::from_parts(date_ms + it, 7));
        assert_eq!(ids.map(|id| state.may_have_lost(id)), [true, false]);
    }

    #[test]
    fn ids_are_in_doubt_as_far_ahead_of_a_restore_as_any_of_its_clocks_allowed() {
        let date_ms = 9 * DAY_MS;
        let ids = [0, AHEAD_MS, AHEAD_MS + 1].map(|it| TxnId::from_parts(date_ms + it, 7));
        let doubts = |dates: &[u64]| ids.map(|id| state_with(dates).may_have_lost(id));
        for dates in [&[date_ms][..], &[date_ms, DAY_MS], &[DAY_MS, date_ms]] {
            assert_eq!(doubts(dates), [true, true, false]);
            assert_eq!(state_with(dates).restored_ms, *dates.last().unwrap());
        }
        assert_eq!([doubts(&[]), doubts(&[0])], [[false; 3]; 2]);
    }
}
