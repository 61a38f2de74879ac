//! The [notes](ledgerline_protocol::notes) that this node keeps of slow and refused transactions.
//!
//! Each [`Kind`] has a ring, so a flood of one erases no other. Under overload nearly every transaction would be
//! noted. So beyond a burst only a sample is, chosen by the id, which makes a gateway and a leader choose the same ones.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_model::{Outcome, Reason, layout::ClusterVersion};
use ledgerline_protocol::notes::{Blamed, Notes};
use ledgerline_protocol::{Moment, Response, TxnKey};

use super::Shared;

// So few are noted that the turn's budget is not charged.

/// Of each kind. An id takes about 400 bytes, and up to 2 KiB more if its keys have the longest names.
const RING: usize = 16_384;
/// So many ids of a kind are all noted, and then one in each `SUSTAINED_US`.
const BURST: u64 = 4_096;
const SUSTAINED_US: u64 = 2_000;
/// With each so many ids beyond the burst, the sample is halved.
const HALVED_AFTER: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Slow,
    /// It was aborted for a passing reason, other than a conflict.
    Hindered,
    /// A conflict, a retry, or a transfer to the wrong account. An application may have any number of those.
    Routine,
    TurnedAway,
}

impl Kind {
    /// `None` if the outcome alone is not worth a note.
    pub fn of(outcome: Outcome) -> Option<Self> {
        match outcome {
            Outcome::Aborted { reason: Reason::Conflict, .. } => Some(Self::Routine),
            Outcome::Aborted { reason, .. } if reason.is_transient() => Some(Self::Hindered),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Notebook {
    notes: BTreeMap<TxnKey, Box<Notes>>,
    rings: [Ring; 4],
}

#[derive(Default)]
struct Ring {
    ids: VecDeque<TxnKey>,
    /// When the ids so far would all have been noted, at the sustained rate.
    paid_at: Moment,
}

impl Notebook {
    /// `None` if the id is not in the sample, which takes only a few instructions to find.
    pub fn page_for(&mut self, txn: TxnKey, kind: Kind, now: Moment) -> Option<&mut Notes> {
        let Ring { ids, paid_at } = &mut self.rings[kind as usize];
        let ahead = paid_at.0.saturating_sub(now.0) / SUSTAINED_US;
        // A client can choose its ids, so none is in every sample.
        if u64::from(lot_of(txn).leading_zeros()) < ahead.saturating_sub(BURST) / HALVED_AFTER {
            return None;
        }
        if ids.len() == RING && !self.notes.contains_key(&txn) {
            self.notes.remove(&ids.pop_front().expect("it is full"));
        }
        Some(self.notes.entry(txn).or_insert_with(|| {
            *paid_at = Moment(paid_at.0.max(now.0) + SUSTAINED_US);
            ids.push_back(txn);
            Box::default()
        }))
    }

    pub fn find(&self, txn: TxnKey) -> Option<&Notes> {
        self.notes.get(&txn).map(|it| &**it)
    }
}

fn lot_of(txn: TxnKey) -> u32 {
    let random = u128::from_be_bytes(txn.id.to_bytes()) as u64;
    (random.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl Shared {
    /// Adds the place to an abort, if it is that abort's.
    pub fn with_blame(&self, response: Response, blamed: Option<&Blamed>) -> Response {
        match (&response, blamed) {
            (&Response::Decided(Outcome::Aborted { reason, op }), Some(it))
                if (reason, op) == (it.reason, it.op)
                    && self.topology.layout().versions.active >= ClusterVersion::EXPLANATIONS =>
            {
                Response::Blamed(Box::new(it.clone()))
            }
            _ => response,
        }
    }

    /// The same for an id that is asked about again.
    pub fn with_noted_blame(&self, txn: TxnKey, response: Response) -> Response {
        let is_abort = matches!(response, Response::Decided(Outcome::Aborted { .. }));
        let notes = is_abort.then(|| self.notebook.find(txn)).flatten();
        self.with_blame(response, notes.and_then(|it| it.blamed.as_deref()))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{AppId, TxnId};

    use super::*;

    fn txn(number: u64) -> TxnKey {
        let random = xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        TxnKey { id: TxnId::from_parts(number, random.into()), app: AppId::default() }
    }

    /// A hundred thousand a second. Returns how many were noted.
    fn flood(book: &mut Notebook, seconds: u64, txn: impl Fn(u64) -> TxnKey) -> u64 {
        let mut note = |it: u64| book.page_for(txn(it), Kind::Slow, Moment(10 * it)).is_some();
        (1..=seconds * 100_000).filter(|&it| note(it)).count() as u64
    }

    #[test]
    fn a_burst_is_noted_whole_and_a_flood_is_sampled_and_erases_no_other_kind() {
        let mut book = Notebook::default();
        book.page_for(txn(0), Kind::Hindered, Moment(0)).unwrap();
        let noted = flood(&mut book, 2, txn);
        assert!((1..=BURST).all(|it| book.find(txn(it)).is_some()));
        assert!((BURST + 1_000..BURST + 2_000).contains(&noted), "{noted}");

        let mut book = Notebook::default();
        book.page_for(txn(0), Kind::Hindered, Moment(0)).unwrap();
        assert!(flood(&mut book, 30, txn) > RING as u64);
        assert_eq!(book.notes.len(), RING + 1);
        assert!(book.find(txn(0)).is_some() && book.find(txn(1)).is_none());
    }

    #[test]
    fn ids_that_are_chosen_to_be_sampled_are_noted_no_faster() {
        let chosen = |number| {
            let mut bytes = txn(number).id.to_bytes();
            bytes[8..].fill(0);
            TxnKey { id: TxnId::from_stored(bytes), app: AppId::default() }
        };
        assert_eq!(lot_of(chosen(1)), 0);
        let noted = flood(&mut Notebook::default(), 2, chosen);
        assert!(noted <= BURST + 33 * HALVED_AFTER + 1_001, "{noted}");
    }
}
