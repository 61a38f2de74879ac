//! The [parcels](crate::parcels) that go to a reader with the entries that name them.
//!
//! Both come from one replica in one turn, so they are of one history.

use ledgerline_protocol::lending::{Lent, LentParcel};

use crate::{Annex, ParcelId};

/// The owner's word on what may be lent after some index.
#[derive(Clone)]
pub struct Enclosure {
    /// No later entry may be.
    pub last_index: u64,
    /// Each with the first index at which the reader may need it.
    pub parcels: Vec<(u64, ParcelId, Annex)>,
}

impl Enclosure {
    /// It may unpack them, so it is for a job.
    pub(super) fn add_to(self, lent: Lent) -> Lent {
        let Lent::Log(mut stretch) = lent else { return lent };
        stretch.entries.truncate((self.last_index - stretch.after.index) as usize);
        let last_index = stretch.after.index + stretch.entries.len() as u64;
        let needed = self.parcels.into_iter().filter(|it| it.0 <= last_index);
        let parcels = needed.map(|(_, ParcelId { term, number }, annex)| LentParcel {
            term,
            number,
            bodies: annex.bytes(),
        });
        Lent::LogWithParcels(stretch, parcels.collect())
    }
}
