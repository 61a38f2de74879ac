//! The table's newest rows: one append-only buffer, indexed by group.
//!
//! A push costs one hash lookup and, mostly, no allocation. Groups are put in order only when the
//! memtable is flushed, which happens on another thread.

use std::borrow::Cow;

use ledgerline_protocol::HashMap;
use smallvec::SmallVec;

use super::group_of;

/// A row is this header (the offset of the key's previous row, then two lengths), key and value.
const HEADER_BYTES: usize = 12;
const NONE: u32 = u32::MAX;

#[derive(Default)]
pub struct Memtable {
    rows: Vec<u8>,
    /// The offset of each key's newest row, in order of key.
    groups: HashMap<u64, SmallVec<[u32; 4]>>,
}

struct Row<'a> {
    older: Option<u32>,
    key: &'a [u8],
    value: &'a [u8],
}

impl Memtable {
    /// An empty one with room for as much as this holds, so that growing causes no stall.
    pub fn successor(&self) -> Self {
        Self {
            rows: Vec::with_capacity(self.rows.len() * 2),
            groups: HashMap::with_capacity_and_hasher(self.groups.len(), Default::default()),
        }
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() + self.groups.len() * 32
    }

    /// How many keys and groups there are.
    pub fn names(&self) -> usize {
        self.groups.values().map(|keys| keys.len() + 1).sum()
    }

    pub fn push(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        let at = u32::try_from(self.rows.len()).expect("flushed long before 4 GiB");
        let keys = self.groups.entry(group_of(key)).or_default();
        let older = match keys.binary_search_by(|&at| row(&self.rows, at).key.cmp(key)) {
            Ok(found) => std::mem::replace(&mut keys[found], at),
            Err(place) => {
                keys.insert(place, at);
                NONE
            }
        };
        self.rows.extend_from_slice(&[0; HEADER_BYTES]);
        self.rows.extend_from_slice(key);
        write(&mut self.rows);
        let (header, row) = self.rows[at as usize..].split_at_mut(HEADER_BYTES);
        let fields = [older, key.len() as u32, (row.len() - key.len()) as u32];
        header.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
    }

    /// Newest first.
    pub fn values<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let newest = self.keys_from(key).first().map(|&at| row(&self.rows, at));
        let newest = newest.filter(|row| row.key == key);
        std::iter::successors(newest, |newer| newer.older.map(|at| row(&self.rows, at)))
            .map(|row| row.value)
    }

    /// The rest of `from`'s group.
    pub fn seek(&self, from: &[u8]) -> Rows<'_> {
        Rows::new(&self.rows, Cow::Borrowed(self.keys_from(from)))
    }

    pub fn all(&self) -> Rows<'_> {
        let mut groups: Vec<_> = self.groups.iter().map(|(group, keys)| (*group, keys)).collect();
        groups.sort_unstable_by_key(|(group, _)| *group);
        Rows::new(&self.rows, groups.into_iter().flat_map(|(_, keys)| keys).copied().collect())
    }

    fn keys_from(&self, from: &[u8]) -> &[u32] {
        let keys = self.groups.get(&group_of(from)).map_or(&[][..], |keys| keys);
        &keys[keys.partition_point(|&at| row(&self.rows, at).key < from)..]
    }
}

fn row(rows: &[u8], at: u32) -> Row<'_> {
    let (header, rest) = rows[at as usize..].split_at(HEADER_BYTES);
    let field = |n: usize| u32::from_le_bytes(header.as_chunks().0[n]);
    let (key, rest) = rest.split_at(field(1) as usize);
    Row { older: Some(field(0)).filter(|&at| at != NONE), key, value: &rest[..field(2) as usize] }
}

/// Rows in order of key, and each key's newest first.
pub struct Rows<'a> {
    rows: &'a [u8],
    keys: Cow<'a, [u32]>,
    next_key: usize,
    current: Option<Row<'a>>,
}

impl<'a> Rows<'a> {
    fn new(rows: &'a [u8], keys: Cow<'a, [u32]>) -> Self {
        let mut this = Self { rows, keys, next_key: 0, current: None };
        this.skip_key();
        this
    }

    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        self.current.as_ref().map(|row| (row.key, row.value))
    }

    pub fn advance(&mut self) {
        match self.current.as_ref().and_then(|row| row.older) {
            Some(older) => self.current = Some(row(self.rows, older)),
            None => self.skip_key(),
        }
    }

    pub fn skip_key(&mut self) {
        self.current = self.keys.get(self.next_key).map(|&at| row(self.rows, at));
        self.next_key += 1;
    }
}
