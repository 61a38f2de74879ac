//! The table's newest rows, in one append-only buffer.
//!
//! It is indexed only from its first lookup on. A follower never looks anything up, so for two
//! replicas of three a push is a copy to the end of a buffer, and the sorting happens at the flush,
//! on another thread.
//!
//! The buffer's end may be *ahead* of the log: rows that a leader has pushed and is yet to see
//! replicated. They are read like any others, but are never flushed, and can be taken back.

use std::{borrow::Cow, sync::OnceLock};

use ledgerline_protocol::HashMap;
use smallvec::SmallVec;

use super::family_of;

/// A row is the lengths of its key and value, then those. It goes by its offset.
const HEADER_BYTES: usize = 8;
const LOOK_AHEAD: usize = 32;

#[derive(Default)]
pub struct Memtable {
    rows: Vec<u8>,
    count: usize,
    /// How many bytes at the end are ahead of the log.
    ahead: usize,
    index: OnceLock<Index>,
    /// What the last memtable's index grew to. Growing a large one would be a stall.
    expected_families: usize,
}

struct Index {
    /// Each key's newest row, in order of key.
    families: HashMap<u64, SmallVec<[u32; 4]>>,
    /// Each row that is not its key's first, with the row before it. In order.
    older: Vec<(u32, u32)>,
}

impl Memtable {
    /// A new one with room for as much as this holds. The rows that are ahead move to it.
    pub fn successor(&mut self) -> Self {
        let expected_families = self.index.get().map_or(0, |index| index.families.len());
        let rows = Vec::with_capacity((self.rows.len() * 3 / 2).next_power_of_two());
        let mut next = Self { rows, ahead: self.ahead, expected_families, ..Self::default() };
        next.append(self.ahead());
        self.retract();
        next
    }

    pub fn logged_bytes(&self) -> usize {
        self.rows.len() - self.ahead
    }

    pub fn push(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        let at = self.rows.len();
        self.rows.extend_from_slice(&[0; HEADER_BYTES]);
        self.rows.extend_from_slice(key);
        write(&mut self.rows);
        let (header, row) = self.rows[at..].split_at_mut(HEADER_BYTES);
        let lengths = [key.len() as u32, (row.len() - key.len()) as u32];
        header.copy_from_slice(lengths.map(u32::to_le_bytes).as_flattened());
        self.note_rows_from(at);
    }

    pub fn push_ahead(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        let before = self.rows.len();
        self.push(key, write);
        self.ahead += self.rows.len() - before;
    }

    pub fn ahead(&self) -> &[u8] {
        &self.rows[self.logged_bytes()..]
    }

    pub fn apply(&mut self, rows: &[u8]) {
        if self.ahead == 0 {
            return self.append(rows);
        }
        debug_assert!(self.ahead().starts_with(rows), "rows are logged in the order pushed");
        self.ahead -= rows.len();
    }

    pub fn retract(&mut self) {
        let end = self.logged_bytes();
        let retracted: Vec<_> = offsets(&self.rows, end).collect();
        if let Some(index) = self.index.get_mut() {
            retracted.iter().rev().for_each(|&at| index.remove_last(&self.rows, at));
        }
        self.rows.truncate(end);
        (self.count, self.ahead) = (self.count - retracted.len(), 0);
    }

    /// Newest first.
    pub fn values<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let index = self.index();
        let keys = index.family(key);
        let newest = search(&self.rows, keys, key).ok().map(|found| keys[found]);
        // Lazily, since most callers stop at the first.
        let (mut previous, mut links) = (None, &index.older[..]);
        std::iter::from_fn(move || {
            let at = previous.map_or(newest, |newer| older_than(newer, &mut links))?;
            previous = Some(at);
            Some(row(&self.rows, at).1)
        })
    }

    /// The rest of `from`'s family.
    pub fn seek(&self, from: &[u8]) -> Rows<'_> {
        let index = self.index();
        let keys = index.family(from);
        let (Ok(first) | Err(first)) = search(&self.rows, keys, from);
        Rows::new(&self.rows, Cow::Borrowed(&keys[first..]), Some(index))
    }

    /// All that are logged.
    pub fn all(&self) -> Rows<'_> {
        let key = |at| row(&self.rows, at).0;
        let mut sorted = Vec::with_capacity(self.count);
        sorted.extend(
            offsets(&self.rows[..self.logged_bytes()], 0).map(|at| (family_of(key(at)), at)),
        );
        sorted.sort_unstable();
        for family in sorted.chunk_by_mut(|a, b| a.0 == b.0) {
            // A stable sort is quick on rows that came nearly in order.
            family.reverse();
            family.sort_by_key(|(_, at)| key(*at));
        }
        Rows::new(&self.rows, sorted.into_iter().map(|(_, at)| at).collect(), None)
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| {
            let families =
                HashMap::with_capacity_and_hasher(self.expected_families, <_>::default());
            let mut index = Index { families, older: Vec::new() };
            offsets(&self.rows, 0).for_each(|at| index.add(&self.rows, at));
            index
        })
    }

    fn append(&mut self, rows: &[u8]) {
        self.rows.extend_from_slice(rows);
        self.note_rows_from(self.rows.len() - rows.len());
    }

    fn note_rows_from(&mut self, first: usize) {
        for at in offsets(&self.rows, first) {
            self.count += 1;
            if let Some(index) = self.index.get_mut() {
                index.add(&self.rows, at);
            }
        }
    }
}

fn offsets(rows: &[u8], mut next: usize) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let at = u32::try_from(next).expect("flushed long before 4 GiB");
        let (key, value) = (next < rows.len()).then(|| row(rows, at))?;
        next += HEADER_BYTES + key.len() + value.len();
        Some(at)
    })
}

impl Index {
    fn add(&mut self, rows: &[u8], at: u32) {
        let (key, _) = row(rows, at);
        let keys = self.families.entry(family_of(key)).or_default();
        match search(rows, keys, key) {
            Ok(found) => self.older.push((at, std::mem::replace(&mut keys[found], at))),
            Err(place) => keys.insert(place, at),
        }
    }

    /// The undo of the latest [`add`](Self::add).
    fn remove_last(&mut self, rows: &[u8], at: u32) {
        let (key, _) = row(rows, at);
        let keys = self.families.get_mut(&family_of(key)).expect("it was added");
        let found = search(rows, keys, key).expect("it was added");
        match self.older.pop_if(|(newer, _)| *newer == at) {
            Some((_, older)) => keys[found] = older,
            None => drop(keys.remove(found)),
        }
    }

    fn family(&self, key: &[u8]) -> &[u32] {
        self.families.get(&family_of(key)).map_or(&[], |keys| keys)
    }
}

/// Follows a row's link, and drops the links after it. A hot key's next one is among the last few.
fn older_than(newer: u32, links: &mut &[(u32, u32)]) -> Option<u32> {
    let near = links.len().saturating_sub(8);
    let from = if links.get(near)?.0 <= newer { near } else { 0 };
    let found = from + links[from..].binary_search_by_key(&newer, |(newer, _)| *newer).ok()?;
    let (_, older) = links[found];
    *links = &links[..found];
    Some(older)
}

/// Each probe is likely a cache miss, so the two ends come first: in a large family, the key is
/// mostly a new one after all the others, or a summary before them.
fn search(rows: &[u8], keys: &[u32], key: &[u8]) -> Result<usize, usize> {
    let compare = |&at: &u32| row(rows, at).0.cmp(key);
    if keys.last().is_none_or(|last| compare(last).is_lt()) {
        return Err(keys.len());
    }
    match compare(&keys[0]) {
        std::cmp::Ordering::Less => keys.binary_search_by(compare),
        std::cmp::Ordering::Equal => Ok(0),
        std::cmp::Ordering::Greater => Err(0),
    }
}

/// A key and its value.
type Row<'a> = (&'a [u8], &'a [u8]);

fn row(rows: &[u8], at: u32) -> Row<'_> {
    let (header, rest) = rows[at as usize..].split_at(HEADER_BYTES);
    let length = |n: usize| u32::from_le_bytes(header.as_chunks().0[n]) as usize;
    let (key, rest) = rest.split_at(length(0));
    (key, &rest[..length(1)])
}

/// Rows in order of key, and each key's newest first.
pub struct Rows<'a> {
    rows: &'a [u8],
    /// Every row, or else only each key's newest, and the index has the others.
    listed: Cow<'a, [u32]>,
    index: Option<&'a Index>,
    next_listed: usize,
    current: Option<(u32, Row<'a>)>,
}

impl<'a> Rows<'a> {
    fn new(rows: &'a [u8], listed: Cow<'a, [u32]>, index: Option<&'a Index>) -> Self {
        let mut this = Self { rows, listed, index, next_listed: 0, current: None };
        this.next_listed();
        this
    }

    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        self.current.map(|(_, row)| row)
    }

    pub fn advance(&mut self) {
        match self
            .index
            .zip(self.current)
            .and_then(|(index, (at, _))| older_than(at, &mut &index.older[..]))
        {
            Some(older) => self.current = Some((older, row(self.rows, older))),
            None => self.next_listed(),
        }
    }

    pub fn skip_key(&mut self, key: &[u8]) {
        while self.row().is_some_and(|(next, _)| next == key) {
            self.next_listed();
        }
    }

    fn next_listed(&mut self) {
        // Rows are scattered. Touching the next few together makes their cache misses overlap.
        if self.next_listed.is_multiple_of(LOOK_AHEAD) {
            let next = self.listed.iter().skip(self.next_listed).take(LOOK_AHEAD);
            let ends = next.flat_map(|&at| [at, at + 64].map(|at| self.rows.get(at as usize)));
            std::hint::black_box(ends.flatten().fold(0, |sum, byte| sum ^ byte));
        }
        self.current = self.listed.get(self.next_listed).map(|&at| (at, row(self.rows, at)));
        self.next_listed += 1;
    }
}
