//! Finding a key's values, or the start of a scan, among the memtables and the layers.

use std::{mem, ops::ControlFlow};

use ledgerline_protocol::probe;
use ledgerline_protocol::work::{self, Allowance};

use super::{Bookmark, Cursor, Table, cost, cursor::Source, run};
use crate::{Fault, Miss};

/// A lookup that has skipped all the values in so many layers finds its layer by a binary search. Most
/// snapshots are recent, and get there sooner in order. Guessed.
const LAYERS_PASSED_IN_ORDER: usize = 3;

impl Table {
    /// Begins to load what lookups and pushes in these families will need of the memtable, and its next
    /// `bytes`. It is quicker for many families at once.
    pub fn prefetch_memtable(&self, families: &[u64], bytes: usize) {
        self.active.prefetch(families, bytes);
    }

    /// The same for what a lookup of the key will need of the newest layers' filters.
    pub fn prefetch_filters(&self, key: &[u8]) {
        self.layers.prefetching(key, run::hash(key)).next();
    }

    /// Shows the key's values to `visit`, newest first, until it breaks.
    pub fn values<T>(
        &self,
        key: &[u8],
        visit: impl FnMut(&[u8]) -> ControlFlow<T>,
    ) -> Result<Option<T>, Fault> {
        self.values_from(key, |_| false, visit)
    }

    /// Like [`values`](Self::values), but begins at the first value for which `skip` is false.
    /// If `skip` is true of a value, it must be true of all newer ones. The number of blocks that
    /// the search reads is logarithmic in the number of layers, and in the number of the key's values.
    pub fn values_from<T>(
        &self,
        key: &[u8],
        skip: impl Fn(&[u8]) -> bool,
        mut visit: impl FnMut(&[u8]) -> ControlFlow<T>,
    ) -> Result<Option<T>, Fault> {
        let mut has_begun = false;
        for mut values in self.memtables().map(|memtable| memtable.values(key)) {
            values.skip_values(|value| !has_begun && skip(value));
            while let Some((_, value)) = values.row() {
                has_begun = true;
                if let ControlFlow::Break(found) = visit(value) {
                    return Ok(Some(found));
                }
                values.advance();
            }
        }
        self.lookups.update(|count| count + 1);
        let hash = run::hash(key);
        let (mut layers, mut passed) = (self.layers.prefetching(key, hash).zip(1..), 0);
        while let Some((layer, depth)) = layers.next() {
            let mut rows = match layer.find(key, hash) {
                Ok(Some(rows)) => rows,
                Ok(None) => continue,
                // While filters are missing, the key may be in an older layer, so what those need is read
                // at the same time. But a busy key is in most layers, and only the newest is likely to matter.
                Err(Fault::Miss(mut miss)) => {
                    let mut last = layer;
                    while !last.is_known_to_hold(key, hash)
                        && let Some((older, _)) = layers.next()
                    {
                        miss.absorb(older.find(key, hash))?;
                        last = older;
                    }
                    return Err(Fault::Miss(miss));
                }
                Err(fault) => return Err(fault),
            };
            rows.skip_values(key, |value| !has_begun && skip(value))?;
            while let Some((_, value)) = rows.row().filter(|(found, _)| *found == key) {
                has_begun = true;
                if let ControlFlow::Break(found) = visit(value) {
                    return Ok(Some(found));
                }
                rows.advance()?;
            }
            passed += usize::from(!has_begun);
            if !has_begun && passed == LAYERS_PASSED_IN_ORDER {
                let count = self.layers.count_skippable(depth, key, hash, &skip)?;
                layers.by_ref().take(count).for_each(drop);
            }
        }
        Ok(None)
    }

    /// A cursor at the first key not below `from`. It is only meaningful within that key's family,
    /// and only until one of its moves fails, as with a [`Miss`].
    pub fn seek(&self, from: &[u8]) -> Result<Cursor<'_>, Fault> {
        let (bookmark, allowance) = (&mut Bookmark::default(), Allowance::of(work::Work::MAX));
        Ok(self.seek_within(from, bookmark, allowance)?.expect("that allowance lasts"))
    }

    /// The same, but it may give `None` once the allowance is spent, and is then to be called again with
    /// the same bookmark. The table may change between the calls.
    pub fn seek_within(
        &self,
        from: &[u8],
        bookmark: &mut Bookmark,
        allowance: Allowance,
    ) -> Result<Option<Cursor<'_>>, Fault> {
        self.lookups.update(|count| count + 1);
        work::charge(cost::FAMILY);
        let (mut known, hash) = (mem::take(bookmark).only_for(from), run::hash(&from[..8]));
        let known_count = known.len();
        let layers = self.layers.iter().rev();
        let mut found =
            Vec::from_iter(layers.map(|it| (it, it.return_to(from, |run| known.take(run)))));
        let mut count = found.iter().filter(|(_, rows)| rows.is_some()).count();
        // A scan needs every layer, so once one has missed it has them all read at once.
        let mut miss = Miss::default();
        for at in 0..found.len() {
            if found[at].1.is_some() {
                continue;
            }
            // Each call ends with more places than the last, so merges cannot keep a seek from ending.
            if count > known_count
                && allowance.is_spent()
                && miss.is_empty()
                && Bookmark::can_hold(found.iter().flat_map(|(_, rows)| rows))
            {
                probe!("a seek is paused between two layers");
                *bookmark = Bookmark::new(from, found.into_iter().flat_map(|it| it.1).collect());
                return Ok(None);
            }
            let (layer, rows) = &mut found[at];
            *rows = miss.absorb(layer.scan(from, hash))?.flatten();
            count += usize::from(rows.is_some());
        }
        if !miss.is_empty() {
            return Err(Fault::Miss(miss));
        }
        let in_memory = self.memtables().filter_map(|memtable| memtable.seek(from));
        let on_disk = found.into_iter().flat_map(|(_, rows)| rows).map(Source::Layer);
        Ok(Some(Cursor::new(in_memory.map(Source::Indexed).chain(on_disk).collect())))
    }
}
