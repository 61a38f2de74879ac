//! Numbers the seats, so that a map's trees compare no text.

use ledgerline_model::Text;
use ledgerline_model::claim::Seat;
use ledgerline_protocol::HashMap;
use smallvec::SmallVec;

/// A row's number, above a seat's in that row. So seats adjoin exactly if their places are consecutive.
pub type Place = u128;

/// About what a row takes, apart from a stem that is too long to lie inline.
const ROW_BYTES: usize = 3 * size_of::<Seat>();

/// The seats of a row have one stem, and as many digits. Each row goes by its seat zero.
#[derive(Default)]
pub struct Rows {
    zeros: Vec<Seat>,
    /// By stem.
    numbers: HashMap<Text, SmallVec<[usize; 1]>>,
    /// The next seat is likely to be in it too.
    last: usize,
    bytes: usize,
}

impl Rows {
    /// `None` if its row has no number.
    pub fn find(&mut self, seat: &Seat) -> Option<Place> {
        let in_last = |rows: &Self| seat.beyond(rows.zeros.get(rows.last)?);
        let number = in_last(self).or_else(|| {
            let mut numbers = self.numbers.get(stem_of(&seat.key()))?.iter();
            self.last = *numbers.find(|&&it| seat.beyond(&self.zeros[it]).is_some())?;
            in_last(self)
        })?;
        Some((self.last as Place) << 64 | Place::from(number))
    }

    pub fn find_or_add(&mut self, seat: &Seat) -> Place {
        self.find(seat).unwrap_or_else(|| {
            self.numbers.entry(stem_of(&seat.key()).into()).or_default().push(self.zeros.len());
            self.zeros.push(seat.zero());
            self.bytes += ROW_BYTES + 2 * seat.stem_bytes();
            self.find(seat).expect("it was just added")
        })
    }

    pub fn key_at(&self, place: Place) -> Text {
        self.zeros[(place >> 64) as usize].plus(place as u64).expect("it is a seat's").key()
    }

    /// Whether a row other than this seat's could have keys both below it and from `later` on, as `A6` and `A7` lie
    /// around `A60`. Its stem would begin both.
    pub fn is_any_around(&self, seat: &str, later: &[u8]) -> bool {
        let (key, own_stem) = (seat.as_bytes(), stem_of(seat).len());
        let shared = std::iter::zip(key, later).take_while(|(a, b)| a == b).count();
        let ends_a_stem =
            |&at: &usize| key[at].is_ascii_digit() && (at == 0 || !key[at - 1].is_ascii_digit());
        (0..=shared.min(own_stem)).filter(ends_a_stem).any(|at| {
            self.numbers.get(&seat[..at]).is_some_and(|it| it.len() > usize::from(at == own_stem))
        })
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

fn stem_of(seat: &str) -> &str {
    seat.trim_end_matches(|it: char| it.is_ascii_digit())
}
