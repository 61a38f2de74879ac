//! What a replica does for readers outside its group. Any replica will do, since all that it has applied is replicated.
//!
//! - `trail`: the entries that it has applied, kept for as long as its owner says, and their `files`;
//! - `backfill`: fetching those that it lacks from the other members;
//! - `custody`: what keeps them on a majority of the disks meanwhile;
//! - `recent`: what a first reader needs of the entries that no trail has;
//! - `enclosure`: the parcels that an archiver gets with the entries;
//! - `loans`: checkpoints, held open while they are copied;
//! - `image`: a checkpoint apart from any replica, and a directory that begins with one.
//!
//! The group never waits for a reader. What is kept for one is given up when memory or the disk runs short.

pub(crate) mod backfill;
mod custody;
mod enclosure;
pub(crate) mod files;
pub mod image;
mod loans;
mod recent;
pub mod trail;

use std::collections::{BTreeMap, VecDeque};
use std::{ops::Range, sync::Arc};

use ledgerline_model::{GroupId, NodeId, Timestamp};
use ledgerline_protocol::lending::{AppliedEntry, Borrow, ChangePage, Lent, LogCursor, Stretch};
use ledgerline_protocol::{Moment, RequestId, Tuning, codec, probe};
use ledgerline_storage::{Fault, Job, Lane};

use self::custody::Custody;
pub use self::enclosure::Enclosure;
use self::image::Image;
use self::loans::Loans;
pub use self::recent::Named;
use self::recent::Recent;
use self::trail::{Saved, Trail};
use crate::durable::manifest::Checkpoint;
use crate::rollback::content;
use crate::rollback::losses::Losses;
pub use crate::rollback::losses::inherit_loss;
use crate::space::disk_space::DiskSpace;

/// So many reads may wait for the disk. Further readers are told to ask again.
const MOST_READS: usize = 32;

/// A request, and the coordinator that passed it on, if one did.
pub type Reader = (RequestId, Option<NodeId>);

/// Gives the commits of these entries that are above the range's start and not above its end, or
/// as many as come to the size given. Only the log's owner knows how. `None` if one names some other parcel than these.
pub type Extract = fn(&[AppliedEntry], &Named, Range<Timestamp>, usize) -> Option<ChangePage>;

pub struct Lender {
    pub trail: Trail,
    pub(crate) custody: Custody,
    /// The log has every commit above this. `None` while its owner cannot tell, after a loss.
    pub whole_after: Option<Timestamp>,
    /// The group may be on old disks, which newer ones will replace. What it has logged since its mark last moved may
    /// then be taken back, and a reader that is beyond that mark may be right.
    pub may_be_old: bool,
    /// The last group that has been added, whose commits a reader of these would otherwise miss.
    pub last_added: Option<GroupId>,
    /// No checkpoint from before this index is lent.
    least_checkpoint: u64,
    loans: Loans,
    recent: Recent,
    recent_bytes: usize,
    chunk_bytes: usize,
    asked: Vec<(Reader, Moment, Borrow, Extract)>,
    /// For this turn's [`Borrow::LogWithParcels`], by the index of each one's cursor. Or else the answer.
    enclosures: BTreeMap<u64, Result<Enclosure, Lent>>,
    /// Who waits for each job in the lane of copies, and until when.
    reads: VecDeque<Option<(Reader, Moment)>>,
    answers: Vec<(Reader, Lent)>,
}

pub(crate) enum Finished {
    Saved(Saved),
    Read(Lent),
    Removed,
    Scrubbed,
}

/// The rest of the replica, for the length of one call.
pub(crate) struct Context<'a> {
    pub now: Moment,
    /// Its table follows from the group's own history, as far as it can tell.
    pub is_trusted: bool,
    /// Otherwise its table ends before its log begins, or is gone. What its trail has is still true.
    pub is_whole: bool,
    pub is_flushing: bool,
    /// Another member may yet fill a gap in its trail. An archiver that most members refuse would leave one of its own.
    pub expects_trail: bool,
    pub latest: &'a Checkpoint,
    /// A checkpoint is due until there is one at or after this index.
    pub wanted_index: &'a mut u64,
    pub room: &'a DiskSpace,
}

type Jobs = Vec<Job<Result<Finished, Fault>>>;

/// What the log's owner proposed, unless a replica logged the entry for its own purposes.
pub fn content_of(entry: &AppliedEntry) -> Option<Vec<u8>> {
    content::owners(&entry.data)
}

pub fn annex_of(entry: &AppliedEntry) -> Option<crate::Annex> {
    content::annex(&entry.data)
}

/// The same entry with other content. No [cursor](cursor_after) may be taken from it.
pub fn with_content(entry: &AppliedEntry, owners: &crate::Proposal) -> AppliedEntry {
    AppliedEntry { data: content::replace(&entry.data, owners).into(), ..entry.clone() }
}

/// The place after so many of its entries.
pub fn cursor_after(stretch: &Stretch, count: usize) -> LogCursor {
    stretch.entries[..count].last().map_or(stretch.after, |entry| LogCursor {
        index: stretch.after.index + count as u64,
        term: entry.term,
        checksum: Some(ledgerline_storage::checksum(&entry.data)),
        mark: entry.mark,
    })
}

impl Lender {
    pub(crate) fn new(trail: Trail, tuning: &Tuning) -> Self {
        let (loans, asked, reads, answers) = Default::default();
        let whole_after = Some(Timestamp::default());
        Self {
            trail,
            custody: Custody::default(),
            whole_after,
            may_be_old: false,
            last_added: None,
            least_checkpoint: 1,
            loans,
            recent: Recent::default(),
            recent_bytes: tuning.catch_up_bytes / 2,
            chunk_bytes: tuning.chunk_bytes,
            asked,
            enclosures: BTreeMap::new(),
            reads,
            answers,
        }
    }

    /// The answer is ready after this turn's flush, or a later one up to the deadline.
    pub fn ask(&mut self, reader: Reader, deadline: Moment, borrow: Borrow, extract: Extract) {
        self.asked.push((reader, deadline, borrow, extract));
    }

    /// One that has been taken so far is of no use without the group's log. A reader that asks has another taken.
    pub fn withhold_checkpoints(&mut self) {
        self.least_checkpoint = self.trail.end().index + 1;
    }

    /// For a leader that has no hold yet, or has just applied an entry that names these parcels. `previous` is the mark before that.
    pub fn keep_for_a_first_reader(&mut self, previous: Timestamp, named: Named) {
        let is_needed = !named.is_empty() || !self.recent.is_empty();
        if let Some(entry) = self.trail.last_entry().filter(|_| is_needed) {
            self.recent.push(previous, entry, named, self.recent_bytes);
        }
    }

    pub(crate) fn is_asked_for_log(&self) -> bool {
        self.asked
            .iter()
            .any(|it| matches!(it.2, Borrow::Log { .. } | Borrow::LogWithParcels { .. }))
    }

    /// The indexes for which the owner is to call [`Self::enclose`], once it has applied this turn's entries.
    pub fn asked_for_parcels(&self) -> Vec<u64> {
        let index = |borrow| match borrow {
            Borrow::LogWithParcels { after } => Some(after.index),
            _ => None,
        };
        self.asked.iter().filter_map(|it| index(it.2)).collect()
    }

    pub fn enclose(&mut self, after_index: u64, enclosure: Result<Enclosure, Lent>) {
        self.enclosures.insert(after_index, enclosure);
    }

    pub fn answers(&mut self) -> impl Iterator<Item = (Reader, Lent)> {
        self.answers.drain(..).map(|(reader, lent)| match (lent, self.last_added) {
            (Lent::Changes(page), Some(last)) => (reader, Lent::ChangesAmong(last, page)),
            (lent, _) => (reader, lent),
        })
    }

    /// The replica is about to be closed. Returns all who still wait.
    pub fn abandon(&mut self) -> Vec<Reader> {
        let (asked, answered) =
            (self.asked.drain(..).map(|it| it.0), self.answers.drain(..).map(|it| it.0));
        asked.chain(self.reads.drain(..).flatten().map(|it| it.0)).chain(answered).collect()
    }

    pub(crate) fn handle_done(&mut self, finished: Finished) {
        match finished {
            Finished::Saved(saved) => self.trail.handle_saved(saved),
            Finished::Read(lent) => {
                self.answers.extend(self.reads.pop_front().flatten().map(|it| (it.0, lent)));
            }
            Finished::Removed => {}
            Finished::Scrubbed => self.trail.handle_scrubbed(),
        }
    }

    /// The jobs must be handed out before any flush of the table that follows this call.
    pub(crate) fn turn(&mut self, mut cx: Context, losses: &Losses) -> Jobs {
        let mut jobs = Jobs::new();
        jobs.extend(self.trail.save(cx.is_flushing, cx.room));
        jobs.extend(self.trail.trim(cx.room));
        let late = self.reads.iter_mut().filter_map(|it| it.take_if(|it| it.1 <= cx.now));
        self.answers.extend(late.map(|(reader, _)| (reader, Lent::NotYet)));
        for (reader, deadline, borrow, extract) in std::mem::take(&mut self.asked) {
            match self.lend(borrow, extract, losses, &mut cx) {
                Ok(read) => {
                    self.reads.push_back(Some((reader, deadline)));
                    jobs.push(read.map(|lent| lent.map(Finished::Read)));
                }
                Err(lent) => self.answers.push((reader, lent)),
            }
        }
        self.enclosures.clear();
        jobs.extend(self.loans.recall(cx.now, cx.room));
        jobs
    }

    /// The job that gives the answer, or else the answer itself.
    fn lend(
        &mut self,
        borrow: Borrow,
        extract: Extract,
        losses: &Losses,
        cx: &mut Context,
    ) -> Result<Job<Result<Lent, Fault>>, Lent> {
        let (end, chunk_bytes) = (self.trail.end(), self.chunk_bytes);
        match borrow {
            _ if !cx.is_trusted || self.reads.len() >= MOST_READS => Err(Lent::NotYet),
            Borrow::End | Borrow::Checkpoint { .. } if !cx.is_whole => Err(Lent::NotYet),
            Borrow::End => Err(Lent::End(end)),
            Borrow::Log { after } if self.may_be_old && after.mark >= end.mark => Err(Lent::NotYet),
            // A log that is no longer, and yet has got further or ends otherwise, is of another history.
            Borrow::Log { after } if after.index >= end.index => {
                let is_further = end.mark > after.mark || end.term > after.term;
                let differs = end.index == after.index && !end.agrees_with(&after);
                Err(if is_further || differs { Lent::NotKept } else { Lent::NotYet })
            }
            Borrow::Log { after } => {
                let read = self.trail.read_beyond(after.index, |it| it.index);
                let last_mark = if self.may_be_old { end.mark } else { Timestamp::MAX };
                let is_coming = cx.expects_trail && self.trail.is_held_after(after.index);
                let lack = if is_coming { Lent::NotYet } else { Lent::NotKept };
                Ok(read.ok_or(lack)?.map(move |stretch| {
                    Ok(stretch
                        .and_then(|it| rest_of(&it, after, last_mark))
                        .unwrap_or(Lent::NotKept))
                }))
            }
            Borrow::LogWithParcels { after } => {
                let read = self.lend(Borrow::Log { after }, extract, losses, cx)?;
                let enclosure =
                    self.enclosures.get(&after.index).cloned().ok_or(Lent::NotYet)??;
                Ok(read.map(move |lent| lent.map(|it| enclosure.add_to(it))))
            }
            Borrow::Changes { .. } if self.whole_after.is_none() => Err(Lent::NotYet),
            Borrow::Changes { after, .. } if Some(after) < self.whole_after => Err(Lent::NotKept),
            Borrow::Changes { until, .. } if end.mark < until => Err(Lent::NotYet),
            Borrow::Changes { after, until } => {
                let read = self.trail.read_beyond(after.0, |it| it.mark.0);
                let page = move |entries: &[_], named: &_| {
                    extract(entries, named, after..until, 2 * chunk_bytes)
                };
                // A trail that is kept for an archiver may have entries that name parcels.
                let recent = self.recent.beyond(after, 4 * chunk_bytes);
                let read = read.or_else(|| recent.as_ref().map(|_| Job::new(Lane::Copy, || None)));
                let page = move |stretch: Option<Arc<Stretch>>| {
                    stretch.and_then(|it| page(&it.entries, &Named::new())).or_else(|| {
                        let (entries, named) = recent?;
                        probe!("a first reader is given commits that named parcels");
                        page(&entries, &named)
                    })
                };
                Ok(read
                    .ok_or(Lent::NotKept)?
                    .map(move |stretch| Ok(page(stretch).map_or(Lent::NotKept, Lent::Changes))))
            }
            Borrow::Checkpoint { reader, index } => {
                let (latest, wanted_index) = (cx.latest, &mut *cx.wanted_index);
                if (index.max(1)..self.least_checkpoint).contains(&latest.manifest.position.index) {
                    probe!("a checkpoint that refers to a parcel is withheld");
                }
                let index = index.max(self.least_checkpoint);
                if latest.manifest.position.index < index {
                    *wanted_index = index.min(end.index).max(*wanted_index);
                    return Err(Lent::NotYet);
                }
                self.loans.grant(reader, &latest.runs, cx.now);
                Err(Lent::Checkpoint(codec::encode(&Image::of(&latest.manifest)).into()))
            }
            Borrow::Piece { reader, run, offset } => {
                // A loan that was recalled can go on for as long as the table keeps its runs.
                let mut runs = self.loans.renew(reader, cx.now).chain(&cx.latest.runs);
                let run = runs.find(|it| it.info.hash == run && offset < it.info.bytes);
                let run = run.ok_or(Lent::NotKept)?.clone();
                Ok(Job::new(Lane::Copy, move || {
                    Ok(Lent::Piece(run.read_raw(run.info.start + offset, 2 * chunk_bytes)?.into()))
                }))
            }
            Borrow::Return { reader } => {
                self.loans.end(reader);
                Err(Lent::NotKept)
            }
            Borrow::Losses => Err(Lent::Losses(losses.all().collect())),
        }
    }
}

/// What follows the cursor, if that is a place in this stretch, up to the entry that reaches `last_mark`.
fn rest_of(stretch: &Stretch, after: LogCursor, last_mark: Timestamp) -> Option<Lent> {
    let passed = (after.index - stretch.after.index) as usize;
    cursor_after(stretch, passed).agrees_with(&after).then(|| {
        let mut parts = stretch.entries[passed..].split_inclusive(|it| it.mark >= last_mark);
        Lent::Log(Box::new(Stretch { after, entries: parts.next().unwrap_or_default().into() }))
    })
}
