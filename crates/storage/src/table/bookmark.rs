//! Where a scan has got to in each layer, kept while its request is set aside.
//!
//! A seek loads a block of every layer, and a replica that has just become leader can have hundreds of
//! layers. With a bookmark that can be done a few layers at a time, and need not be done again after
//! each pause. Runs never change, so a place in one is good for as long as that run is in the table.

use std::collections::BTreeMap;

use super::{layer, run::Place};

/// A block is as large as its largest value, so a scan of large values may have to do without.
/// Calculated: this is three ordinary blocks for each layer that a table can have.
const MOST_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Bookmark {
    key: Vec<u8>,
    /// By the name of a run: its first row from that key on, of those that its layer then had.
    places: BTreeMap<u64, Place>,
}

impl Bookmark {
    /// Each of `layers` must be at its first row from `key` on.
    pub(super) fn new(key: &[u8], layers: Vec<layer::Rows>) -> Self {
        if !Self::can_hold(&layers) {
            return Self::default();
        }
        Self {
            key: key.into(),
            places: layers.into_iter().filter_map(layer::Rows::leave).collect(),
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.key.len() + self.places.values().map(Place::memory_bytes).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub(super) fn can_hold<'a>(layers: impl IntoIterator<Item = &'a layer::Rows<'a>>) -> bool {
        layers.into_iter().map(layer::Rows::block_bytes).sum::<usize>() <= MOST_BYTES
    }

    /// Itself, if it is for this key.
    pub(super) fn only_for(self, key: &[u8]) -> Self {
        if self.key == key { self } else { Self::default() }
    }

    pub(super) fn len(&self) -> usize {
        self.places.len()
    }

    pub(super) fn take(&mut self, run: u64) -> Option<Place> {
        self.places.remove(&run)
    }
}
