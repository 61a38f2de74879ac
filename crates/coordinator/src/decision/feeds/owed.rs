//! One feed's commits, as memory holds them.
//!
//! Every replica is given every branch, and nearly all are dropped unread. So an entry's commits are written down once, end
//! to end, in a [`Batch`] that the feeds share, and a feed notes only which parts of it are its own. A commit that stays for
//! long is *listed* by itself, so that its batch can go.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use ledgerline_model::{Term, Timestamp, TxnId};
use ledgerline_protocol::{FeedOffset, WritesHash, work};
use ledgerline_replica::{Annex, ParcelId};
use smallvec::SmallVec;

use crate::decision::bodies::{self, Located, Source};
use crate::shared::budget::cost;

/// At least what a commit takes besides its body.
pub const COMMIT_BYTES: usize = 96;
/// A feed keeps whole entries, with other shards' bodies, for only so much of the log. From older ones it copies its own.
pub const WHOLE_BYTES: usize = 32 << 20;

/// What a commit's branches have in common.
#[derive(Clone, Copy)]
pub struct Head {
    /// The term and sequence number of the attempt that became it.
    pub attempt: (Term, u64),
    pub txn: TxnId,
    pub at: Timestamp,
    /// A [tally](ledgerline_protocol::tally) of this count covers it. A checkpoint does not say, so its own count stands in.
    pub count: u64,
}

#[derive(Clone)]
pub struct Listed {
    pub head: Head,
    pub writes: WritesHash,
    pub source: Source,
    pub range: Range<u32>,
}

impl Listed {
    /// `None` if it is in a parcel.
    pub fn body(&self) -> Option<Bytes> {
        Some(bodies::slice(self.source.whole()?, &self.range))
    }
}

/// The commits of one entry.
#[derive(Default)]
pub struct Batch {
    heads: Vec<Head>,
    parts: Vec<Part>,
    sources: SmallVec<[Source; 3]>,
    oldest_parcel: Option<ParcelId>,
    /// The memory that it keeps from being freed.
    bytes: usize,
}

struct Part {
    head: u32,
    source: u32,
    start: u32,
    writes: WritesHash,
}

/// A feed's note of a part.
#[derive(Clone, Copy)]
pub struct Noted {
    part: u32,
    length: u32,
}

impl Batch {
    pub fn push_head(&mut self, head: Head) {
        self.heads.push(head);
    }

    /// A branch of the last head.
    #[inline]
    pub fn push_part(&mut self, &Located { writes, source, ref range, .. }: &Located) -> Noted {
        let known = self.sources.iter().rposition(|it| it.is(source));
        let source = known.unwrap_or_else(|| {
            self.sources.push(source.clone());
            self.sources.len() - 1
        });
        let (head, source) = (self.heads.len() as u32 - 1, source as u32);
        self.parts.push(Part { head, source, start: range.start, writes });
        Noted { part: self.parts.len() as u32 - 1, length: range.len() as u32 }
    }

    /// Leaves an empty one, with room for as many commits again.
    pub fn take(&mut self) -> Arc<Self> {
        let Self { heads, parts, sources, .. } = self;
        let bytes = sources.iter().filter_map(Source::whole).map(Annex::size).sum::<usize>()
            + size_of_val(&heads[..])
            + size_of_val(&parts[..]);
        let (heads, parts) = (heads.split_off(0), parts.split_off(0));
        let oldest_parcel = sources.iter().filter_map(Source::parcel).min();
        Arc::new(Self { heads, parts, sources: std::mem::take(sources), oldest_parcel, bytes })
    }

    fn listed(&self, Noted { part, length }: Noted) -> Listed {
        let Part { head, source, start, writes } = self.parts[part as usize];
        let (head, source) = (self.heads[head as usize], self.sources[source as usize].clone());
        Listed { head, writes, source, range: start..start + length }
    }
}

/// They are numbered from zero, oldest first. None may be read between [`push`](Self::push) and [`share`](Self::share).
#[derive(Clone, Default)]
pub struct Owed {
    /// The place of the oldest, if there is any.
    start: FeedOffset,
    listed: VecDeque<Listed>,
    /// These follow. Each batch is with the place of the last that it has.
    noted: VecDeque<Noted>,
    batches: VecDeque<(FeedOffset, Arc<Batch>)>,
    batch_bytes: usize,
    /// After each of these places, no commit refers to a parcel before the next one's. After the last, none refers to any.
    parcels: VecDeque<(FeedOffset, ParcelId)>,
    bytes: usize,
}

impl Owed {
    pub fn len(&self) -> usize {
        self.listed.len() + self.noted.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn start(&self) -> Option<FeedOffset> {
        (self.len() > 0).then_some(self.start)
    }

    pub fn place(&self, number: usize) -> FeedOffset {
        FeedOffset(self.start.0.wrapping_add(number as u128))
    }

    /// How many are at that place or before it.
    pub fn count_through(&self, place: FeedOffset) -> usize {
        let count = place.0.checked_sub(self.start.0).map_or(0, |it| it.saturating_add(1));
        count.min(self.len() as u128) as usize
    }

    #[inline]
    pub fn push(&mut self, place: FeedOffset, noted: Noted) {
        self.make_room_at(place, noted.length as usize);
        self.noted.push_back(noted);
    }

    /// Only while none has been pushed.
    pub fn restore(&mut self, place: FeedOffset, listed: Listed) {
        self.make_room_at(place, listed.range.len());
        self.note_parcel(place, listed.source.parcel());
        self.listed.push_back(listed);
    }

    #[inline]
    fn make_room_at(&mut self, place: FeedOffset, body_bytes: usize) {
        if self.len() == 0 {
            self.start = place;
        }
        assert!(place == self.place(self.len()), "a feed has no gaps");
        self.bytes += COMMIT_BYTES + body_bytes;
    }

    /// Those that have been pushed since the last call are in this batch.
    pub fn share(&mut self, batch: &Arc<Batch>) {
        if self.noted.is_empty() {
            return;
        }
        let last = self.place(self.len() - 1);
        self.batches.push_back((last, batch.clone()));
        self.batch_bytes += batch.bytes;
        self.note_parcel(last, batch.oldest_parcel);
        while self.batch_bytes > WHOLE_BYTES && self.batches.len() > 1 {
            self.trim_oldest_batch();
        }
    }

    fn note_parcel(&mut self, last: FeedOffset, parcel: Option<ParcelId>) {
        let Some(parcel) = parcel else { return };
        while self.parcels.pop_back_if(|it| it.1 >= parcel).is_some() {}
        self.parcels.push_back((last, parcel));
    }

    /// No commit refers to an earlier one.
    pub fn oldest_parcel(&self) -> Option<ParcelId> {
        self.parcels.front().map(|it| it.1)
    }

    /// No commit after that place refers to a parcel before this one. `None` if none does at all.
    pub fn last_with_a_parcel_before(&self, parcel: ParcelId) -> Option<FeedOffset> {
        let later = self.parcels.partition_point(|it| it.1 < parcel);
        Some(self.parcels[later.checked_sub(1)?].0)
    }

    /// No commit up to that place refers to a parcel any more.
    pub fn forget_parcels_through(&mut self, place: FeedOffset) {
        while self.parcels.pop_front_if(|it| it.0 <= place).is_some() {}
    }

    /// Says where the body of the commit at that place is from now on, if that is still here.
    pub fn relocate(&mut self, place: FeedOffset, source: Source, start: u32) {
        let Some(number) = self.number_of(place) else { return };
        while self.listed.len() <= number {
            self.trim_oldest_batch();
        }
        let listed = &mut self.listed[number];
        (listed.source, listed.range) = (source, start..start + listed.range.len() as u32);
    }

    /// The same, for one that a checkpoint has left without its body. They must come in order.
    pub fn refer(&mut self, place: FeedOffset, parcel: ParcelId, range: Range<u32>) -> Option<()> {
        let number = self.number_of(place)?;
        let listed = self.listed.get_mut(number)?;
        self.bytes += range.len();
        (listed.source, listed.range) = (Source::Parcel(parcel), range);
        self.note_parcel(place, Some(parcel));
        Some(())
    }

    fn number_of(&self, place: FeedOffset) -> Option<usize> {
        let number = place.0.checked_sub(self.start.0)?.try_into().ok()?;
        (number < self.len()).then_some(number)
    }

    /// Lists its commits, and copies the bodies that it has, unless they are most of it.
    fn trim_oldest_batch(&mut self) {
        let (last, batch) = self.batches.pop_front().expect("some commits are only noted");
        let (first, count) = (self.listed.len(), self.count_through(last));
        self.listed.extend(self.noted.drain(..count - first).map(|it| batch.listed(it)));
        self.batch_bytes -= batch.bytes;
        let is_whole = |it: &Listed| it.source.whole().is_some();
        let size =
            self.listed.range(first..).filter(|it| is_whole(it)).map(|it| it.range.len()).sum();
        if 2 * size < batch.bytes {
            let mut bodies = Vec::with_capacity(size);
            for listed in self.listed.range_mut(first..) {
                let (start, Some(body)) = (bodies.len() as u32, listed.body()) else { continue };
                bodies.extend_from_slice(&body);
                listed.range = start..bodies.len() as u32;
                work::charge(cost::VISIT + body.len() as u64 / 4);
            }
            let source = Source::from(Bytes::from(bodies));
            let copied = self.listed.range_mut(first..).filter(|it| is_whole(it));
            copied.for_each(|it| it.source = source.clone());
        }
    }

    /// Returns how much room that makes.
    pub fn drop_first(&mut self, count: usize) -> usize {
        let listed = count.min(self.listed.len());
        let lengths = self.listed.drain(..listed).map(|it| it.range.len());
        let lengths =
            lengths.chain(self.noted.drain(..count - listed).map(|it| it.length as usize));
        let freed = count * COMMIT_BYTES + lengths.sum::<usize>();
        (self.start, self.bytes) = (self.place(count), self.bytes - freed);
        while let Some((_, batch)) = self.batches.pop_front_if(|it| it.0 < self.start) {
            self.batch_bytes -= batch.bytes;
        }
        self.forget_parcels_through(self.start.previous());
        freed
    }

    pub fn get(&self, number: usize) -> Listed {
        self.listed.get(number).cloned().unwrap_or_else(|| {
            let (batch, noted) = self.find_noted(number);
            batch.listed(noted)
        })
    }

    pub fn head(&self, number: usize) -> &Head {
        self.listed.get(number).map(|it| &it.head).unwrap_or_else(|| {
            let (batch, noted) = self.find_noted(number);
            &batch.heads[batch.parts[noted.part as usize].head as usize]
        })
    }

    fn find_noted(&self, number: usize) -> (&Batch, Noted) {
        let earlier = self.batches.partition_point(|it| it.0 < self.place(number));
        (&self.batches[earlier].1, self.noted[number - self.listed.len()])
    }

    /// Where the whole bodies up to that place lie, and perhaps some others.
    pub fn annexes_through(&self, place: FeedOffset) -> impl Iterator<Item = &Annex> {
        let batches = self.batches.iter().take(self.batches.partition_point(|it| it.0 < place) + 1);
        let listed = self.listed.iter().take(self.count_through(place)).map(|it| &it.source);
        listed.chain(batches.flat_map(|it| &it.1.sources)).filter_map(Source::whole)
    }

    pub fn count_listed_as(&mut self, count: u64) {
        self.listed.iter_mut().for_each(|it| it.head.count = count);
    }
}
