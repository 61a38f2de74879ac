//! One feed's commits, as memory holds them.
//!
//! Every replica is given every branch, and nearly all are dropped unread. So an entry's commits are written down once, end
//! to end, in a [`Batch`] that the feeds share, and a feed notes only which parts of it are its own. A commit that stays for
//! long is *listed* by itself, so that its batch can go.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use ledgerline_model::{Term, Timestamp, TxnId};
use ledgerline_protocol::{FeedOffset, WritesHash, work};
use ledgerline_replica::Annex;
use smallvec::SmallVec;

use crate::decision::bodies::Located;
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
    pub source: Annex,
    pub range: Range<u32>,
}

impl Listed {
    pub fn body(&self) -> Bytes {
        self.source.bytes().slice(self.range.start as usize..self.range.end as usize)
    }
}

/// The commits of one entry.
#[derive(Default)]
pub struct Batch {
    heads: Vec<Head>,
    parts: Vec<Part>,
    sources: SmallVec<[Annex; 2]>,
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
        let bytes = sources.iter().map(Annex::size).sum::<usize>()
            + size_of_val(&heads[..])
            + size_of_val(&parts[..]);
        let (heads, parts) = (heads.split_off(0), parts.split_off(0));
        Arc::new(Self { heads, parts, sources: std::mem::take(sources), bytes })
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
    /// These follow. Each batch is with the place of the first that it has.
    noted: VecDeque<Noted>,
    batches: VecDeque<(FeedOffset, Arc<Batch>)>,
    batch_bytes: usize,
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

    /// Those that were pushed from that place on are in this batch.
    pub fn share(&mut self, first: FeedOffset, batch: &Arc<Batch>) {
        self.batches.push_back((first, batch.clone()));
        self.batch_bytes += batch.bytes;
        self.drop_unused_batches();
        while self.batch_bytes > WHOLE_BYTES && self.batches.len() > 1 {
            self.trim_oldest_batch();
        }
    }

    /// Lists its commits, and copies their bodies unless they are most of it.
    fn trim_oldest_batch(&mut self) {
        let first = self.listed.len();
        let whole_bytes = self.batches[0].1.bytes;
        self.list_first(self.count_through(self.batches[1].0.previous()));
        let size: usize = self.listed.range(first..).map(|it| it.range.len()).sum();
        if 2 * size < whole_bytes {
            let mut bodies = Vec::with_capacity(size);
            for listed in self.listed.range_mut(first..) {
                let start = bodies.len() as u32;
                bodies.extend_from_slice(&listed.body());
                listed.range = start..bodies.len() as u32;
                work::charge(cost::VISIT + listed.range.len() as u64 / 4);
            }
            let source = Annex::from(Bytes::from(bodies));
            self.listed.range_mut(first..).for_each(|it| it.source = source.clone());
        }
    }

    fn list_first(&mut self, count: usize) {
        while self.listed.len() < count {
            self.listed.push_back(self.get(self.listed.len()));
            self.noted.pop_front();
        }
        self.drop_unused_batches();
    }

    /// Returns how much room that makes.
    pub fn drop_first(&mut self, count: usize) -> usize {
        let listed = count.min(self.listed.len());
        let lengths = self.listed.drain(..listed).map(|it| it.range.len());
        let lengths =
            lengths.chain(self.noted.drain(..count - listed).map(|it| it.length as usize));
        let freed = count * COMMIT_BYTES + lengths.sum::<usize>();
        (self.start, self.bytes) = (self.place(count), self.bytes - freed);
        self.drop_unused_batches();
        freed
    }

    fn drop_unused_batches(&mut self) {
        let first = self.place(self.listed.len());
        while self.noted.is_empty() || self.batches.get(1).is_some_and(|next| next.0 <= first) {
            let Some((_, batch)) = self.batches.pop_front() else { return };
            self.batch_bytes -= batch.bytes;
        }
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
        let later = self.batches.partition_point(|it| it.0 <= self.place(number));
        (&self.batches[later - 1].1, self.noted[number - self.listed.len()])
    }

    /// Where the bodies up to that place lie, and perhaps some others.
    pub fn sources_through(&self, place: FeedOffset) -> impl Iterator<Item = &Annex> {
        let batches = self.batches.iter().take_while(move |it| it.0 <= place);
        let listed = self.listed.iter().take(self.count_through(place)).map(|it| &it.source);
        listed.chain(batches.flat_map(|it| &it.1.sources))
    }

    pub fn count_listed_as(&mut self, count: u64) {
        self.listed.iter_mut().for_each(|it| it.head.count = count);
    }
}
