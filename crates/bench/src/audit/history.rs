//! An account's entries in a few bytes, however many there are.

use xxhash_rust::xxh3::xxh3_128;

use crate::{Account, Payment};

/// Equal for two lists that have the same entries, each as often, in any order. For any other two
/// it differs, but for a chance of one in 2^128. A popular event's account gets a sixth of all
/// payments, which in a long run is more than memory holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub entries: u64,
    pub total: i128,
    /// The sum of the entries' hashes.
    digest: u128,
}

impl Extend<Payment> for History {
    fn extend<I: IntoIterator<Item = Payment>>(&mut self, payments: I) {
        for Payment { transaction, amount, counterparty } in payments {
            let (kind, number) = match counterparty {
                Account::Buyer(number) => (0, number),
                Account::Slot(number) => (1, number),
            };
            let rest = u128::from(amount as u64) << 64 | kind << 32 | u128::from(number);
            let hash = xxh3_128([transaction.to_bytes(), rest.to_le_bytes()].as_flattened());
            self.entries += 1;
            self.total += i128::from(amount);
            self.digest = self.digest.wrapping_add(hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::TxnId;

    use super::*;

    fn history(entries: &[(u128, i64, Account)]) -> History {
        let mut history = History::default();
        history.extend(entries.iter().map(|&(id, amount, counterparty)| Payment {
            transaction: TxnId::from_parts(0, id),
            amount,
            counterparty,
        }));
        history
    }

    #[test]
    fn only_the_order_of_the_entries_makes_no_difference() {
        let (ann, bob) = (Account::Buyer(1), Account::Buyer(2));
        let honest = history(&[(1, 40, ann), (2, 80, bob)]);
        assert_eq!(honest, history(&[(2, 80, bob), (1, 40, ann)]));
        // Each of these has the right number of entries, and the right total.
        for wrong in [
            [(1, 80, ann), (2, 40, bob)],
            [(1, 40, bob), (2, 80, ann)],
            [(1, 40, ann), (3, 80, bob)],
            [(1, 40, Account::Slot(1)), (2, 80, bob)],
        ] {
            assert_ne!(honest, history(&wrong), "{wrong:?}");
        }
        assert_ne!(history(&[(1, 40, ann); 2]), history(&[(2, 40, ann); 2]));
    }
}
