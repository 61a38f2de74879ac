//! A leader's parcels, from their proposal until they have entries.

use std::collections::VecDeque;

use bytes::Bytes;
use ledgerline_model::Term;
use ledgerline_storage::Packing;

use super::ParcelId;
use super::coding::Coded;
use crate::label::Label;

#[derive(Default)]
pub struct Outbox {
    next: ParcelId,
    /// In the order of their numbers. Those that are packed come first.
    parcels: VecDeque<(ParcelId, Bytes, Option<Box<Packed>>)>,
}

pub struct Packed {
    pub label: Label,
    pub coded: Coded,
}

impl Packed {
    /// Long work, for another thread.
    pub fn new(id: ParcelId, bodies: &[u8]) -> Self {
        let mut packed = Vec::new();
        Packing::Tight.pack(bodies, &mut packed);
        let (coded, packed_bytes) = (Coded::new(&packed), packed.len() as u32);
        Self {
            label: Label { number: id.number, packed_bytes, checksums: coded.checksums() },
            coded,
        }
    }
}

impl Outbox {
    pub fn add(&mut self, term: Term, bodies: Bytes) -> ParcelId {
        let id = self.next.max(ParcelId { term, number: 0 });
        self.next = id.next();
        self.parcels.push_back((id, bodies, None));
        id
    }

    /// A result that comes after its term's end is dropped.
    pub fn handle_packed(&mut self, id: ParcelId, packed: Box<Packed>) {
        if let Some(parcel) = self.parcels.iter_mut().find(|it| it.0 == id) {
            parcel.2 = Some(packed);
        }
    }

    pub fn has_packed(&self) -> bool {
        self.parcels.front().is_some_and(|it| it.2.is_some())
    }

    pub fn take_packed(&mut self) -> Option<(ParcelId, Bytes, Packed)> {
        let (id, bodies, packed) = self.parcels.pop_front_if(|it| it.2.is_some())?;
        Some((id, bodies, *packed?))
    }

    pub fn bodies(&self, id: ParcelId) -> Option<&Bytes> {
        self.parcels.iter().find(|it| it.0 == id).map(|it| &it.1)
    }

    pub fn bytes(&self) -> usize {
        self.parcels.iter().map(|it| it.1.len()).sum()
    }

    pub fn drop_before(&mut self, id: ParcelId) {
        self.parcels.retain(|it| it.0 >= id);
    }

    pub fn clear(&mut self) {
        self.parcels.clear();
    }
}
