//! The accounts that exist before the first buyer arrives. Seats are not loaded: an absent seat
//! is free, and an absent counter is 0.

use std::ops::Range;

use anyhow::Result;

use crate::crew::Crew;
use crate::{Account, Part, Target, Workload};

/// How many unsold seats one audit buys, at most.
pub const AUDIT_PURCHASES: usize = 1_000;
/// Far more than two audits can spend.
const AUDITOR_BALANCE: i64 = 1_000_000;

struct Batch {
    kind: fn(u32) -> Account,
    numbers: Range<u32>,
}

impl Batch {
    fn accounts(&self) -> impl Iterator<Item = Account> {
        self.numbers.clone().map(self.kind)
    }
}

/// Every account of the run: the slots', the buyers' and the auditors'.
fn batches(workload: &Workload, part: Part, size: u32) -> Vec<Batch> {
    let cut = |kind, count: u32| {
        let firsts = (0..count).step_by(size as usize);
        firsts.map(move |first| Batch { kind, numbers: first..count.min(first + size) })
    };
    let slots = cut(Account::Slot as fn(u32) -> Account, workload.events);
    slots.chain(cut(Account::Buyer, buyers(workload, part))).collect()
}

/// How many accounts buy: the workload's, and an auditor for each part.
pub fn buyers(workload: &Workload, part: Part) -> u32 {
    workload.accounts + part.count
}

/// The buyer as whom this part's audit buys unsold seats.
pub fn auditor(workload: &Workload, part: Part) -> u32 {
    workload.accounts + part.index
}

pub fn opening_balance(workload: &Workload, account: Account) -> i64 {
    match account {
        Account::Buyer(number) if number < workload.funded_accounts() => workload.balance,
        Account::Buyer(number) if number >= workload.accounts => AUDITOR_BALANCE,
        Account::Buyer(_) | Account::Slot(_) => 0,
    }
}

pub fn load<T: Target>(crew: &Crew<T>, workload: &Workload) -> Result<()> {
    let batches = batches(workload, crew.part, T::load_batch(crew.address));
    crew.share(
        &format!("loading {} accounts", workload.accounts),
        &batches,
        async |target, batch| {
            let accounts =
                batch.accounts().map(|account| (account, opening_balance(workload, account)));
            target.open(&accounts.collect::<Vec<_>>()).await
        },
    )
}
