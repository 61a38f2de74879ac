//! Numbers the seats, so that a map's trees compare no text.

use ledgerline_model::Text;
use ledgerline_model::claim::Seat;
use ledgerline_protocol::HashMap;

/// A row's number, above a seat's in that row. So seats adjoin exactly if their places are consecutive.
pub type Place = u128;

/// About what a row takes, apart from a stem that is too long to lie inline.
const ROW_BYTES: usize = 3 * size_of::<Seat>();

/// The seats of a row have one stem, and as many digits. Each row goes by its seat zero.
#[derive(Default)]
pub struct Rows {
    zeros: Vec<Seat>,
    numbers: HashMap<Seat, usize>,
    /// The next seat is likely to be in it too.
    last: usize,
    bytes: usize,
}

impl Rows {
    /// `None` if its row has no number.
    pub fn find(&mut self, seat: &Seat) -> Option<Place> {
        let in_last = |rows: &Self| seat.beyond(rows.zeros.get(rows.last)?);
        let number = in_last(self).or_else(|| {
            self.last = *self.numbers.get(&seat.zero())?;
            in_last(self)
        })?;
        Some((self.last as Place) << 64 | Place::from(number))
    }

    pub fn find_or_add(&mut self, seat: &Seat) -> Place {
        self.find(seat).unwrap_or_else(|| {
            self.numbers.insert(seat.zero(), self.zeros.len());
            self.zeros.push(seat.zero());
            self.bytes += ROW_BYTES + 2 * seat.stem_bytes();
            self.find(seat).expect("it was just added")
        })
    }

    pub fn key_at(&self, place: Place) -> Text {
        self.zeros[(place >> 64) as usize].plus(place as u64).expect("it is a seat's").key()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
