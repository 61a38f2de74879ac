//! The records that are waiting to go into the log, in entries that one turn can apply.
//!
//! An entry grows until its tick, and while the log is busy, which batches the syncs. But every replica
//! applies an entry in one go, so after a stall the records are split over several.
//! Only if records keep coming faster than that do the entries grow, or the log would fall behind.
//!
//! Nothing may overtake here, and a shard's new leader cannot serve until its fence is through. So
//! however little work the entries are meant to be, that never splits a backlog into more than a few.
//!
//! Their bytes do. A large entry is fetched in pieces, which is so much slower that the backlog which made it
//! would never end. What keeps that queue short is the group's own window in [`admission`](super::admission).
//! `journal/more-load-fewer-sales.md` has the measurements.

use std::{collections::VecDeque, mem, time::Duration};

use ledgerline_model::{Timestamp, claim::Run};
use ledgerline_protocol::codec;
use ledgerline_protocol::work::Work;
use ledgerline_replica::Proposal;

use crate::decision::heads::RecordWriter;
use crate::decision::outcomes::Record;

/// An entry may take this many turns' worth of work to apply, which is about 1,200 checkouts. Three
/// may be under way, so that carries a decision group's share of the peak over a round trip of 150 ms.
const ENTRY_TURNS: Work = 2;
/// No record waits for more than this many entries. Each takes a sync of the log, and a whole checkpoint
/// if the table is overfull: 32 of those used up most of the five seconds in the simulator. With the
/// default tuning, a full window of checkouts makes about as many entries of the usual size.
const MOST_ENTRIES: Work = 8;
/// Where a sync takes longer, entries may be larger in proportion: the disk then costs more than the pieces.
const QUICK_SYNC: Duration = Duration::from_millis(20);

pub struct Proposals {
    entry_work: Work,
    entry_bytes: usize,
    /// The same, allowing for the disk's speed.
    most_bytes: usize,
    /// Of all the entries.
    bytes: usize,
    /// Only the last may still grow.
    entries: VecDeque<Waiting>,
    /// The work of all those entries, and the most that it has been since there were none.
    backlog: Work,
    peak_backlog: Work,
    /// The next entry is likely to be much like the last, whose main part and annex had these sizes.
    last_bytes: [usize; 2],
    /// The work that has arrived since the last entry was taken, and how much that one could have.
    intake: Work,
    last_limit: Work,
    /// The number of the first parcel that no record so far has closed.
    first_open: u64,
}

#[derive(Default)]
struct Waiting {
    entry: Proposal,
    /// Of applying it.
    work: Work,
    writer: RecordWriter,
    has_heads: bool,
    newest: Option<Timestamp>,
}

impl Proposals {
    pub fn new(turn_work: Work, entry_bytes: usize) -> Self {
        let entry_work = ENTRY_TURNS * turn_work;
        let (entries, backlog, peak_backlog, last_bytes, intake, last_limit) = Default::default();
        Self {
            entry_work,
            entry_bytes,
            most_bytes: entry_bytes,
            bytes: 0,
            entries,
            backlog,
            peak_backlog,
            last_bytes,
            intake,
            last_limit,
            first_open: 0,
        }
    }

    /// `work` is what applying the record takes, besides unpacking its bytes.
    pub fn push(&mut self, record: &Record, work: Work) {
        self.push_with(None, record, [], work);
    }

    /// The same, for a [`Record::Head`].
    pub fn push_with<'a>(
        &mut self,
        claimed: Option<&Run>,
        record: &Record,
        bodies: impl IntoIterator<Item = &'a [u8]>,
        work: Work,
    ) {
        self.check_parcels(record);
        let is_full = |Waiting { entry, work, .. }: &Waiting| {
            *work >= self.entry_work || entry.bytes() >= self.entry_bytes
        };
        if self.entries.back().is_none_or(is_full) {
            let [main, annex] = self.last_bytes.map(|it| Vec::with_capacity(2 * it));
            self.entries.push_back(Waiting { entry: Proposal { main, annex }, ..<_>::default() });
        }
        let Waiting { entry, work: total, writer, has_heads, newest } =
            self.entries.back_mut().expect("there is one by now");
        let before = entry.bytes();
        if let Some(run) = claimed {
            writer.write(&Record::Claimed(run.clone()), &mut entry.main);
        }
        writer.write(record, &mut entry.main);
        *has_heads |= matches!(record, Record::Head { .. });
        *newest = record.timestamp().max(*newest);
        bodies.into_iter().for_each(|body| entry.annex.extend_from_slice(body));
        let work = work + (entry.bytes() - before) as Work;
        self.bytes += entry.bytes() - before;
        *total += work;
        self.backlog += work;
        self.peak_backlog = self.peak_backlog.max(self.backlog);
    }

    /// Members may drop a parcel once it is closed. So a leader that would name it later stops, and logs nothing.
    fn check_parcels(&mut self, record: &Record) {
        match *record {
            Record::Close(first_open) => self.first_open = first_open,
            Record::Head { name: Some(name), .. } => {
                assert!(name.number >= self.first_open, "a closed parcel is named no more");
            }
            _ => {}
        }
    }

    pub fn note_intake(&mut self, work: Work) {
        self.intake += work;
    }

    pub fn note_sync(&mut self, took: Duration) {
        let slowness = took.div_duration_f64(QUICK_SYNC).max(1.0);
        self.most_bytes = (self.entry_bytes as f64 * slowness) as usize;
    }

    /// The next entry. It takes in those after it to match what has arrived since the last, but it
    /// at most doubles each time, so one stall makes no large entry. In any case it takes its share
    /// of the backlog. That is a share of the peak: shares of what is left would dwindle.
    pub fn pop(&mut self) -> Option<Proposal> {
        let Waiting { mut entry, work: mut total, mut has_heads, mut newest, .. } =
            self.entries.pop_front()?;
        let limit = mem::take(&mut self.intake).min(2 * self.last_limit);
        self.last_limit = limit.max(self.entry_work);
        let limit = limit.max(self.peak_backlog.div_ceil(MOST_ENTRIES));
        while let Some(next) = self.entries.pop_front_if(|next| {
            total < limit && entry.bytes() + next.entry.bytes() <= self.most_bytes
        }) {
            entry.main.extend(next.entry.main);
            entry.annex.extend(next.entry.annex);
            total += next.work;
            (has_heads, newest) = (has_heads || next.has_heads, newest.max(next.newest));
        }
        self.backlog -= total;
        self.bytes -= entry.bytes();
        if self.is_empty() {
            self.peak_backlog = 0;
        }
        if let Some(at) = newest.filter(|_| has_heads) {
            entry.main.splice(..0, codec::encode(&Record::Newest(at)));
        }
        self.last_bytes = [entry.main.len(), entry.annex.len()];
        Some(entry)
    }

    /// Whether what waits has come to a full entry, so that it should not wait for a tick too.
    pub fn has_backlog(&self) -> bool {
        self.peak_backlog >= self.entry_work || self.bytes >= self.entry_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{AppId, GroupId, TxnId};
    use ledgerline_protocol::{ContentDigest, FeedOffset, TxnKey};

    use super::*;
    use crate::decision::{outcomes::Decided, parcels::Name};

    #[test]
    #[should_panic(expected = "a closed parcel is named no more")]
    fn a_commit_that_names_a_closed_parcel_is_never_proposed() {
        let mut proposals = Proposals::new(5_000, 1 << 20);
        proposals.push(&Record::Close(5), 1);
        let txn = TxnKey { id: TxnId::from_parts(1, 7), app: AppId(0) };
        let decided = Decided::committed(Timestamp(9), ContentDigest([0; 16]));
        let (branches, name) = (Default::default(), Some(Name { number: 4, start: 0 }));
        proposals.push(&Record::Head { txn, decided, sequence: 0, branches, name }, 1);
    }

    #[test]
    fn records_keep_their_order_in_entries_that_are_small_unless_work_keeps_coming() {
        let mut proposals = Proposals::new(5_000, 1 << 20);
        let mut numbers = 0..;
        let places = |entry: Proposal| {
            let place = |record| if let Ok(Record::Logged(_, it)) = record { it.0 } else { 99 };
            Vec::from_iter(codec::decode_each(&entry.main).map(place))
        };
        let entries = [0, 999_999, 0, 999_999, 999_999].map(|intake| {
            while proposals.backlog < 70_000 {
                let place = FeedOffset(numbers.next().expect("endless"));
                proposals.push(&Record::Logged(GroupId(2), place), 1_000);
            }
            proposals.note_intake(intake);
            places(proposals.pop().expect("there are more"))
        });
        assert_eq!(entries, [0..10, 10..30, 30..40, 40..60, 60..100].map(Vec::from_iter));
    }

    #[test]
    fn a_backlog_makes_no_entry_too_large_to_send_whole_unless_the_disk_is_slow() {
        for (sync, expected) in [(QUICK_SYNC, 300), (10 * QUICK_SYNC, 900)] {
            let mut proposals = Proposals::new(u32::MAX.into(), 300);
            (0..1_900).for_each(|_| proposals.push(&Record::Logged(GroupId(2), FeedOffset(1)), 1));
            proposals.note_sync(sync);
            assert_eq!(proposals.pop().unwrap().bytes(), expected);
            while proposals.pop().is_some() {}
            assert_eq!(proposals.bytes, 0);
        }
    }

    #[test]
    fn a_burst_of_any_size_drains_in_a_few_entries_and_leaves_the_next_ones_small() {
        let mut proposals = Proposals::new(500, 1 << 20);
        let entries = [32_000, 320, 5].map(|records| {
            (0..records)
                .for_each(|_| proposals.push(&Record::Logged(GroupId(2), FeedOffset(1)), 1_000));
            std::iter::from_fn(|| proposals.pop()).count() as Work
        });
        assert_eq!(entries, [MOST_ENTRIES, MOST_ENTRIES, 5]);
    }
}
