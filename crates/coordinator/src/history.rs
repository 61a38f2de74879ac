//! A decision group's log and checkpoints, as readers outside the group see them, and what a restored group begins with.

mod parcels;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use ledgerline_model::{GroupId, Outcome, Term, Timestamp, Topology, TxnId, claim::Run};
use ledgerline_protocol::changes::LoggedCommit;
use ledgerline_protocol::codec::{self, Malformed};
use ledgerline_protocol::lending::{AppliedEntry, ChangePage};
use ledgerline_protocol::{Commit, FeedOffset, Fence, PageSize, TxnKey, WritesHash};
use ledgerline_replica::lending::{Named, annex_of, content_of};
use ledgerline_storage::Table;
use ledgerline_storage::table::{Retention, Verdict};
use smallvec::SmallVec;

pub use self::parcels::{make_whole, parcels_in};
pub use crate::catalog::restored::{RestoredCatalog, dates_in};
use crate::decision::bodies::Bodies;
use crate::decision::breaks::Break;
use crate::decision::heads::Records;
use crate::decision::outcomes::{self, Decided, Record, State};

/// No archive has such an entry or checkpoint.
const REFERS_TO_A_PARCEL: Malformed = Malformed::DeserializeBadEncoding;

/// An id and its outcome.
#[derive(Clone)]
pub struct Decision {
    pub txn: TxnKey,
    decided: Decided,
    claimed: Option<Box<Run>>,
}

/// Each shard of a commit, its branch's body, and the hash that it voted with.
pub type Branches = SmallVec<[(GroupId, Bytes, WritesHash); 4]>;

/// What a record of the log tells its readers.
#[allow(clippy::large_enum_variant, reason = "nearly all are decisions")]
pub enum Fact {
    Decided(Decision, Branches),
    /// The shard has a leader in this term, which may have said how much of the feed its log has.
    Fenced {
        shard: GroupId,
        term: Term,
        has: Option<FeedOffset>,
    },
    /// The shard's log has the feed up to here.
    Logged(GroupId, FeedOffset),
    /// These shards have handed their rows to others.
    Succeeded(Vec<GroupId>),
    /// The group has gone on from a loss.
    Broken,
    /// The decision groups up to this one may have commits above the log's mark.
    Joined(GroupId),
}

/// What a checkpoint has of one shard's feed.
pub struct SavedFeed {
    pub shard: GroupId,
    pub fence: Term,
    pub end: FeedOffset,
    /// The last ones, which the shard may not have logged.
    pub commits: Vec<Commit>,
}

impl Decision {
    pub fn committed_at(&self) -> Option<Timestamp> {
        if let Outcome::Committed(at) = self.decided.outcome { Some(at) } else { None }
    }

    /// Enters it in the table of a group that is restored to that instant.
    pub fn restore(&self, through: Timestamp, table: &mut Table) {
        let is_undone = self.committed_at() > Some(through);
        outcomes::put(
            table,
            self.txn,
            if is_undone { self.decided.undone() } else { self.decided },
            self.claimed.as_deref(),
        );
    }
}

impl SavedFeed {
    /// The shard's log has the feed at least up to here.
    pub fn dropped(&self) -> FeedOffset {
        FeedOffset(self.end.0 - self.commits.len() as u128)
    }
}

/// Those that took effect.
pub fn decisions_in(entry: &AppliedEntry) -> Result<Vec<(Decision, Branches)>, Malformed> {
    decisions_with(entry, &Named::new())
}

fn decisions_with(
    entry: &AppliedEntry,
    named: &Named,
) -> Result<Vec<(Decision, Branches)>, Malformed> {
    let decided =
        |it| if let Fact::Decided(it, branches) = it { Some((it, branches)) } else { None };
    Ok(facts_with(entry, named)?.into_iter().filter_map(decided).collect())
}

pub fn facts_in(entry: &AppliedEntry) -> Result<Vec<Fact>, Malformed> {
    facts_with(entry, &Named::new())
}

fn facts_with(entry: &AppliedEntry, named: &Named) -> Result<Vec<Fact>, Malformed> {
    let (content, mut facts) = (Bytes::from(content_of(entry).unwrap_or_default()), Vec::new());
    let mut bodies = Bodies::of(Term(entry.term), &content, annex_of(entry));
    let mut next_claimed = None;
    for (number, record) in (0..).zip(Records::of(&content)) {
        let record = record?;
        let (branches, claimed) = (bodies.locate(&record), next_claimed.take());
        facts.push(match record {
            _ if entry.void.binary_search(&number).is_ok() => continue,
            Record::Claimed(run) => {
                next_claimed = Some(Box::new(run));
                continue;
            }
            Record::Decide { txn, decided, .. } | Record::Head { txn, decided, .. } => {
                let branches =
                    branches.iter().map(|it| Some((it.shard, it.body(named)?, it.writes)));
                let branches = branches.collect::<Option<_>>().ok_or(REFERS_TO_A_PARCEL)?;
                Fact::Decided(Decision { txn, decided, claimed }, branches)
            }
            Record::Cancel(txn) => {
                let decision = Decision { txn, decided: Decided::CANCELLED, claimed: None };
                Fact::Decided(decision, Branches::new())
            }
            Record::Fence(Fence { shard, leader, after, size, .. }) => {
                let is_a_takeover = matches!(size, PageSize::Small | PageSize::Full);
                Fact::Fenced { shard, term: leader.term, has: is_a_takeover.then_some(after) }
            }
            Record::Recall(shard, term) => Fact::Fenced { shard, term, has: None },
            Record::Logged(shard, place) => Fact::Logged(shard, place),
            Record::Succeed { parents, .. } | Record::SucceedWrapping { parents, .. } => {
                Fact::Succeeded(parents)
            }
            Record::Ratified(it) => Fact::Joined(it.last),
            Record::Break(Break::Begins(_)) => Fact::Broken,
            Record::Break(Break::Ends(_) | Break::Waived(_))
            | Record::Expire(_)
            | Record::Probe(_)
            | Record::CountFrom(_)
            | Record::Author(_)
            | Record::Tallied(_)
            | Record::Watermark(_)
            | Record::Newest(_)
            | Record::Close(_)
            | Record::Bodies { .. }
            | Record::Whole { .. }
            | Record::Forgo(_)
            | Record::Hold(_) => continue,
        });
    }
    Ok(facts)
}

/// As [`Extract`](ledgerline_replica::lending::Extract) says.
pub fn changes(
    entries: &[AppliedEntry],
    named: &Named,
    within: Range<Timestamp>,
    most_bytes: usize,
) -> Option<ChangePage> {
    let (mut through, mut commits) = (within.start, Vec::new());
    for entry in &entries[entries.partition_point(|it| it.mark <= within.start)..] {
        for (decision, branches) in decisions_with(entry, named).ok()? {
            let is_wanted = |&at: &Timestamp| within.start < at && at <= within.end;
            let Some(at) = decision.committed_at().filter(is_wanted) else { continue };
            let branches = branches.iter().map(|(shard, it, _)| (*shard, it[..].into())).collect();
            codec::encode_into(&LoggedCommit { id: decision.txn.id, at, branches }, &mut commits);
        }
        through = entry.mark.min(within.end);
        if through == within.end || commits.len() >= most_bytes {
            break;
        }
    }
    Some(ChangePage { through, commits: commits.into() })
}

/// The log's mark as of a checkpoint, and its feeds.
pub fn saved_feeds(state: &[u8]) -> Result<(Timestamp, Vec<SavedFeed>), Malformed> {
    let state = State::decode(state)?;
    if state.feeds.oldest_parcel().is_some() {
        return Err(REFERS_TO_A_PARCEL);
    }
    let feeds = state.feeds.iter().map(|(shard, feed)| {
        let commits = feed.commits().map(|kept| kept.commit.clone()).collect();
        SavedFeed { shard, fence: feed.fence, end: feed.end, commits }
    });
    Ok((state.newest, feeds.collect()))
}

/// The last decision group that a checkpoint knows to have been added.
pub fn last_added(state: &[u8]) -> Result<Option<GroupId>, Malformed> {
    Ok(State::decode(state)?.last_added())
}

/// That of a restored cluster's decision groups, which commit above `newest`.
pub fn first_state(topology: &Topology, newest: Timestamp, built_ms: u64) -> Vec<u8> {
    let mut state = State { newest, restored_ms: State::UNDATED, built_ms, ..State::new(topology) };
    topology.shards().iter().for_each(|it| state.feeds.of_mut(it.id).end = FeedOffset::RESTORED);
    state.encode()
}

/// Keeps the outcomes that are this group's to give.
pub fn own_outcomes(topology: Arc<Topology>, group: GroupId) -> Retention {
    let sieve = move |key: &[u8], _: &[u8]| {
        let id = TxnId::from_bytes(outcomes::id_in(key));
        let is_own = id.is_ok_and(|id| topology.decision_group_of(id) == group);
        if is_own { Verdict::KeepLast } else { Verdict::Tombstone }
    };
    Retention { sieve: Arc::new(sieve), ..Retention::everything() }
}
